// Package catchup fills the gaps of a controller's history from its peers, and answers their requests.
package catchup

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/schedule/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/step"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const (
	maxGaps = 64
	// scanSlots is how much history one step reads in search of a missing slot.
	scanSlots = 4096
	// minOpenAttempts is how often peers are asked for a gap before it counts as open.
	minOpenAttempts = 2
	// maxPrunedAttempts is how often peers are asked for slots that some controller has pruned. Recovery never closes those.
	maxPrunedAttempts = 16
)

// Gap is a range of slots in which the history may lack decisions.
type Gap struct {
	First, Last model.Slot
	// attempts counts the fetches since the last progress. If it is positive, the whole range was missing.
	attempts int
	retryAt  model.Slot
}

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
}

// New returns a catch-up that knows of no history.
func New(ctx *step.Context, slotSchedule *schedule.Schedule, learnOutcome OutcomeLearner) *CatchUp {
	return &CatchUp{ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, learnOutcome: learnOutcome}
}

// Rescan searches the whole history again, after corruption was found.
func (c *CatchUp) Rescan() { c.needsRescan = true }

// ListOpenGaps returns the gaps that peers could not fill.
func (c *CatchUp) ListOpenGaps() []Gap {
	return slices.DeleteFunc(slices.Clone(c.gaps), func(g Gap) bool { return g.attempts < minOpenAttempts })
}

// ExtendHistory records that the cluster's history starts no later than origin.
func (c *CatchUp) ExtendHistory(origin model.Slot) {
	if c.origin == 0 {
		c.origin, c.trackedThrough = origin, origin-1
	} else if origin < c.origin {
		if len(c.gaps) < maxGaps {
			c.gaps = slices.Insert(c.gaps, 0, Gap{First: origin, Last: c.origin - 1})
		} else {
			c.gaps[0] = Gap{First: origin, Last: c.gaps[0].Last}
		}
		c.origin = origin
	}
}

// trackEndedSlots adds the slots that ended without a decision to the gaps.
func (c *CatchUp) trackEndedSlots() {
	if c.needsRescan {
		c.gaps, c.trackedThrough, c.needsRescan = nil, c.origin-1, false
	}
	// On a slow link, a slot's decision is not due until a later slot.
	timing := c.schedule.GetTiming()
	first, last := c.trackedThrough+1, c.ctx.Slot-1-model.GetSlot(timing.GetPullOffset(c.schedule.GetLayout(c.ctx.Slot).GetPosition(c.ctx.ID)))
	if first > last {
		return
	}
	c.trackedThrough = last
	if c.decisions.FindDecided(last) != nil && first == last {
		return
	}
	// If every decision is late, each slot adds to the newest gap. It must still take turns with the older ones.
	if newest := len(c.gaps) - 1; newest >= 0 && (c.gaps[newest].Last == first-1 || len(c.gaps) >= maxGaps) {
		c.gaps[newest] = Gap{First: c.gaps[newest].First, Last: last, retryAt: min(c.gaps[newest].retryAt, c.ctx.Slot)}
	} else {
		c.gaps = append(c.gaps, Gap{First: first, Last: last, retryAt: c.ctx.Slot})
	}
}

// StartSlot schedules a fetch, if there is a gap.
func (c *CatchUp) StartSlot() {
	if c.origin == 0 {
		return
	}
	c.trackEndedSlots()
	c.assertGapsAscend()
	if len(c.gaps) > 0 && (c.ctx.Slot+model.Slot(c.ctx.ID))%model.GetSlot(c.ctx.Backoff.GetDelay(model.SlotDuration, 0)) == 0 {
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

// mayAskAcceptor draws a sample of the other controllers whose fetches take at most a quarter of the committee's budgets.
func (c *CatchUp) mayAskAcceptor() bool {
	topology := c.schedule.Topology
	budgetPerSlot := c.schedule.GetTiming().Core.Budget
	for _, id := range topology.Committee {
		budgetPerSlot = min(budgetPerSlot, topology.Cluster.GetLink(id).BudgetPerSlot)
	}
	size, capacity := topology.Cluster.CountMembers(), len(topology.Committee)*budgetPerSlot/4
	// Under tight budgets, the duties of most acceptors leave no room, so the fetches meet at the others.
	if c.schedule.HasTightBudget() {
		capacity /= 4
	}
	return topology.IsAcceptor(c.ctx.ID) || size <= capacity || c.ctx.Random.IntN(size) < capacity
}

// HandleTimer asks one peer for the gap that has waited longest, the newest first among equals.
func (c *CatchUp) HandleTimer(step.Timer) {
	for range 4 {
		index := -1
		for candidate, g := range c.gaps {
			if g.retryAt <= c.ctx.Slot && (index < 0 || g.retryAt <= c.gaps[index].retryAt) {
				index = candidate
			}
		}
		if index < 0 {
			return
		}
		if g := c.narrowGap(index); g != nil {
			// Acceptors are the first to hold a slot that was closed.
			peer := c.schedule.ChooseIdlePeer()
			if g.attempts%2 == 1 && c.mayAskAcceptor() {
				peer = c.schedule.ChooseAcceptor()
			}
			if c.ctx.Send(peer, budget.CatchUp, &wire.Fetch{Last: g.Last, Count: g.GetFetchCount()}) {
				g.attempts++
				g.retryAt = c.ctx.Slot + 1 + model.Slot(min(g.attempts/timeconst.FetchAttemptsPerStep, timeconst.MaxFetchPeriod))
			}
			return
		}
	}
}

// GetFetchCount returns how many of the gap's newest slots one request covers.
func (g *Gap) GetFetchCount() int { return int(min(g.Last-g.First+1, consensus.MaxRecoverySlots)) }

// narrowGap drops the stored slots from the end of a gap, and splits off its
// newest run of missing slots. It returns that run, or nil if it found none.
func (c *CatchUp) narrowGap(index int) *Gap {
	g := &c.gaps[index]
	g.First = max(g.First, c.decisions.GetRetentionStart())
	if g.attempts >= maxPrunedAttempts {
		g.First = max(g.First, c.decisions.History.GetPrunedEnd())
	}
	if g.First > g.Last {
		c.gaps = slices.Delete(c.gaps, index, index+1)
		return nil
	}
	scanStart := max(g.First, g.Last-scanSlots+1)
	newest, found := c.decisions.History.FindNewestMissing(scanStart, g.Last)
	if !found {
		if g.Last, g.retryAt = scanStart-1, c.ctx.Slot; g.First > g.Last {
			c.gaps = slices.Delete(c.gaps, index, index+1)
		}
		return nil
	}
	if newest < g.Last {
		g.Last, g.attempts = newest, 0
	}
	oldest := newest
	for oldest > g.First && newest-oldest+1 < consensus.MaxRecoverySlots && !c.decisions.HasStoredDecision(oldest-1) {
		oldest--
	}
	if oldest > g.First && len(c.gaps) < maxGaps {
		older := Gap{First: g.First, Last: oldest - 1, retryAt: c.ctx.Slot}
		g.First = oldest
		// A gap that grows during an outage would otherwise leave one short remainder per fetch.
		if index > 0 && c.gaps[index-1].Last == older.First-1 {
			older.First = c.gaps[index-1].First
			c.gaps[index-1] = older
		} else {
			c.gaps = slices.Insert(c.gaps, index, older)
			index++
		}
	}
	return &c.gaps[index]
}
