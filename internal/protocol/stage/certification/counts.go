package certification

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/broadcast"
)

// An acknowledgement round sums the cost of the slot before its anchor. After slots without a round, it sums as many earlier ones too.

// getCounts returns the controller's part of the cost of slot, and false unless it is exact and final.
// It omits a decision that has arrived since the first call, so that all totals of the same controllers are equal.
func (a *Acknowledger) getCounts(slot model.Slot) (model.Counts, bool) {
	counts, isExact := a.reporter.GetSent(slot)
	if entry := a.decisions.FindDecided(slot); entry == nil {
		a.undecidedCounts.Get(slot)
	} else if a.undecidedCounts.Find(slot) == nil {
		counts.Rounds, counts.Hops = entry.Record.Round, entry.Hops
	}
	return counts, isExact
}

// countSlotsWithoutRound returns how many slots directly before anchor can have had no acknowledgement round.
// A total needs the part of every counted controller, so one that lacks the previous decision presumes at least one.
func (a *Acknowledger) countSlotsWithoutRound(anchor model.Slot, statement *knowledge.Statement) int {
	count := int(anchor - 1 - a.decisions.GetPreviousInstance(anchor))
	if !a.decisions.Load(anchor-1).HasValue() || statement.Counts.Rounds == 0 {
		count = max(1, count)
	}
	// No vote covers IsSteady. So near a steady slot, only a total shows that the certifiers have run the round that this controller has joined.
	isNearSteadySlot := false
	for slot := anchor; slot > anchor-2*timeconst.SteadyAckPeriod; slot-- {
		isNearSteadySlot = isNearSteadySlot || a.decisions.Load(slot).IsSteady
	}
	// A second total of a slot before the epoch would include other members than the first.
	epoch := a.decisions.Load(anchor).Value.Epoch
	isNearSteadySlot = isNearSteadySlot && (epoch.Stage != model.StageStarting || epoch.Since <= anchor-timeconst.SteadyAckPeriod)
	for slot := anchor - 1; slot%timeconst.SteadyAckPeriod != 0; slot-- {
		if entry := a.decisions.Load(slot); entry.HasValue() && !entry.SkipsAckRound() && (!isNearSteadySlot || a.decisions.Load(slot-1).Record.Counts.Datagrams > 0) {
			break
		}
		count = max(count, int(anchor-slot))
	}
	return count
}

// addCounts adds the controller's counts to its statement for anchor, or names it as uncounted.
func (a *Acknowledger) addCounts(statement *knowledge.Statement, anchor model.Slot) {
	var isExact bool
	statement.Counts, isExact = a.getCounts(anchor - 1)
	for ; isExact && statement.EarlierSlotCount < a.countSlotsWithoutRound(anchor, statement); statement.EarlierSlotCount++ {
		statement.EarlierCounts[statement.EarlierSlotCount], isExact = a.getCounts(anchor - 2 - model.Slot(statement.EarlierSlotCount))
	}
	if !isExact {
		statement.Sums, statement.Uncounted = knowledge.Sums{}, []uint16{0}
	}
}

// listRemovedSenders returns the controllers that the epoch of anchor has removed, if they can have sent in slot before they learned that.
func (c *Certifier) listRemovedSenders(slot model.Slot, anchor *decisions.Entry) roster.Set {
	epoch := anchor.Value.Epoch
	if epoch.Stage != model.StageStarting || slot > epoch.Since+anchor.Roster.GetName().Lookback {
		return nil
	}
	topology, members := c.schedule.Topology, c.decisions.GetDecidedRoster(epoch.Since-1)
	// A slot that is decided late can name another epoch than the previous one. Any removed controller can then have been a member.
	if members != nil && c.decisions.FindDecided(epoch.Since-1).Value.Epoch.GetEpoch() != epoch.GetEpoch()-1 {
		members = nil
	}
	return slices.DeleteFunc(slices.Clone(topology.GetTopologyOf(anchor.Roster).Cluster.Removed), func(id model.NodeID) bool {
		return members != nil && !topology.GetTopologyOf(members).Cluster.IsMember(id)
	})
}

// takeTotals returns the totals that statement sums, if they count more than what was offered before.
func (c *Certifier) takeTotals(round *certifierSlot, statement *knowledge.Statement) []wire.Total {
	// A slot that is decided after a later one can name the later one's epoch, whose members are not those of the slot.
	if epoch := round.anchor.Value.Epoch; epoch.Stage == model.StageStarting && round.anchor.GetSlot() < epoch.Since {
		return nil
	}
	var positions []int
	for _, offset := range slices.Concat(statement.Missing, statement.Uncounted) {
		positions = append(positions, int(offset))
	}
	slot, uncounted := round.anchor.GetSlot(), round.listOccupants(positions)
	countedSize := c.schedule.Topology.GetTopologyOf(round.anchor.Roster).Cluster.CountMembers() - len(uncounted)
	if countedSize <= round.publishedSize || statement.Counts.Datagrams == 0 && statement.EarlierSlotCount == 0 {
		return nil
	}
	round.publishedSize = countedSize
	var totals []wire.Total
	for index, counts := range append([]model.Counts{statement.Counts}, statement.EarlierCounts[:statement.EarlierSlotCount]...) {
		earlier := slot - 1 - model.Slot(index)
		toggles := round.anchor.Roster.Unlisted.Toggle(uncounted.Union(c.listRemovedSenders(earlier, round.anchor)))
		totals = append(totals, wire.Total{Slot: earlier, Counts: counts, LaterSlotCount: model.Slot(index), Toggles: toggles})
	}
	// Without a round, each controller would add that of its own decision, and complete counts could differ.
	return slices.DeleteFunc(totals, func(total wire.Total) bool { return len(uncounted) == 0 && total.Counts.Rounds == 0 })
}

// publishFinalTotal offers a total that no certificate carried, or that late acknowledgements completed, for a later verdict.
func (c *Certifier) publishFinalTotal(round *certifierSlot) {
	// The heads ignore a slot that is more than one ahead.
	if next := c.decisions.GetNextInstance(c.ctx.Slot); next > c.ctx.Slot+1 {
		c.SetTimer(timerFinalTotal, round.anchor.GetSlot(), (next-1).GetStart()+round.layout.Timing.Uncertainty)
		return
	}
	statement := round.tally.Merge()
	verdict := &wire.Verdict{Slot: c.ctx.Slot + 1, ToHead: true, Totals: c.takeTotals(round, &statement)}
	if broadcast.LimitTotals(round.layout, verdict); len(verdict.Totals) > 0 {
		c.ctx.SendToAll(c.schedule.GetRoles(verdict.Slot).Heads, c.schedule.GetClass(verdict.Slot), verdict)
	}
}
