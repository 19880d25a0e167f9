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
	if ids := w.newest.ListAbsent(roster.DefectInTransition); w.newest.Digest != w.transitions.Digest || !slices.Equal(ids, w.transitions.IDs) {
		w.transitions = model.Transitions{Digest: w.newest.Digest, IDs: ids}
		w.ctx.Effects.Transitions = new(w.transitions)
	}
}

// FindTransitions returns the controllers that are in transition in the roster id, or nil unless they are the stored ones.
func (t *Table) FindTransitions(id model.RosterID) roster.Set {
	if roster.ParseID(id).MatchesTransitions(t.transitions) {
		return t.transitions.IDs
	}
	return nil
}
