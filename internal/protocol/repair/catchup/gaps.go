// Package catchup fills the gaps of a controller's history from its peers, and answers their requests.
package catchup

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

const (
	// maxGaps bounds the memory. Beyond it, neighbouring gaps are merged, and the cursor still visits all their slots.
	maxGaps = 64
	// scanSlots is how much history one step reads in search of a missing slot.
	scanSlots = 4096
	// minOpenAttempts is how often peers are asked for a gap before it counts as open.
	minOpenAttempts = 2
	// maxPrunedAttempts is how often peers are asked for slots that some controller has pruned. Recovery never closes those.
	maxPrunedAttempts = 16
	// minSplitAttempts is how often peers are asked for an open gap before it may be split. Recovery normally closes it earlier.
	minSplitAttempts = 16
	// recoveryIdleSlots, plus four action delays, exceeds the time between two batches of a recovery that makes progress, also across a change of the committee.
	recoveryIdleSlots = 20
)

// Gap is a range of slots in which the history may lack decisions.
type Gap struct {
	First, Last model.Slot
	// attempts counts the fetches since the last progress.
	attempts int
	// retryAt is a value of CatchUp.slotCount.
	retryAt model.Slot
	// cursor descends from Last to First, and wraps.
	cursor model.Slot
	// isMerged is set if the gap includes stored slots although it is open.
	isMerged bool
}

func (g *Gap) isOpen() bool { return g.attempts >= minOpenAttempts }

const timerFetch step.TimerKind = 0

// OutcomeLearner is decisions.Writer.LearnOutcome.
type OutcomeLearner func(from model.NodeID, slot model.Slot, decision model.Decision) (isNew bool)

// CatchUp belongs to one controller.
type CatchUp struct {
	step.Timers
	ctx          *step.Context
	decisions    *decisions.Table
	schedule     *schedule.Schedule
	learnOutcome OutcomeLearner
	// gaps is ascending. Outside them, the history is complete from origin to trackedThrough.
	gaps                   []Gap
	origin, trackedThrough model.Slot
	needsRescan            bool
	// retentionStart is that of the previous slot.
	retentionStart model.Slot
	// slotCount counts the slots since the start, so no step of the clock changes a timeout.
	slotCount model.Slot
	// fetchTimerCount counts the calls of HandleTimer. The backoff can put all of them into slots of one parity.
	fetchTimerCount int
	// recoveryActiveUntil is the value of slotCount until which the last new decision of recovery counts as progress.
	recoveryActiveUntil model.Slot
}

// New returns a catch-up that knows of no history.
func New(ctx *step.Context, slotSchedule *schedule.Schedule, learnOutcome OutcomeLearner) *CatchUp {
	return &CatchUp{ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, learnOutcome: learnOutcome}
}

// Rescan searches the whole history again, after corruption was found.
func (c *CatchUp) Rescan() { c.needsRescan = true }

// ExtendHistory records that the cluster's history starts no later than origin. It ignores 0, which is no slot.
func (c *CatchUp) ExtendHistory(origin model.Slot) {
	if origin <= 0 {
		return
	}
	if c.origin == 0 {
		c.origin, c.trackedThrough = origin, origin-1
	} else if origin < c.origin {
		c.gaps = slices.Insert(c.gaps, 0, Gap{First: origin, Last: c.origin - 1})
		c.origin = origin
	}
}

// IsRecoveringBefore reports whether recovery makes progress, and the history can lack a slot before end.
func (c *CatchUp) IsRecoveringBefore(end model.Slot) bool {
	return c.slotCount < c.recoveryActiveUntil && len(c.gaps) > 0 && c.gaps[0].First < end
}

// trackEndedSlots adds the slots that ended without a decision to the gaps.
func (c *CatchUp) trackEndedSlots() {
	// After a step back or a rise of the retention, the gaps lack slots that had counted as tracked or expired.
	previousStart := c.retentionStart
	if c.retentionStart = c.decisions.GetRetentionStart(); c.needsRescan || c.retentionStart < previousStart || c.trackedThrough > c.ctx.Slot {
		c.gaps, c.trackedThrough, c.needsRescan = nil, c.origin-1, false
	}
	// On a slow link, a slot's decision is not due until a later slot.
	timing := c.schedule.GetTiming()
	first, last := c.trackedThrough+1, c.ctx.Slot-1-model.GetSlot(timing.GetPullOffset(c.schedule.GetLayout(c.ctx.Slot).GetPosition(c.ctx.ID)))
	// A fetched record lacks its due time, so one that changes the output invalidates that at once.
	// The broadcast therefore repairs a slot alone until two round trips before it is due.
	last = min(last, c.ctx.Slot-timing.ActionDelay+2+model.GetSlot(4*timing.SlowestHop))
	// Under tight budgets and on saturated hosts, the slots after the newest decision are still waiting for their rounds.
	if c.schedule.LacksSpareCapacity() && !c.schedule.IsStalled() {
		last = min(last, c.decisions.NewestDecided-1)
	}
	if first > last {
		return
	}
	c.trackedThrough = last
	if c.decisions.FindDecided(last) != nil && first == last {
		return
	}
	// If every decision is late, each slot adds to the newest gap. It must still take turns with the older ones.
	if newest := len(c.gaps) - 1; newest >= 0 && c.gaps[newest].Last == first-1 {
		g := &c.gaps[newest]
		g.Last, g.attempts, g.retryAt = last, g.attempts%g.countAttemptsPerCycle(), min(g.retryAt, c.slotCount)
	} else {
		c.gaps = append(c.gaps, Gap{First: first, Last: last, retryAt: c.slotCount})
	}
}

// mergeExcessGaps merges the neighbours whose fetches have failed most often.
func (c *CatchUp) mergeExcessGaps() {
	countAttempts := func(index int) int { return min(c.gaps[index].attempts, c.gaps[index+1].attempts) }
	for len(c.gaps) > maxGaps {
		index := 0
		for candidate := range len(c.gaps) - 1 {
			if countAttempts(candidate) > countAttempts(index) {
				index = candidate
			}
		}
		merged := c.gaps[index]
		merged.Last, merged.attempts, merged.isMerged = c.gaps[index+1].Last, max(countAttempts(index), minOpenAttempts), true
		if c.gaps[index+1].isMerged {
			merged.cursor = c.gaps[index+1].cursor
		}
		c.gaps = slices.Replace(c.gaps, index, index+2, merged)
	}
}

// StartSlot schedules a fetch, if there is a gap.
func (c *CatchUp) StartSlot() {
	if c.slotCount++; c.origin == 0 {
		return
	}
	c.trackEndedSlots()
	c.mergeExcessGaps()
	c.assertGapsAscend()
	if len(c.gaps) > 0 && (c.ctx.Slot+model.Slot(c.ctx.ID))%model.GetSlot(c.schedule.Backoff.GetDelay(model.SlotDuration, 0)) == 0 {
		c.SetTimer(timerFetch, 0, c.schedule.DrawQuietTime())
	}
}

func (c *CatchUp) assertGapsAscend() {
	for index, g := range c.gaps {
		if g.First > g.Last || index > 0 && g.First <= c.gaps[index-1].Last {
			panic(fmt.Sprintf("catchup: gaps=%+v, expected ascending, disjoint ranges", c.gaps))
		}
	}
}

// narrowGap drops the stored slots from the end of a gap, and splits off its newest
// run of missing slots. It returns the gap that ends with that run, or nil if it found none.
func (c *CatchUp) narrowGap(index int) *Gap {
	g := &c.gaps[index]
	g.First = max(g.First, c.decisions.GetRetentionStart(), c.decisions.History.GetDeletedEnd())
	if g.attempts >= maxPrunedAttempts {
		g.First = max(g.First, c.decisions.History.GetPrunedEnd())
	}
	if g.First > g.Last {
		c.gaps = slices.Delete(c.gaps, index, index+1)
		return nil
	}
	// While fetches succeed, the search for the run's start covers only one request.
	maxCount := model.Slot(consensus.MaxRecoverySlots + 1)
	if g.attempts == minOpenAttempts-1 {
		maxCount = g.Last - g.First + 1
	}
	run, isRead := c.scanGap(*g, maxCount)
	if !isRead {
		g.retryAt = c.slotCount + 1
		return nil
	}
	if !run.isMissing {
		if g.Last, g.retryAt = run.first-1, c.slotCount; g.First > g.Last {
			c.gaps = slices.Delete(c.gaps, index, index+1)
		}
		return nil
	}
	if run.last < g.Last {
		g.Last, g.attempts = run.last, 0
	}
	if !run.followsStored || g.isOpen() && !c.hasStarvedRun(g, run) {
		return g
	}
	older := Gap{First: g.First, Last: run.first - 1, retryAt: c.slotCount}
	g.First, g.isMerged = run.first, false
	// A gap that grows during an outage would otherwise leave one short remainder per fetch.
	if index > 0 && c.gaps[index-1].Last == older.First-1 {
		older.First = c.gaps[index-1].First
		c.gaps[index-1] = older
		return g
	}
	c.gaps = slices.Insert(c.gaps, index, older)
	return &c.gaps[index+1]
}

// hasStarvedRun reports whether the open gap g has missing slots before its newest run that no fetch covers.
// A decision that arrives outside a batch divides the missing slots without resetting g.attempts.
func (c *CatchUp) hasStarvedRun(g *Gap, newest scan) bool {
	if g.attempts < minSplitAttempts || g.countWindows() > 1 {
		return false
	}
	_, found := c.FindMissingRun(Gap{First: g.First, Last: newest.first - 1})
	return found
}
