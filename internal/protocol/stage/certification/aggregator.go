package certification

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
)

// The leaves of a failed parent are orphans. A head or a certifier has no budget for one datagram from each of them.
// So an aggregator, which is a controller without a role, merges the acknowledgements of a range of orphans.

const (
	// An aggregator's range takes at most 1/aggregatorBudgetDivisor of its link's capacity, and has at most
	// maxAggregatedLeaves, whose datagrams queue for about two hops on the reference link.
	aggregatorBudgetDivisor, maxAggregatedLeaves = 3, 24
	// delegatedPollCount is how often an aggregator polls a silent leaf for a certifier.
	delegatedPollCount = 2
)

// aggregator merges the acknowledgements of leaves for receivers.
type aggregator struct {
	leaves    wire.LeafRange
	tally     *knowledge.Tally
	receivers []model.NodeID
	// roundTrip is that to the slowest of leaves.
	roundTrip time.Duration
	// dueAt is the time of the next report or poll, or model.Never.
	dueAt              time.Duration
	remainingPollCount int
	reportCount        int
	lastReportAt       time.Duration
	hasUnreportedAcks  bool
	// hasBypass is set once an acknowledgement has stated that the parent did not send the decision.
	hasBypass bool
	// isDelegated is set once the aggregator of a cell has polled for a certifier.
	isDelegated bool
}

// getAggregatorLimit returns the largest range that the occupant of position can merge.
func getAggregatorLimit(position *overlay.Position) int {
	return max(2, min(position.Capacity/aggregatorBudgetDivisor, maxAggregatedLeaves))
}

// isLeafRange reports whether leaves is a non-empty range of leaves of one parent in layout.
func isLeafRange(layout *overlay.Layout, leaves wire.LeafRange) bool {
	first, end := leaves.GetBounds()
	for index := first; index < end; index++ {
		if !areSiblingLeaves(layout, first, index) {
			return false
		}
	}
	return first < end
}

// areSiblingLeaves reports whether layout has leaves of one parent at both positions.
func areSiblingLeaves(layout *overlay.Layout, index, other int) bool {
	positions := layout.Positions
	return max(index, other) < len(positions) && positions[index].IsLeaf() && positions[other].IsLeaf() &&
		positions[index].Parent == positions[other].Parent
}

// getRangeRoundTrip returns the time in which the occupant of position polls leaves, and receives their answers.
func getRangeRoundTrip(layout *overlay.Layout, position *overlay.Position, leaves wire.LeafRange) time.Duration {
	first, end := leaves.GetBounds()
	var hop time.Duration
	for index := first; index < end; index++ {
		hop = max(hop, layout.Positions[index].Hop)
	}
	return 2*max(hop, position.Hop) + time.Duration(end-first)*layout.Timing.Core.SerializationDelay
}

// startAggregator adds an aggregator to the round of slot. Its first report is due after a round trip.
func (a *Acknowledger) startAggregator(slot model.Slot, leaves wire.LeafRange, receivers []model.NodeID) *aggregator {
	layout, state := a.schedule.GetLayout(slot), a.slots.Get(slot)
	started := &aggregator{leaves: leaves, tally: knowledge.NewTally(leaves.GetBounds()), receivers: receivers}
	started.roundTrip = getRangeRoundTrip(layout, layout.GetPosition(a.ctx.ID), leaves)
	started.dueAt, started.hasUnreportedAcks = a.ctx.Now+started.roundTrip, true
	state.aggregators = append(state.aggregators, started)
	a.scheduleAggregators(slot)
	return started
}

// HandleDelegation polls leaves for a certifier of an active anchor, unless the answers could exceed the budget.
func (a *Acknowledger) HandleDelegation(from model.NodeID, delegation *wire.Delegation) {
	slot := delegation.Anchor
	layout, leafCount := a.schedule.GetLayout(slot), a.delegatedLeafCount+int(delegation.Leaves.Count)
	if !a.slots.Get(slot).hasStarted || !isLeafRange(layout, delegation.Leaves) || !a.decisions.MatchesSchedule(layout.Roster) {
		return
	}
	if layout.Positions[delegation.Leaves.First].IsEdge {
		a.handleCellDelegation(from, a.decisions.Load(slot), delegation.Leaves)
		return
	}
	if leafCount > a.ctx.Governor.GetBudget()/aggregatorBudgetDivisor {
		return
	}
	started := a.startAggregator(slot, delegation.Leaves, []model.NodeID{from})
	a.delegatedLeafCount, started.remainingPollCount = leafCount, delegatedPollCount
	a.pollRange(a.decisions.Load(slot), started)
}

// pollRange polls the awaited leaves that source lacks. A narrow link has room for only one poll for each certifier.
func (a *Acknowledger) pollRange(entry *decisions.Entry, source *aggregator) {
	layout, request := a.schedule.GetLayout(entry.GetSlot()), buildPoll(entry)
	isRepetition := source.remainingPollCount < delegatedPollCount
	source.remainingPollCount--
	for _, index := range source.tally.ListMissing() {
		id, hasRoom := layout.GetOccupant(index), !isRepetition || hasRoomForPolls(layout.Positions[index])
		if hasRoom && isRecentlyListed(a.decisions, entry.GetSlot(), id) {
			a.ctx.Send(id, a.schedule.GetClass(entry.GetSlot()), request)
		}
	}
}

// aggregateAck gives the acknowledgement of the leaf at index to each aggregator whose range has it.
func (a *Acknowledger) aggregateAck(entry *decisions.Entry, index int, ack *wire.Ack) {
	layout := a.schedule.GetLayout(ack.Anchor)
	for _, target := range a.slots.Get(ack.Anchor).aggregators {
		if !target.tally.Add(index, index+1, &ack.Statement) {
			continue
		}
		target.hasUnreportedAcks, target.hasBypass = true, target.hasBypass || ack.IsBypass
		// Like a relay, an aggregator forwards late acknowledgements in batches, at growing intervals.
		reportAt := max(a.ctx.Now+layout.Timing.Hop/2, target.lastReportAt+target.roundTrip<<min(target.reportCount, 2)/2)
		isAwaited := func(other int) bool { return a.isAwaited(entry, layout.GetOccupant(other)) }
		if isAwaited(index) && !target.tally.IsMissing(isAwaited) {
			reportAt = a.ctx.Now
		}
		target.dueAt = min(target.dueAt, reportAt)
		a.scheduleAggregators(ack.Anchor)
	}
}

func (a *Acknowledger) scheduleAggregators(slot model.Slot) {
	dueAt := model.Never
	for _, source := range a.slots.Get(slot).aggregators {
		dueAt = min(dueAt, source.dueAt)
	}
	if dueAt != model.Never {
		a.SetTimer(timerAggregate, slot, dueAt)
	}
}

// runAggregators sends the reports and the polls that are due.
func (a *Acknowledger) runAggregators(entry *decisions.Entry) {
	slot := entry.GetSlot()
	for _, source := range a.slots.Get(slot).aggregators {
		if source.dueAt > a.ctx.Now {
			continue
		}
		if source.dueAt = model.Never; source.hasUnreportedAcks {
			a.ctx.SendToAll(source.receivers, a.schedule.GetClass(slot), a.buildRangeAck(slot, source))
			source.hasUnreportedAcks, source.lastReportAt = false, a.ctx.Now
			source.reportCount++
		}
		// If no leaf has answered, they are down or late, and no poll was lost.
		if source.remainingPollCount > 0 && source.tally.CountMissing() < int(source.leaves.Count) {
			a.pollRange(entry, source)
		}
	}
	a.scheduleAggregators(slot)
}

func (a *Acknowledger) buildRangeAck(slot model.Slot, source *aggregator) *wire.Ack {
	statement := a.mergeStatements(source.tally)
	// The levels of an empty tally are 0, which would lower those of the certificate.
	if len(statement.Missing) == int(source.leaves.Count) {
		statement.Levels = knowledge.NewNeutralStatement().Levels
	}
	return &wire.Ack{Anchor: slot, Leaves: source.leaves, IsBypass: source.hasBypass, Statement: statement}
}
