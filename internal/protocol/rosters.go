package protocol

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const cachedRosters = 16

// initialRoster lists every controller.
var initialRoster roster.Roster

type rosterState struct {
	// cache holds the lists seen lately, most recently used last.
	cache []*roster.Roster
	// newest is the roster of newestSlot, the newest slot whose list is known.
	newest     *roster.Roster
	newestSlot model.Slot
	flaps      roster.FlapTracker
}

func (r *rosterState) find(id model.RosterID) *roster.Roster {
	if id == roster.InitialID {
		return &initialRoster
	}
	for _, members := range slices.Backward(r.cache) {
		if members.ID == id {
			return members
		}
	}
	return nil
}

func (r *rosterState) remember(members *roster.Roster) {
	r.cache = slices.DeleteFunc(r.cache, func(other *roster.Roster) bool { return other.ID == members.ID })
	if len(r.cache) == cachedRosters {
		r.cache = slices.Delete(r.cache, 0, 1)
	}
	r.cache = append(r.cache, members)
}

// getDecidedRoster returns the roster decided in slot, or nil.
func (e *Engine) getDecidedRoster(slot model.Slot) *roster.Roster {
	if state := e.findSlotState(slot); state != nil {
		return state.roster
	}
	return nil
}

// resolveRoster finds the list that a decided slot names, and reports whether it has just become known.
func (e *Engine) resolveRoster(state *slotState) bool {
	if !state.isDecided || state.roster != nil {
		return false
	}
	if state.roster = e.rosters.find(state.rosterID); state.roster == nil {
		return false
	}
	e.rosters.remember(state.roster)
	if slot := state.getSlot(); slot > e.rosters.newestSlot {
		for _, id := range e.rosters.flaps.Observe(slot, e.rosters.newest, state.roster) {
			e.reportProblem(id, problemFlapping)
		}
		e.rosters.newest, e.rosters.newestSlot = state.roster, slot
	}
	e.renewLease()
	return true
}

func (e *Engine) handleRosterList(_ model.NodeID, state *slotState, list *wire.RosterList) {
	if list.Roster.ID == roster.UnknownID {
		return
	}
	e.rosters.remember(&list.Roster)
	if list.Rank > 0 {
		e.considerDraft(state, list)
	}
	e.advanceDecision(state)
}
