package check

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// TimingError is accepted between the times of two records, even with true clocks.
	TimingError = 5 * time.Millisecond
	// verificationMargin is the drift and skew that a clock check accepts beyond its round trip.
	verificationMargin = 20 * time.Millisecond
	clockPayloadBytes  = 64
)

// validSpan bounds the time in which any valid output came from one slot.
type validSpan struct {
	start, end                      time.Duration
	firstController, lastController model.NodeID
}

// getClockError returns how far from true time a live controller may act in
// the slot. While some clock has a fault, that is the offset that round trips
// on the configured link cannot reveal.
func (c *Checker) getClockError(state *slotState) time.Duration {
	clockError := TimingError + c.header.ClockTolerance
	if link := c.header.Cluster.Link; state != nil && state.hasClockFault {
		clockError += verificationMargin + 2*(link.Delay+link.Jitter+link.GetSerializationTime(clockPayloadBytes))
	}
	return clockError
}

func (c *Checker) checkApplied(record *history.Record) {
	slot, id := record.Slot, record.Controller
	reject := func(promise Promise, problem string) {
		c.addViolation(newViolation(promise, slot, listIDs(id), "controller %d applied %d kW at %s, %s",
			id, record.Decision.Kilowatts, formatOffset(record.At, slot), problem))
	}
	if entry := c.outcomes.getEntry(slot); !entry.decision.Present || entry.decision.Kilowatts != record.Decision.Kilowatts {
		reject(PromiseAgreement, "but the slot is "+formatEntry(entry))
	}
	state := c.getOrCreateSlot(slot)
	if state == nil {
		c.result.Coverage.Unverifiable++
	} else if !state.levels[1].allHolders.Test(uint(id)) && !c.mayHaveLostEvent(id, slot.GetStart(), record.At) {
		reject(PromiseKnowledge, "without depth 1")
	}
	if record.At < (slot+1).GetStart()-c.getClockError(state) && record.At >= c.controllers[id].clockFaultUntil {
		reject(PromiseKnowledge, "before the slot's end")
	}
}

func formatEntry(entry *outcomeEntry) string {
	if !entry.isDecided {
		return "undecided"
	}
	return formatProposal(entry.decision)
}

// checkOutputValue requires that an output that claims to be current equals its slot's decision.
func (c *Checker) checkOutputValue(id model.NodeID) {
	controller := &c.controllers[id]
	entry := c.outcomes.getEntry(controller.currentSlot)
	if controller.isRunning && (!entry.decision.Present || entry.decision.Kilowatts != controller.output.Kilowatts) {
		c.addViolation(newViolation(PromiseAgreement, controller.currentSlot, listIDs(id),
			"controller %d flagged its output of %d kW as current, but the slot is %s", id, controller.output.Kilowatts, formatEntry(entry)))
	}
}

// accumulateValidTime accounts for a controller's valid output until now.
func (c *Checker) accumulateValidTime(id model.NodeID, now time.Duration) {
	controller := &c.controllers[id]
	start, end := controller.output.TakeValidInterval(now)
	state := c.findSlot(controller.currentSlot)
	if start == end || state == nil {
		return
	}
	span := &state.valid
	if span.end == 0 || start < span.start {
		span.start, span.firstController = start, id
	}
	if end > span.end {
		span.end, span.lastController = end, id
	}
}

// checkValidSpan requires that a slot's setpoint is valid nowhere once a later, different one is valid anywhere.
func (c *Checker) checkValidSpan(state *slotState) {
	kilowatts := c.outcomes.getEntry(state.slot).decision.Kilowatts
	for slot := state.slot + 1; slot < state.slot+windowSlots; slot++ {
		later := c.findSlot(slot)
		if later == nil || later.valid.end == 0 || state.valid.end-later.valid.start <= 2*max(c.getClockError(state), c.getClockError(later)) {
			continue
		}
		if laterKilowatts := c.outcomes.getEntry(slot).decision.Kilowatts; laterKilowatts != kilowatts {
			c.addViolation(newViolation(PromiseAgreement, state.slot, listIDs(state.valid.lastController, later.valid.firstController),
				"controller %d had the valid output %d kW until %s, but controller %d had the valid output %d kW from %s",
				state.valid.lastController, kilowatts, formatOffset(state.valid.end, state.slot),
				later.valid.firstController, laterKilowatts, formatOffset(later.valid.start, state.slot)))
			return
		}
	}
}
