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

// selectVote returns the vote to propose instead of highest. isFinal is false if the missing promises could allow a copy.
func (c *RecoveryLeader) selectVote(highest model.Vote) (vote model.Vote, isFinal bool) {
	copied, found := c.copies[highest.Slot]
	if !found || copied.Value.Proposal == highest.Value.Proposal {
		return highest, true
	}
	others := c.tally
	for _, report := range c.reports[highest.Slot] {
		if report.ballot > copied.Accepted {
			others.removeReply(report.integrity)
		}
	}
	if others.hasQuorum(c.quorums) {
		return copied, true
	}
	for range c.quorums.CommitteeSize - len(c.repliers) {
		others.addReply(IntegrityIntact)
	}
	return highest, !others.hasQuorum(c.quorums)
}

// selectVotes returns the first run of final votes, and its offset in the range. Later attempts take the other slots.
func (c *RecoveryLeader) selectVotes() (offset int, votes []model.Vote) {
	for _, highest := range c.highest {
		switch vote, isFinal := c.selectVote(highest); {
		case isFinal:
			votes = append(votes, vote)
		case len(votes) > 0:
			return offset, votes
		default:
			offset++
		}
	}
	return offset, votes
}
