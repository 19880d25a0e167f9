// Package succession holds the rules that keep a change of the committee safe. No rule here depends on time.
//
// The old committee chooses its successor and the successor's start slot in one Paxos instance. The first request that reaches an
// acceptor seals it: it stops acting from some slot on, until it knows the choice. The start slot is no earlier than the seals of a
// quorum, so the acceptors that do not know the choice decide no slot from there on. spec/seal.pml and spec/handover.pml check these rules.
package succession

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Phase is a step of one attempt to choose the successor. The values are part of the wire format.
type Phase uint8

const (
	// PhaseSeal seals a quorum before any seal is relied on. An acceptor that loses its disk later therefore finds a seal in its horizon read.
	PhaseSeal Phase = iota
	// PhasePrepare collects promises, accepted successors and the slots from which the acceptors are sealed.
	PhasePrepare
	// PhaseAccept stores the successor.
	PhaseAccept
	// PhaseChosen has no requests.
	PhaseChosen
)

// Request is a leader's message to the old committee.
type Request struct {
	Phase  Phase
	Ballot model.Ballot
	// Successor is the value to accept. Before PhaseAccept it is a candidate, whose StartSlot is the slot from which to seal.
	Successor model.Successor
}

// Reply answers a Request.
type Reply struct {
	Phase  Phase
	Ballot model.Ballot
	// Seal is the acceptor's state after the request. The request was refused if Seal.Promised exceeds Ballot.
	Seal model.Seal
	// SealedFrom is a slot from which no process of the acceptor has acted, and none will without knowing the choice.
	SealedFrom model.Slot
	// IsRestarted states that an earlier process may have answered a request, and that the disk may lack that answer.
	IsRestarted bool
}

// Acceptor is one committee member's state in the choice of a term's successor. The caller syncs GetSeal before it sends a Reply.
type Acceptor struct {
	seal        model.Seal
	sealedFrom  model.Slot
	isRestarted bool
}

// GetSeal returns the state that must be durable.
func (a *Acceptor) GetSeal() model.Seal { return a.seal }

// IsSealed reports whether the acceptor must not promise or vote in a slot of term unless it knows the successor.
func (a *Acceptor) IsSealed(term model.TermID, slot model.Slot) bool {
	return a.seal.IsPresent() && a.seal.Term == term && slot >= a.sealedFrom
}

// RestoreSeal merges the stored seal, or one from a reply to the horizon read, before the process has acted in any slot.
// An earlier process can have been sealed from any slot, so the acceptor is then sealed from all.
func (a *Acceptor) RestoreSeal(found model.Seal) {
	switch {
	case !found.IsPresent() || found.Term < a.seal.Term:
		return
	case !a.seal.IsPresent() || found.Term > a.seal.Term:
		a.seal = found
	case found.Accepted > a.seal.Accepted:
		a.seal.Accepted, a.seal.Successor = found.Accepted, found.Successor
	}
	a.seal.Promised, a.sealedFrom, a.isRestarted = max(a.seal.Promised, found.Promised), 0, true
}

// HandleRequest answers a request for the successor of term. No process of the acceptor has acted in a slot after lastActedSlot.
func (a *Acceptor) HandleRequest(term model.TermID, request Request, lastActedSlot model.Slot) Reply {
	if term < a.seal.Term {
		panic(fmt.Sprintf("succession: request for term=%d, expected at least the sealed term %d", term, a.seal.Term))
	}
	if !a.seal.IsPresent() || term > a.seal.Term {
		candidate := model.Successor{Epoch: request.Successor.Epoch, Hash: request.Successor.Hash}
		*a = Acceptor{seal: model.Seal{Term: term, Successor: candidate}, sealedFrom: max(request.Successor.StartSlot, lastActedSlot+1)}
	}
	if request.Phase != PhaseSeal && request.Ballot >= a.seal.Promised {
		if a.seal.Promised = request.Ballot; request.Phase == PhaseAccept {
			a.seal.Accepted, a.seal.Successor = request.Ballot, request.Successor
		}
	}
	return Reply{Phase: request.Phase, Ballot: request.Ballot, Seal: a.seal, SealedFrom: max(a.sealedFrom, lastActedSlot+1), IsRestarted: a.isRestarted}
}
