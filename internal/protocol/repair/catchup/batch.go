package catchup

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// readRuns returns the stored decisions among count slots from last downward, as far as they fit one batch.
func readRuns(history model.History, last model.Slot, count int) []wire.DecisionRun {
	var runs []wire.DecisionRun
	for slot := last; slot > max(0, last-model.Slot(count)); slot-- {
		decision, found := history.GetDecision(slot)
		if !found {
			continue
		}
		if newest := len(runs) - 1; newest >= 0 && runs[newest].Decision == decision && runs[newest].Last-model.Slot(runs[newest].Count) == slot {
			runs[newest].Count++
		} else if len(runs) < wire.MaxBatchRuns {
			runs = append(runs, wire.DecisionRun{Last: slot, Count: 1, Decision: decision})
		} else {
			break
		}
	}
	return runs
}

// SendHistory sends the stored decisions among count slots from last downward, and states if the range reaches into pruned history.
// It reports false only if it has read that the history lacks all of the slots, and has not pruned them.
func (c *CatchUp) SendHistory(to model.NodeID, last model.Slot, count int) bool {
	var runs []wire.DecisionRun
	if history := c.decisions.History; !history.TryRead(func() { runs = readRuns(history, last, count) }) {
		return true
	}
	if len(runs) > 0 {
		c.ctx.Reply(to, budget.Reply, &wire.Batch{Runs: runs})
	}
	prunedEnd := c.decisions.History.GetPrunedEnd()
	isPruned := last-model.Slot(count)+1 < prunedEnd
	if isPruned {
		c.ctx.Reply(to, budget.Reply, &wire.Pruned{End: prunedEnd})
	}
	return len(runs) > 0 || isPruned
}

// HandlePruned stores up to where a peer has pruned, so that this outlives the replacement of all disks.
func (c *CatchUp) HandlePruned(pruned *wire.Pruned) {
	if pruned.End <= c.ctx.Slot {
		c.ctx.Effects.PrunedEnd = max(c.ctx.Effects.PrunedEnd, pruned.End)
	}
}

// HandleBatch stores past decisions, and returns the slots that are new.
func (c *CatchUp) HandleBatch(from model.NodeID, batch *wire.Batch) (learned []model.Slot) {
	for _, run := range batch.Runs {
		// This brings old cells into the cache, so that learnOutcome does not wait for the disk.
		first, history := run.Last-model.Slot(run.Count)+1, c.decisions.History
		if !c.decisions.IsInWindow(first) && !history.TryRead(func() { history.FindNewestStored(first, run.Last) }) {
			break
		}
		knownCount := len(learned)
		for slot := run.Last; slot > run.Last-model.Slot(run.Count); slot-- {
			if c.learnOutcome(from, slot, run.Decision) {
				learned = append(learned, slot)
			}
		}
		if len(learned) == knownCount {
			continue
		}
		if run.Decision.Round == 0 {
			c.recoveryActiveUntil = c.slotCount + recoveryIdleSlots + 4*c.decisions.GetActionDelay()
		}
		for index := range c.gaps {
			if g := &c.gaps[index]; g.First <= run.Last && run.Last-model.Slot(run.Count) < g.Last {
				// While every decision is late, the newest gap grows as fast as it is filled, so it must not precede the others.
				if g.attempts, g.retryAt = 0, 0; g.Last == c.trackedThrough {
					g.retryAt = c.slotCount
				}
			}
		}
		// The next fetch needs these records in the history, so it waits for the next call.
		c.SetTimer(timerFetch, 0, c.ctx.Now+c.schedule.GetTiming().Core.SerializationDelay)
	}
	return learned
}

// FetchRecent asks for the slots before slot whose marks can still be outstanding when a controller returns.
func (c *CatchUp) FetchRecent(slot model.Slot) {
	// Two peers, because a controller without the roster cannot tell which are down.
	peers := slices.Compact([]model.NodeID{c.schedule.ChooseIdlePeer(), c.schedule.ChooseIdlePeer()})
	c.ctx.SendToAll(peers, budget.CatchUp, &wire.Fetch{Last: slot - 1, Count: wire.MaxBatchRuns})
}
