package protocol

import (
	"github.com/mistral-grid/gridpact/internal/protocol/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const (
	// windowSlots is how many slots are kept in memory. It holds the window of any active anchor.
	windowSlots = 2 * knowledge.WindowSlots
	// staleSlots is the age of the newest decision from which the cluster counts as stalled.
	staleSlots = 4
	// settleSlots is the age at which a slot's marks and counts are normally final.
	settleSlots = 2
)

// slotState is what the controller knows about one slot.
type slotState struct {
	record    model.SlotRecord
	isDecided bool
	// isDirty is set while the history lacks a change of record.
	isDirty bool
	// level is the depth marked by this run. record.KnownDepth includes earlier runs.
	level uint8
	// hops is the longest causal chain of the slot's datagrams seen before the decision.
	hops     uint8
	rosterID model.RosterID
	// roster is nil until the list that rosterID names is known.
	roster *roster.Roster
	// actSlot is the slot from whose start a marked setpoint may be the output.
	actSlot model.Slot
	// sent counts this controller's datagrams during the slot.
	sent model.Counts
	// work is nil unless the slot is active.
	work *slotWork
}

// slotWork is the state of a slot's rounds and of its wave.
type slotWork struct {
	collection  collection
	spreading   spreading
	coordinator *coordination
	relay       *relayWave
	certifier   *certifierWave
	// unmatched is the highest proposal that this acceptor received before it voted.
	unmatched highestProposal
	hasVoted  bool
	ackCount  int
	// earlyAcks arrived before the slot's layout was known.
	earlyAcks   []earlyAck
	certificate *wire.Certificate
}

type slotWindow struct {
	states        [windowSlots]slotState
	newestDecided model.Slot
}

func (s *slotState) getSlot() model.Slot { return s.record.Slot }

func (s *slotState) getValue() model.Value {
	return model.Value{Proposal: s.record.Proposal, Roster: s.rosterID}
}

func (s *slotState) getNextHops() uint8 { return min(s.hops, 254) + 1 }

func (s *slotState) observeHops(hops uint8) {
	if !s.isDecided {
		s.hops = max(s.hops, hops)
	}
}

// isActive reports whether rounds and waves run for slot. The next slot is
// active too, because a peer's clock can be slightly ahead.
func (e *Engine) isActive(slot model.Slot) bool {
	return slot <= e.slot+1 && slot >= e.slot-e.timing.ActiveSlots
}

func (e *Engine) isInWindow(slot model.Slot) bool {
	return slot <= e.slot+1 && slot > e.slot+1-windowSlots
}

// isStalled reports whether no recent slot is known to be decided.
func (e *Engine) isStalled() bool {
	return e.slots.newestDecided < e.slot-staleSlots-e.timing.LeaseChain
}

// findSlotState returns nil unless slot is in memory.
func (e *Engine) findSlotState(slot model.Slot) *slotState {
	if state := &e.slots.states[uint64(slot)%windowSlots]; state.getSlot() == slot {
		return state
	}
	return nil
}

// loadSlotState returns the state of a slot in the window, and loads it from the history on first use.
func (e *Engine) loadSlotState(slot model.Slot) *slotState {
	state := &e.slots.states[uint64(slot)%windowSlots]
	if state.getSlot() != slot {
		e.flushRecord(state)
		*state = slotState{record: model.SlotRecord{Slot: slot}}
		if record, found := e.history.GetRecord(slot); found {
			state.record, state.isDecided, state.rosterID = record, true, roster.UnknownID
			e.emit(model.Event{Kind: model.EventDecided, Slot: slot, Decision: record.Decision})
		}
	}
	if state.work == nil && e.isActive(slot) {
		state.work = &slotWork{}
	}
	return state
}

func (e *Engine) flushRecord(state *slotState) {
	if state.isDirty {
		e.output.Records = append(e.output.Records, state.record)
		state.isDirty = false
	}
}

// releaseOldSlots stores the settled records, and frees the work of inactive slots.
func (e *Engine) releaseOldSlots() {
	for index := range e.slots.states {
		if state := &e.slots.states[index]; state.getSlot() <= e.slot-settleSlots {
			e.flushRecord(state)
			if !e.isActive(state.getSlot()) {
				state.work = nil
			}
		}
	}
	e.retireVotes()
}

// GetRecentRecord returns a decided slot of about the last 30 s. It can be newer
// than the history's record, so the caller asks it first.
func (e *Engine) GetRecentRecord(slot model.Slot) (model.SlotRecord, bool) {
	if state := e.findSlotState(slot); state != nil && state.isDecided {
		return state.record, true
	}
	return model.SlotRecord{}, false
}
