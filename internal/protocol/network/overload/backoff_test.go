package overload_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overload"
)

func buildBackoff(outcome overload.Outcome, lateSlotCount int) *overload.Backoff {
	var result overload.Backoff
	for range lateSlotCount {
		result.ObserveSlot(outcome)
	}
	return &result
}

func TestLevelRisesWithEachSecondOfLateSlots(t *testing.T) {
	for lateSlotCount, expected := range map[int]int{0: 0, 3: 0, 4: 1, 8: 2, 15: 3, 16: 4, 1000: timeconst.MaxBackoffLevel} {
		if actual := buildBackoff(overload.SlotLate, lateSlotCount).GetLevel(); actual != expected {
			t.Errorf("lateSlotCount=%d: level=%d, expected %d", lateSlotCount, actual, expected)
		}
	}
}

func TestEachSlotOnTimeHalvesTheLevel(t *testing.T) {
	policy := buildBackoff(overload.SlotLate, 1000)
	for _, expected := range []int{2, 1, 0} {
		if policy.ObserveSlot(overload.SlotOnTime); policy.GetLevel() != expected {
			t.Fatalf("level=%d, expected %d", policy.GetLevel(), expected)
		}
	}
}

func TestDelayDoublesUpToTheLimit(t *testing.T) {
	const timeout = 10 * time.Millisecond
	for _, test := range []struct {
		lateSlotCount, retryCount int
		timeout, expected         time.Duration
	}{
		{0, 0, timeout, timeout}, {0, 2, timeout, 4 * timeout}, {8, 1, timeout, 8 * timeout},
		{16, 1000, timeout, timeconst.MaxRetryDelay}, {16, 1, time.Minute, time.Minute},
	} {
		if actual := buildBackoff(overload.SlotLate, test.lateSlotCount).GetDelay(test.timeout, test.retryCount); actual != test.expected {
			t.Errorf("%+v: delay=%v", test, actual)
		}
	}
}

func TestLimitedCountIsZeroOnlyForZero(t *testing.T) {
	for count, expected := range map[int]int{0: 0, 1: 1, 4: 1, 5: 2, 40: 10} {
		if actual := buildBackoff(overload.SlotLate, 8).LimitCount(count); actual != expected {
			t.Errorf("count=%d: limit=%d at level 2, expected %d", count, actual, expected)
		}
	}
}

func TestRoundsAreStretchedOnlyOnSlowLinks(t *testing.T) {
	const timeout = 50 * time.Millisecond
	for outcome, expected := range map[overload.Outcome]time.Duration{overload.SlotLate: timeout, overload.SlotLateOnSlowLinks: 8 * timeout} {
		if actual := buildBackoff(outcome, 3).StretchRoundTimeout(timeout); actual != expected {
			t.Errorf("outcome=%d: timeout=%v, expected %v", outcome, actual, expected)
		}
	}
}
