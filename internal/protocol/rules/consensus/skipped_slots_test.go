package consensus

import (
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestSkippedSlotNeverBecomesTimely(t *testing.T) {
	const acceptorCount, quorum, slotCount = 5, 3, 5
	value := model.Value{Output: model.OutputState{Present: true}}
	var skippedCount, timelyCount int
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var acceptors [acceptorCount]*Acceptor
		var coordinators [slotCount + 1]*Coordinator
		for id := range acceptors {
			acceptors[id] = NewAcceptor(CoordinatorsPerRound, nil)
		}
		for slot := range coordinators {
			coordinators[slot] = NewCoordinator(quorum)
		}
		for range 40 {
			id, slot := random.IntN(acceptorCount), model.Slot(1+random.IntN(slotCount))
			acceptor := acceptors[id]
			if random.IntN(20) == 0 {
				acceptor.Retire(slot)
			} else if _, hasVoted := acceptor.Accept(slot, GetGatheredBallot(1), value); hasVoted {
				coordinators[slot].HandleReport(model.NodeID(id), Report{
					Round: 2, Accepted: GetGatheredBallot(1), Value: value, IsLate: acceptor.IsLate(slot), SkippedCount: acceptor.CountSkippedSlots(1, slot),
				})
			}
		}
		for slot := model.Slot(1); slot <= slotCount; slot++ {
			if _, isTimely, _ := coordinators[slot].GetChosen(); isTimely {
				timelyCount++
			}
			for skipped := slot - coordinators[slot].CountSkippedSlots(); skipped < slot; skipped++ {
				skippedCount++
				if _, isTimely, _ := coordinators[skipped].GetChosen(); isTimely {
					t.Fatalf("seed=%d: slot %d is timely, but slot %d reports it as skipped", seed, skipped, slot)
				}
			}
		}
	}
	if skippedCount < 100 || timelyCount < 100 {
		t.Errorf("skippedCount=%d timelyCount=%d, expected at least 100 each", skippedCount, timelyCount)
	}
}

func TestSlotsOfAnEarlierProcessAreNotReportedAsSkipped(t *testing.T) {
	acceptor := NewAcceptor(CoordinatorsPerRound, nil)
	if count := acceptor.CountSkippedSlots(8, 10); count != 0 {
		t.Errorf("count=%d before any promise, expected 0", count)
	}
	acceptor.Promise(10, 1)
	if count := acceptor.CountSkippedSlots(8, 10); count != 2 {
		t.Errorf("count=%d, expected 2, for the slots 8 and 9", count)
	}
}
