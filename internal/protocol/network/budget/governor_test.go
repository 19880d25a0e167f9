package budget

import (
	"math/rand/v2"
	"testing"
)

func exhaustClass(governor *Governor, class Class) (admittedCount int) {
	for governor.Admit(class) {
		admittedCount++
	}
	return admittedCount
}

func TestAnyTrafficStaysWithinTheBudgetAndLeavesRoomForTheCurrentSlot(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		budget := 32 + random.IntN(500)
		governor := NewGovernor(budget)
		for range 3 {
			expectedCurrent, total, currentCount := random.IntN(budget*3/4), 0, 0
			governor.StartSlot(expectedCurrent)
			for range random.IntN(3 * budget) {
				class := Class(random.IntN(int(classCount)))
				preview := governor
				if remaining, admitted := governor.GetRemaining(class), exhaustClass(&preview, class); remaining != admitted {
					t.Fatalf("seed=%d class=%d: remaining=%d, but %d are admitted", seed, class, remaining, admitted)
				}
				if governor.Admit(class) {
					if total++; class == Current {
						currentCount++
					}
				}
			}
			lastCount := exhaustClass(&governor, Current)
			if total+lastCount > budget || currentCount+lastCount < expectedCurrent {
				t.Fatalf("seed=%d: total=%d current=%d, expected at most %d and at least %d", seed, total+lastCount, currentCount+lastCount, budget, expectedCurrent)
			}
		}
	}
}

func TestConsensusCannotStarveRecovery(t *testing.T) {
	for _, budget := range []int{32, 128, 1000} {
		for class := Probe; class < classCount; class++ {
			governor := NewGovernor(budget)
			governor.StartSlot(10 * budget)
			exhaustClass(&governor, Current)
			exhaustClass(&governor, Old)
			if !governor.Admit(class) {
				t.Errorf("budget=%d: class=%d is refused", budget, class)
			}
		}
	}
}

func TestRequestsLeaveIngressForTheCurrentSlot(t *testing.T) {
	governor := NewGovernor(128)
	governor.StartSlot(0)
	if count := exhaustClass(&governor, Probe) + exhaustClass(&governor, CatchUp) + exhaustClass(&governor, Recovery); count > 96 {
		t.Errorf("%d requests are admitted, expected at most 96", count)
	}
	for receivedCount := range 200 {
		if actual, expected := governor.GetIngressRemaining(), max(0, 128-receivedCount); actual != expected {
			t.Fatalf("receivedCount=%d: remaining=%d, expected %d", receivedCount, actual, expected)
		}
		governor.CountReceived()
	}
	if governor.StartSlot(0); governor.GetIngressRemaining() != 128 {
		t.Errorf("remaining=%d in a new slot, expected 128", governor.GetIngressRemaining())
	}
}
