package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
)

// The fault load of scenarios/storm.yaml.
const (
	// randomFaultsPerSlot counts crashes and pauses of any controller.
	randomFaultsPerSlot = 2.0 / 8
	// roleFaultsPerSlot is the rate of crashes aimed at relays, and also of those aimed at coordinators.
	roleFaultsPerSlot = 1.0 / 40
	// downHeadroom is max_faults less the usual number of controllers that are down.
	downHeadroom = 2
	// downAcceptorShare is the share of max_faults that is permanently down in the committee.
	downAcceptorShare = 1.0 / 3
	// listedFaultSlots is the mean time for which a failed controller still gets roles.
	listedFaultSlots = 1.5
)

// outcome is one way in which a slot can be delayed. The outcomes are treated as independent.
type outcome struct {
	probability float64
	latency     time.Duration
}

// getQuantile returns the quantile of the latest outcome that occurs.
func getQuantile(outcomes []outcome, quantile float64) time.Duration {
	slices.SortFunc(outcomes, func(a, b outcome) int { return cmp.Compare(b.latency, a.latency) })
	earlierProbability := 1.0
	for _, candidate := range outcomes {
		if earlierProbability *= 1 - candidate.probability; earlierProbability < quantile {
			return candidate.latency
		}
	}
	return outcomes[len(outcomes)-1].latency
}

// getAnyProbability returns the probability of at least one of many rare events, given their expected count.
func getAnyProbability(expectedCount float64) float64 { return 1 - math.Exp(-expectedCount) }

// getShortfallProbability returns the probability that fewer than required of count independent trials succeed.
func getShortfallProbability(count, required int, failureProbability float64) float64 {
	// distribution[k] is the probability of exactly k successes so far.
	distribution := make([]float64, required)
	distribution[0] = 1
	for range count {
		for successes := required - 1; successes > 0; successes-- {
			distribution[successes] = distribution[successes]*failureProbability + distribution[successes-1]*(1-failureProbability)
		}
		distribution[0] *= failureProbability
	}
	var total float64
	for _, probability := range distribution {
		total += probability
	}
	return total
}

// listStormOutcomes returns the decision latencies of a storm slot.
func (m pathModel) listStormOutcomes() []outcome {
	timing, size, loss := &m.Timing, float64(m.Cluster.GetSize()), m.Cluster.Link.LossPercent/100
	hop, arrivals := m.getHop(timing.Gap), slices.Sorted(slices.Values(m.listArrivals(timing.Gap)))
	// Few controllers propose, so the coordinators wait until the collection deadline.
	announced := timing.Collect + m.getVoteTime()
	// Controllers that are down get the last positions.
	undisturbed := announced + arrivals[len(arrivals)-1-max(0, m.Cluster.MaxFaults-downHeadroom)]
	// A poll by a certifier carries the decision too.
	secondRepair := max(timing.Pull+2*hop, min(timing.Pull+timing.RoundTrip+2*hop, announced+m.Tree.Root.AckTimeout+hop))

	// A parent repeats the decision to a silent leaf. Whoever is below a relay without it must pull.
	downShare := listedFaultSlots * randomFaultsPerSlot / size
	retryCount, failedRelayCount, orphanCount := m.getExpectedGaps(loss, downShare)
	pullerCount := orphanCount + retryCount*loss
	// A pull asks two peers. It fails if each is down or loses a datagram.
	peerFailure := min(1, 2*loss+downShare)

	// Round 1 fails if two coordinators are down, or if one is and too few acceptors hear both others.
	oneDownProbability := roleFaultsPerSlot + 3*downShare
	voterCount := min(m.ProposeFanOut, len(m.Committee)-int(downAcceptorShare*float64(m.Cluster.MaxFaults)))
	lostRoundProbability := oneDownProbability*(2*downShare+getShortfallProbability(voterCount, m.Quorums.Majority, getAnyProbability(3*loss))) +
		getShortfallProbability(voterCount, m.Quorums.Majority, loss)
	// The acceptors end the round early, and their reports are one more burst to the next coordinators.
	lostRoundDelay := timing.Hop*3/2 + time.Duration(m.Quorums.Majority)*timing.Gap + hop

	copied := outcome{0, undisturbed + hop}
	if timing.CopiesDecision {
		// The other repairs remain for a controller that misses both copies. Each takes three hops that can lose it.
		residualShare := math.Pow(min(1, 3*loss+downShare), 2)
		// About half of the leaves get a copy no later than the last leaf gets the original.
		copied.probability = getAnyProbability(failedRelayCount + retryCount/2)
		retryCount, failedRelayCount, pullerCount = retryCount*residualShare, orphanCount*residualShare, pullerCount*residualShare
	}

	return []outcome{
		{1, undisturbed},
		copied,
		{getAnyProbability(retryCount), undisturbed + timing.RoundTrip},
		{getAnyProbability(failedRelayCount + retryCount*loss), timing.Pull + 2*hop},
		{getAnyProbability(pullerCount * peerFailure * peerFailure), secondRepair},
		// After both pulls and the polls have failed, the controller fetches the decision in the next slot.
		{getAnyProbability(pullerCount * math.Pow(peerFailure, 5)), model.SlotDuration + timing.Pull + 2*hop},
		{min(1, lostRoundProbability), undisturbed + lostRoundDelay},
	}
}

// getExpectedGaps returns the means per slot of the leaves that lose the decision,
// of the relays that do not forward it, and of the controllers below those relays.
func (m pathModel) getExpectedGaps(loss, downShare float64) (leafCount, relayCount, orphanCount float64) {
	for index, position := range m.Tree.Positions {
		failureProbability := loss
		if position.Parent == overlay.RootPosition {
			// The top level gets a copy from each coordinator.
			failureProbability = math.Pow(loss, consensus.CoordinatorsPerRound)
		}
		if m.Tree.IsLeaf(index) {
			leafCount += failureProbability
			continue
		}
		if failureProbability += downShare; index == 0 {
			// The targeted crashes hit the relay that acts first.
			failureProbability += roleFaultsPerSlot
		}
		relayCount += failureProbability
		orphanCount += failureProbability * float64(position.End-index-1)
	}
	return leafCount, relayCount, orphanCount
}

// getCrashedKnownTime estimates the offset of depth 1 in a slot in which a controller
// crashes: the marks wait until it is unlisted and its lease has ended.
func (m pathModel) getCrashedKnownTime() time.Duration {
	return time.Duration(m.Timing.LeaseChain+1)*model.SlotDuration + m.Timing.WaveEnd + m.Timing.Spread
}
