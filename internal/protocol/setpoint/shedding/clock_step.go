package shedding

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// MinStepSlots exceeds the error with which a controller on the slowest link measures the committee's time twice.
const MinStepSlots = 12

// ClockStep is a common step ahead of the committee's clocks. The slot numbers that it has skipped took no time,
// so they count for no expiry and no timer. The zero value is "none".
type ClockStep struct {
	// Slot is the first slot after the step that has a state.
	Slot, SkippedSlots model.Slot
	// TotalSlots adds SkippedSlots of all steps so far, for a controller that has missed several.
	TotalSlots model.Slot
}

// GetClockStep returns the last step.
func (s *State) GetClockStep() ClockStep { return s.clockStep }

// PostponeSlot returns the slot that is as far away after the step as slot was before it. It keeps 0 and Forever.
func (c ClockStep) PostponeSlot(slot model.Slot) model.Slot {
	if slot == 0 || slot == Forever {
		return slot
	}
	return slot + c.SkippedSlots
}

// IsAfter reports whether slot was numbered before the step. Controllers follow the step at different times, so the limit is its middle.
func (c ClockStep) IsAfter(slot model.Slot) bool { return slot < c.Slot-c.SkippedSlots/2 }

// applyClockStep takes Evidence.TotalSkippedSlots, and must precede advanceTo(slot). Only the slots between s and slot can have been skipped.
func (s *State) applyClockStep(slot, measuredTotalSlots model.Slot) {
	if skippedSlots := min(measuredTotalSlots-s.clockStep.TotalSlots, slot-s.slot-1); skippedSlots >= MinStepSlots {
		s.clockStep = ClockStep{Slot: slot, SkippedSlots: skippedSlots, TotalSlots: s.clockStep.TotalSlots + skippedSlots}
		s.moveExpiries(s.clockStep.PostponeSlot)
		// The censuses from before the step state the former expiries.
		s.countedAnchor, s.hasCensus = slot-1, false
	}
}

// moveExpiries applies moveSlot to the end of the order and of each bound, to the start of each timer,
// and to the groups' schedule.
func (s *State) moveExpiries(moveSlot func(model.Slot) model.Slot) {
	s.mapTables(func(table bounds.Table) bounds.Table {
		return table.MapBounds(func(bound bounds.Bound) bounds.Bound { return bound.MoveExpiries(moveSlot) })
	})
	for _, moved := range []*model.Slot{&s.order.Last, &s.policy.HoldTimer.Start, &s.policy.StepTimer.Start, &s.idleSince} {
		*moved = moveSlot(*moved)
	}
	s.groups.MoveSchedule(moveSlot)
}

func writeClockStep(buffer []byte, s *State) []byte {
	buffer = appendVarint(appendVarint(buffer, s.clockStep.Slot), s.clockStep.SkippedSlots)
	return appendVarint(buffer, s.clockStep.TotalSlots)
}

func readClockStep(r *fieldReader, s *State) {
	s.clockStep = ClockStep{Slot: r.readSlot(), SkippedSlots: r.readSlot(), TotalSlots: r.readSlot()}
}
