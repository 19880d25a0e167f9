package statetransfer

import (
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/succession"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/terms"
)

// A new committee normally continues the decision of the previous one's last slot. If that is overdue, each new acceptor reads the
// state from the previous committee. It also asks its own, because the term may have begun without it, and the previous one may be gone.

// handoverRead is one attempt to collect the answers.
type handoverRead struct {
	*succession.Handover
	term *terms.Term
	// previous is nil if the controller lacks its configuration.
	previous  *terms.Term
	token     uint64
	receivers []model.NodeID
	sweep     sweep
	// decided is the newest state of the acceptors whose disks withhold their answers.
	decided consensus.Predecessor
}

func (t *Transfer) getNewestState() consensus.Predecessor {
	newest := t.log.GetPredecessor(math.MaxInt64)
	newest.Merge(t.schedule.Decisions.GetStoredPredecessor(math.MaxInt64))
	return newest
}

// AwaitsHandover reports whether the controller is an acceptor of a term that has begun, and knows no state from which that may continue.
func (t *Transfer) AwaitsHandover() bool {
	firstSlot := t.log.Terms.GetNewest().FirstSlot
	if t.schedule.Decisions.NewestTimely >= firstSlot || t.ctx.Slot <= firstSlot+t.schedule.Decisions.GetActionDelay() || t.slotCount <= startDelaySlots || !t.log.IsAcceptor() {
		return false
	}
	// A promise reads only these, and not the states that earlier processes have stored in the history.
	newest := t.log.GetPredecessor(math.MaxInt64)
	newest.Merge(t.schedule.Decisions.GetPredecessor(math.MaxInt64))
	_, hasState := t.log.ApplyHandover(t.ctx.Slot, newest)
	return !hasState
}

// IsReadingHandoverFrom reports whether a handover read is in progress, and id is an acceptor of the previous committee.
func (t *Transfer) IsReadingHandoverFrom(id model.NodeID) bool {
	return t.handover != nil && t.handover.previous.IsAcceptor(id)
}

// updateHandoverRead starts, ends or drops the read, and reports whether this slot sends its requests.
func (t *Transfer) updateHandoverRead() (isDue bool) {
	switch term, h := t.log.Terms.GetNewest(), t.handover; {
	case !t.AwaitsHandover():
		t.handover = nil
	case succession.CoversEarlierTerms(t.getNewestState(), term.FirstSlot):
		t.finishHandover(t.getNewestState())
	case h == nil || h.term != term || h.previous != t.log.Terms.Find(term.FirstSlot-1) || h.sweep.completedCount > 2*requestsPerPeer:
		// A new read also counts the acceptors that have caught up since they answered the last.
		t.startHandoverRead(term)
	case t.log.IsQuorumWaived() && !t.isResuming && t.resumedTerm == term.ID && h.sweep.completedCount > requestsPerPeer && !t.isNewerPeerRunning():
		// The read of the resume has ended, so the newest state includes those of the controllers outside both committees.
		newest := t.getNewestState()
		newest.Merge(h.GetNewest())
		newest.Merge(h.decided)
		t.finishHandover(newest)
	}
	return t.handover != nil && t.isRequestSlot(int(min(t.ctx.Slot-t.handover.term.FirstSlot, model.Slot(t.slotCount))))
}

func (t *Transfer) startHandoverRead(term *terms.Term) {
	h := &handoverRead{term: term, previous: t.log.Terms.Find(term.FirstSlot - 1), token: t.ctx.Random.Uint64()}
	h.Handover, h.receivers = succession.NewHandover(term.Quorums, term.FirstSlot), slices.Clone(term.Committee)
	t.ctx.Random.Shuffle(len(h.receivers), func(a, b int) { h.receivers[a], h.receivers[b] = h.receivers[b], h.receivers[a] })
	if h.previous != nil {
		// A few of the own committee suffice, because nearly all have a state of the term or none has.
		h.Handover, h.receivers = succession.NewHandover(h.previous.Quorums, term.FirstSlot), h.receivers[:1+len(h.receivers)/4]
		for _, index := range t.ctx.Random.Perm(len(h.previous.Committee)) {
			h.receivers = slices.Insert(h.receivers, 0, h.previous.Committee[index])
		}
	}
	t.handover = h
}

func (t *Transfer) finishHandover(state consensus.Predecessor) {
	t.log.FinishHandover(state)
	t.handover = nil
}

func (t *Transfer) sendHandoverRequests() {
	h := t.handover
	request := &wire.StateRequest{Token: h.token, Floor: h.term.FirstSlot - 1, IsHandover: true}
	if h.NeedsWriteBack() {
		request.WriteBack = h.GetNewest()
	}
	t.continueSweep(&h.sweep, request, len(h.receivers), func(index int) (model.NodeID, bool) { return h.receivers[index], h.NeedsAnswer(h.receivers[index]) })
}

// answerHandover stores the vote that request writes back, and a horizon that keeps a later process out of the previous term.
func (t *Transfer) answerHandover(from model.NodeID, request *wire.StateRequest) {
	switch {
	case !t.log.GetDiskStatus().State.HasVoteLog():
		t.sendReply(from, request)
	case t.log.Acceptor != nil && t.canSync() && t.log.IsTermSynced(request.Floor):
		var votes []model.Vote
		if vote, hasChanged := t.log.Acceptor.Adopt(request.WriteBack, false); hasChanged {
			votes = append(votes, vote)
		}
		// The reader counts the reported vote as final, so the acceptor's part in the rounds of its slot ends.
		t.log.Acceptor.Adopt(t.log.Acceptor.GetPredecessor(request.Floor+1), false)
		t.log.Persist(request.Floor, votes, func() { t.sendReply(from, request) })
	default:
		t.sendDecidedState(from)
	}
}

func (t *Transfer) handleHandoverReply(from model.NodeID, reply *wire.StateReply) {
	switch h := t.handover; {
	case succession.CoversEarlierTerms(reply.Newest, h.term.FirstSlot):
		t.finishHandover(reply.Newest)
	case h.previous.IsAcceptor(from):
		if h.HandleAnswer(from, reply.Disk, reply.Newest); h.IsComplete() {
			t.finishHandover(h.GetNewest())
		}
	}
}
