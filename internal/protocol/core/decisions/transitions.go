package decisions

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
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

// FindTransitions returns those of the roster id, which slot has decided, if they are stored or any known roster has them.
func (t *Table) FindTransitions(id model.RosterID, slot model.Slot) (transitions model.Transitions, found bool) {
	if roster.ParseID(id).MatchesTransitions(t.transitions) || slot <= t.transitions.LastValidSlot {
		return t.transitions, true
	}
	if name := roster.ParseID(id); name.HasTransitions {
		for _, members := range t.cache {
			if transitions = members.GetTransitions(); name.MatchesTransitions(transitions) {
				return transitions, true
			}
		}
	}
	return model.Transitions{}, false
}

// DescribeTransitions returns a message from which FindTransitions learns those of id, or nil unless they are stored here.
func (t *Table) DescribeTransitions(id model.RosterID) *wire.Roster {
	if members := roster.ParseID(roster.DetachID(id, t.transitions)).FindInitial(t.transitions); members != nil {
		return DescribeRoster(members, nil)
	}
	return nil
}

// hasSameTransitions reports whether the IDs show that their rosters have the same transitions.
func hasSameTransitions(a, b model.RosterID) bool {
	first, second := roster.ParseID(a), roster.ParseID(b)
	if !first.HasTransitions || !second.HasTransitions {
		return first.HasTransitions == second.HasTransitions
	}
	return a == b || !first.IsInitial() && !second.IsInitial() && first.TransitionsHash == second.TransitionsHash
}
