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
	// maxRunStateBytes bounds their encoded output states, so that the message fits in a datagram. A single run may exceed it.
	maxRunStateBytes = 768
)

// Run is a sequence of consecutive slots that have the same accepted ballot and value.
type Run struct {
	Count    int
	Accepted model.Ballot
	Value    model.Value
	// IsAdopted and Evidence are those of the votes.
	IsAdopted bool
	Evidence  model.VoteEvidence
}

func newRun(vote model.Vote, count int) Run {
	return Run{Count: count, Accepted: vote.Accepted, Value: vote.Value, IsAdopted: vote.IsAdopted, Evidence: vote.Evidence}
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
		case last >= 0 && runs[last] == newRun(vote, runs[last].Count):
			runs[last].Count++
		case len(runs) == MaxRuns || len(runs) > 0 && stateBytes+countStateBytes(&vote.Value) > maxRunStateBytes:
			return runs
		default:
			stateBytes += countStateBytes(&vote.Value)
			runs = append(runs, newRun(vote, 1))
		}
	}
	return runs
}

// ExpandRuns returns one vote per slot of runs, which start at first.
func ExpandRuns(first model.Slot, runs []Run) []model.Vote {
	var votes []model.Vote
	for _, run := range runs {
		for range run.Count {
			votes = append(votes, model.Vote{
				Slot: first + model.Slot(len(votes)), Accepted: run.Accepted, Value: run.Value,
				IsAdopted: run.IsAdopted, Evidence: run.Evidence,
			})
		}
	}
	return votes
}

// GetRecoveryPromise returns the promise that the caller stores.
func (a *Acceptor) GetRecoveryPromise() model.RecoveryPromise { return a.recoveryPromise }

// RaiseRecoveryPromise adds promise to the acceptor's. Promising a ballot for more slots than its leader has asked for is safe, as in Multi-Paxos.
func (a *Acceptor) RaiseRecoveryPromise(promise model.RecoveryPromise) {
	a.recoveryPromise = model.RecoveryPromise{Ballot: max(a.recoveryPromise.Ballot, promise.Ballot), Through: max(a.recoveryPromise.Through, promise.Through)}
}

// PrepareRange promises a recovery ballot for count slots, none of which is decided
// in the caller's history. The caller syncs GetRecoveryPromise, then replies with runs.
func (a *Acceptor) PrepareRange(first model.Slot, count int, ballot model.Ballot) (runs []Run, ok bool) {
	if ballot < a.recoveryPromise.Ballot {
		return nil, false
	}
	a.RaiseRecoveryPromise(model.RecoveryPromise{Ballot: ballot, Through: first + model.Slot(count) - 1})
	votes := make([]model.Vote, count)
	for index := range votes {
		votes[index] = a.getVote(first + model.Slot(index))
	}
	return compressVotes(votes), true
}

// AcceptRange accepts the values of runs in a recovery ballot. The caller syncs votes before it sends reply.
func (a *Acceptor) AcceptRange(first model.Slot, runs []Run, ballot model.Ballot, reply Reply) (votes []model.Vote, ok bool) {
	votes = ExpandRuns(first, runs)
	if _, ok = a.PrepareRange(first, len(votes), ballot); !ok {
		return nil, false
	}
	var shared *instance
	for index := range votes {
		slot, value := votes[index].Slot, votes[index].Value
		vote := model.Vote{Promised: ballot, Accepted: ballot, Value: value, Evidence: inheritEvidence(a.getVote(slot), value)}
		vote.Evidence.WasIntact = reply.GetIntegrity(first) == IntegrityIntact
		if shared == nil || shared.vote != vote {
			shared = &instance{vote: vote}
		}
		vote.Slot = slot
		a.instances[slot], votes[index] = shared, vote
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
	chosenTracker
	repliers []model.NodeID
	tally    integrityTally
	// witnesses holds the controllers that have stated that their histories lack the range. lostWitnessCount of them have lost data since.
	witnesses                     map[model.NodeID]bool
	lostWitnessCount, clusterSize int
	copyTracker
}

// NewRecoveryLeader starts the prepare phase for count slots from first.
func NewRecoveryLeader(quorums Quorums, clusterSize int, ballot model.Ballot, first model.Slot, count int) *RecoveryLeader {
	if !IsRecoveryBallot(ballot) || count < 1 || count > MaxRecoverySlots {
		panic(fmt.Sprintf("consensus: attempt with ballot=%d count=%d, expected a recovery ballot and 1 to %d slots", ballot, count, MaxRecoverySlots))
	}
	return &RecoveryLeader{Ballot: ballot, First: first, quorums: quorums, highest: make([]model.Vote, count),
		chosenTracker: newChosenTracker(quorums.Majority), witnesses: map[model.NodeID]bool{}, clusterSize: clusterSize,
		copyTracker: copyTracker{copies: map[model.Slot]model.Vote{}, reports: map[model.Slot][]reportedBallot{}}}
}

// GetCount returns the length of the range. It shrinks when a reply covers only a prefix.
func (c *RecoveryLeader) GetCount() int { return len(c.highest) }

// HasReplied reports whether acceptor has answered the current phase.
func (c *RecoveryLeader) HasReplied(acceptor model.NodeID) bool {
	return slices.Contains(c.repliers, acceptor)
}

// Reply describes the disk behind an answer to a leader.
type Reply struct {
	// Restarted states that the disk can be older than a slot of the range.
	Restarted bool
	// LostThrough is the last slot of the range that has IntegrityLost, or 0.
	LostThrough model.Slot
}

// GetIntegrity returns the integrity of the slots from first on.
func (r Reply) GetIntegrity(first model.Slot) Integrity {
	switch {
	case r.LostThrough >= first:
		return IntegrityLost
	case r.Restarted:
		return IntegrityRestarted
	default:
		return IntegrityIntact
	}
}

func (c *RecoveryLeader) countReply(acceptor model.NodeID, reply Reply) (hasQuorum bool) {
	c.repliers = append(c.repliers, acceptor)
	c.tally.addReply(reply.GetIntegrity(c.First))
	return c.tally.hasQuorum(c.quorums)
}

// HandlePromise records a reply to the prepare phase, whose runs start at first. It reports whether that starts the accept phase.
func (c *RecoveryLeader) HandlePromise(acceptor model.NodeID, reply Reply, first model.Slot, runs []Run) bool {
	votes := slices.DeleteFunc(ExpandRuns(first, runs), func(vote model.Vote) bool { return vote.Slot < c.First })
	if c.Runs != nil || c.HasReplied(acceptor) || len(votes) == 0 || first > c.First {
		return false
	}
	c.highest = c.highest[:min(len(c.highest), len(votes))]
	for index, vote := range votes[:len(c.highest)] {
		if vote.Accepted > c.highest[index].Accepted {
			c.highest[index] = vote
		}
	}
	// Slots that more than t acceptors have lost may never get a quorum. They must not keep the later ones open.
	if skipCount := reply.LostThrough + 1 - c.First; c.tally.lostCount >= c.quorums.MaxFaults && skipCount > 0 && skipCount < model.Slot(len(c.highest)) {
		c.First, c.highest = c.First+skipCount, c.highest[skipCount:]
	}
	for _, vote := range votes {
		c.countVote(vote)
		c.addVote(vote, reply.GetIntegrity(c.First))
	}
	c.countReply(acceptor, reply)
	return c.HandleWitness(acceptor, reply)
}

// NeedsWitnesses reports whether the prepare phase has its quorum, but more than t of the repliers have restarted. Their disks may all be old,
// so the histories of the other controllers must be asked too: all but t, or all if more than t of those have lost data.
func (c *RecoveryLeader) NeedsWitnesses() bool {
	hasWitnesses := len(c.witnesses) >= c.clusterSize-c.quorums.MaxFaults && c.lostWitnessCount <= c.quorums.MaxFaults || len(c.witnesses) >= c.clusterSize
	return c.Runs == nil && c.tally.hasQuorum(c.quorums) && c.tally.restartedCount > c.quorums.MaxFaults && !hasWitnesses
}

// AddRemovedAcceptor counts a replier that is no member any more, so that it does not replace a member among the witnesses.
func (c *RecoveryLeader) AddRemovedAcceptor() { c.clusterSize++ }

// IsWitness reports whether a controller has stated that its history lacks the range.
func (c *RecoveryLeader) IsWitness(id model.NodeID) bool { return c.witnesses[id] }

// HandleWitness records that a controller's history lacks the range, and reports whether that starts the accept phase.
func (c *RecoveryLeader) HandleWitness(id model.NodeID, reply Reply) bool {
	if !c.witnesses[id] && reply.GetIntegrity(c.First) == IntegrityLost {
		c.lostWitnessCount++
	}
	c.witnesses[id] = true
	return c.tryStartAcceptPhase()
}

func (c *RecoveryLeader) tryStartAcceptPhase() bool {
	if c.Runs != nil || !c.tally.hasQuorum(c.quorums) || c.NeedsWitnesses() {
		return false
	}
	offset, votes := c.selectVotes()
	if len(votes) == 0 {
		return false
	}
	c.First, c.highest = c.First+model.Slot(offset), votes
	c.Runs, c.repliers, c.tally = compressVotes(votes), nil, integrityTally{}
	return true
}

// HandleAccepted records a reply to the accept phase, and reports whether Runs is chosen.
func (c *RecoveryLeader) HandleAccepted(acceptor model.NodeID, reply Reply) bool {
	return c.Runs != nil && !c.HasReplied(acceptor) && c.countReply(acceptor, reply)
}
