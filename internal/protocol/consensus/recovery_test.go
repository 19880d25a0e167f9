package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const firstOpenSlot model.Slot = 100

func newSetpoint(kilowatts int) model.Value {
	return model.Value{Proposal: model.Proposal{Kilowatts: uint32(kilowatts), Present: true}}
}

// recoverRange runs both phases with the acceptors that isReachable admits, and returns the chosen votes or nil.
func recoverRange(leader *RecoveryLeader, acceptors []*Acceptor, isRestarted []bool, isReachable func() bool) []model.Vote {
	for id, acceptor := range acceptors {
		if leader.Runs != nil || !isReachable() {
			continue
		}
		if _, runs, ok := acceptor.PrepareRange(leader.First, leader.GetCount(), leader.Ballot); ok {
			leader.HandlePromise(model.NodeID(id), isRestarted[id], runs)
		}
	}
	for id, acceptor := range slices.Backward(acceptors) {
		if leader.Runs == nil || !isReachable() {
			continue
		}
		if _, ok := acceptor.AcceptRange(leader.First, leader.Runs, leader.Ballot); ok && leader.HandleAccepted(model.NodeID(id), isRestarted[id]) {
			return ExpandRuns(leader.First, leader.Runs)
		}
	}
	return nil
}

func TestRecoveryKeepsEveryChosenValueWithUpToTEmptyDisks(t *testing.T) {
	const slotCount = 2 * MaxRuns
	quorums, recoveredCount := NewQuorums(7, 2), 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		chosen, logs := map[model.Slot]model.Value{}, make([][]model.Vote, quorums.CommitteeSize)
		for slot := firstOpenSlot; slot < firstOpenSlot+slotCount; slot++ {
			voters := random.Perm(len(logs))[:random.IntN(quorums.Majority+1)]
			for _, id := range voters {
				logs[id] = append(logs[id], model.Vote{Slot: slot, Promised: 2, Accepted: PreparedBallot, Value: newSetpoint(int(slot))})
			}
			if len(voters) == quorums.Majority {
				chosen[slot] = newSetpoint(int(slot))
			}
		}
		acceptors, isRestarted, lostCount := make([]*Acceptor, len(logs)), make([]bool, len(logs)), 0
		for id, votes := range logs {
			acceptors[id] = NewAcceptor(3, votes)
		}
		for leaderID := range model.NodeID(8) {
			if id := random.IntN(2 * len(logs)); id < len(logs) && lostCount < quorums.MaxFaults {
				acceptors[id], isRestarted[id], lostCount = NewAcceptor(3, nil), true, lostCount+1
			}
			leader := NewRecoveryLeader(quorums, quorums.CommitteeSize, GetRecoveryBallot(model.Slot(random.IntN(4)), leaderID), firstOpenSlot+model.Slot(random.IntN(8)), slotCount-8)
			for _, vote := range recoverRange(leader, acceptors, isRestarted, func() bool { return random.IntN(4) > 0 }) {
				if expected, isChosen := chosen[vote.Slot]; isChosen && vote.Value != expected || vote.Value.Present && vote.Value != newSetpoint(int(vote.Slot)) {
					t.Fatalf("seed=%d slot=%d: recovered with %+v, expected %+v", seed, vote.Slot, vote.Value, expected)
				}
				chosen[vote.Slot] = vote.Value
				recoveredCount++
			}
		}
	}
	if recoveredCount < 10_000 {
		t.Errorf("recoveredCount=%d, expected at least 10,000", recoveredCount)
	}
}

func TestRecoveryCountsEachAcceptorOnceAndWaitsLongerForRestartedOnes(t *testing.T) {
	quorums, runs := NewQuorums(7, 2), []Run{{Count: MaxRecoverySlots}}
	for restartedCount, expectedCount := range []int{4, 5, 6, 6} {
		leader, replyCount := NewRecoveryLeader(quorums, quorums.CommitteeSize, GetRecoveryBallot(1, 0), firstOpenSlot, MaxRecoverySlots), 0
		for ; leader.Runs == nil; replyCount++ {
			if leader.HandleAccepted(model.NodeID(replyCount), false) {
				t.Fatal("a value is chosen in the prepare phase")
			}
			for range 2 {
				leader.HandlePromise(model.NodeID(replyCount), replyCount < restartedCount, runs)
			}
		}
		if replyCount != expectedCount || !slices.Equal(leader.Runs, runs) {
			t.Errorf("restartedCount=%d: runs=%+v after %d promises, expected refusals after %d", restartedCount, leader.Runs, replyCount, expectedCount)
		}
	}
}

func TestRecoveryPromiseEndsTheRoundsAndLowerAttempts(t *testing.T) {
	acceptor, ballot := NewAcceptor(3, nil), GetRecoveryBallot(5, 1)
	votes, _, _ := acceptor.PrepareRange(firstOpenSlot, 2, ballot)
	for name, acceptor := range map[string]*Acceptor{"running": acceptor, "restarted": NewAcceptor(3, votes)} {
		_, hasPromised := acceptor.Promise(firstOpenSlot, MaxRound)
		acceptor.HandleProposal(firstOpenSlot, 0, GetGatheredBallot(MaxRound), newSetpoint(1))
		_, hasVoted := acceptor.HandleProposal(firstOpenSlot, 1, GetGatheredBallot(MaxRound), newSetpoint(1))
		_, hasAccepted := acceptor.AcceptRange(firstOpenSlot-5, []Run{{Count: 6}}, GetRecoveryBallot(5, 0))
		if hasPromised || hasVoted || hasAccepted || len(acceptor.ListSlots()) != 2 {
			t.Errorf("%s: hasPromised=%t hasVoted=%t hasAccepted=%t slots=%v, expected no change", name, hasPromised, hasVoted, hasAccepted, acceptor.ListSlots())
		}
	}
}

func TestAbandonedAttemptsTakeBoundedMemory(t *testing.T) {
	acceptor := NewAcceptor(3, nil)
	for index := range model.Slot(100) {
		acceptor.PrepareRange(firstOpenSlot+index*MaxRecoverySlots, MaxRecoverySlots, GetRecoveryBallot(index, 0))
	}
	_, _, canRetry := acceptor.PrepareRange(firstOpenSlot, MaxRecoverySlots, GetRecoveryBallot(100, 0))
	if count := len(acceptor.ListSlots()); count > maxOpenVotes || !canRetry {
		t.Errorf("%d open votes and canRetry=%t, expected at most %d, and a retry of a held range", count, canRetry, maxOpenVotes)
	}
}

func TestRecoveryAsksAllButTControllersOnceMoreThanTAcceptorsHaveRestarted(t *testing.T) {
	const clusterSize, maxFaults = 20, 2
	quorums := NewQuorums(clusterSize, maxFaults)
	for restartedCount, expectedCount := range []int{4, 5, 6, clusterSize - maxFaults, clusterSize - maxFaults} {
		leader, id := NewRecoveryLeader(quorums, clusterSize, GetRecoveryBallot(1, 0), firstOpenSlot, 1), model.NodeID(0)
		for ; leader.Runs == nil && id < clusterSize; id++ {
			for range 2 {
				if int(id) < quorums.CommitteeSize {
					leader.HandlePromise(id, int(id) < restartedCount, []Run{{Count: 1}})
				} else {
					leader.HandleWitness(id)
				}
			}
		}
		if int(id) != expectedCount {
			t.Errorf("restartedCount=%d: the accept phase starts after %d controllers, expected %d", restartedCount, id, expectedCount)
		}
	}
}

func TestWitnessesDoNotReplacePromises(t *testing.T) {
	const clusterSize = 20
	leader := NewRecoveryLeader(NewQuorums(clusterSize, 2), clusterSize, GetRecoveryBallot(1, 0), firstOpenSlot, 1)
	for id := range model.NodeID(clusterSize) {
		if leader.HandleWitness(id) {
			t.Fatalf("the accept phase starts after %d witnesses, expected a quorum of promises", id+1)
		}
	}
}
