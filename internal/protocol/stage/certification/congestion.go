package certification

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// On tight links, long values and repairs can make every slot later than the schedule allows for. No slot is then marked, and without
// marks the values stay long. So the action delay rises while marks keep being late, and falls by one in each period without a late one.

// minLateMarkCount late marks within congestionSlots are more than a burst of crashes or an outage causes.
const minLateMarkCount, congestionSlots = 12, 6 * timeconst.ConditionPeriod

const (
	// minTrailingLateMarkCount late marks since the last one on time show that the action delay is still too short. A crash causes one under any delay.
	minTrailingLateMarkCount = 2
	// marginPeriodSlots is how often the cluster tries to do without timeconst.MinAddedDelay. The late marks that restore it take under 1% of the time.
	marginPeriodSlots = 1024
	// From minLossyCount links that lose more than declared, leases get the second slot that declared loss gives them.
	minLossyCount, lossyActionDelay = 3, 2
)

// isMarkDue reports whether entry is due and needs a mark by then.
func (c *Certifier) isMarkDue(entry *decisions.Entry) bool {
	return entry.IsTimely && entry.Roster != nil && !entry.IsSteady && entry.GetDueSlot() <= c.ctx.Slot
}

// isMarkLate reports whether slot was skipped, or is timely and was not marked when it became due.
func (c *Certifier) isMarkLate(slot model.Slot) bool {
	entry := c.decisions.FindDecided(slot)
	if entry == nil || !c.isMarkDue(entry) {
		return c.decisions.IsSkipped(slot) && c.decisions.IsInstance(slot)
	}
	return (!entry.IsMarked() || entry.GetApplyTime() > entry.GetDueBoundary()) && !c.hasTooManyAbsent(entry)
}

// hasTooManyAbsent reports whether the roster of entry unlists more than max_excluded, so that no action delay helps.
// Under tight budgets congestion can cause that, unless the same controllers were unlisted a period before.
func (c *Certifier) hasTooManyAbsent(entry *decisions.Entry) bool {
	members, earlier := entry.Roster, c.decisions.GetDecidedRoster(entry.GetSlot()-timeconst.ConditionPeriod)
	return len(members.OmitInTransition(members.Unlisted)) > c.schedule.Topology.Cluster.MaxExcluded &&
		(!c.schedule.HasTightBudget() || earlier != nil && slices.Equal(earlier.Unlisted, members.Unlisted))
}

// countLateMarks returns for how many of the last slotCount slots isMarkLate holds.
func (c *Certifier) countLateMarks(slotCount model.Slot) (count int) {
	for slot := c.ctx.Slot; slot > c.ctx.Slot-slotCount; slot-- {
		if c.isMarkLate(slot) {
			count++
		}
	}
	return count
}

// countTrailingLateMarks returns how many late marks within congestionSlots follow the newest due slot that was marked on time.
func (c *Certifier) countTrailingLateMarks() (count int) {
	for slot := c.ctx.Slot; slot > c.ctx.Slot-congestionSlots; slot-- {
		if entry := c.decisions.FindDecided(slot); c.isMarkLate(slot) {
			count++
		} else if entry.IsMarked() && c.isMarkDue(entry) {
			break
		}
	}
	return count
}

// classifyLateMarks returns in lateCount the length of the runs of late marks within congestionSlots that have not ended, or
// have ended without a new controller counted out. crashCount is the number of the other runs that took one slot.
func (c *Certifier) classifyLateMarks() (lateCount, crashCount int) {
	var lastOnTime *decisions.Entry
	runLength := 0
	for slot := c.ctx.Slot - congestionSlots; slot <= c.ctx.Slot; slot++ {
		if entry := c.decisions.FindDecided(slot); c.isMarkLate(slot) {
			runLength++
		} else if entry != nil && entry.Level > 0 && entry.Roster != nil {
			// The mark of the slot before the run can count the crashed controller out already, but its roster lists it.
			if runLength > 0 && lastOnTime != nil && lastOnTime.Roster.Unlisted.Includes(entry.Record.Excluded) {
				lateCount += runLength
			} else if runLength == 1 {
				crashCount++
			}
			lastOnTime, runLength = entry, 0
		}
	}
	return lateCount + runLength, crashCount
}

// areDecisionsLate reports whether half of the slots in the period up to the anchor were decided too late for their verdicts under timing.
// If currentDelay is already higher than scheduled, a quarter suffices, so that the action delay does not alternate.
func (c *Certifier) areDecisionsLate(round *certifierSlot, timing *overlay.Timing, currentDelay model.Slot) bool {
	anchor, arrival, lateCount := round.anchor.GetSlot(), round.layout.GetPosition(c.ctx.ID).Arrival, 0
	for slot := anchor; slot > anchor-timeconst.ConditionPeriod; slot-- {
		if entry := c.decisions.FindDecided(slot); entry != nil && entry.IsTimely && entry.Record.DecidedAt-arrival+timing.AckTime > timing.GetVerdictEnd((slot+timing.ActionDelay).GetStart()) {
			lateCount++
		}
	}
	return lateCount >= timeconst.ConditionPeriod/2 || lateCount >= timeconst.ConditionPeriod/4 && currentDelay > timing.ActionDelay
}

// getCongestedDelay returns the least action delay of draft that the recent marks call for, or 0.
func (c *Certifier) getCongestedDelay(round *certifierSlot, base, draft *roster.Roster) model.Slot {
	anchor, delay := round.anchor.GetSlot(), base.GetName().ActionDelay
	timing := &c.schedule.Topology.GetTree(anchor, draft).Timing
	if timing.ActionDelay == 1 && !timing.HasTightBudget {
		if len(draft.ListAbsent(roster.DefectLoss)) >= minLossyCount {
			return lossyActionDelay
		}
		if len(draft.ListAbsent(roster.DefectSlowDisk)) > 0 && c.areDecisionsLate(round, timing, delay) {
			return timing.ActionDelay + 1
		}
		return 0
	}
	// Marks on such links are late because of hosts or outages, for which there is spare time.
	if c.schedule.Topology.GetTopologyOf(draft).HasAmpleRates(draft, timing) {
		return 0
	}
	impliedCount := base.GetName().Stride.CountSlots() - 1
	// A change of the links moves the scheduled part.
	addedDelay := delay - c.schedule.Topology.GetTree(anchor, base).Timing.ActionDelay - impliedCount
	canBuildBacklog := timing.HasTightBudget || timing.Announce+timing.Spread > model.DecisionDeadline
	mayFall := addedDelay > timeconst.MinAddedDelay || anchor%marginPeriodSlots <= timeconst.ConditionPeriod
	lag := model.GetSlot(max(0, round.announcedAt-anchor.GetStart()-round.layout.Timing.Announce))
	var lateCount, crashCount int
	if c.countLateMarks(delay+timeconst.ReactionSlots) > 0 {
		// Queues count controllers out too, so longer runs are no evidence of crashes.
		lateCount, crashCount = c.classifyLateMarks()
		if timing.HasTightBudget || lag > 0 {
			lateCount = c.countLateMarks(congestionSlots) - crashCount
		}
	}
	isCongested := canBuildBacklog && lateCount >= minLateMarkCount
	switch {
	case isCongested && c.countTrailingLateMarks() >= minTrailingLateMarkCount:
		addedDelay = max(addedDelay+max(0, round.anchor.Roster.GetName().ActionDelay+1-delay), timeconst.MinAddedDelay)
	case isCongested:
		addedDelay = max(addedDelay, timeconst.MinAddedDelay)
	case addedDelay < timeconst.MinAddedDelay:
		addedDelay = 0
	case mayFall && anchor%timeconst.ConditionPeriod == 0 && c.countLateMarks(delay+timeconst.ConditionPeriod) == 0:
		addedDelay--
	}
	if addedDelay > 0 {
		addedDelay = max(addedDelay, lag)
	}
	return roster.LimitActionDelay(timing.ActionDelay+impliedCount+addedDelay, timing.ActionDelay)
}

// getQueueAllowance returns what the timeouts of the round add for queues, once these have raised the action delay.
// A controller that is unlisted because of a queue costs two rosters, which lengthen the queues.
func (r *certifierSlot) getQueueAllowance() time.Duration {
	addedDelay := r.anchor.GetDueSlot() - r.anchor.GetSlot() - r.layout.Timing.ActionDelay
	return min(max(0, addedDelay-1), timeconst.ReactionSlots).GetStart() / 2
}
