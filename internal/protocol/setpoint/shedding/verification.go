package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// A converted state can have a rise that no site has applied, for a request that has ended since. Only the sites' disks
// show that, so the state stays suspended until a census does one of two things:
//
//   - It confirms the rise, because a site has applied it, or has a hold that stands.
//   - It refutes the rise, because it counts every site, and no disk has such a hold. A confirmed hold is on several
//     disks, so an old one cannot hide it.
//
// If no census can do either, a release of either kind ends the suspension. So does any demand above the applied output,
// which neither answer forbids. The rest of the rise then waits for a disk that shows its hold.

// Verification is the part of a state that awaits such a census. The zero value awaits none.
type Verification struct {
	// UnverifiedKilowatts is the part of the output that no site is known to have applied.
	UnverifiedKilowatts uint32
	// raisedKilowatts is the highest raise since the conversion. No disk has those holds.
	raisedKilowatts uint32
	// deferredKilowatts is the floor that was neither confirmed nor refuted when a lower demand ended the suspension.
	deferredKilowatts uint32
}

// StoredHolds has the holds, of any site, that one site has read from its disk during the conversion.
type StoredHolds struct {
	// Requests uses only Site, Kilowatts and Last.
	Requests []Request
	// IsComplete is false if the disk can have had others, or if an earlier process has converted it.
	IsComplete bool
}

// diskCensus is the part of a census whose anchor awaits the disks.
type diskCensus struct {
	// shownKilowatts is the highest last output of any site.
	shownKilowatts uint32
	// holds ranks the stored and the rewritten holds. IsStanding marks those that their own site states.
	holds ranking
	// isIncomplete is set if a site lacks its last output, or some of its stored holds.
	isIncomplete bool
	// No stored hold that expires exceeds timedKilowatts or outlasts timedLast. No other one exceeds permanentKilowatts.
	timedKilowatts, permanentKilowatts uint32
	timedLast                          model.Slot
}

// IsUnverified reports whether the state is suspended until a census confirms or refutes its output.
func (s *State) IsUnverified() bool { return s.verification.UnverifiedKilowatts > 0 }

// awaitsDisks reports whether the censuses of s state what the sites have read from their disks.
func (s *State) awaitsDisks() bool {
	return s.IsUnverified() || s.hasStoredHolds || s.verification.deferredKilowatts > 0
}

// newDiskCensus returns one site's part of the census of s.
func (s *State) newDiskCensus(cluster *model.Cluster, statement *Statement) (census diskCensus) {
	if !s.awaitsDisks() {
		return census
	}
	holds, sources := statement.Stored.Requests, model.MigratedSource
	for _, hold := range holds {
		if hold.Last == Forever {
			census.permanentKilowatts = max(census.permanentKilowatts, hold.Kilowatts)
		} else if hold.Last >= s.slot && hold.Kilowatts > 0 {
			census.timedKilowatts, census.timedLast = max(census.timedKilowatts, hold.Kilowatts), max(census.timedLast, hold.Last)
		}
	}
	if s.IsUnverified() {
		census.shownKilowatts, holds, sources = statement.Output.Kilowatts, append([]Request{statement.Highest}, holds...), bounds.AnySource
	} else if s.verification.deferredKilowatts == 0 {
		holds = nil
	}
	census.isIncomplete = !statement.Stored.IsComplete || statement.Output.Slot == 0
	for _, hold := range holds {
		kilowatts := min(hold.Kilowatts, s.GetBound(hold.Site).SelectSources(sources).Kilowatts)
		if kilowatts > 0 && hold.Last >= s.slot && cluster.IsMember(hold.Site) {
			stated := Request{Site: hold.Site, Kilowatts: kilowatts, Last: Forever, IsStanding: hold.Site == statement.Site}
			census.holds.merge(ranking{stated}, cluster.GetConfirmationCount())
		}
	}
	return census
}

func (c *diskCensus) isPresent() bool {
	return c.shownKilowatts > 0 || len(c.holds) > 0 || c.isIncomplete || c.hasStoredLimits()
}

func (c *diskCensus) hasStoredLimits() bool { return c.timedKilowatts > 0 || c.permanentKilowatts > 0 }

// isComplete reports whether c has the disk of every member, if its certificate counts out excluded.
func (c *diskCensus) isComplete(cluster *model.Cluster, excluded []model.NodeID) bool {
	return !c.isIncomplete && !slices.ContainsFunc(excluded, cluster.IsMember)
}

// getStandingKilowatts returns the highest value that count sites are known to hold. A copy on another site's disk
// can have missed a withdrawal, so it confirms only the hold of an absent site.
func (c *diskCensus) getStandingKilowatts(count int, excluded []model.NodeID) uint32 {
	return removeFunc(c.holds, func(hold Request) bool { return !hold.IsStanding && !containsSite(excluded, hold.Site) }).getConfirmed(count)
}

func (c *diskCensus) mergeCensus(other *diskCensus, limit int) {
	c.shownKilowatts, c.isIncomplete = max(c.shownKilowatts, other.shownKilowatts), c.isIncomplete || other.isIncomplete
	c.holds.merge(other.holds, limit)
	c.timedKilowatts, c.timedLast = max(c.timedKilowatts, other.timedKilowatts), max(c.timedLast, other.timedLast)
	c.permanentKilowatts = max(c.permanentKilowatts, other.permanentKilowatts)
}

// applyStoredHolds completes a deferred rise whose hold stands, and limits the bounds of the conversion
// to the stored holds and their expiries. It reports whether that has changed the state.
func (s *State) applyStoredHolds(cluster *model.Cluster, census *diskCensus, excluded []model.NodeID) (hasChanged bool) {
	if !s.hasStoredHolds && s.verification.deferredKilowatts == 0 {
		return false
	}
	count := cluster.GetConfirmationCount()
	s.pushFloor(min(s.verification.deferredKilowatts, census.getStandingKilowatts(count, excluded)), count)
	if s.GetUsedSources()&model.MigratedSource != 0 && !census.isComplete(cluster, excluded) {
		return false
	}
	// The disks have the expiries from before a step of the clocks.
	if s.hasStoredHolds && s.clockStep.Slot == 0 {
		limit := bounds.NewBound(
			bounds.Step{Kilowatts: census.timedKilowatts, Sources: model.MigratedSource, Last: census.timedLast},
			bounds.Step{Kilowatts: census.permanentKilowatts, Sources: model.MigratedSource, Last: Forever},
			bounds.Step{Kilowatts: bounds.Unlimited.Kilowatts, Sources: bounds.AnySource &^ model.MigratedSource, Last: Forever})
		s.mapTables(func(table bounds.Table) bounds.Table { return table.MapBounds(limit.Intersect) })
		// Refused slots must not keep the last setpoint of a hold that has ended.
		if s.retained <= s.floor {
			s.retained = 0
		}
	}
	s.hasStoredHolds, s.verification.deferredKilowatts = false, 0
	return true
}

// verifyOutput follows the slot's raises. hasCensus states that the census of evidence applies.
func (s *State) verifyOutput(cluster *model.Cluster, evidence *Evidence, hasCensus bool) {
	if !s.IsUnverified() {
		return
	}
	pending, census, output := &s.verification, &evidence.Census.disks, s.policy.Output
	for _, list := range s.raiseLists {
		pending.raisedKilowatts = max(pending.raisedKilowatts, list.table.GetRankedKilowatts(1, cluster.GetSize()))
	}
	if !hasCensus {
		return
	}
	applied := max(census.shownKilowatts, output-min(output, pending.UnverifiedKilowatts))
	limit := max(applied, census.holds.getConfirmed(1), pending.raisedKilowatts)
	if limit < s.floor && census.isComplete(cluster, evidence.Excluded) {
		s.base = s.base.LimitKilowatts(bounds.NewUniformTable(bounds.Bound{Kilowatts: limit}))
		s.updateFloor(cluster, &Offer{})
	}
	standing, deferred := census.getStandingKilowatts(max(1, s.floorCount), evidence.Excluded), uint32(0)
	if demand := max(s.setpoint.Kilowatts, s.order.Kilowatts, standing); s.floor > max(applied, demand) {
		if demand <= applied {
			return
		}
		deferred = s.floor
		written := s.getAllBounds().SelectSources(^model.MigratedSource)
		s.lowerFloor(func(count int) uint32 {
			return max(applied, standing, s.getStandingSetpoint(), min(pending.raisedKilowatts, written.GetRankedKilowatts(count, cluster.GetSize())))
		})
	}
	output = min(output, max(applied, s.floor))
	s.policy.Output, s.policy.Latch, s.retained = output, min(s.policy.Latch, output), min(s.retained, output)
	s.verification = Verification{deferredKilowatts: deferred}
}
