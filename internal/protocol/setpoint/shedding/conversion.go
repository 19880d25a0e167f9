package shedding

import (
	"cmp"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/policy"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
)

// Summary is the part of a state that an upgrade or a resume keeps.
type Summary struct {
	// LatchKilowatts is policy.State.Latch. It excludes the order if IsOrderAdditive.
	OutputKilowatts, LatchKilowatts, FloorKilowatts, RetainedKilowatts uint32
	// FloorCount is the number of sites whose holds keep the floor, or 0 for the cluster's confirmation count.
	FloorCount                              int
	EarlierFloors                           EarlierFloors
	NeedsCommand, IsShadow, IsOrderAdditive bool
	Order                                   Order
	// Blocked is ascending.
	Blocked []model.NodeID
	// Bounds covers the holds that are known. If HasUnknownHolds is set, any site can have others, up to the floor.
	Bounds          bounds.Table
	HasUnknownHolds bool
	// OmitsHoldsAboveFloor means that the unknown holds can have any value, unless the confirmation count is 1.
	OmitsHoldsAboveFloor bool
	// areHoldsCheckpointed means that only a site's own checkpoint, or its lack of one, can show an unknown hold. See stored_bound.go.
	areHoldsCheckpointed bool
	// HasStoredHolds means that the request files of the earlier release have all holds behind the floor.
	HasStoredHolds bool
	// ImplicitSources is the part of State.GetUsedSources outside model.DeclarableSources.
	ImplicitSources model.SourceSet
	// RewoundSlots is State.GetRewoundSlots.
	RewoundSlots model.Slot
	Verification Verification
	// GroupOrders is groups.State.GetOrders. RecoverState keeps them, and no converted format has any.
	GroupOrders []model.GroupOrder
	// deferral is the zero value unless hasDeferral, which is State.hasDeferral.
	deferral    deferral
	hasDeferral bool
}

// CoversHolds reports whether s has every bound and every deferred hold of other.
func (s *Summary) CoversHolds(other *Summary) bool {
	return s.Bounds.Join(other.Bounds).Equal(s.Bounds) && s.deferral.holds.Join(other.deferral.holds).Equal(s.deferral.holds)
}

// summaryExpirySlots is the resolution of the expiries in a Summary, and the least by which it postpones them.
const summaryExpirySlots = 128

// GetSummary returns the summary of s. It rounds up the expiries of the holds whose load is shed, so that few renewals change it.
func (s *State) GetSummary() Summary {
	summary := Summary{
		OutputKilowatts: s.policy.Output, LatchKilowatts: s.policy.Latch, FloorKilowatts: s.floor, RetainedKilowatts: s.retained,
		FloorCount: s.floorCount, NeedsCommand: s.NeedsCommand(), IsShadow: s.isShadow, IsOrderAdditive: s.policy.IsOrderAdditive,
		Order: s.order, Blocked: s.blocked, RewoundSlots: s.rewoundSlots, ImplicitSources: s.GetUsedSources() &^ model.DeclarableSources,
		EarlierFloors: s.earlierFloors, OmitsHoldsAboveFloor: s.omitsHoldsAboveFloor, Verification: s.verification,
		GroupOrders:          s.groups.GetOrders(),
		areHoldsCheckpointed: s.unknownSources&model.DeclarableSources == 0,
		HasUnknownHolds:      true, Bounds: s.getAllBounds().MapBounds(func(bound bounds.Bound) bounds.Bound {
			return bound.MapSteps(s.roundExpiry)
		}),
	}
	if s.hasDeferral() {
		summary.deferral, summary.hasDeferral = s.deferral, true
	}
	return summary
}

// roundExpiry keeps the expiry of a step above the output, which could otherwise raise that after its hold has ended.
func (s *State) roundExpiry(step bounds.Step) bounds.Step {
	if step.Last != Forever && (step.Kilowatts <= s.policy.Output || s.floor <= s.policy.Output) {
		step.Last += 2*summaryExpirySlots - 1 - step.Last%summaryExpirySlots
	}
	return step
}

// newConvertedState returns the state of a refused slot in which any declared source can have a hold,
// and whose output can have changed just now.
func newConvertedState(slot model.Slot, summary *Summary) State {
	timer, sources := policy.Timer{Start: slot, IsPending: true}, model.DeclarableSources|summary.ImplicitSources
	if summary.HasStoredHolds {
		sources = model.MigratedSource
	}
	unknownSources := sources
	if summary.areHoldsCheckpointed {
		unknownSources = summary.ImplicitSources | bounds.UnnamedSource
	}
	s := State{
		hasStoredHolds: summary.HasStoredHolds,
		floor:          summary.FloorKilowatts, floorCount: summary.FloorCount, retained: summary.RetainedKilowatts,
		base: summary.Bounds.SelectSources(sources), hasUnknownBounds: summary.HasUnknownHolds, countedAnchor: slot,
		earlierFloors: summary.EarlierFloors, omitsHoldsAboveFloor: summary.OmitsHoldsAboveFloor, verification: summary.Verification,
		unknownSources: model.SourceSet(packBit(summary.HasUnknownHolds, uint64(unknownSources))),
		isShadow:       summary.IsShadow, order: summary.Order, blocked: summary.Blocked, rewoundSlots: summary.RewoundSlots,
		policy: policy.State{
			Output: summary.OutputKilowatts, Latch: min(summary.LatchKilowatts, summary.OutputKilowatts),
			NeedsCommand: summary.NeedsCommand, IsOrderAdditive: summary.IsOrderAdditive, HoldTimer: timer, StepTimer: timer,
		},
	}
	// Only a suspended state has a deferral. Without it, a rounded or an unknown bound would keep the deferred rise.
	if summary.hasDeferral {
		s.deferral, s.policy.SuspendedSince = summary.deferral, slot
	}
	s.advanceTo(slot)
	return s
}

// HasUnknownBounds reports whether s is a converted state whose bounds can omit confirmed holds.
func (s *State) HasUnknownBounds() bool { return s.hasUnknownBounds }

// coverUnknownHolds completes a converted state in the first slot after it, which knows the configurations.
// previous is that of the state, or nil if it is unknown.
func (s *State) coverUnknownHolds(cluster, previous *model.Cluster) {
	previousCount := 1
	if previous != nil {
		previousCount = previous.GetConfirmationCount()
		s.policy.NeedsCommand = s.policy.NeedsCommand || previous.Policy.RestoresOnlyOnRelease
	}
	// An unknown hold keeps load shed, but only a known one sheds more.
	s.floorCount = cmp.Or(s.floorCount, previousCount)
	known := s.base.RemoveExpired(s.slot)
	s.lowerFloor(func(count int) uint32 {
		return max(s.policy.Output, known.GetRankedKilowatts(count, cluster.GetSize()))
	})
	bound := bounds.Bound{Kilowatts: s.floor, Last: Forever}
	if s.omitsHoldsAboveFloor && (previous == nil || max(previousCount, cluster.GetConfirmationCount()) > 1) {
		bound = bounds.Unlimited
		// Any bound ends the retained setpoint, but these can stand for no hold at all.
		if s.floor == 0 {
			s.pushFloor(s.retained, previousCount)
		}
	}
	if bound.Kilowatts > 0 {
		s.base = s.base.Join(bounds.NewUniformTable(bound.SelectSources(s.unknownSources)))
		s.hasRecoveredSteps = s.unknownSources&bounds.UnnamedSource != 0
	}
}

// ConvertState returns the output state of slot, which has setpoint, if only summary is known.
func ConvertState(slot model.Slot, setpoint model.Proposal, summary Summary) model.OutputState {
	s := newConvertedState(slot, &summary)
	s.setpoint = setpoint
	return s.encode()
}

// RecoverState returns the output state of slot, a refused slot, if only its output, kilowatts, is known. base is the
// checkpoint of the same or an earlier slot. Each change of the Summary writes one, so an equal output shows that base is current.
func RecoverState(base Base, slot model.Slot, kilowatts uint32) model.OutputState {
	previous := DecodeState(base.Slot, base.Value)
	summary := previous.GetSummary()
	if kilowatts != summary.OutputKilowatts {
		summary.replaceOutput(slot, kilowatts)
	}
	// Data format 3 and earlier stored an output without a checkpoint.
	if !base.Value.Output.Present && kilowatts > 0 {
		summary.ImplicitSources, summary.OmitsHoldsAboveFloor = model.MigratedSource, true
	}
	s := newConvertedState(slot, &summary)
	s.releaseSlot, s.isReleasePartial, s.unblocked = previous.releaseSlot, previous.isReleasePartial, previous.unblocked
	s.lastCommand, s.commandSlot, s.numberingVersion = previous.lastCommand, previous.commandSlot, previous.numberingVersion
	s.feeders, s.groups = previous.feeders.Recover(s.GetAllocation().OutputKilowatts), previous.groups
	s.advanceTo(slot)
	return s.encode()
}

// replaceOutput takes the output of slot, whose checkpoint is lost. It attributes to holds all load that the order does not explain.
func (s *Summary) replaceOutput(slot model.Slot, kilowatts uint32) {
	if s.Order.Kilowatts > kilowatts || s.Order.Last < slot {
		s.Order = Order{}
	}
	s.areHoldsCheckpointed, s.deferral, s.hasDeferral = false, deferral{}, false
	// Bounds can lack holds up to this value. A fall of a floor that needs several sites shows the end of only one.
	if omitted := min(s.FloorKilowatts, s.OutputKilowatts); omitted > 0 && s.FloorCount != 1 {
		s.Bounds = s.Bounds.Join(bounds.NewUniformTable(bounds.Bound{Kilowatts: omitted, Last: Forever}))
	}
	if s.OutputKilowatts = kilowatts; s.IsOrderAdditive {
		kilowatts -= s.Order.Kilowatts
	}
	// A rise has had the cluster's confirmation count, which can exceed FloorCount.
	if kilowatts > s.FloorKilowatts && 0 < s.FloorCount && s.FloorCount <= len(s.EarlierFloors) {
		s.EarlierFloors[s.FloorCount-1], s.FloorCount = s.FloorKilowatts, 0
	}
	s.LatchKilowatts, s.FloorKilowatts, s.RetainedKilowatts, s.Verification = kilowatts, kilowatts, 0, Verification{}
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
	s.moveExpiries(moveSlot)
	s.base, s.policy.SuspendedSince, s.clockStep = s.getAllBounds(), moveSlot(s.policy.SuspendedSince), ClockStep{}
	s.raiseLists, s.unblocked, s.lastCommand, s.commandSlot, s.testSlot = nil, nil, command{}, 0, 0
	s.releaseSlot, s.pendingSlot, s.idleSince, s.countedAnchor, s.hasCensus = 0, 0, 0, target, false
	s.floorKeptThrough, s.orderCensus = 0, orderCensus{}
	s.riseCheck, s.register = riseCheck{}, register.Reference{}
	s.groups.ForgetCommands()
	s.rewoundSlots += slot - target
	s.advanceTo(target)
	return s.encode()
}

// GetRewoundSlots returns by how much all rewinds together have moved the state back.
func (s *State) GetRewoundSlots() model.Slot { return s.rewoundSlots }
