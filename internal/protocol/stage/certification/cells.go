package certification

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// Edge sites cannot reach each other, so the aggregator of a cell is a core site: the one that has sent them the
// decision instead of the active hub, or the standby hub for a certifier. It reports only the edge sites that have
// bypassed the active hub or were polled, because the sums of overlapping statements cannot be added.

// getCellRange returns the positions of the cell that has the edge site at index.
func getCellRange(layout *overlay.Layout, index int) wire.LeafRange {
	hubIndex := layout.Positions[index].Parent
	return wire.NewLeafRange(hubIndex+1, layout.Positions[hubIndex].End)
}

// getMaxEarlyAcks returns how many acknowledgements a controller keeps until it has the decision.
func (a *Acknowledger) getMaxEarlyAcks() int {
	return maxEarlyAcks + 2*a.schedule.Topology.GetMaxCellSize()
}

// bypassAsEdge sends bypass to a core site that has sent the decision, and therefore runs. The edge sites of a cell
// prefer the same ones, so that few aggregators report.
func (a *Acknowledger) bypassAsEdge(bypass *wire.Ack) {
	senders := a.slots.Get(bypass.Anchor).senders
	for _, id := range slices.Concat(a.schedule.ListHubCandidates(), senders) {
		if slices.Contains(senders, id) {
			a.ctx.Send(id, a.schedule.GetClass(bypass.Anchor), bypass)
			return
		}
	}
}

// findCellAggregator returns the aggregator of the cell with the positions leaves, or nil.
func (s *acknowledgerSlot) findCellAggregator(leaves wire.LeafRange) *aggregator {
	index := slices.IndexFunc(s.aggregators, func(held *aggregator) bool { return held.leaves == leaves })
	if index < 0 {
		return nil
	}
	return s.aggregators[index]
}

// prepareCellAggregator precedes the merge of a bypass of the edge site at index. The first bypass of a cell starts its
// aggregator. Once there are more than loss explains, that also polls for those that were lost, or went to another
// candidate.
func (a *Acknowledger) prepareCellAggregator(entry *decisions.Entry, index int) {
	slot, layout := entry.GetSlot(), a.schedule.GetLayout(entry.GetSlot())
	leaves, hub := getCellRange(layout, index), layout.Positions[layout.Positions[index].Parent]
	// The active hub merges the cell as a relay.
	if layout.GetPosition(a.ctx.ID) == hub || !a.decisions.MatchesSchedule(entry.Roster) {
		return
	}
	source := a.slots.Get(slot).findCellAggregator(leaves)
	if source == nil {
		receivers := []model.NodeID{a.schedule.GetOccupant(slot, layout, hub.Parent)}
		// If the standby hub has failed too, so can the hub's parent, and no certifier would know whom to ask.
		if _, standby := layout.GetHubs(layout.GetOccupant(index)); standby != a.ctx.ID {
			receivers = a.schedule.GetRoles(slot + 1).GetCertifiers()
		}
		source = a.startAggregator(slot, leaves, receivers)
	}
	if !source.isDelegated && int(leaves.Count)-source.tally.CountMissing() == maxLostLeaves {
		source.remainingPollCount = 1
	}
}

// handleCellDelegation reports a cell to certifier. All certifiers share one aggregator, because the
// budget has no room for three rounds of polls.
func (a *Acknowledger) handleCellDelegation(certifier model.NodeID, entry *decisions.Entry, leaves wire.LeafRange) {
	slot, layout := entry.GetSlot(), a.schedule.GetLayout(entry.GetSlot())
	source := a.slots.Get(slot).findCellAggregator(leaves)
	if source == nil {
		source = a.startAggregator(slot, leaves, nil)
	}
	if !slices.Contains(source.receivers, certifier) {
		source.receivers = append(slices.Clip(source.receivers), certifier)
	}
	if !source.isDelegated {
		source.isDelegated, source.remainingPollCount = true, delegatedPollCount
		a.pollRange(entry, source)
	}
	reportAt := a.ctx.Now
	if source.tally.IsMissing(func(index int) bool { return a.isAwaited(entry, layout.GetOccupant(index)) }) {
		reportAt += source.roundTrip
	}
	source.hasUnreportedAcks, source.dueAt = true, min(source.dueAt, reportAt)
	a.scheduleAggregators(slot)
}

// isOrphanedEdge reports whether index is the position of an edge site whose active hub has not reported.
func (r *certifierSlot) isOrphanedEdge(index int) bool {
	return r.layout.Positions[index].IsEdge && !r.hasParentReported(index)
}

// delegateCells asks the standby hub of each cell with unpolled orphans among due to poll them, for up to limit cells.
// It returns how many delegations it has sent.
func (c *Certifier) delegateCells(round *certifierSlot, due []int, limit int) (sentCount int) {
	slot, layout := round.anchor.GetSlot(), round.layout
	for _, index := range due {
		expiresAt := round.getDelegationEnd(index)
		if !round.isOrphanedEdge(index) || round.polls[index].count > 0 || expiresAt > c.ctx.Now || sentCount >= limit {
			continue
		}
		_, standby := layout.GetHubs(layout.GetOccupant(index))
		position := layout.GetPosition(standby)
		sent := delegation{id: standby, leaves: getCellRange(layout, index), polledAt: c.ctx.Now + position.Hop}
		sent.expiresAt = sent.polledAt + getRangeRoundTrip(layout, position, sent.leaves) + 2*position.Hop
		round.delegations = append(round.delegations, sent)
		// If the standby hub ignores this second delegation too, no path to the cell is left. So its timeouts start
		// now.
		if expiresAt != 0 {
			round.recordDelegatedPolls(standby, sent.leaves)
			round.unreachableCells = append(round.unreachableCells, layout.Positions[index].Parent)
		}
		c.ctx.Send(standby, c.schedule.GetClass(slot), &wire.Delegation{Anchor: slot, Leaves: sent.leaves})
		sentCount++
	}
	return sentCount
}
