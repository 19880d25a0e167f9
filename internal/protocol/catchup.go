package protocol

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const (
	maxGaps = 64
	// scanSlots is how much history one step reads in search of a missing slot.
	scanSlots = 4096
	// A gap is fetched in every slot at first, and one slot less often after each attemptsPerBackoff failures.
	attemptsPerBackoff = 16
	maxBackoffSlots    = 64
	// stalledFetchPeriod is the period of fetches while the cluster decides nothing.
	stalledFetchPeriod = 8
)

// gap is a range of slots in which the history may lack decisions.
type gap struct {
	first, last model.Slot
	// attempts counts the fetches since the last progress. If it is positive, the whole range was missing.
	attempts int
	retryAt  model.Slot
}

type catchUpState struct {
	// gaps is ascending. Outside them, the history is complete from origin to trackedThrough.
	gaps                   []gap
	origin, trackedThrough model.Slot
	needsRescan            bool
}

func (e *Engine) getRetentionStart() model.Slot {
	return e.slot - model.Slot(e.topology.Cluster.RetentionSlots)
}

// extendHistory records that the cluster's history starts no later than origin.
func (e *Engine) extendHistory(origin model.Slot) {
	state := &e.catchUp
	if state.origin == 0 {
		state.origin, state.trackedThrough = origin, origin-1
	} else if origin < state.origin {
		if len(state.gaps) < maxGaps {
			state.gaps = slices.Insert(state.gaps, 0, gap{first: origin, last: state.origin - 1})
		} else {
			state.gaps[0] = gap{first: origin, last: state.gaps[0].last}
		}
		state.origin = origin
	}
}

// trackOpenVotes makes the history cover the votes of an earlier run, so that their slots get closed.
func (e *Engine) trackOpenVotes() {
	if e.acceptor != nil {
		if slots := e.acceptor.ListSlots(); len(slots) > 0 {
			e.extendHistory(slots[0])
		}
	}
}

// trackEndedSlots adds the slots that ended without a decision to the gaps.
func (e *Engine) trackEndedSlots() {
	state := &e.catchUp
	if state.needsRescan {
		state.gaps, state.trackedThrough, state.needsRescan = nil, state.origin-1, false
	}
	// On a slow link, a slot's decision is not due until a later slot.
	first, last := state.trackedThrough+1, e.slot-1-model.GetSlot(e.timing.Pull)
	if first > last {
		return
	}
	state.trackedThrough = last
	if _, isDecided := e.GetRecentRecord(last); isDecided && first == last {
		return
	}
	if newest := len(state.gaps) - 1; newest >= 0 && (state.gaps[newest].last == first-1 || len(state.gaps) >= maxGaps) {
		state.gaps[newest] = gap{first: state.gaps[newest].first, last: last}
	} else {
		state.gaps = append(state.gaps, gap{first: first, last: last})
	}
}

func (e *Engine) scheduleCatchUp() {
	if e.catchUp.origin == 0 || e.disk.failure != nil {
		return
	}
	e.trackEndedSlots()
	if len(e.catchUp.gaps) > 0 && (!e.isStalled() || (e.slot+model.Slot(e.id))%stalledFetchPeriod == 0) {
		e.setTimer(timerCatchUp, 0, e.drawQuietTime())
	}
}

// fetchHistory asks one peer for the gap that has waited longest, the newest first among equals.
func (e *Engine) fetchHistory() {
	state := &e.catchUp
	for range 4 {
		index := -1
		for candidate, g := range state.gaps {
			if g.retryAt <= e.slot && (index < 0 || g.retryAt <= state.gaps[index].retryAt) {
				index = candidate
			}
		}
		if index < 0 {
			return
		}
		if g := e.narrowGap(index); g != nil {
			// Acceptors are the first to hold a slot that was closed.
			peer := e.chooseLeaf()
			if g.attempts%2 == 1 {
				peer = e.chooseAcceptor()
			}
			if e.sendCall(peer, budget.CatchUp, &wire.Fetch{Last: g.last, Count: g.getFetchCount()}) {
				g.attempts++
				g.retryAt = e.slot + 1 + model.Slot(min(g.attempts/attemptsPerBackoff, maxBackoffSlots))
			}
			return
		}
	}
}

func (g *gap) getFetchCount() int { return int(min(g.last-g.first+1, consensus.MaxClosingSlots)) }

// narrowGap drops the stored slots from the end of a gap, and splits off its
// newest run of missing slots. It returns that run, or nil if it found none.
func (e *Engine) narrowGap(index int) *gap {
	state := &e.catchUp
	g := &state.gaps[index]
	g.first = max(g.first, e.getRetentionStart())
	if g.first > g.last {
		state.gaps = slices.Delete(state.gaps, index, index+1)
		return nil
	}
	scanStart := max(g.first, g.last-scanSlots+1)
	newest, found := e.history.FindNewestMissing(scanStart, g.last)
	if !found {
		if g.last, g.retryAt = scanStart-1, e.slot; g.first > g.last {
			state.gaps = slices.Delete(state.gaps, index, index+1)
		}
		return nil
	}
	if newest < g.last {
		g.last, g.attempts = newest, 0
	}
	oldest := newest
	for oldest > g.first && newest-oldest+1 < consensus.MaxClosingSlots && !e.hasStoredDecision(oldest-1) {
		oldest--
	}
	if oldest > g.first && len(state.gaps) < maxGaps {
		older := gap{first: g.first, last: oldest - 1, retryAt: e.slot}
		g.first = oldest
		// A gap that grows during an outage would otherwise leave one short remainder per fetch.
		if index > 0 && state.gaps[index-1].last == older.first-1 {
			older.first = state.gaps[index-1].first
			state.gaps[index-1] = older
		} else {
			state.gaps = slices.Insert(state.gaps, index, older)
			index++
		}
	}
	return &state.gaps[index]
}
