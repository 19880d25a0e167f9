package protocol

import (
	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

func (e *Engine) hasStoredDecision(slot model.Slot) bool {
	_, found := e.history.GetDecision(slot)
	return found
}

// sendHistory sends the stored decisions among count slots from last downward, and reports whether there are any.
func (e *Engine) sendHistory(to model.NodeID, last model.Slot, count int) bool {
	var runs []wire.DecisionRun
	for slot := last; slot > max(0, last-model.Slot(count)); slot-- {
		decision, found := e.history.GetDecision(slot)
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
	if len(runs) > 0 {
		e.sendReply(to, budget.Reply, &wire.Batch{Runs: runs})
	}
	return len(runs) > 0
}

func (e *Engine) handleBatch(batch *wire.Batch) {
	for _, run := range batch.Runs {
		hasProgressed := false
		for slot := run.Last; slot > run.Last-model.Slot(run.Count); slot-- {
			hasProgressed = e.learnPastDecision(slot, run.Decision) || hasProgressed
		}
		if !hasProgressed {
			continue
		}
		for index := range e.catchUp.gaps {
			if g := &e.catchUp.gaps[index]; g.first <= run.Last && run.Last-model.Slot(run.Count) < g.last {
				g.attempts, g.retryAt = 0, 0
			}
		}
		// The next fetch needs these records in the history, so it waits for the next call.
		e.setTimer(timerCatchUp, 0, e.now+e.timing.Gap)
	}
}

// learnPastDecision stores a decision that came without its roster, and reports whether it is new.
func (e *Engine) learnPastDecision(slot model.Slot, decision model.Decision) bool {
	if slot > e.slot || slot < e.getRetentionStart() {
		return false
	}
	if e.isInWindow(slot) {
		state := e.loadSlotState(slot)
		if e.learnDecision(state, decision, roster.UnknownID) {
			return true
		}
		// Memory can hold a decision whose stored record is corrupt.
		state.isDirty = state.isDirty || !e.hasStoredDecision(slot)
		return false
	}
	if e.hasStoredDecision(slot) {
		return false
	}
	e.output.Records = append(e.output.Records, model.SlotRecord{Slot: slot, Decision: decision})
	e.emit(model.Event{Kind: model.EventDecided, Slot: slot, Decision: decision})
	e.abandonClosing(slot)
	return true
}
