package certification

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/schedule/timeconst"
)

// On tight links, long values and repairs can make every slot later than the schedule allows for. No slot is then marked, and without
// marks the values stay long. So the action delay rises while marks keep being late, and falls by one in each period without a late one.

// minLateMarkCount late marks within congestionSlots are more than a burst of crashes or an outage causes.
const minLateMarkCount, congestionSlots = 12, 6 * timeconst.ConditionPeriod

// countLateMarks returns how many timely slots of the last slotCount were not marked when they became due.
func (c *Certifier) countLateMarks(slotCount model.Slot) (count int) {
	for slot := c.ctx.Slot; slot > c.ctx.Slot-slotCount; slot-- {
		entry := c.decisions.FindDecided(slot)
		if c.decisions.IsSkipped(slot) {
			count++
		}
		if entry == nil || !entry.IsTimely || entry.Roster == nil || entry.IsSteady || entry.GetDueSlot() > c.ctx.Slot {
			continue
		}
		// No action delay helps while too many are unlisted.
		if (entry.Level == 0 || entry.ActSlot > entry.GetDueSlot()) && (entry.Roster != c.decisions.GetDecidedRoster(slot-timeconst.ConditionPeriod) || len(entry.Roster.OmitInTransition(entry.Roster.Unlisted)) <= c.schedule.Topology.Cluster.MaxExcluded) {
			count++
		}
	}
	return count
}

// getCongestedDelay returns the least action delay of draft that the recent marks call for, or 0.
func (c *Certifier) getCongestedDelay(round *certifierSlot, base, draft *roster.Roster) model.Slot {
	anchor, delay := round.anchor.GetSlot(), base.GetName().ActionDelay
	timing := &c.schedule.Topology.GetTree(anchor, draft).Timing
	if !timing.HasTightBudget {
		return 0
	}
	// A change of the links moves the scheduled part.
	shift := timing.ActionDelay - c.schedule.Topology.GetTree(anchor, base).Timing.ActionDelay
	lag := model.GetSlot(max(0, round.announcedAt-anchor.GetStart()-round.layout.Timing.Announce))
	isRaised := delay+shift > timing.ActionDelay+1
	// Leases must outlast the stall that ends such a backlog, and its gather.
	if lag >= timeconst.ReturningSlots {
		isRaised, lag = true, 3*(lag-1)
	}
	switch recentCount := c.countLateMarks(delay + timeconst.ConditionPeriod); {
	case c.countLateMarks(delay+timeconst.ReactionSlots) > 0 && c.countLateMarks(congestionSlots) >= minLateMarkCount:
		delay = max(delay, round.anchor.Roster.GetName().ActionDelay+1, timing.ActionDelay+2-shift)
	case !isRaised:
		return 0
	case recentCount == 0 && anchor%timeconst.ConditionPeriod == 0:
		delay--
	}
	return min(max(delay+shift, timing.ActionDelay+lag), roster.MaxActionDelay)
}

// getQueueAllowance returns what the timeouts of the round add for queues, once these have raised the action delay.
// A controller that is unlisted because of a queue costs two rosters, which lengthen the queues.
func (r *certifierSlot) getQueueAllowance() time.Duration {
	addedDelay := r.anchor.GetDueSlot() - r.anchor.GetSlot() - r.layout.Timing.ActionDelay
	return min(max(0, addedDelay-1), timeconst.ReactionSlots).GetStart() / 2
}
