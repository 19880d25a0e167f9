// Package policy computes the output from the demand. The output rises at once, and falls as the restoration
// settings allow. Advance never undoes a decided output, because only a census can show that nobody has applied it.
package policy

import (
	"cmp"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Timer measures for how long equipment has seen a change of the output. The zero value has elapsed.
type Timer struct {
	// Start is the lowest slot whose mark covers the change while IsPending, and then a slot by whose start it was applied.
	Start     model.Slot
	IsPending bool
	// IsInterrupted means that the timer is pending because of an outage, during which the change may have been applied.
	IsInterrupted bool
}

// State is the policy's part of a slot's value. Its values are in kW.
type State struct {
	Slot   model.Slot
	Output uint32
	// Latch is the level below which the minimum hold, or the wait for a command, prevents a fall.
	// It excludes the order if IsOrderAdditive.
	Latch           uint32
	IsOrderAdditive bool
	// NeedsCommand means that only a release or an order lowers Latch.
	NeedsCommand bool
	// SuspendedSince is the last slot before the present suspension, or 0. During one, Output ignores the demand,
	// because later slots cannot know whether a site has applied it.
	SuspendedSince       model.Slot
	HoldTimer, StepTimer Timer
}

// Input has everything else that the policy reads in one slot. Its values are in kW.
type Input struct {
	Slot model.Slot
	// IsDueWithinSlot means that Slot can be applied before its end.
	IsDueWithinSlot bool
	// Demand is what the proposals and holds ask for. Order is 0 without an order.
	Demand, Order uint32
	// HasRelease and HasNewOrder describe the command of this slot.
	HasRelease, HasNewOrder bool
	// MarkedSlot is the newest marked slot that is due, or 0 if that was due more than ArmedSlots ago.
	MarkedSlot, ArmedSlots model.Slot
	// IsDemandStale means that Demand can stem from a request that began and ended during an outage.
	IsDemandStale bool
	// ShownSince is the slot since which all running sites have shown State.Output, or 0 if that is unknown.
	ShownSince model.Slot
	// SkippedSlots of the slots since State.Slot took no time, because the clocks have stepped. The timers allow for that already.
	SkippedSlots model.Slot
}

// CountSlots rounds duration up to whole slots.
func CountSlots(duration time.Duration) model.Slot {
	return model.Slot((duration + model.SlotDuration - 1) / model.SlotDuration)
}

// observeMark starts a pending timer once a mark covers its change. The mark of a timer that started at most
// input.ArmedSlots before an outage may not have reached every site, so that timer becomes pending again.
func (t Timer) observeMark(previousSlot model.Slot, input *Input) Timer {
	switch {
	case input.MarkedSlot == 0 && t.Start != 0 && (t.IsPending || previousSlot+input.SkippedSlots-t.Start <= input.ArmedSlots):
		return Timer{Start: input.Slot + 1, IsPending: true, IsInterrupted: true}
	case !t.IsPending || input.MarkedSlot < t.Start:
		return t
	case t.IsInterrupted && input.ShownSince != 0:
		return Timer{Start: input.ShownSince}
	default:
		return Timer{Start: input.Slot}
	}
}

// postpone keeps a pending timer from starting at the mark of slot, which controllers can withhold.
func (t Timer) postpone(slot model.Slot) Timer {
	if t.IsPending {
		t.Start = slot + 1
	}
	return t
}

// hasElapsed reports whether durationSlots have passed by the earliest time at which input.Slot can be applied.
func (t Timer) hasElapsed(durationSlots model.Slot, input *Input) bool {
	applySlot := input.Slot + 1
	if input.IsDueWithinSlot {
		applySlot = input.Slot
	}
	return durationSlots == 0 || t.Start == 0 || !t.IsPending && applySlot-t.Start >= durationSlots
}

// Advance returns the state of input.Slot, which must exceed s.Slot.
func Advance(s State, cluster *model.Cluster, input Input) State {
	settings := &cluster.Policy
	s.HoldTimer, s.StepTimer = s.HoldTimer.observeMark(s.Slot, &input), s.StepTimer.observeMark(s.Slot, &input)
	previousSlot := s.Slot
	s.Slot = input.Slot
	s.applyCommand(settings, &input)

	demand, riseLevel := max(input.Demand, input.Order), s.Output
	if s.IsOrderAdditive {
		demand, riseLevel = input.Demand, s.Latch
	}
	isRiseStale := input.IsDemandStale && demand > riseLevel && demand == input.Demand
	if input.MarkedSlot == 0 || s.SuspendedSince != 0 && isRiseStale {
		s.SuspendedSince = cmp.Or(s.SuspendedSince, previousSlot, s.Slot)
		s.HoldTimer, s.StepTimer = s.HoldTimer.postpone(s.Slot), s.StepTimer.postpone(s.Slot)
		return s
	}
	if s.SuspendedSince = 0; demand > riseLevel {
		s.Latch, s.HoldTimer = demand, Timer{Start: s.Slot, IsPending: true}
	}
	if s.NeedsCommand {
		s.Latch = max(s.Latch, demand)
	} else if s.HoldTimer.hasElapsed(CountSlots(settings.MinHold), &input) {
		s.Latch = min(s.Latch, demand)
	}
	target := max(demand, s.Latch)
	if s.IsOrderAdditive {
		// The maximum limits only a rise, so that lowering it restores no load.
		target = max(target, input.Order, addUpTo(target, input.Order, max(cluster.MaxSetpointKilowatts, s.Output)))
	}
	s.moveOutput(settings, target, &input)
	s.clearUnusedTimers(settings, &input)
	return s
}

func addUpTo(a, b, limit uint32) uint32 { return uint32(min(uint64(a)+uint64(b), uint64(limit))) }

// SetOrderMode converts the latch, so that a change of the order mode neither counts order twice nor restores load.
// It must precede Advance, and any command that replaces order.
func (s *State) SetOrderMode(isAdditive bool, order uint32) {
	if isAdditive && !s.IsOrderAdditive {
		s.Latch -= min(s.Latch, order)
	} else if !isAdditive && s.IsOrderAdditive {
		s.Latch = addUpTo(s.Latch, order, s.Output)
	}
	s.IsOrderAdditive = isAdditive
}

// LatchOutput raises the latch to the output, less an additive order.
func (s *State) LatchOutput(order uint32) {
	if !s.IsOrderAdditive {
		order = 0
	}
	s.Latch = max(s.Latch, s.Output-min(s.Output, order))
}

func (s *State) applyCommand(settings *model.Policy, input *Input) {
	if input.HasRelease {
		s.Latch = 0
	} else if input.HasNewOrder && !s.IsOrderAdditive {
		s.Latch = min(s.Latch, input.Order)
	}
	// A policy without RestoresOnlyOnRelease does not restore the load that an earlier policy has left to a command.
	s.NeedsCommand = settings.RestoresOnlyOnRelease || s.NeedsCommand && s.Latch > 0
}

func (s *State) moveOutput(settings *model.Policy, target uint32, input *Input) {
	switch {
	case target >= s.Output || settings.RestoreStepKilowatts == 0:
		s.Output = target
	case s.StepTimer.hasElapsed(max(1, CountSlots(settings.RestoreInterval)), input):
		s.Output -= min(s.Output-target, settings.RestoreStepKilowatts)
		s.StepTimer = Timer{Start: s.Slot, IsPending: true}
	}
}

// clearUnusedTimers keeps the value short, and independent of the coordinator's marks unless settings need them.
func (s *State) clearUnusedTimers(settings *model.Policy, input *Input) {
	if settings.MinHold == 0 || s.Output == 0 {
		s.HoldTimer = Timer{}
	}
	hasLastStepEnded := s.Output == 0 && s.StepTimer.hasElapsed(CountSlots(settings.RestoreInterval), input)
	if settings.RestoreStepKilowatts == 0 || hasLastStepEnded {
		s.StepTimer = Timer{}
	}
}
