package protocol

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

// Each step of a slot takes its roles from one of two rosters: the previous slot's, or its own.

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
