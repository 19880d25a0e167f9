package shedding

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// A suspension defers each rise of the floor. Bounds that kept the floor up would then raise the output when it ends, although
// they can be rounded, or belong to a site that had failed before. So that part of the floor needs exact holds instead.

// maxDeferredBytes bounds the encoding of deferral.holds. It fits a bitmap of 1,000 sites.
const maxDeferredBytes = 144

// deferral limits the floor of a suspended state. No other state encodes it.
type deferral struct {
	// armedFloor is the lowest floor since the last slot before the suspension.
	armedFloor uint32
	// holds has the holds above armedFloor that their sites have offered during the suspension. It is never rounded.
	holds bounds.Table
}

// KeepsDeferredHold reports whether a suspension, if there is one, lets the bound of site keep the floor at hold.
func (s *State) KeepsDeferredHold(site model.NodeID, hold bounds.Bound) bool {
	return !s.IsSuspended() || hold.Kilowatts <= s.deferral.armedFloor || s.deferral.holds.GetBound(site).Covers(hold)
}

// lowerDeferredHolds removes what has expired, and what the bounds no longer cover. It must precede the slot's raises and rounding.
func (s *State) lowerDeferredHolds() {
	if lowered := s.getDeferredHolds(); lowered.IsEmpty() || measureTable(lowered, s.slot) <= maxDeferredBytes+floorReserveBytes {
		s.deferral.holds = lowered
	}
}

func (s *State) getDeferredHolds() bounds.Table {
	if s.deferral.holds.IsEmpty() {
		return bounds.Table{}
	}
	holds := s.deferral.holds.MapBounds(widenUnnamedSteps)
	return holds.RemoveExpired(s.slot).Combine(s.getAllBounds(), bounds.Bound.Intersect)
}

// widenUnnamedSteps gives all sources to each step of bounds.UnnamedSource. A hold that was offered
// without a raise can belong to whichever source a lowering or a census names.
func widenUnnamedSteps(bound bounds.Bound) bounds.Bound {
	return bound.MapSteps(func(step bounds.Step) bounds.Step {
		if step.Sources&bounds.UnnamedSource != 0 {
			step.Sources |= model.AllSources
		}
		return step
	})
}

// addDeferredHolds records the exact raises of offer, and the holds with which it raises the floor, as far as they fit.
// It follows the slot's raises.
func (s *State) addDeferredHolds(cluster *model.Cluster, offer *Offer) {
	floorHolders := offer.getFloorHolders()
	offered := offer.raises.table.SelectAbove(offer.raises.roundedKilowatts).Join(offer.raises.table.LimitKilowatts(floorHolders))
	// A site that has not seen the suspension yet offers a hold that its bound covers without a raise.
	offered = offered.Join(floorHolders.RemoveFunc(offered.Join(s.deferral.holds), func(hold, recorded bounds.Bound) bool {
		return hold.Kilowatts <= recorded.Kilowatts
	}))
	offered = offered.Combine(s.getAllBounds(), bounds.Bound.Intersect).SelectAbove(s.deferral.armedFloor)
	isFitting := func(added bounds.Table, marginBytes int) bool {
		next := *s
		next.deferral.holds = s.deferral.holds.Join(added)
		return measureTable(next.deferral.holds, s.slot) <= maxDeferredBytes+floorReserveBytes-marginBytes && next.fitsWhenRounded(cluster, 0)
	}
	if required := offered.SelectSites(floorHolders); !offered.IsEmpty() && isFitting(required, 0) {
		added := selectFittingSites(cluster, s.slot, offered, required, func(added bounds.Table) bool { return isFitting(added, floorReserveBytes) })
		s.deferral.holds = s.deferral.holds.Join(added)
	}
}

func (s *State) hasDeferral() bool {
	return s.IsSuspended() && (s.deferral.armedFloor < s.floor || !s.deferral.holds.IsEmpty())
}

// writeDeferral encodes kW, common sources, table.
func writeDeferral(buffer []byte, s *State) []byte {
	return appendCorrections(appendVarint(buffer, s.deferral.armedFloor), s.deferral.holds, s.getTableContext(s.slot-s.slot%baseSlotPeriod, 0))
}

func readDeferral(r *fieldReader, s *State) {
	s.deferral = deferral{armedFloor: r.readKilowatts(), holds: r.readCorrections(s.getTableContext(s.slot-s.slot%baseSlotPeriod, 0))}
}
