package overlay

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

// certificateMargin allows for one of these: a collection that waits for slow hosts,
// acknowledgements that carry a census, or the poll of a relay over a short hop.
const certificateMargin = timeconst.MinHop + timeconst.SkewAllowance

// hasRoomForDirectAnswers returns Timing.HasDirectAnswers. At the worst rate of loss, nearly one leaf of each parent
// answers the certifiers. The copies of the relays' acknowledgements may take an eighth of their parent's budget.
func (b *builder) hasRoomForDirectAnswers() bool {
	ackCount, relayCounts := 2*len(b.Heads), make([]int, len(b.Positions))
	for index := range b.Positions {
		if position := b.Positions[index]; !position.IsHead() && !position.IsLeaf() {
			// Edge sites give no direct answers.
			if !position.IsHub {
				ackCount++
			} else if b.Timing.Hop <= certificateMargin {
				continue
			}
			if relayCounts[position.Parent]++; relayCounts[position.Parent] > b.Positions[position.Parent].Capacity/8 {
				return false
			}
		}
	}
	return !b.Timing.HasTightBudget && ackCount <= b.core.Budget
}

// getVerdictTime returns the offset by which the verdict is repaired, if the certificate is ackTime after the announcement.
func (t *Timing) getVerdictTime(ackTime time.Duration) time.Duration {
	return t.Announce + t.getQueueAllowance() + ackTime + t.VerdictTail
}

// getDirectVerdictTime is getVerdictTime without polls by the certifiers, or model.Never if the loss often needs those.
// It allows for no failed collector, because the certificate then waits for that controller's timeout.
func (b *builder) getDirectVerdictTime() time.Duration {
	timing := &b.Timing
	if !timing.HasDirectAnswers || timing.RepairAttempts > 1 {
		return model.Never
	}
	verdictTime := timing.getVerdictTime(b.getSingleLossTime() + certificateMargin)
	// A change that misses this time waits for the next boundary. If that costs over half a slot, the margin doubles.
	if offset := verdictTime % model.SlotDuration; offset < model.SlotDuration/2 {
		verdictTime += min(certificateMargin, model.SlotDuration/2-offset)
	}
	return verdictTime
}

// getSingleLossTime returns Timing.AckTime after the worst loss of one datagram, with Timing.HasDirectAnswers.
func (b *builder) getSingleLossTime() time.Duration {
	timing, senderCounts := &b.Timing, make([]int, len(b.Positions))
	for index := range b.Positions {
		for _, receiver := range b.Positions[index].Receivers {
			senderCounts[receiver]++
		}
	}
	// ascentTimes holds the time from each position's acknowledgement until the certifiers have it.
	latest, ascentTimes := timing.AckTime, make([]time.Duration, len(b.Positions))
	for index := range b.Positions {
		position := b.Positions[index]
		if ascentTimes[index] = position.Hop; position.IsHead() {
			continue
		}
		ascentTimes[index] += ascentTimes[position.Parent]
		polledAt := position.Arrival + position.AckTime + 2*position.Hop
		switch {
		case !position.IsLeaf() && senderCounts[index] == 1:
			latest = max(latest, timing.getRepairEnd(position)-timing.Announce+position.AckTime+ascentTimes[index])
		case !position.IsLeaf() || position.AckCopies > 0:
		case timing.CanAnswerDirectly(position):
			latest = max(latest, polledAt+position.Hop)
		default:
			latest = max(latest, polledAt+ascentTimes[index])
		}
	}
	return latest
}

// getLastTimeout returns the offset by which a controller that has crashed below a running parent has timed out.
func (b *builder) getLastTimeout() time.Duration {
	var answerTime time.Duration
	for index := range b.Positions {
		if position := b.Positions[index]; !position.IsHead() {
			answerTime = max(answerTime, position.GetLastAckOffset()+position.Hop)
		}
	}
	return b.Timing.Announce + answerTime + b.Cluster.GetPauseAllowance()
}

// GetLastAckOffset returns how long after the announcement a running occupant has sent its acknowledgement.
func (p *Position) GetLastAckOffset() time.Duration { return p.Arrival + max(p.AckTimeout, p.Hop) }

// GetPollRoundTrip returns the time from a certifier's poll of position until the answer. A hub forwards the poll of an edge site.
func (t *Timing) GetPollRoundTrip(position *Position) time.Duration {
	if position.IsEdge {
		return 2*position.Hop + t.Hop
	}
	return 2 * position.Hop
}

// CanAnswerDirectly reports whether the parent of child may ask it to answer a poll to the certifiers too.
// Edge sites are too many for the certifiers' budgets.
func (t *Timing) CanAnswerDirectly(child *Position) bool {
	return t.HasDirectAnswers && !child.IsNarrow && !child.IsEdge
}

// HasRelayAckCopies reports whether relays send their acknowledgements twice, because a direct answer is a hop late.
func (t *Timing) HasRelayAckCopies() bool { return t.HasDirectAnswers && t.Hop > certificateMargin }
