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
		if runs, ok := acceptor.PrepareRange(leader.First, leader.GetCount(), leader.Ballot); ok {
			leader.HandlePromise(model.NodeID(id), Reply{Restarted: isRestarted[id]}, leader.First, runs)
		}
	}
	for id, acceptor := range slices.Backward(acceptors) {
		if leader.Runs == nil || !isReachable() {
			continue
		}
		if _, ok := acceptor.AcceptRange(leader.First, leader.Runs, leader.Ballot, Reply{Restarted: isRestarted[id]}); ok && leader.HandleAccepted(model.NodeID(id), Reply{Restarted: isRestarted[id]}) {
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
			if leader.HandleAccepted(model.NodeID(replyCount), Reply{}) {
				t.Fatal("a value is chosen in the prepare phase")
			}
			for range 2 {
				leader.HandlePromise(model.NodeID(replyCount), Reply{Restarted: replyCount < restartedCount}, firstOpenSlot, runs)
			}
		}
		if replyCount != expectedCount || !slices.Equal(leader.Runs, runs) {
			t.Errorf("restartedCount=%d: runs=%+v after %d promises, expected refusals after %d", restartedCount, leader.Runs, replyCount, expectedCount)
		}
	}
}

func TestRecoveryPromiseEndsTheRoundsAndLowerAttempts(t *testing.T) {
	acceptor, ballot := NewAcceptor(3, nil), GetRecoveryBallot(5, 1)
	acceptor.PrepareRange(firstOpenSlot, 2, ballot)
	restarted, migrated := NewAcceptor(3, nil), NewAcceptor(3, []model.Vote{{Slot: firstOpenSlot, Promised: ballot}})
	restarted.RaiseRecoveryPromise(acceptor.GetRecoveryPromise())
	for name, acceptor := range map[string]*Acceptor{"running": acceptor, "restarted": restarted, "format 3": migrated} {
		_, hasPromised := acceptor.Promise(firstOpenSlot, MaxRound)
		acceptor.HandleProposal(firstOpenSlot, 0, GetGatheredBallot(MaxRound), newSetpoint(1))
		_, hasVoted := acceptor.HandleProposal(firstOpenSlot, 1, GetGatheredBallot(MaxRound), newSetpoint(1))
		_, hasAccepted := acceptor.AcceptRange(firstOpenSlot-5, []Run{{Count: 6}}, GetRecoveryBallot(5, 0), Reply{})
		if hasPromised || hasVoted || hasAccepted || len(acceptor.ListSlots()) != 1 {
			t.Errorf("%s: hasPromised=%t hasVoted=%t hasAccepted=%t slots=%v, expected no change", name, hasPromised, hasVoted, hasAccepted, acceptor.ListSlots())
		}
	}
}

func TestAbandonedAttemptsTakeBoundedMemory(t *testing.T) {
	acceptor := NewAcceptor(3, nil)
	for index := range model.Slot(100) {
		acceptor.PrepareRange(firstOpenSlot+index*MaxRecoverySlots, MaxRecoverySlots, GetRecoveryBallot(index, 0))
	}
	_, canContinue := acceptor.PrepareRange(firstOpenSlot+100*MaxRecoverySlots, MaxRecoverySlots, GetRecoveryBallot(100, 0))
	if count := len(acceptor.ListSlots()); count > 0 || !canContinue {
		t.Errorf("%d open votes and canContinue=%t, expected none, and a promise for a further range", count, canContinue)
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
					leader.HandlePromise(id, Reply{Restarted: int(id) < restartedCount}, firstOpenSlot, []Run{{Count: 1}})
				} else {
					leader.HandleWitness(id, Reply{})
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
		if leader.HandleWitness(id, Reply{}) {
			t.Fatalf("the accept phase starts after %d witnesses, expected a quorum of promises", id+1)
		}
	}
}

func TestLostDisksNeverCompleteAQuorum(t *testing.T) {
	quorums := NewQuorums(7, 2)
	for lostCount := range quorums.CommitteeSize + 1 {
		leader := NewRecoveryLeader(quorums, quorums.CommitteeSize, GetRecoveryBallot(1, 0), firstOpenSlot, 1)
		for id := range quorums.CommitteeSize {
			var reply Reply
			if id < lostCount {
				reply.LostThrough = firstOpenSlot
			}
			leader.HandlePromise(model.NodeID(id), reply, firstOpenSlot, []Run{{Count: 1}})
		}
		if expected := quorums.CommitteeSize-lostCount >= quorums.Majority; (leader.Runs != nil) != expected {
			t.Errorf("lostCount=%d: runs=%+v, expected an accept phase: %t", lostCount, leader.Runs, expected)
		}
	}
}

func TestSlotsAfterALossOfAllDisksAreRecovered(t *testing.T) {
	leader := NewRecoveryLeader(NewQuorums(5, 1), 5, GetRecoveryBallot(1, 0), firstOpenSlot, 10)
	runs := []Run{{Count: 9}, {Count: 1, Accepted: PreparedBallot, Value: newSetpoint(7)}}
	for id := range model.NodeID(5) {
		leader.HandlePromise(id, Reply{LostThrough: firstOpenSlot + 3}, firstOpenSlot, runs)
	}
	if leader.First != firstOpenSlot+4 || !slices.Equal(leader.Runs, []Run{{Count: 5}, runs[1]}) {
		t.Errorf("first=%d runs=%+v, expected the last 6 slots", leader.First, leader.Runs)
	}
}

func TestMoreThanTLostDisksAreWitnessesOnlyIfAllAnswer(t *testing.T) {
	const clusterSize = 9
	leader := NewRecoveryLeader(NewQuorums(clusterSize, 1), clusterSize, GetRecoveryBallot(1, 0), firstOpenSlot, 1)
	for id := range model.NodeID(5) {
		leader.HandlePromise(id, Reply{Restarted: true}, firstOpenSlot, []Run{{Count: 1}})
	}
	for id := model.NodeID(5); id < clusterSize; id++ {
		if isPrepared := leader.HandleWitness(id, Reply{LostThrough: firstOpenSlot}); isPrepared != (id == clusterSize-1) {
			t.Errorf("witness=%d: isPrepared=%t, expected the accept phase after the last", id, isPrepared)
		}
	}
}

func TestHigherBallotDoesNotHideAChosenValue(t *testing.T) {
	vote := Run{Count: 1, Accepted: PreparedBallot, Value: newSetpoint(7)}
	later, decided := Run{Count: 1, Accepted: GetGatheredBallot(3), Value: vote.Value}, Run{Count: 1, Accepted: DecidedBallot, Value: vote.Value, IsAdopted: true}
	for _, promises := range [][]Run{{vote, later, vote, vote, vote}, {decided}} {
		leader := NewRecoveryLeader(NewQuorums(7, 3), 7, GetRecoveryBallot(1, 0), firstOpenSlot, 1)
		for id, run := range promises {
			leader.HandlePromise(model.NodeID(id), Reply{Restarted: true}, firstOpenSlot, []Run{run})
			if chosen := leader.ListChosen(); (len(chosen) == 1) != (id == len(promises)-1) {
				t.Errorf("promises=%+v: chosen=%+v after %d, expected a value after the last", promises, chosen, id+1)
			}
		}
	}
}

func TestBallotAfterARewindExceedsThePromiseOfTheWrongClock(t *testing.T) {
	const slot = 7_200_000_000
	acceptor := NewAcceptor(3, nil)
	for _, attemptSlot := range []model.Slot{slot + 14_400, slot, slot + 1, slot + 14_400, slot + 2} {
		if _, ok := acceptor.PrepareRange(firstOpenSlot, 1, acceptor.GetNextRecoveryBallot(attemptSlot, 0)); !ok {
			t.Errorf("attemptSlot=%d: promise=%+v refuses the acceptor's own ballot", attemptSlot, acceptor.GetRecoveryPromise())
		}
	}
}

func TestTLostWitnessesBesideTAbsentControllersDelayNoRecovery(t *testing.T) {
	const clusterSize = 9
	leader := NewRecoveryLeader(NewQuorums(clusterSize, 1), clusterSize, GetRecoveryBallot(1, 0), firstOpenSlot, 1)
	for id := range model.NodeID(5) {
		leader.HandlePromise(id, Reply{Restarted: true}, firstOpenSlot, []Run{{Count: 1}})
	}
	leader.HandleWitness(5, Reply{LostThrough: firstOpenSlot})
	if leader.HandleWitness(6, Reply{}) || !leader.HandleWitness(7, Reply{}) {
		t.Errorf("runs=%+v, expected the accept phase after exactly 8 controllers", leader.Runs)
	}
}
