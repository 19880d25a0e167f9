package certification

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// A certifier whose budget has no room for the first polls of all orphans delegates them to aggregators.
// It chooses controllers that have acknowledged the anchor, so a mass failure has not taken them.

const (
	// minDelegatedLeaves is the smallest range that is worth the two added hops.
	minDelegatedLeaves = 3
	aggregatorDraws    = 32
	// reportsPerDelegation allows for a second report, with the late answers.
	reportsPerDelegation = 2
)

// delegation is a request to the aggregator id.
type delegation struct {
	id     model.NodeID
	leaves wire.LeafRange
	// polledAt is when the aggregator sends its polls, and expiresAt when its report is overdue.
	polledAt, expiresAt time.Duration
}

// getDelegationEnd returns until when the round waits for an aggregator's report about a position, or 0.
func (r *certifierSlot) getDelegationEnd(index int) (expiresAt time.Duration) {
	for _, sent := range r.delegations {
		if first, end := sent.leaves.GetBounds(); index >= first && index < end {
			expiresAt = sent.expiresAt
		}
	}
	return expiresAt
}

// recordDelegatedPolls counts leaves as polled, if their report is from an aggregator that was asked to poll them.
func (r *certifierSlot) recordDelegatedPolls(from model.NodeID, leaves wire.LeafRange) {
	for _, sent := range r.delegations {
		for index, end := leaves.GetBounds(); index < end && sent.id == from && sent.leaves == leaves; index++ {
			if r.polls[index].count == 0 {
				r.polls[index] = poll{delegatedPollCount, sent.polledAt, sent.expiresAt}
			}
		}
	}
}

// chooseAggregator returns the position of an idle controller that has acknowledged, or -1. It prefers a large capacity.
func (c *Certifier) chooseAggregator(round *certifierSlot) int {
	layout, best, bestLimit := round.layout, -1, minDelegatedLeaves-1
	for draw := 0; draw < aggregatorDraws && bestLimit < maxAggregatedLeaves; draw++ {
		index := c.ctx.Random.IntN(len(layout.Positions))
		id, position := layout.GetOccupant(index), layout.Positions[index]
		limit := getAggregatorLimit(position)
		if position.IsLeaf() && !position.IsEdge && limit > bestLimit && round.tally.Covers(index) && id != c.ctx.ID &&
			layout.Roster.IsPreferred(id) && !c.hasRole(id) &&
			!slices.ContainsFunc(round.delegations, func(sent delegation) bool { return sent.id == id }) {
			best, bestLimit = index, limit
		}
	}
	return best
}

// hasRole reports whether id is an acceptor, or has a rotating role in the current or the next slot.
func (c *Certifier) hasRole(id model.NodeID) bool {
	return c.schedule.Topology.IsAcceptor(id) ||
		c.schedule.GetRoles(c.ctx.Slot).HasRootDuty(id) || c.schedule.GetRoles(c.ctx.Slot+1).HasRootDuty(id)
}

// mayDelegate is false where late acknowledgements show queues or starved hosts, to which further polls would add.
func (c *Certifier) mayDelegate(round *certifierSlot) bool {
	timing := &round.layout.Timing
	return !timing.HasTightBudget && !c.schedule.Backoff.IsCongested() && c.schedule.GetHostDelay() <= timing.Hop
}

// delegatePolls sends up to limit delegations for the unpolled orphans among due, which is in ascending order.
// It returns how many it has sent.
func (c *Certifier) delegatePolls(round *certifierSlot, due []int, limit int) (sentCount int) {
	slot, layout := round.anchor.GetSlot(), round.layout
	orphans := slices.DeleteFunc(slices.Clone(due), func(index int) bool {
		return round.polls[index].count > 0 || round.hasParentReported(index) || layout.Positions[index].IsEdge
	})
	for len(orphans) > 0 && sentCount < limit {
		first, end := orphans[0], orphans[0]+1
		for areSiblingLeaves(layout, first, end) {
			end++
		}
		count, _ := slices.BinarySearch(orphans, end)
		if count >= minDelegatedLeaves {
			chosen := c.chooseAggregator(round)
			if chosen < 0 {
				break
			}
			position := layout.Positions[chosen]
			count, _ = slices.BinarySearch(orphans, min(end, first+getAggregatorLimit(position)))
			sent := delegation{id: layout.GetOccupant(chosen), leaves: wire.NewLeafRange(first, orphans[count-1]+1)}
			sent.polledAt = c.ctx.Now + position.Hop + time.Duration(sentCount)*layout.Timing.Core.SerializationDelay
			sent.expiresAt = sent.polledAt + getRangeRoundTrip(layout, position, sent.leaves) + 2*position.Hop
			round.delegations = append(round.delegations, sent)
			c.ctx.Send(sent.id, c.schedule.GetClass(slot), &wire.Delegation{Anchor: slot, Leaves: sent.leaves})
			sentCount++
		}
		orphans = orphans[count:]
	}
	return sentCount
}
