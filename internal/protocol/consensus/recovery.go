package consensus

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// MaxRecoverySlots is the longest range of one recovery attempt.
	MaxRecoverySlots = 1024
	// MaxRuns bounds the runs in one recovery message.
	MaxRuns = 16
	// maxRunStateBytes bounds their encoded output states, so that the message fits in a datagram.
	maxRunStateBytes = 3 * model.MaxOutputStateBytes
	// maxOpenVotes bounds the memory that unfinished recovery attempts can take.
	maxOpenVotes = 8 * MaxRecoverySlots
)

// Run is a sequence of consecutive slots that have the same accepted ballot and value.
type Run struct {
	Count    int
	Accepted model.Ballot
	Value    model.Value
	// IsAdopted is that of the votes.
	IsAdopted bool
}

// countStateBytes bounds the parts of an encoded value whose size varies.
func countStateBytes(value *model.Value) int {
	const maxEpochStateBytes = 24
	if value.Epoch == (model.EpochState{}) {
		return len(value.Output.Encoded)
	}
	return len(value.Output.Encoded) + maxEpochStateBytes
}

// compressVotes returns runs for a prefix of votes, within MaxRuns and maxRunStateBytes.
func compressVotes(votes []model.Vote) []Run {
	var runs []Run
	stateBytes := 0
	for _, vote := range votes {
		switch last := len(runs) - 1; {
		case last >= 0 && runs[last].Accepted == vote.Accepted && runs[last].Value == vote.Value && runs[last].IsAdopted == vote.IsAdopted:
			runs[last].Count++
		case len(runs) == MaxRuns || stateBytes+countStateBytes(&vote.Value) > maxRunStateBytes:
			return runs
		default:
			stateBytes += countStateBytes(&vote.Value)
			runs = append(runs, Run{Count: 1, Accepted: vote.Accepted, Value: vote.Value, IsAdopted: vote.IsAdopted})
		}
	}
	return runs
}

// ExpandRuns returns one vote per slot of runs, which start at first.
func ExpandRuns(first model.Slot, runs []Run) []model.Vote {
	var votes []model.Vote
	for _, run := range runs {
		for range run.Count {
			votes = append(votes, model.Vote{Slot: first + model.Slot(len(votes)), Accepted: run.Accepted, Value: run.Value, IsAdopted: run.IsAdopted})
		}
	}
	return votes
}

// PrepareRange promises a recovery ballot for count slots, none of which is
// decided in the caller's history. The caller syncs votes, then replies with runs.
func (a *Acceptor) PrepareRange(first model.Slot, count int, ballot model.Ballot) (votes []model.Vote, runs []Run, ok bool) {
	newCount := 0
	for slot := first; slot < first+model.Slot(count); slot++ {
		if state := a.instances[slot]; state == nil {
			newCount++
		} else if state.vote.Promised > ballot {
			return nil, nil, false
		}
	}
	if newCount > 0 && len(a.instances)+newCount > maxOpenVotes {
		return nil, nil, false
	}
	for slot := first; slot < first+model.Slot(count); slot++ {
		vote := &a.getInstance(slot).vote
		vote.Promised = ballot
		votes = append(votes, *vote)
	}
	return votes, compressVotes(votes), true
}

// AcceptRange accepts the values of runs in a recovery ballot. The caller syncs votes before it replies.
func (a *Acceptor) AcceptRange(first model.Slot, runs []Run, ballot model.Ballot) (votes []model.Vote, ok bool) {
	values := ExpandRuns(first, runs)
	if votes, _, ok = a.PrepareRange(first, len(values), ballot); !ok {
		return nil, false
	}
	for index := range votes {
		votes[index].Accepted, votes[index].Value, votes[index].IsAdopted = ballot, values[index].Value, false
		a.instances[votes[index].Slot].vote = votes[index]
	}
	return votes, true
}

// RecoveryLeader leads one attempt to decide a range of old slots, by single-leader
// Paxos with quorums that tolerate old disks. A slot without votes is refused.
type RecoveryLeader struct {
	Ballot model.Ballot
	First  model.Slot
	// Runs is nil in the prepare phase, and holds the values to accept afterwards.
	Runs []Run

	quorums Quorums
	highest []model.Vote
	// voteCounts holds, for each slot, how many repliers accepted the ballot in highest.
	voteCounts     []int
	repliers       []model.NodeID
	restartedCount int
	// witnesses holds the controllers that have stated that their histories lack the range.
	witnesses     map[model.NodeID]bool
	witnessQuorum int
}

// NewRecoveryLeader starts the prepare phase for count slots from first.
func NewRecoveryLeader(quorums Quorums, clusterSize int, ballot model.Ballot, first model.Slot, count int) *RecoveryLeader {
	if !IsRecoveryBallot(ballot) || count < 1 || count > MaxRecoverySlots {
		panic(fmt.Sprintf("consensus: attempt with ballot=%d count=%d, expected a recovery ballot and 1 to %d slots", ballot, count, MaxRecoverySlots))
	}
	return &RecoveryLeader{Ballot: ballot, First: first, quorums: quorums, highest: make([]model.Vote, count), voteCounts: make([]int, count),
		witnesses: map[model.NodeID]bool{}, witnessQuorum: clusterSize - quorums.MaxFaults}
}

// GetCount returns the length of the range. It shrinks when a reply covers only a prefix.
func (c *RecoveryLeader) GetCount() int { return len(c.highest) }

// HasReplied reports whether acceptor has answered the current phase.
func (c *RecoveryLeader) HasReplied(acceptor model.NodeID) bool {
	return slices.Contains(c.repliers, acceptor)
}

func (c *RecoveryLeader) countReply(acceptor model.NodeID, restarted bool) (hasQuorum bool) {
	c.repliers = append(c.repliers, acceptor)
	if restarted {
		c.restartedCount++
	}
	return c.hasQuorum()
}

func (c *RecoveryLeader) hasQuorum() bool {
	return len(c.repliers) >= c.quorums.GetRecoveryQuorum(c.restartedCount)
}

// HandlePromise records a reply to the prepare phase, and reports whether it starts the accept phase.
func (c *RecoveryLeader) HandlePromise(acceptor model.NodeID, restarted bool, runs []Run) bool {
	votes := ExpandRuns(c.First, runs)
	if c.Runs != nil || c.HasReplied(acceptor) || len(votes) == 0 {
		return false
	}
	c.highest = c.highest[:min(len(c.highest), len(votes))]
	for index := range c.highest {
		if votes[index].Accepted > c.highest[index].Accepted {
			c.highest[index], c.voteCounts[index] = votes[index], 0
		}
		if votes[index].Accepted != 0 && votes[index].Accepted == c.highest[index].Accepted && !votes[index].IsAdopted {
			c.voteCounts[index]++
		}
	}
	c.countReply(acceptor, restarted)
	return c.HandleWitness(acceptor)
}

// NeedsWitnesses reports whether the prepare phase has its quorum, but more than t of the repliers have
// restarted. Their disks may all be old, so the histories of the other controllers must be asked too.
func (c *RecoveryLeader) NeedsWitnesses() bool {
	return c.Runs == nil && c.hasQuorum() && c.restartedCount > c.quorums.MaxFaults && len(c.witnesses) < c.witnessQuorum
}

// IsWitness reports whether a controller has stated that its history lacks the range.
func (c *RecoveryLeader) IsWitness(id model.NodeID) bool { return c.witnesses[id] }

// HandleWitness records that a controller's history lacks the range, and reports whether that starts the accept phase.
func (c *RecoveryLeader) HandleWitness(id model.NodeID) bool {
	if c.witnesses[id] = true; c.Runs != nil || !c.hasQuorum() || c.NeedsWitnesses() {
		return false
	}
	c.Runs, c.repliers, c.restartedCount = compressVotes(c.highest), nil, 0
	return true
}

// ListChosen returns, newest first and at most MaxRuns, the votes that a majority
// has reported from one round. They are decisions, whatever the other disks hold,
// so they come back even while too few acceptors are up to close the other slots.
func (c *RecoveryLeader) ListChosen() (chosen []model.Vote) {
	for index, vote := range slices.Backward(c.highest) {
		if c.voteCounts[index] >= c.quorums.Majority && IsRoundBallot(vote.Accepted) && len(chosen) < MaxRuns {
			chosen = append(chosen, vote)
		}
	}
	return chosen
}

// HandleAccepted records a reply to the accept phase, and reports whether Runs is chosen.
func (c *RecoveryLeader) HandleAccepted(acceptor model.NodeID, restarted bool) bool {
	return c.Runs != nil && !c.HasReplied(acceptor) && c.countReply(acceptor, restarted)
}
