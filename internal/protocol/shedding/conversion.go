package shedding

import (
	"github.com/mistral-grid/gridpact/internal/protocol/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/policy"
)

// Summary is the part of a state that an upgrade or a resume keeps.
type Summary struct {
	// LatchKilowatts is policy.State.Latch. It excludes the order if IsOrderAdditive.
	OutputKilowatts, LatchKilowatts, FloorKilowatts, RetainedKilowatts uint32
	// FloorCount is the number of sites whose holds keep the floor, or 0 for the cluster's confirmation count.
	FloorCount                              int
	NeedsCommand, IsShadow, IsOrderAdditive bool
	Order                                   Order
	// Blocked is ascending.
	Blocked []model.NodeID
}

// GetSummary returns the summary of s.
func (s *State) GetSummary() Summary {
	return Summary{
		OutputKilowatts: s.policy.Output, LatchKilowatts: s.policy.Latch, FloorKilowatts: s.floor, RetainedKilowatts: s.retained,
		FloorCount: s.floorCount, NeedsCommand: s.NeedsCommand(), IsShadow: s.isShadow, IsOrderAdditive: s.policy.IsOrderAdditive,
		Order: s.order, Blocked: s.blocked,
	}
}

// newConvertedState returns the state of a refused slot in which any source of any site can have any hold,
// and whose output can have changed just now.
func newConvertedState(slot model.Slot, summary *Summary) State {
	timer := policy.Timer{Start: slot, IsPending: true}
	s := State{
		floor: summary.FloorKilowatts, floorCount: summary.FloorCount, retained: summary.RetainedKilowatts,
		base: bounds.NewUniformTable(bounds.Unlimited), hasUnknownBounds: true, usedSources: model.AllSources, countedAnchor: slot,
		isShadow: summary.IsShadow, order: summary.Order, blocked: summary.Blocked,
		policy: policy.State{
			Output: summary.OutputKilowatts, Latch: min(summary.LatchKilowatts, summary.OutputKilowatts),
			NeedsCommand: summary.NeedsCommand, IsOrderAdditive: summary.IsOrderAdditive, HoldTimer: timer, StepTimer: timer,
		},
	}
	s.advanceTo(slot)
	return s
}

// ConvertState returns the output state of slot, a refused slot, if only summary is known.
func ConvertState(slot model.Slot, summary Summary) model.OutputState {
	s := newConvertedState(slot, &summary)
	return s.encode()
}

// RecoverState returns the output state of slot if only its output, kilowatts, is known. It keeps the commands of base,
// the same or an earlier slot. Holds up to the output can have begun since base, so the floor is at least the output.
func RecoverState(base Base, slot model.Slot, kilowatts uint32) model.OutputState {
	previous := DecodeState(base.Slot, base.Value)
	summary := previous.GetSummary()
	if slot > base.Slot {
		summary.FloorKilowatts, summary.RetainedKilowatts = 0, min(summary.RetainedKilowatts, kilowatts)
		if summary.Order.Kilowatts > kilowatts {
			summary.Order = Order{}
		}
		// The cause can be a proposal for one slot, which refused slots keep.
		if summary.Order.Kilowatts < kilowatts || summary.Order.Last < slot {
			summary.RetainedKilowatts = kilowatts
		}
		summary.LatchKilowatts, summary.IsOrderAdditive = kilowatts, false
	}
	automatic := kilowatts
	if previous.policy.IsOrderAdditive && summary.Order.Last >= slot {
		automatic -= min(kilowatts, summary.Order.Kilowatts)
		summary.RetainedKilowatts = min(summary.RetainedKilowatts, automatic)
	}
	summary.OutputKilowatts, summary.FloorKilowatts = kilowatts, max(summary.FloorKilowatts, automatic)
	s := newConvertedState(slot, &summary)
	s.releaseSlot, s.isReleasePartial, s.unblocked = previous.releaseSlot, previous.isReleasePartial, previous.unblocked
	s.lastCommand, s.commandSlot = previous.lastCommand, previous.commandSlot
	s.advanceTo(slot)
	return s.encode()
}

// DetachState returns the output state of value, the value of slot, for use in target, an earlier, refused slot. Each
// order, bound and timer lasts as long after target as it did after slot. A rewind stops all processes, so no offer,
// census or command from before it remains, and the fields that reject those are cleared.
func DetachState(slot model.Slot, value model.Value, target model.Slot) model.OutputState {
	s := DecodeState(slot, value)
	moveSlot := func(moved model.Slot) model.Slot {
		if moved == 0 || moved == Forever {
			return moved
		}
		return max(1, moved-slot+target)
	}
	s.base = s.getAllBounds().MapBounds(func(b bounds.Bound) bounds.Bound { return bounds.Bound{Kilowatts: b.Kilowatts, Last: moveSlot(b.Last)} })
	for _, moved := range []*model.Slot{&s.order.Last, &s.policy.HoldTimer.Start, &s.policy.StepTimer.Start} {
		*moved = moveSlot(*moved)
	}
	s.raiseLists, s.unblocked, s.lastCommand, s.commandSlot = nil, nil, command{}, 0
	s.releaseSlot, s.pendingSlot, s.idleSince, s.countedAnchor, s.hasCensus = 0, 0, 0, target, false
	s.rewoundSlots += slot - target
	s.advanceTo(target)
	return s.encode()
}

// GetRewoundSlots returns by how much all rewinds together have moved the state back.
func (s *State) GetRewoundSlots() model.Slot { return s.rewoundSlots }
