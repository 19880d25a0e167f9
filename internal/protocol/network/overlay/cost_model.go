package overlay

import (
	"math"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// The cost model chooses who gets the rotating roles, the number of heads, the depth of the tree and the route of the offers.
// It minimizes
//
//	max(latency, timeconst.DecisionGoal) + peakDelay/2 + timeconst.DatagramPrice * datagrams per controller
//
// where latency is the time from the cut-off until every controller has a decision that changes the output, despite
// loss. peakDelay is what a slot adds in which every site offers, so both kinds of slot have the same weight.
// The model runs only when the links of the core change, or the relays rotate. See journal/cost-model.md.

const (
	// maxBaseHeadCount is the most heads of the first candidate, and MaxHeadCount the most of any.
	maxBaseHeadCount = 8
	MaxHeadCount     = 48
	// minCoreTurns is how many slots' rotating roles the core must hold without a repetition, for any but the first candidate.
	minCoreTurns = 3
)

// candidate is one shape of the tree and the collection.
type candidate struct {
	forest
	hasExclusiveCore bool
	// directCollectorCount is Tree.directCollectorCount.
	directCollectorCount int
	latency, cost        time.Duration
}

// chooseCandidate returns the cheapest candidate for the controllers in order, which are sorted by their fitness to relay.
func (b *builder) chooseCandidate(order []model.NodeID) candidate {
	capable := b.selectCore(order, false)
	best := b.chooseCandidateForCore(b.reserveCore(order, capable), len(capable))
	if best.latency <= timeconst.DecisionGoal {
		return best
	}
	// Fewer links share the roles in an exclusive core, so it must gain as much as a datagram per controller costs.
	if exclusive := b.selectCore(order, true); len(exclusive) < len(capable) && len(exclusive) >= minIdleRingSize {
		if other := b.chooseCandidateForCore(b.reserveCore(order, exclusive), len(exclusive)); other.cost+timeconst.DatagramPrice < best.cost {
			return other
		}
	}
	return best
}

// selectCore sets b.core and the limits that follow from it, and returns the controllers that can take rotating roles.
func (b *builder) selectCore(order []model.NodeID, isExclusive bool) []model.NodeID {
	b.hasExclusiveCore = isExclusive
	capable := b.findCore(order)
	b.maxRelayBudget = b.getMaxRelayBudget(order)
	return capable
}

// chooseCandidateForCore returns the cheapest candidate for b.core, which coreSize controllers have.
func (b *builder) chooseCandidateForCore(order []model.NodeID, coreSize int) candidate {
	baseCount, maxCount := b.getHeadCountRange(len(order), coreSize)
	best := b.evaluateCandidate(b.growFlattestForest(order, baseCount, math.MaxInt), 0)
	if best.latency <= timeconst.DecisionGoal || b.core.HasTightBudget() || b.hasSlowCore() {
		return best
	}
	grown, collectorCount := best.forest, b.countDirectCollectors(len(order), coreSize)
	for headCount := baseCount; headCount <= max(baseCount, maxCount); headCount += max(1, headCount/3) {
		if headCount > baseCount {
			// Behind narrow trunks, more heads can have fewer children in all.
			wider := b.growFlattestForest(order, headCount, grown.depth)
			if wider.duration == model.Never {
				continue
			}
			grown = wider
		}
		for _, count := range []int{0, collectorCount} {
			if other := b.evaluateCandidate(grown, count); other.cost < best.cost {
				best = other
			}
		}
	}
	return best
}

// growFlattestForest removes levels from the fastest broadcast forest within
// maxDepth, as long as the collection gains more than the broadcast loses.
func (b *builder) growFlattestForest(order []model.NodeID, headCount, maxDepth int) forest {
	best := b.growForest(order, headCount, maxDepth)
	for best.depth > 1 {
		flatter := b.growForest(order, headCount, best.depth-1)
		if flatter.duration >= best.duration {
			break
		}
		best = flatter
	}
	return best
}

// getHeadCountRange returns the heads of the first candidate, and the most heads for which the acceptors' budgets
// and the core have room. The votes to further heads take at most one datagram per controller.
func (b *builder) getHeadCountRange(memberCount, coreSize int) (baseCount, maxCount int) {
	maxCount = MaxHeadCount
	for _, id := range b.Committee {
		maxCount = min(maxCount, b.paths[id].Budget/4)
	}
	baseCount = int(math.Round(math.Sqrt(float64(memberCount)) / 4))
	baseCount = max(consensus.CoordinatorsPerRound, min(baseCount, maxBaseHeadCount, maxCount))
	// A certifier reserves two datagrams for each head, and needs the rest of its budget for polls and bypasses.
	maxCount = min(maxCount, (b.core.Budget-minRootBudget)/8)
	return baseCount, min(maxCount, b.getRootLimit(coreSize), baseCount+memberCount/b.getHeadDatagrams())
}

// getRootLimit returns the most heads or collectors for which the core, and a coordinator's budget, have room.
func (b *builder) getRootLimit(coreSize int) int {
	return min(b.core.Budget/4, coreSize/minCoreTurns-b.PreparedSetSize-CertifierCount)
}

// getHeadDatagrams returns the votes, acknowledgements and certificates that each head adds to a slot.
func (b *builder) getHeadDatagrams() int { return b.getMinFanOut() + 2*CertifierCount }

// countDirectCollectors returns the fewest collectors whose budgets hold an offer and a backup offer of every
// controller, or 0 if there is no room for so many. Such a collector has no budget left for another role.
func (b *builder) countDirectCollectors(memberCount, coreSize int) int {
	sourceCount := (b.core.Budget*7/8 - leafLoad - occasionalLoad) / childOfferLoad
	count := max(consensus.CoordinatorsPerRound, (memberCount+sourceCount-1)/sourceCount)
	// An edge site reaches no collector.
	if b.hasSmallCore || len(b.cells) > 0 || count > b.getRootLimit(coreSize) {
		return 0
	}
	return count
}

// evaluateCandidate estimates the latency and the cost of grown, with directCollectorCount collectors unless that is 0.
func (b *builder) evaluateCandidate(grown forest, directCollectorCount int) candidate {
	hop, headCount := b.core.GetLatency(b.core), len(grown.heads)
	memberCount, offerHops, collectorCount := len(grown.senders)-headCount, grown.depth, headCount
	if directCollectorCount > 0 {
		offerHops, collectorCount = 1, directCollectorCount
	}
	collectTime := time.Duration(offerHops)*hop + b.getCollectorWait(collectorCount) + b.getLastOfferHop(collectorCount)
	// A loss is covered by copies, or by a repair if that is faster.
	repairEnd := grown.duration - time.Duration(grown.depth)*hop + 3*hop
	sendCount := (1 + maxCopies) * memberCount
	announceTime := collectTime + b.getVoteTime(b.core)
	if announceTime+repairEnd <= model.DecisionDeadline && (!b.isLossFrequent(b.core) || !b.hasRoomForCopies()) {
		sendCount = memberCount
	}
	latency := announceTime + grown.getSendEnd(sendCount, repairEnd)
	datagramCount := headCount*b.getHeadDatagrams() + collectorCount*b.PreparedSetSize
	price := timeconst.DatagramPrice * time.Duration(datagramCount) / time.Duration(memberCount)
	// The collectors' offers are then about half as long again.
	peakDelay := b.getPeakDelay(&grown, directCollectorCount) + b.core.getBurst(collectorCount)/2
	return candidate{grown, b.hasExclusiveCore, directCollectorCount, latency, max(latency, timeconst.DecisionGoal) + peakDelay/2 + price}
}

// getPeakDelay returns how much longer the collection takes if every controller sends an offer and a backup offer.
func (b *builder) getPeakDelay(grown *forest, directCollectorCount int) time.Duration {
	if directCollectorCount > 0 {
		return b.core.getBurst(childOfferLoad * len(grown.senders) / directCollectorCount)
	}
	// The first position of each level has the most children. Only the last level receives backup offers for all of them.
	datagramCount, childCount := 0, 0
	for position := grown.heads[0]; len(position.children) > 0; position = position.children[0] {
		childCount = len(position.children)
		datagramCount += childCount
	}
	return b.core.getBurst(datagramCount + childCount)
}
