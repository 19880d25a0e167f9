package decisions

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

// RestoreTransitions takes those that an earlier process has stored.
func (w *Writer) RestoreTransitions(stored model.Transitions) { w.transitions = stored }

// storeTransitions follows each change of the newest roster. The ID of one without transitions says so itself.
func (w *Writer) storeTransitions() {
	if !w.newest.GetName().HasTransitions {
		return
	}
	if current := w.newest.GetTransitions(); current.Digest != w.transitions.Digest ||
		!slices.Equal(current.IDs, w.transitions.IDs) || !slices.Equal(current.InMaintenance, w.transitions.InMaintenance) {
		w.transitions = current
		w.ctx.Effects.Transitions = new(w.transitions)
	}
}

// FindTransitions returns the stored transitions if they are those of the roster id, which slot has decided.
func (t *Table) FindTransitions(id model.RosterID, slot model.Slot) (transitions model.Transitions, found bool) {
	if roster.ParseID(id).MatchesTransitions(t.transitions) || slot <= t.transitions.LastValidSlot {
		return t.transitions, true
	}
	return model.Transitions{}, false
}

// hasSameTransitions reports whether the IDs show that their rosters have the same transitions.
func hasSameTransitions(a, b model.RosterID) bool {
	first, second := roster.ParseID(a), roster.ParseID(b)
	if !first.HasTransitions || !second.HasTransitions {
		return first.HasTransitions == second.HasTransitions
	}
	return a == b || !first.IsInitial() && !second.IsInitial() && first.TransitionsHash == second.TransitionsHash
}
