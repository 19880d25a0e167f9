package consensus

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// An output can continue a vote of which the acceptors hold only copies. Paxos lets a leader use any quorum of its promises,
// so for each slot it uses one in which that copy is the highest vote, if there is one. The slot then records what the output has continued.

// copyTracker holds what the promises show about such copies.
type copyTracker struct {
	// copies holds the highest copy of each slot.
	copies map[model.Slot]model.Vote
	// reports holds the ballot and the integrity of each reported vote or copy.
	reports map[model.Slot][]reportedBallot
	// isWaitOver is set once the leader waits for no further promise.
	isWaitOver bool
}

type reportedBallot struct {
	ballot    model.Ballot
	integrity Integrity
}

func (t *copyTracker) addVote(vote model.Vote, integrity Integrity) {
	if vote.Accepted == 0 {
		return
	}
	if t.reports[vote.Slot] = append(t.reports[vote.Slot], reportedBallot{vote.Accepted, integrity}); vote.IsAdopted && vote.Accepted > t.copies[vote.Slot].Accepted {
		t.copies[vote.Slot] = vote
	}
}

// selectVotes returns the vote to propose for each slot. isFinal is false if further promises could allow another copy.
func (c *RecoveryLeader) selectVotes() (votes []model.Vote, isFinal bool) {
	isFinal = true
	for _, vote := range c.highest {
		if copied, found := c.copies[vote.Slot]; found && copied.Value.Proposal != vote.Value.Proposal {
			others := c.tally
			for _, report := range c.reports[vote.Slot] {
				if report.ballot > copied.Accepted {
					others.removeReply(report.integrity)
				}
			}
			if others.hasQuorum(c.quorums) {
				vote = copied
			} else {
				isFinal = c.isWaitOver || len(c.repliers) == c.quorums.CommitteeSize
			}
		}
		votes = append(votes, vote)
	}
	return votes, isFinal
}

// EndWait makes the leader do with the promises that it has, and reports whether that starts the accept phase.
func (c *RecoveryLeader) EndWait() bool {
	c.isWaitOver = true
	return c.tryStartAcceptPhase()
}
