package shedding

import (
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
// If no census can do either, a new write or a release of either kind ends the suspension.

// Verification is the part of a state that awaits such a census. The zero value awaits none.
type Verification struct {
	// UnverifiedKilowatts is the part of the output that no site is known to have applied.
	UnverifiedKilowatts uint32
	// raisedKilowatts is the highest raise since the conversion. No disk has those holds.
	raisedKilowatts uint32
}

// StoredHolds has the holds, of any site, that one site has read from its disk during the conversion.
type StoredHolds struct {
	// Requests uses only Site, Kilowatts and Last.
	Requests []Request
	// IsComplete is false if the disk can have had others, or if an earlier process has converted it.
	IsComplete bool
}

// diskCensus is the part of a census whose anchor is unverified.
type diskCensus struct {
	// shownKilowatts is the highest last output of any site.
	shownKilowatts uint32
	// holds ranks the stored and the rewritten holds. IsStanding marks those that their own site states.
	holds ranking
	// isIncomplete is set if a site lacks its last output, or some of its stored holds.
	isIncomplete bool
}

// IsUnverified reports whether the state is suspended until a census confirms or refutes its output.
func (s *State) IsUnverified() bool { return s.verification.UnverifiedKilowatts > 0 }

// newDiskCensus returns one site's part of the census of s.
func (s *State) newDiskCensus(cluster *model.Cluster, statement *Statement) (census diskCensus) {
	if !s.IsUnverified() {
		return census
	}
	census.shownKilowatts = statement.Output.Kilowatts
	census.isIncomplete = !statement.Stored.IsComplete || statement.Output.Slot == 0
	for _, hold := range append([]Request{statement.Highest}, statement.Stored.Requests...) {
		kilowatts := min(hold.Kilowatts, s.GetBound(hold.Site).Kilowatts)
		if kilowatts > 0 && hold.Last >= s.slot && cluster.IsMember(hold.Site) {
			stated := Request{Site: hold.Site, Kilowatts: kilowatts, Last: Forever, IsStanding: hold.Site == statement.Site}
			census.holds.merge(ranking{stated}, cluster.GetConfirmationCount())
		}
	}
	return census
}

func (c *diskCensus) isPresent() bool {
	return c.shownKilowatts > 0 || len(c.holds) > 0 || c.isIncomplete
}

func (c *diskCensus) mergeCensus(other *diskCensus, limit int) {
	c.shownKilowatts, c.isIncomplete = max(c.shownKilowatts, other.shownKilowatts), c.isIncomplete || other.isIncomplete
	c.holds.merge(other.holds, limit)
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
	if limit < s.floor && !census.isIncomplete && len(selectMembers(cluster, evidence.Excluded)) == 0 {
		s.base = s.base.LimitKilowatts(bounds.NewUniformTable(bounds.Bound{Kilowatts: limit}))
		s.updateFloor(cluster, &Offer{})
	}
	// A copy on another site's disk can have missed a withdrawal, so it confirms only the hold of an absent site.
	standing := removeFunc(census.holds, func(hold Request) bool {
		return !hold.IsStanding && !containsSite(evidence.Excluded, hold.Site)
	})
	if s.floor > max(applied, s.setpoint.Kilowatts, s.order.Kilowatts, standing.getConfirmed(max(1, s.floorCount))) {
		return
	}
	output = min(output, max(applied, s.floor))
	s.policy.Output, s.policy.Latch, s.retained = output, min(s.policy.Latch, output), min(s.retained, output)
	s.verification = Verification{}
}

func selectMembers(cluster *model.Cluster, sites []model.NodeID) []model.NodeID {
	return removeFunc(sites, func(site model.NodeID) bool { return !cluster.IsMember(site) })
}
