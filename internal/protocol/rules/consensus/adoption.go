package consensus

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Adoption makes recovery of an open slot decide the vote that a later slot continues. It is Paxos on the rounds of that later slot:
//
//  1. The acceptors copy the vote, and cast no further vote in the rounds of its slot.
//  2. Their next promises report it. If a recovery quorum does so in one round, the rounds have chosen no other value.
//  3. The acceptors then accept the value in that round's adoption ballot, which outranks the votes of any absent acceptor.
//
// Without a recovery quorum, adoption ends with the copies. Recovery then finds the value, unless an absent acceptor has one of a higher ballot.

// Holding describes the vote that a promise reports as its predecessor.
type Holding struct {
	// IsCopy states that the acceptor has not cast the vote itself.
	IsCopy bool
	// IsFinal states that the acceptor casts no further vote in the rounds of the vote's slot.
	IsFinal bool
	// Integrity states whether a restart or a disk fault may have removed a higher vote of that slot.
	Integrity Integrity
}

// holder is an acceptor's newest promise that reports the coordinator's predecessor.
type holder struct {
	acceptor model.NodeID
	round    int
	Holding
}

// Adopt ends the acceptor's part in the rounds of predecessor's slot, and replaces a vote of a lower ballot by predecessor.
// The result is a copy, which ignores promises, unless mayAccept is set and no promise excludes predecessor's adoption ballot.
// Reporting a copy to recovery is safe, because no lower ballot has chosen another value. The caller syncs a vote that has changed.
func (a *Acceptor) Adopt(predecessor Predecessor, mayAccept bool) (changed model.Vote, hasChanged bool) {
	if predecessor.Slot == 0 {
		return model.Vote{}, false
	}
	vote := &a.getInstance(predecessor.Slot).vote
	if vote.Promised = max(vote.Promised, firstAdoptionBallot); predecessor.Ballot <= vote.Accepted {
		return model.Vote{}, false
	}
	// Any promise so far can have reported the old value, which that round's adoption ballot may then have.
	if vote.Value != predecessor.Value {
		vote.Promised = max(vote.Promised, a.promisedAdoptionBallot)
	}
	isAccepted := mayAccept && !IsRecoveryBallot(predecessor.Ballot) && predecessor.Ballot >= vote.Promised
	vote.Evidence = inheritEvidence(*vote, predecessor.Value)
	vote.Accepted, vote.Value, vote.IsAdopted = predecessor.Ballot, predecessor.Value, !isAccepted
	return *vote, true
}

// DescribeHolding returns how the acceptor holds predecessor. The caller sets Integrity.
func (a *Acceptor) DescribeHolding(predecessor Predecessor) Holding {
	if vote := a.getVote(predecessor.Slot); vote.Accepted != 0 && newPredecessor(vote) == predecessor.GetVote() {
		return Holding{IsCopy: vote.IsAdopted, IsFinal: !IsRoundBallot(vote.Promised)}
	}
	// A retired vote has the decided setpoint.
	isRetired := a.newestRetired == predecessor.GetVote()
	return Holding{IsCopy: !isRetired, IsFinal: isRetired}
}

// DiscardOverruledVote replaces a vote for another setpoint than the decided one by a copy of the decision, so that no later slot continues it.
// The caller stores a vote that has changed.
func (a *Acceptor) DiscardOverruledVote(slot model.Slot, decided model.Proposal) (changed model.Vote, hasChanged bool) {
	if !newPredecessor(a.getVote(slot)).IsOverruled(slot, decided) {
		return model.Vote{}, false
	}
	state := a.getInstance(slot)
	state.vote.Evidence = model.VoteEvidence{}
	state.vote.Accepted, state.vote.Value, state.vote.IsAdopted = DecidedBallot, model.Value{Proposal: decided}, true
	return state.vote, true
}

func (c *Coordinator) mergePredecessor(acceptor model.NodeID, report *Report) {
	previous := c.predecessor.GetVote()
	if c.predecessor.Merge(report.Predecessor); c.predecessor.GetVote() != previous {
		c.holders = nil
	}
	if report.Predecessor.Slot == 0 || report.Predecessor.GetVote() != c.predecessor.GetVote() {
		return
	}
	added := holder{acceptor, report.Round, report.Holding}
	if index := slices.IndexFunc(c.holders, func(h holder) bool { return h.acceptor == acceptor }); index < 0 {
		c.holders = append(c.holders, added)
	} else if report.Round > c.holders[index].round {
		c.holders[index] = added
	}
}

// AdoptionStage is what the promises prove about the coordinator's predecessor.
type AdoptionStage int

const (
	// AdoptionNeedsCopies means that recovery can miss the vote.
	AdoptionNeedsCopies AdoptionStage = iota
	// AdoptionHasCopies means that a quorum holds it as its final vote.
	AdoptionHasCopies
	// AdoptionIsPrepared means that a recovery quorum has reported that in one round.
	AdoptionIsPrepared
	// AdoptionIsChosen means that a quorum has accepted it in one ballot.
	AdoptionIsChosen
)

// GetAdoptionStage returns the stage of the result of GetPredecessor in round.
func (c *Coordinator) GetAdoptionStage(quorums Quorums, round int) AdoptionStage {
	var voterCount, finalCount int
	var prepared integrityTally
	for _, h := range c.holders {
		if !h.IsCopy {
			voterCount++
		}
		if !h.IsFinal {
			continue
		}
		if finalCount++; h.round == round {
			prepared.addReply(h.Integrity)
		}
	}
	switch {
	case voterCount >= c.quorum:
		return AdoptionIsChosen
	case prepared.hasQuorum(quorums):
		return AdoptionIsPrepared
	case finalCount >= c.quorum:
		return AdoptionHasCopies
	default:
		return AdoptionNeedsCopies
	}
}
