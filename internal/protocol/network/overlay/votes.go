package overlay

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// This file plans the votes of the prepared ballot. The coordinators propose to the addressees, and each addressee causes one
// report to the heads. An addressee with a partner passes the value on, and the partner reports both votes. That halves the
// bursts at the coordinators and the heads, for one more hop. See journal/wider-slot.md.

const (
	// minPairingCommitteeSize leaves three spare pairs.
	minPairingCommitteeSize = 17
)

// votePlan is the part of a Tree that concerns the committee.
type votePlan struct {
	// acceptors is the committee, fastest first. The first fastAcceptorCount are equally fit.
	acceptors         []model.NodeID
	fastAcceptorCount int
	// spareReports is how many reports beyond a quorum's the coordinators ask for, and steadySpareReports that of a steady slot.
	spareReports, steadySpareReports int
}

// getMinSpareReports covers lost datagrams and a few crashes that no roster records yet.
func (t *Topology) getMinSpareReports() int { return 1 + t.Quorums.Majority/8 }

// needsSlowDisks reports whether the acceptors with fast disks are too few for a quorum and one spare.
func (t *Topology) needsSlowDisks(members *roster.Roster) bool {
	fastCount, slowCount := 0, 0
	for index := 0; index < len(t.Committee) && len(members.Conditions) > 0; index++ {
		switch id := t.Committee[index]; {
		case !members.Lists(id):
		case members.Conditions.Find(id).Defects&roster.DefectSlowDisk != 0:
			slowCount++
		default:
			fastCount++
		}
	}
	return slowCount > 0 && fastCount <= t.Quorums.Majority
}

// getMinFanOut returns the fewest acceptors that the coordinators address if all vote alone.
func (b *builder) getMinFanOut() int {
	majority := b.Quorums.Majority
	return min(b.Timing.GatherFanOut, majority+b.getMinSpareReports(), max(majority, b.core.Budget-membership.CoordinatorBudgetMargin))
}

func (b *builder) rankAcceptors() {
	b.acceptors = b.moveUnlistedLast(sortByDuration(b.Committee, b.getCost))
	listedCount := max(1, countListed(b.Committee, &b.links))
	limit := b.getCost(b.acceptors[min(b.getMinFanOut(), listedCount)-1])
	b.voter, b.lastVoter = b.paths[b.acceptors[0]], b.core
	for rank, id := range b.acceptors {
		if rank < b.Quorums.Majority+b.Quorums.MaxFaults {
			b.lastVoter = b.lastVoter.getWorst(b.paths[id])
		}
		if b.getCost(id) <= limit && rank < listedCount {
			b.voter, b.fastAcceptorCount = b.voter.getWorst(b.paths[id]), b.fastAcceptorCount+1
		}
	}
}

// getVoteTime returns Timing.VoteTime for acceptors with the path voter that vote alone.
// Votes leave while the proposals are still being sent, so the two bursts overlap.
func (b *builder) getVoteTime(voter Path) time.Duration {
	return 2*b.core.GetLatency(voter) - voter.Jitter + b.core.getBurst(b.Quorums.Majority) + timeconst.HostAllowance
}

// planVotes chooses between pairs and single votes, and sets the spares and the time that the votes take.
func (b *builder) planVotes() {
	timing, majority := &b.Timing, b.Quorums.Majority
	timing.VoteTime = b.getVoteTime(b.voter)
	// The spares cover a failure of two fifths of a quorum at one instant, as far as they leave a head's budget to its subtree.
	reportCount, spareCount, maxReportCount := majority, majority*2/5, b.core.Budget*3/8
	partnerHop := b.voter.GetLatency(b.voter) - b.voter.Jitter/2
	if pairingDelay := partnerHop - b.core.getBurst(majority/2); b.hasSlowDisks {
		// Slow syncs vary widely, so each further acceptor brings the quorum forward.
		timing.SyncTime, spareCount, maxReportCount = timeconst.SlowSyncAllowance, len(b.Committee), b.core.Budget/2
		timing.VoteTime += timing.SyncTime
	} else if pairingDelay <= timeconst.MaxPairingDelay && len(b.Committee) >= minPairingCommitteeSize {
		timing.PartnerHop, reportCount = partnerHop, (majority+1)/2
		timing.VoteTime += pairingDelay
	}
	timing.ProposeFanOut = min(timing.GatherFanOut, reportCount+max(spareCount, b.getMinSpareReports()), max(b.getMinFanOut(), min(maxReportCount, b.getReportLimit())))
	if b.spareReports, b.steadySpareReports = timing.ProposeFanOut-reportCount, timing.ProposeFanOut-reportCount; !b.hasSlowDisks {
		b.steadySpareReports = min(b.spareReports, b.getMinSpareReports())
	}
}

// orderAcceptors sets r.acceptors and r.pairCount.
func (r *Roles) orderAcceptors() {
	source, members := r.Source, r.Source.Roster
	start := getRingStart(uint64(r.turn), defaultStride, source.fastAcceptorCount)
	var fast, preferred, listed, unlisted []model.NodeID
	for rank, id := range slices.Concat(source.acceptors[start:source.fastAcceptorCount], source.acceptors[:start], source.acceptors[source.fastAcceptorCount:]) {
		switch {
		case members.IsPreferred(id) && rank < source.fastAcceptorCount:
			fast = append(fast, id)
		case members.IsPreferred(id):
			preferred = append(preferred, id)
		case members.Lists(id):
			listed = append(listed, id)
		default:
			unlisted = append(unlisted, id)
		}
	}
	if source.Timing.PartnerHop > 0 {
		r.pairCount = min(len(fast)/2, source.Timing.ProposeFanOut)
	}
	// Partners of one zone fail together, so that the loss of a zone takes the fewest reports.
	paired, zones := make([]model.NodeID, 2*r.pairCount), r.topology.Cluster.Zones
	for rank := range r.pairCount {
		partnerIndex := 1 + max(0, slices.IndexFunc(fast[1:], func(id model.NodeID) bool { return zones[id] == zones[fast[0]] }))
		paired[rank], paired[r.pairCount+rank] = fast[0], fast[partnerIndex]
		fast = slices.Delete(fast, partnerIndex, partnerIndex+1)[1:]
	}
	r.acceptors = slices.Concat(paired, fast, preferred, listed, unlisted)
}

// GetAcceptors returns the committee in the order in which it acts: the addressees of pairs, their partners, and the others, preferred members on fast links first.
func (r *Roles) GetAcceptors() []model.NodeID {
	if r.acceptors == nil {
		r.orderAcceptors()
	}
	return r.acceptors
}

// ListAddressees returns the acceptors to which the coordinators of the prepared ballot propose, in order.
func (r *Roles) ListAddressees(isSteady bool) []model.NodeID {
	acceptors, majority := r.GetAcceptors(), r.topology.Quorums.Majority
	addressees := slices.Concat(acceptors[:r.pairCount], acceptors[2*r.pairCount:])
	reportCount := max((majority+1)/2, majority-r.pairCount)
	count := min(len(addressees), reportCount+r.Source.steadySpareReports)
	for !isSteady && count < min(len(addressees), reportCount+r.Source.spareReports) && r.Source.Roster.Lists(addressees[count]) {
		count++
	}
	// The proposals would fill a narrow link, and its vote would come too late to be a spare for faster ones.
	isNarrow := func(id model.NodeID) bool { return r.topology.GetPath(id, r.Source.Roster.GetSlowdown(id)).IsNarrow() }
	for count > reportCount+1 && isNarrow(addressees[count-1]) && !isNarrow(addressees[reportCount-1]) {
		count--
	}
	return addressees[:count]
}

// ListProposalReceivers returns the addressees in the send order of one coordinator. An addressee needs only a majority of
// the proposals. So where acceptors vote alone, each of five coordinators defers a different fifth of them. The votes then
// leave no gap on the heads' links, and slow disks start their syncs earlier.
func (r *Roles) ListProposalReceivers(coordinatorIndex int, isSteady bool) []model.NodeID {
	addressees := r.ListAddressees(isSteady)
	if r.Source.Timing.PartnerHop > 0 || len(r.Coordinators) <= consensus.CoordinatorsPerRound {
		return addressees
	}
	var early, deferred []model.NodeID
	for rank, id := range addressees {
		if rank%len(r.Coordinators) == coordinatorIndex {
			deferred = append(deferred, id)
		} else {
			early = append(early, id)
		}
	}
	return append(early, deferred...)
}

// FindPartner returns the acceptor that reports the vote of addressee in the prepared ballot, if it has one.
func (r *Roles) FindPartner(addressee model.NodeID) (partner model.NodeID, found bool) {
	acceptors := r.GetAcceptors()
	if rank := slices.Index(acceptors[:r.pairCount], addressee); rank >= 0 {
		return acceptors[r.pairCount+rank], true
	}
	return 0, false
}
