package check

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/specification"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// windowSlots is the distance from the present slot, in each direction, within
// which the checker keeps per-controller state. It is twice the age up to which
// a slot can be marked. Agreement and validity are checked at any distance.
const windowSlots = 128

// slotState holds what happened to one slot, and during it.
type slotState struct {
	slot   model.Slot
	levels []levelHolders
	rounds roundState
	cost   costState
	// validSpans holds the valid outputs during the slot. None lies within another of the same value.
	validSpans        []validSpan
	hasOutputMismatch bool
	observation       specification.Observation

	// appliedAtStart is the newest slot that any controller had applied at the slot's start, or 0.
	appliedAtStart model.Slot
	// downAtStart holds the controllers that were dead or recovering at the slot's start.
	downAtStart *bitset.BitSet
	// listedAtStart holds those of them that the roster that chose the slot's coordinators lists.
	listedAtStart *bitset.BitSet
	crashes       []crash
	// hasDisturbance is set during, and for settlingTime after, a fault other than a crash.
	hasDisturbance, hasClockFault bool
	// hasSiteInService means that a running member was not in maintenance at the slot's start.
	hasSiteInService bool
	// If hasOwnMark, alwaysExcluded holds the controllers that each mark by the slot's own certificate counts out.
	hasOwnMark     bool
	alwaysExcluded []model.NodeID
	// lowestMissingCount and actionInstant are the lowest of the slot's action marks. They are nil and 0 without one.
	lowestMissingCount *uint16
	actionInstant      time.Duration
	// feederWindow is the first that a controller applied for the slot, or nil.
	feederWindow *model.FeederWindow
}

type crash struct {
	controller model.NodeID
	at         time.Duration
}

// findSlot returns nil for a slot without state.
func (c *Checker) findSlot(slot model.Slot) *slotState {
	if state := c.window[uint64(slot)%uint64(len(c.window))]; state != nil && state.slot == slot {
		return state
	}
	return nil
}

// getOrCreateSlot returns nil for a slot outside the window.
func (c *Checker) getOrCreateSlot(slot model.Slot) *slotState {
	if state := c.findSlot(slot); state != nil || slot <= c.presentSlot-windowSlots || slot >= c.presentSlot+windowSlots {
		return state
	}
	state := &slotState{
		slot: slot, levels: newLevelHolders(c.header.GetMaxDepth(), c.size),
		rounds:      roundState{decisions: make([]decisionTime, c.size), unlisted: bitset.New(c.size), catchingUp: bitset.New(c.size)},
		cost:        costState{missing: bitset.New(c.size), sent: NewSentTraffic(int(c.size))},
		observation: specification.NewObservation(slot, c.size), downAtStart: bitset.New(c.size), listedAtStart: bitset.New(c.size),
	}
	c.window[uint64(slot)%uint64(len(c.window))] = state
	return state
}

func (c *Checker) advanceTime(now time.Duration) {
	c.now = max(c.now, now)
	target := model.GetSlot(c.now)
	if target-c.presentSlot > 2*windowSlots {
		c.closeSlots(c.presentSlot + windowSlots)
		// The slots before target can be decided later, and their checks need the controllers that were down in them.
		c.presentSlot = max(0, target-windowSlots)
	}
	for c.presentSlot < target {
		c.closeSlots(c.presentSlot + 1 - windowSlots)
		c.presentSlot++
		c.startSlot(c.getOrCreateSlot(c.presentSlot))
	}
}

func (c *Checker) startSlot(state *slotState) {
	start, participants := state.slot.GetStart(), c.getParticipants(state.slot)
	state.appliedAtStart = c.newestAppliedSlot
	c.adoptCommittee(c.epochs.GetDecidingEpoch(state.slot))
	for id := range c.controllers {
		controller := &c.controllers[id]
		c.flushValidTime(model.NodeID(id), start)
		c.expirePendingViolations(controller, start-pendingViolationTimeout, controller.faults[history.FaultPause] > 0 && !c.header.Simulated)
		state.downAtStart.SetTo(uint(id), !controller.isRunning || start < controller.recoveredAt)
		state.rounds.catchingUp.SetTo(uint(id), controller.isCatchingUp)
		c.observeController(state, model.NodeID(id))
		state.cost.missing.SetTo(uint(id), controller.isRunning)
		state.hasSiteInService = state.hasSiteInService ||
			participants.Test(uint(id)) && controller.isRunning && controller.faults[history.FaultPlannedAbsence] == 0
		state.hasDisturbance = state.hasDisturbance || start < controller.disturbedUntil
		state.hasClockFault = state.hasClockFault || start < controller.clock.faultUntil
	}
	c.expireMissingCountClaims(start - pendingViolationTimeout)
	c.findListedAtStart(state)
	if c.fleet != nil {
		c.checkFeederSlot(state.slot)
	}
}

// closeSlots runs the final checks of each slot up to last, and discards its state.
func (c *Checker) closeSlots(last model.Slot) {
	for slot := c.presentSlot + 1 - windowSlots; slot <= last; slot++ {
		state := c.findSlot(slot)
		if state == nil {
			continue
		}
		c.checkRoundBound(state)
		c.checkSlotCost(state)
		c.checkCounts(state)
		c.checkOutputBounds(state)
		c.checkSlotEpoch(slot)
		c.window[uint64(slot)%uint64(len(c.window))] = nil
	}
}
