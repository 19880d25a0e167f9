package overlay

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// maxConcurrentGathers is how many rounds can begin in one slot unless budgets are tight: two each of four open slots.
const maxConcurrentGathers = 8

// Timing holds the schedule of a slot. Offsets count from the slot start.
type Timing struct {
	// Core is the path of the controllers with rotating roles, and Hop the longest time from a send among them to its handling.
	Core           Path
	Hop, RoundTrip time.Duration
	// SlowestHop is the longest hop in the tree.
	SlowestHop time.Duration
	// ProposeFanOut is how many acceptors the prepared ballot addresses at first, and GatherFanOut how many a budget allows.
	ProposeFanOut, GatherFanOut int
	// VoteHop is the hop to the slowest acceptor that a quorum can need.
	VoteHop time.Duration
	// VoteTime is the time from the prepared ballot's first proposal until a head has a quorum. It includes PartnerHop, which is 0
	// unless acceptors vote in pairs, and SyncTime, which is 0 unless the quorum needs slow disks.
	VoteTime, PartnerHop, SyncTime time.Duration
	CollectionTiming
	// Reoffer and Gather are the times from the start of a later round until its offers and its reports have arrived.
	Reoffer, Gather time.Duration
	// Announce is the offset by which the first head decides, without faults.
	Announce time.Duration
	// Spread is the time that a decision takes from there to every leaf that is not slow.
	Spread time.Duration
	// HasTightBudget is set if the links of the rotating roles have no room for the gathers of several slots: each is too narrow, or they are too few.
	// It is also set if crashes have made every quorum need a narrow acceptor, whose queue those gathers would fill.
	HasTightBudget bool
	// RingBudget is the sum of the budgets of those links, as far as their trunks carry it.
	RingBudget int
	// ringTime is for how long a slot of an emergency occupies those links, or their trunks.
	ringTime time.Duration
	// AllowsSteadySlots is unset on links near their capacity, whose overload control needs every slot's acknowledgements.
	AllowsSteadySlots bool
	// RelaysSteadyDecision makes the acceptors of a steady slot report to three heads only, which inform the others. That
	// takes one more hop. It is set if a repair then still meets the deadline or, where no slot can, precedes the next slot.
	RelaysSteadyDecision bool
	// FeedsCoordinators makes the heads send the decision to the next slot's coordinators, for which the tree is too slow.
	FeedsCoordinators bool
	// AlwaysGathers is set if even that is too slow for the prepared ballot, and a gathered one is faster.
	AlwaysGathers bool
	// SecondRound is the offset at which round 2 starts, and Round the length of each later window.
	SecondRound, Round time.Duration
	CertificationTiming
	ActionTiming
	// Uncertainty bounds the distance of any controller's clock frame from the committee's time.
	Uncertainty time.Duration
	// probeAllowance is the highest getProbeAllowance of any controller.
	probeAllowance time.Duration
	// ActiveSlots is the age at which rounds stop, and recovery takes over.
	ActiveSlots model.Slot

	// lastArrival is Spread with the slow leaves.
	lastArrival time.Duration
	// serializations is the longest sequence of transmissions that takes a message down the tree.
	serializations int
	// Cycle is the least time from the votes of one slot to those of the next.
	Cycle time.Duration
	// voter is the path of the slowest acceptor that a quorum can need.
	voter Path
	// narrowRoundTime is 0 unless every quorum needs a link whose recorded slowdown leaves it unable to
	// coordinate. It is then the time for which a round's reports and proposals would occupy that link.
	narrowRoundTime time.Duration
}

func countSlots(duration time.Duration) model.Slot {
	return model.GetSlot(duration + model.SlotDuration - 1)
}

// deriveTiming calls addCopies once the arrivals without copies are known.
func (b *builder) deriveTiming(addCopies func()) {
	timing := &b.Timing
	timing.Core, timing.Hop = b.core, b.core.GetHop(b.core)
	timing.RoundTrip = 2 * timing.Hop
	timing.RingBudget = b.sumCoreBudgets(b.ring)
	timing.HasTightBudget = b.core.HasTightBudget() || timing.RingBudget < maxConcurrentGathers*consensus.CoordinatorsPerRound*len(b.Committee) || b.hasLostFastQuorum()
	b.deriveArrivals()
	b.deriveCollection()
	addCopies()
	b.deriveArrivals()
	b.deriveCollectionLimits()
	b.deriveRounds()
	b.deriveAcknowledgement()
	b.deriveActionDelay()
	timing.ringTime = b.getRingTime()
	// Without time to spare, the pulls of one late slot make the ring drop the votes of the next.
	timing.HasTightBudget = timing.HasTightBudget || timing.ActionDelay > 1 && timing.ringTime > model.SlotDuration
	timing.ActiveSlots = min(48, countSlots(time.Duration(b.Cluster.MaxFaults/2+6)*timing.Round)+timing.ActionDelay+2)
}

// hasLostFastQuorum reports whether the acceptors whose links are not narrow are a quorum, but the listed ones among them are not.
func (b *builder) hasLostFastQuorum() bool {
	fast := slices.DeleteFunc(slices.Clone(b.Committee), func(id model.NodeID) bool { return b.paths[id].IsNarrow() })
	return len(fast) >= b.Quorums.Majority && b.paths[b.acceptors[b.Quorums.Majority-1]].IsNarrow()
}

func (b *builder) deriveRounds() {
	timing, voteHop := &b.Timing, b.core.GetHop(b.lastVoter)+b.lastVoter.getBurst(consensus.CoordinatorsPerRound)-b.core.getBurst(consensus.CoordinatorsPerRound)
	pull := timing.Announce + timing.Spread
	// The verdict in a steady slot's datagrams and the later pull take up to two further hops.
	steadyRepairEnd := pull + timing.Hop + min(2*timing.Hop, 4*timeconst.SkewAllowance) + timing.RoundTrip
	// While requests stand, the decision is long, and its repair must still meet the deadline.
	longRepairEnd := steadyRepairEnd + b.getLongSpreadDelay()
	timing.RelaysSteadyDecision = longRepairEnd <= model.DecisionDeadline || pull > model.DecisionDeadline && steadyRepairEnd <= model.SlotDuration
	// Under a tight budget pulls are late, so the polls of a slot that is not steady are the faster repair.
	needsPolls := b.core.HasTightRate() || b.core.HasTightBudget() && !b.core.IsMetered
	timing.AllowsSteadySlots = !timing.AlwaysGathers && (!needsPolls || steadyRepairEnd <= model.DecisionDeadline)
	timing.FeedsCoordinators = pull+timing.RoundTrip > model.SlotDuration+timing.Collect/2
	timing.VoteHop, timing.voter = voteHop, b.lastVoter
	if id := b.acceptors[b.Quorums.Majority-1]; roster.NeedsFastLinks(&b.Cluster, b.links.GetSlowdown(id).Serialization) {
		timing.narrowRoundTime = b.paths[id].getBurst(len(b.Committee)+b.Quorums.Majority) * 5 / 4
	}
	timing.Reoffer = timing.Hop + b.core.getBurst(len(b.Heads)+len(b.Collectors)) + timeconst.HostAllowance + timeconst.SkewAllowance
	// A promise carries the acceptor's previous vote.
	timing.Gather = voteHop + b.core.getBurst(len(b.Committee))*5/4 + timeconst.HostAllowance + timeconst.SkewAllowance
	proposeTime := voteHop + b.core.getBurst(timing.GatherFanOut) + timeconst.HostAllowance + timing.SyncTime
	// Either cycle must fit into a slot: from one proposal to the next, or from the promises to the votes.
	preparedCycle := timing.Announce - timing.Collect + timing.Hop + b.core.getBurst(2*b.PreparedSetSize)
	// Both are compared without faults, which need no slower acceptor than the quorum's.
	gatheredCycle := timing.Gather + proposeTime - 2*max(0, b.core.GetHop(b.lastVoter)-b.core.GetHop(b.voter))
	// Gathers would lengthen the queues of a small cluster, so those are no reason for them.
	preparedCycle, gatheredCycle = preparedCycle-3*b.core.queueDelay, gatheredCycle-2*b.core.queueDelay
	timing.AlwaysGathers = preparedCycle > model.SlotDuration*9/10 && gatheredCycle < preparedCycle
	if timing.Cycle = preparedCycle; timing.AlwaysGathers {
		// The promises of a quorum arrive while the previous slot's proposals are still being sent, so only one of the two bursts counts.
		timing.Cycle = 2*(b.core.GetHop(b.voter)-b.core.queueDelay) + b.core.getBurst(b.Quorums.Majority)*5/4
	}
	// A proposal at CollectLimit reaches the acceptors as round 2 starts. They must have its decision before that round times out.
	decisionTime := timing.VoteTime - proposeTime + timing.Spread + timing.Hop + timeconst.SkewAllowance
	timing.Round = max((timing.Gather+proposeTime)*5/4, model.DecisionDeadline/2, decisionTime)
	timing.SecondRound = max(pull+timing.RoundTrip+timeconst.SkewAllowance, max(timing.Collect, timing.Gather)+proposeTime+voteHop, timing.CollectLimit+proposeTime, timing.Round)
	b.extendCollection(timing.SecondRound - proposeTime)
}

// GetRequiredStride returns the stride below which a backlog is certain. It omits the margin of a recorded slowdown.
//
// A stall gives the roles to the acceptors. If a quorum's links have become too narrow for those, a stall can last
// for 10 s or more. The stride then holds one of their rounds, and the cluster does not risk a shorter one.
func (t *Timing) GetRequiredStride() model.Stride {
	return model.GetShortestStride(max(t.Cycle-2*timeconst.MaxJitterMargin, t.narrowRoundTime))
}

// GetLeaseMargin returns how long before the next slot's action time a lease ends, so that every controller can be sure of that by then.
func (t *Timing) GetLeaseMargin() time.Duration {
	return t.Uncertainty + t.probeAllowance + timeconst.ClockTolerance
}

// GetRoundStart returns the time at which round starts in slot.
func (t *Timing) GetRoundStart(slot model.Slot, round int) time.Duration {
	if round <= 1 {
		return slot.GetStart()
	}
	return slot.GetStart() + t.SecondRound + time.Duration(round-2)*t.Round
}

// GetRound returns the round of slot whose window contains unixTime.
func (t *Timing) GetRound(slot model.Slot, unixTime time.Duration) int {
	if elapsed := unixTime - slot.GetStart() - t.SecondRound; elapsed >= 0 {
		return 2 + int(elapsed/t.Round)
	}
	return 1
}

// GetRosterAllowance returns by how much a roster in the decision's datagrams may delay their broadcast. That is most
// of the hop that a separate roster takes, unless the slot would then miss timeconst.DecisionGoal or model.DecisionDeadline.
func (t *Tree) GetRosterAllowance() time.Duration {
	allowance, end := t.Timing.Hop*3/4, t.Timing.Announce+t.Timing.Spread
	if end > model.DecisionDeadline+t.Timing.Hop {
		return allowance
	}
	minAllowance := timeconst.HostAllowance
	// Timing.GetSpreadDelay omits the copies, which are most of the burst of a head without relays.
	if len(t.relays) == 0 {
		minAllowance /= 2
	}
	return min(allowance, max(minAllowance, timeconst.DecisionGoal-end))
}

// GetSpreadDelay returns how much later a broadcast ends if each of its datagrams has extraBytes more.
func (t *Timing) GetSpreadDelay(extraBytes int) time.Duration {
	// The CPU time of a datagram does not depend on its size.
	burst := time.Duration(t.serializations) * t.Core.getLinkSpacing()
	return burst * time.Duration(extraBytes) / (model.TypicalPayloadBytes + model.HeaderOverheadBytes)
}
