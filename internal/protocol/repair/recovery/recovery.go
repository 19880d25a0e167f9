// Package recovery decides, in the background, the slots that their rounds left open: after an outage,
// or because the acceptors restarted. One acceptor at a time leads. A recovered slot changes no output.
package recovery

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/repair/catchup"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/terms"
)

const timerRequests step.TimerKind = 0

const (
	// retentionMarginSlots keeps recovery away from the slots whose votes and decisions are being deleted.
	retentionMarginSlots = 256
	// runHeaderBytes is about the encoded size of a run without its output state.
	runHeaderBytes = 24
)

// Recovery belongs to one controller.
type Recovery struct {
	step.Timers
	ctx       *step.Context
	decisions *decisions.Table
	schedule  *schedule.Schedule
	log       *votelog.Log
	catchUp   *catchup.CatchUp
	// attempt is nil unless this controller leads one. Its slots belong to term.
	attempt   *consensus.RecoveryLeader
	term      *terms.Term
	expiresAt model.Slot
	// receivers is the committee of term, with the unlisted acceptors last.
	receivers []model.NodeID
	// cursor runs through receivers, or through all controllers while the attempt needs witnesses.
	cursor int
	// requestQuota is how many more requests of the typical size this slot allows.
	requestQuota int
	// replyBytes is the expected size of the runs in a promise. It starts at the most that is likely, and each shorter promise lowers it by a quarter.
	replyBytes int
	// holdUntil is when this acceptor may start an attempt, after another's for the slots up to heldLast.
	holdUntil, heldLast model.Slot
	// slotCount counts the slots since the start. expiresAt and holdUntil are values of it, so no step of the clock changes them.
	slotCount model.Slot
}

// New returns a recovery that closes the gaps that catchUp cannot fill.
func New(ctx *step.Context, slotSchedule *schedule.Schedule, log *votelog.Log, catchUp *catchup.CatchUp) *Recovery {
	return &Recovery{ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, log: log, catchUp: catchUp}
}

// StartSlot starts or continues an attempt.
func (r *Recovery) StartSlot() {
	slot := r.ctx.Slot
	if r.slotCount++; r.attempt != nil && (r.slotCount >= r.expiresAt || r.attempt.First < r.decisions.History.GetPrunedEnd()) {
		r.attempt = nil
	}
	if r.attempt == nil && r.slotCount >= r.holdUntil && r.log.CanVote() && r.log.Guard.Permits(slot) && r.getLeader(slot) == r.ctx.ID {
		r.startAttempt()
	}
	if r.attempt != nil {
		// The replies to two slots' requests can arrive in one. A leader without spare budget must still make progress.
		r.requestQuota = max(1, r.schedule.GetSpareBudget(r.ctx.ID)/2)
		r.SetTimer(timerRequests, 0, r.schedule.DrawQuietTime())
		if weight, _ := r.estimateRequestCost(); r.requestQuota < weight*len(r.receivers) {
			r.deferNextLeaders()
		}
	}
}

// getLeader returns the acceptor that may start an attempt in slot.
func (r *Recovery) getLeader(slot model.Slot) model.NodeID {
	return r.schedule.GetRoles(slot).GetAcceptors()[0]
}

// deferNextLeaders sends a request for no slots to those that may soon start an attempt. On a narrow link, one pass over the committee takes
// longer than timeconst.RecoveryDeferralSlots, so their higher ballots would end every attempt before its quorum. Each is addressed twice.
func (r *Recovery) deferNextLeaders() {
	keepalive := &wire.Recover{Ballot: r.attempt.Ballot, First: r.attempt.First + model.Slot(r.attempt.GetCount())}
	r.ctx.SendToAll(slices.DeleteFunc([]model.NodeID{r.getLeader(r.ctx.Slot + 1), r.getLeader(r.ctx.Slot + 2)}, r.schedule.IsBusyRoot), budget.Reply, keepalive)
}

func (r *Recovery) startAttempt() {
	oldest := max(r.decisions.GetRetentionStart()+2*retentionMarginSlots, r.decisions.History.GetPrunedEnd())
	// Until a later slot is timely, the output can still come to derive from a vote in the gap that this attempt would miss.
	candidates := slices.DeleteFunc(r.catchUp.ListOpenGaps(), func(g catchup.Gap) bool {
		return r.schedule.IsActive(g.Last) || g.Last < oldest || g.Last > min(r.decisions.NewestTimely, r.ctx.Slot) || r.log.Terms.Find(g.Last) == nil
	})
	if len(candidates) == 0 {
		return
	}
	chosen, found := r.catchUp.FindMissingRun(candidates[r.ctx.Random.IntN(len(candidates))])
	if r.term = r.log.Terms.Find(chosen.Last); !found || chosen.Last < oldest || r.term == nil {
		return
	}
	chosen.First = max(chosen.First, oldest, r.term.FirstSlot)
	if chosen.Last >= r.ctx.Slot {
		panic(fmt.Sprintf("recovery: gap=%+v, expected one that ends before the current slot %d", chosen, r.ctx.Slot))
	}
	chosen.First = r.drawFirstSlot(chosen)
	count := chosen.GetFetchCount()
	r.attempt = consensus.NewRecoveryLeader(r.term.Quorums, r.schedule.Topology.Cluster.CountMembers(), r.log.Acceptor.GetNextRecoveryBallot(r.ctx.Slot, r.ctx.ID), chosen.Last+1-model.Slot(count), count)
	r.cursor, r.expiresAt = 0, r.slotCount+timeconst.RecoveryTimeoutSlots
	r.replyBytes = min(count, consensus.MaxRuns) * estimateBytes([]consensus.Run{{Value: r.decisions.GetPredecessor(r.ctx.Slot).Value}})
	members, _ := r.decisions.GetNewestRoster()
	r.receivers = slices.Concat(slices.DeleteFunc(slices.Clone(r.term.Committee), members.Unlisted.Contains), slices.DeleteFunc(slices.Clone(r.term.Committee), members.Lists))
}

// HandleTimer sends the next burst to those that have not answered the current phase.
func (r *Recovery) HandleTimer(step.Timer) {
	if r.attempt == nil {
		return
	}
	attempt, committee := r.attempt, r.receivers
	request := &wire.Recover{Ballot: attempt.Ballot, First: attempt.First, Count: attempt.GetCount(), Runs: attempt.Runs}
	receiverCount, getReceiver := len(committee), func() (model.NodeID, bool) { return committee[r.cursor], !attempt.HasReplied(committee[r.cursor]) }
	if attempt.NeedsWitnesses() {
		receiverCount, getReceiver = r.schedule.Topology.Cluster.GetSize(), func() (model.NodeID, bool) {
			id := model.NodeID(r.cursor)
			return id, !attempt.IsWitness(id) && r.schedule.Topology.Cluster.IsMember(id)
		}
	}
	weight, transmitTime := r.estimateRequestCost()
	for sentCount := 0; sentCount < timeconst.RequestBurstDatagrams; r.cursor++ {
		if r.cursor >= receiverCount {
			// Those that have not answered are asked again in the next slot.
			r.cursor = 0
			return
		}
		if id, isNeeded := getReceiver(); isNeeded {
			if r.requestQuota <= 0 || r.ctx.Governor.GetRemaining(budget.Recovery) == 0 {
				return
			}
			r.ctx.Send(id, budget.Recovery, request)
			sentCount += weight
			r.requestQuota -= weight
		}
	}
	r.SetTimer(timerRequests, 0, r.ctx.Now+r.schedule.Backoff.GetDelay(max(r.schedule.GetTiming().Hop, 2*transmitTime), 0))
}

// estimateRequestCost returns for how long a request or its reply occupies the link, and for how many datagrams of requestQuota it counts.
func (r *Recovery) estimateRequestCost() (weight int, transmitTime time.Duration) {
	path := r.schedule.GetOwnPath()
	transmitTime = path.GetSerializationTime(max(r.replyBytes, estimateBytes(r.attempt.Runs)))
	return max(1, int(2*transmitTime*time.Duration(path.Budget)/model.SlotDuration)), transmitTime
}

func estimateBytes(runs []consensus.Run) (byteCount int) {
	for _, run := range runs {
		byteCount += runHeaderBytes + len(run.Value.Output.Encoded)
	}
	return byteCount
}

// HandleRequest answers a leader: as an acceptor, or else as a witness.
func (r *Recovery) HandleRequest(from model.NodeID, request *wire.Recover) {
	first, count := request.First, request.Count
	// The range must be past its rounds and well within retention. The topology of a removed acceptor does not have the leader's committee.
	if first < r.decisions.GetRetentionStart()+retentionMarginSlots || first+model.Slot(count) > r.ctx.Slot || !r.log.Terms.GetCurrent().IsAcceptor(from) {
		return
	}
	// A search for witnesses asks every controller, with a quarter of the leader's budget.
	searchSlots := model.Slot(5 * r.schedule.Topology.Cluster.CountMembers() / r.schedule.Topology.Cluster.GetLink(from).BudgetPerSlot)
	r.holdUntil, r.heldLast = r.slotCount+timeconst.RecoveryDeferralSlots+searchSlots, first+model.Slot(count)-1
	if count == 0 {
		return
	}
	// A vote is dropped once its decision is stored, so the decision is the answer, or that it may have been pruned.
	if r.catchUp.SendHistory(from, r.heldLast, count) {
		r.holdUntil = r.slotCount + timeconst.RecoveryDeferralSlots
		return
	}
	r.answerRequest(from, request)
}

// answerRequest answers for a range that the history lacks.
func (r *Recovery) answerRequest(from model.NodeID, request *wire.Recover) {
	first, last, history := request.First, request.First+model.Slot(request.Count)-1, r.decisions.History
	reply := &wire.RecoverReply{Ballot: request.Ballot, First: first}
	sendReply := func() { r.ctx.Reply(from, budget.Reply, reply) }
	switch term := r.log.Terms.Find(first); {
	case term != r.log.Terms.Find(last):
	case term != nil && !term.IsAcceptor(r.ctx.ID) || r.log.HasNoVotes():
		// A removed acceptor with an empty disk never catches up, and may not even know its term.
		reply.IsWitness, reply.LostThrough = true, max(history.FindNewestWritten(first, last), min(history.GetCreationSlot(), last))
		sendReply()
	case term != nil && r.log.CanVote():
		reply.Reply = r.log.DescribeVotes(first, last)
		// The vote for a decision that the history has lost may have been dropped.
		reply.LostThrough = max(reply.LostThrough, history.FindNewestWritten(first, last))
		var votes []model.Vote
		var ok bool
		if len(request.Runs) == 0 {
			reply.Runs, ok = r.log.Acceptor.PrepareRange(first, request.Count, request.Ballot)
		} else {
			votes, ok = r.log.Acceptor.AcceptRange(first, request.Runs, request.Ballot, reply.Reply)
		}
		if ok {
			r.catchUp.ExtendHistory(first)
			r.log.Persist(0, votes, sendReply)
		}
	}
}

// IsReadingFrom reports whether this controller leads an attempt on slots for which id was an acceptor.
func (r *Recovery) IsReadingFrom(id model.NodeID) bool {
	return r.attempt != nil && r.term.IsAcceptor(id)
}

// HandleReply advances the attempt that this controller leads.
func (r *Recovery) HandleReply(from model.NodeID, reply *wire.RecoverReply) {
	attempt := r.attempt
	if attempt == nil || attempt.Ballot != reply.Ballot || !r.schedule.Topology.Cluster.IsMember(from) && !r.term.IsAcceptor(from) {
		return
	}
	if !attempt.IsWitness(from) {
		r.expiresAt = r.slotCount + timeconst.RecoveryTimeoutSlots
		if !r.schedule.Topology.Cluster.IsMember(from) {
			attempt.AddRemovedAcceptor()
		}
	}
	// An acceptor without votes has lost them all. Its promise and its vote would count for nothing, so it need not store them.
	if reply.IsWitness && r.term.IsAcceptor(from) {
		if reply = (&wire.RecoverReply{Reply: consensus.Reply{LostThrough: model.UnknownSlot}, First: attempt.First}); attempt.Runs == nil {
			reply.Runs = []consensus.Run{{Count: attempt.GetCount()}}
		}
	}
	var runs []wire.DecisionRun
	isPrepared := false
	switch {
	case !r.term.IsAcceptor(from):
		isPrepared = attempt.HandleWitness(from, reply.Reply)
	case len(reply.Runs) > 0:
		isPrepared, r.replyBytes = attempt.HandlePromise(from, reply.Reply, reply.First, reply.Runs), max(estimateBytes(reply.Runs), r.replyBytes*3/4)
		runs = compressChosen(attempt.ListChosen())
	case attempt.HandleAccepted(from, reply.Reply):
		last := attempt.First - 1
		for _, run := range attempt.Runs {
			last += model.Slot(run.Count)
			runs = slices.Insert(runs, 0, wire.DecisionRun{Last: last, Count: run.Count, Decision: model.Decision{Proposal: run.Value.Proposal}})
		}
	}
	if len(runs) > 0 {
		r.announceBatch(&wire.Batch{Runs: runs})
	} else if isPrepared {
		r.startAcceptPhase()
	}
}

func (r *Recovery) startAcceptPhase() {
	r.cursor, r.replyBytes, r.expiresAt = 0, 0, r.slotCount+timeconst.RecoveryTimeoutSlots*model.Slot(1+len(r.schedule.Topology.Committee)/r.schedule.GetOwnPath().Budget)
	r.SetTimer(timerRequests, 0, r.ctx.Now)
}

// announceBatch ends the attempt, and gives the chosen values to this controller and some acceptors. All others fetch them.
func (r *Recovery) announceBatch(batch *wire.Batch) {
	r.attempt = nil
	r.ctx.Send(r.ctx.ID, budget.Reply, batch)
	for _, id := range r.schedule.GetRoles(r.ctx.Slot).GetAcceptors() {
		if id != r.ctx.ID && r.ctx.Governor.GetRemaining(budget.Reply) > 0 {
			r.ctx.Send(id, budget.Reply, batch)
		}
	}
}

// FinishSlot ends an attempt whose range turns out to hold a decided slot.
func (r *Recovery) FinishSlot(decided model.Slot) {
	if decided == r.heldLast {
		r.holdUntil = min(r.holdUntil, r.slotCount+timeconst.RecoveryDeferralSlots)
	}
	if attempt := r.attempt; attempt != nil && decided >= attempt.First && decided < attempt.First+model.Slot(attempt.GetCount()) {
		r.attempt = nil
	}
}
