package protocol

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// Closing decides, in the background, the slots that their rounds left open:
// after an outage, or because the acceptors restarted. One acceptor at a time leads.
const (
	// minFetchAttempts is how often peers are asked for a gap before it counts as open.
	minFetchAttempts = 2
	// closingHoldSlots is how long an acceptor that saw an attempt starts none of its own.
	closingHoldSlots = 6
	// closingTimeoutSlots is how long an attempt lasts, at the reference budget.
	closingTimeoutSlots = 16
	// retentionMarginSlots keeps closing away from the slots whose votes and decisions are being deleted.
	retentionMarginSlots = 256
)

type closingState struct {
	// attempt is nil unless this controller leads one.
	attempt   *consensus.Closer
	expiresAt model.Slot
	cursor    int
	holdUntil model.Slot
}

// isClosable reports whether a range is past its rounds and well within retention.
func (e *Engine) isClosable(first model.Slot, count int) bool {
	return count > 0 && first >= e.getRetentionStart()+retentionMarginSlots && first+model.Slot(count) <= e.slot
}

func (e *Engine) scheduleClosing() {
	state := &e.closing
	if state.attempt != nil && e.slot >= state.expiresAt {
		state.attempt = nil
	}
	if state.attempt == nil && e.slot >= state.holdUntil && len(e.catchUp.gaps) > 0 && e.canVote() && e.mayActIn(e.slot) &&
		e.getRoundLayout(e.slot).Acceptors[0] == e.id {
		e.startClosing()
	}
	if state.attempt != nil {
		e.setTimer(timerClosing, 0, e.drawQuietTime())
	}
}

func (e *Engine) startClosing() {
	candidates := slices.DeleteFunc(slices.Clone(e.catchUp.gaps), func(g gap) bool {
		return g.attempts < minFetchAttempts || e.isActive(g.last) || g.last < e.getRetentionStart()+2*retentionMarginSlots
	})
	if len(candidates) == 0 {
		return
	}
	chosen := candidates[e.random.IntN(len(candidates))]
	chosen.first = max(chosen.first, e.getRetentionStart()+2*retentionMarginSlots)
	count, size := chosen.getFetchCount(), len(e.topology.Committee)
	e.closing.attempt = consensus.NewCloser(e.topology.Quorums, consensus.GetClosingBallot(e.slot, e.id), chosen.last+1-model.Slot(count), count)
	e.closing.expiresAt = e.slot + closingTimeoutSlots*model.Slot(1+size/e.topology.Cluster.Link.BudgetPerSlot)
}

// sendClosingRequests sends the next burst to the acceptors that have not answered the current phase.
func (e *Engine) sendClosingRequests() {
	state, committee := &e.closing, e.topology.Committee
	attempt := state.attempt
	if attempt == nil {
		return
	}
	request := &wire.Close{Ballot: attempt.Ballot, First: attempt.First, Count: attempt.GetCount(), Runs: attempt.Runs}
	for sentCount := 0; sentCount < burstDatagrams; state.cursor++ {
		if state.cursor == len(committee) {
			// Those that have not answered are asked again in the next slot.
			state.cursor = 0
			return
		}
		if id := committee[state.cursor]; !attempt.HasReplied(id) {
			if e.transport.governor.GetRemaining(budget.Closing) == 0 {
				return
			}
			e.sendCall(id, budget.Closing, request)
			sentCount++
		}
	}
	e.setTimer(timerClosing, 0, e.now+e.timing.Hop)
}

func (e *Engine) handleClose(from model.NodeID, request *wire.Close) {
	if !e.canVote() || !e.isClosable(request.First, request.Count) {
		return
	}
	e.closing.holdUntil = max(e.closing.holdUntil, e.slot+closingHoldSlots)
	// A vote is dropped once its decision is stored, so the decision is the answer.
	if e.sendHistory(from, request.First+model.Slot(request.Count)-1, request.Count) {
		return
	}
	// A decision that corruption removed is a lost vote, and the read above may have been the first to notice.
	mayHaveLostVotes := !e.guard.IsAboveFloor(request.First) || request.First <= e.disk.corruptThrough || e.history.HasCorruption()
	reply := &wire.CloseReply{Ballot: request.Ballot, Restarted: mayHaveLostVotes}
	var votes []model.Vote
	var ok bool
	if len(request.Runs) == 0 {
		votes, reply.Runs, ok = e.acceptor.PrepareRange(request.First, request.Count, request.Ballot)
	} else {
		votes, ok = e.acceptor.AcceptRange(request.First, request.Runs, request.Ballot)
	}
	if ok {
		e.extendHistory(request.First)
		e.persist(0, votes, func() { e.sendReply(from, budget.Reply, reply) })
	}
}

func (e *Engine) handleCloseReply(from model.NodeID, reply *wire.CloseReply) {
	attempt := e.closing.attempt
	switch {
	case attempt == nil || attempt.Ballot != reply.Ballot || !e.topology.IsAcceptor(from):
	case len(reply.Runs) > 0:
		isPrepared := attempt.HandlePromise(from, reply.Restarted, reply.Runs)
		var runs []wire.DecisionRun
		for _, vote := range attempt.ListChosen() {
			runs = append(runs, wire.DecisionRun{Last: vote.Slot, Count: 1, Decision: model.Decision{Proposal: vote.Value.Proposal}})
		}
		if len(runs) > 0 {
			e.announceClosed(runs)
		} else if isPrepared {
			e.closing.cursor = 0
			e.setTimer(timerClosing, 0, e.now)
		}
	case attempt.HandleAccepted(from, reply.Restarted):
		var runs []wire.DecisionRun
		last := attempt.First - 1
		for _, run := range attempt.Runs {
			last += model.Slot(run.Count)
			runs = slices.Insert(runs, 0, wire.DecisionRun{Last: last, Count: run.Count, Decision: model.Decision{Proposal: run.Value.Proposal}})
		}
		e.announceClosed(runs)
	}
}

// announceClosed ends the attempt, stores the chosen values, and tells some acceptors. All other controllers fetch them.
func (e *Engine) announceClosed(runs []wire.DecisionRun) {
	e.closing.attempt = nil
	batch := &wire.Batch{Runs: runs}
	e.handleBatch(batch)
	for _, id := range e.getRoundLayout(e.slot).Acceptors {
		if id != e.id && e.transport.governor.GetRemaining(budget.Reply) > 0 {
			e.sendCall(id, budget.Reply, batch)
		}
	}
}

// abandonClosing ends an attempt whose range turns out to hold a decided slot.
func (e *Engine) abandonClosing(decided model.Slot) {
	if attempt := e.closing.attempt; attempt != nil && decided >= attempt.First && decided < attempt.First+model.Slot(attempt.GetCount()) {
		e.closing.attempt = nil
	}
}
