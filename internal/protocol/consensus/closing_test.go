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

// closeRange runs both phases with the acceptors that isReachable admits, and returns the chosen votes or nil.
func closeRange(closer *Closer, acceptors []*Acceptor, isRestarted []bool, isReachable func() bool) []model.Vote {
	for id, acceptor := range acceptors {
		if closer.Runs != nil || !isReachable() {
			continue
		}
		if _, runs, ok := acceptor.PrepareRange(closer.First, closer.GetCount(), closer.Ballot); ok {
			closer.HandlePromise(model.NodeID(id), isRestarted[id], runs)
		}
	}
	for id, acceptor := range slices.Backward(acceptors) {
		if closer.Runs == nil || !isReachable() {
			continue
		}
		if _, ok := acceptor.AcceptRange(closer.First, closer.Runs, closer.Ballot); ok && closer.HandleAccepted(model.NodeID(id), isRestarted[id]) {
			return ExpandRuns(closer.First, closer.Runs)
		}
	}
	return nil
}

func TestClosingKeepsEveryChosenValueWithUpToTEmptyDisks(t *testing.T) {
	const slotCount = 2 * MaxRuns
	quorums, closedCount := NewQuorums(7, 2), 0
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
		for leader := range model.NodeID(8) {
			if id := random.IntN(2 * len(logs)); id < len(logs) && lostCount < quorums.MaxFaults {
				acceptors[id], isRestarted[id], lostCount = NewAcceptor(3, nil), true, lostCount+1
			}
			closer := NewCloser(quorums, GetClosingBallot(model.Slot(random.IntN(4)), leader), firstOpenSlot+model.Slot(random.IntN(8)), slotCount-8)
			for _, vote := range closeRange(closer, acceptors, isRestarted, func() bool { return random.IntN(4) > 0 }) {
				if expected, isChosen := chosen[vote.Slot]; isChosen && vote.Value != expected || vote.Value.Present && vote.Value != newSetpoint(int(vote.Slot)) {
					t.Fatalf("seed=%d slot=%d: closed with %+v, expected %+v", seed, vote.Slot, vote.Value, expected)
				}
				chosen[vote.Slot] = vote.Value
				closedCount++
			}
		}
	}
	if closedCount < 10_000 {
		t.Errorf("closedCount=%d, expected at least 10,000", closedCount)
	}
}

func TestClosingCountsEachAcceptorOnceAndWaitsLongerForRestartedOnes(t *testing.T) {
	quorums, runs := NewQuorums(7, 2), []Run{{Count: MaxClosingSlots}}
	for restartedCount, expectedCount := range []int{4, 5, 6, 6} {
		closer, replyCount := NewCloser(quorums, GetClosingBallot(1, 0), firstOpenSlot, MaxClosingSlots), 0
		for ; closer.Runs == nil; replyCount++ {
			if closer.HandleAccepted(model.NodeID(replyCount), false) {
				t.Fatal("a value is chosen in the prepare phase")
			}
			for range 2 {
				closer.HandlePromise(model.NodeID(replyCount), replyCount < restartedCount, runs)
			}
		}
		if replyCount != expectedCount || !slices.Equal(closer.Runs, runs) {
			t.Errorf("restartedCount=%d: runs=%+v after %d promises, expected refusals after %d", restartedCount, closer.Runs, replyCount, expectedCount)
		}
	}
}

func TestClosingPromiseEndsTheRoundsAndLowerAttempts(t *testing.T) {
	acceptor, ballot := NewAcceptor(3, nil), GetClosingBallot(5, 1)
	votes, _, _ := acceptor.PrepareRange(firstOpenSlot, 2, ballot)
	for name, acceptor := range map[string]*Acceptor{"running": acceptor, "restarted": NewAcceptor(3, votes)} {
		_, hasPromised := acceptor.Promise(firstOpenSlot, MaxRound)
		acceptor.HandleProposal(firstOpenSlot, 0, GetGatheredBallot(MaxRound), newSetpoint(1))
		_, hasVoted := acceptor.HandleProposal(firstOpenSlot, 1, GetGatheredBallot(MaxRound), newSetpoint(1))
		_, hasAccepted := acceptor.AcceptRange(firstOpenSlot-5, []Run{{Count: 6}}, GetClosingBallot(5, 0))
		if hasPromised || hasVoted || hasAccepted || len(acceptor.ListSlots()) != 2 {
			t.Errorf("%s: hasPromised=%t hasVoted=%t hasAccepted=%t slots=%v, expected no change", name, hasPromised, hasVoted, hasAccepted, acceptor.ListSlots())
		}
	}
}

func TestAbandonedAttemptsTakeBoundedMemory(t *testing.T) {
	acceptor := NewAcceptor(3, nil)
	for index := range model.Slot(100) {
		acceptor.PrepareRange(firstOpenSlot+index*MaxClosingSlots, MaxClosingSlots, GetClosingBallot(index, 0))
	}
	_, _, canRetry := acceptor.PrepareRange(firstOpenSlot, MaxClosingSlots, GetClosingBallot(100, 0))
	if count := len(acceptor.ListSlots()); count > maxOpenVotes || !canRetry {
		t.Errorf("%d open votes and canRetry=%t, expected at most %d, and a retry of a held range", count, canRetry, maxOpenVotes)
	}
}
