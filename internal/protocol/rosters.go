package protocol

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const (
	cachedRosters = 16
	// leafDatagrams is what any controller may need of its budget in one slot, repairs included.
	leafDatagrams = 8
)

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

// findRoundSource returns the nearest earlier slot whose roster is known, or nil after a stall.
func (e *Engine) findRoundSource(slot model.Slot) *slotState {
	for earlier := slot - 1; earlier >= slot-staleSlots-e.timing.LeaseChain; earlier-- {
		if state := e.findSlotState(earlier); state != nil && state.roster != nil {
			return state
		}
	}
	return nil
}

// getRoundRoster returns the roster that chooses the coordinators of slot. After
// a stall it is the initial roster, so that controllers that hold different
// rosters still name the same coordinators.
func (e *Engine) getRoundRoster(slot model.Slot) *roster.Roster {
	if source := e.findRoundSource(slot); source != nil {
		return source.roster
	}
	return &initialRoster
}

func (e *Engine) getRoundLayout(slot model.Slot) *overlay.Layout {
	return e.topology.GetLayout(slot, e.getRoundRoster(slot))
}

// getWaveLayout returns the layout under the slot's own roster, which must be known.
func (e *Engine) getWaveLayout(state *slotState) *overlay.Layout {
	return e.topology.GetLayout(state.getSlot(), state.roster)
}

// getSpreadLayout returns the wave's layout, or the best substitute while the slot's roster is unknown.
func (e *Engine) getSpreadLayout(slot model.Slot) *overlay.Layout {
	if members := e.getDecidedRoster(slot); members != nil {
		return e.topology.GetLayout(slot, members)
	}
	return e.getRoundLayout(slot)
}

func (e *Engine) getOwnPosition(layout *overlay.Layout) (int, *overlay.Position) {
	index := layout.GetPosition(e.id)
	return index, &e.topology.Tree.Positions[index]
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

// estimateDutyDatagrams returns how much of the budget the new slot's duties need.
func (e *Engine) estimateDutyDatagrams() int {
	layout := e.getRoundLayout(e.slot)
	_, position := e.getOwnPosition(layout)
	estimate := leafDatagrams + 2*len(position.Children)
	if layout.HasRootDuty(e.id) {
		estimate += e.topology.ProposeFanOut
	}
	return estimate
}
