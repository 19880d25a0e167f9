package overlay

import (
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestLinksGetTheMinimumStrideThatTheyNeed(t *testing.T) {
	for _, test := range []struct {
		size, maxFaults int
		rate            float64
		delayMs         int
		// strideSlots is 0 if no stride suffices.
		strideSlots model.Slot
	}{
		{1000, 30, 1000, 5, 1}, {1000, 30, 128, 5, 1}, {1000, 30, 1000, 100, 1}, {12, 3, 64, 5, 1}, {40, 15, 128, 5, 1},
		{1000, 30, 128, 50, 2}, {1000, 30, 256, 100, 2}, {60, 12, 64, 5, 2}, {5, 1, 1000, 130, 2},
		{1000, 30, 128, 120, 0}, {5, 1, 1000, 250, 0},
	} {
		cluster := model.NewCluster(test.size, test.maxFaults, 1)
		cluster.Link.RateKbitPerSecond, cluster.Link.Delay = test.rate, time.Duration(test.delayMs)*time.Millisecond
		err, stride := CheckCapacity(&cluster), NewTopology(cluster).GetMinStride()
		if err == nil && stride.CountSlots() != test.strideSlots || err != nil && (test.strideSlots != 0 || !strings.Contains(err.Error(), "ms per instance")) {
			t.Errorf("%+v: err=%v strideSlots=%d", test, err, stride.CountSlots())
		}
	}
}

func TestMinimumStrideAllowsForLongValues(t *testing.T) {
	for confirmationCount, expected := range map[int]model.Stride{1: model.Stride1, 8: model.Stride2} {
		cluster := model.NewCluster(30, 6, 1)
		cluster.Link.RateKbitPerSecond, cluster.Link.Delay, cluster.Policy.ConfirmationCount = 64, 2*time.Millisecond, confirmationCount
		if stride := NewTopology(cluster).GetMinStride(); stride != expected {
			t.Errorf("confirmationCount=%d: strideSlots=%d, expected %d", confirmationCount, stride.CountSlots(), expected.CountSlots())
		}
	}
}

func TestCapacityCountsLongValuesAndGathers(t *testing.T) {
	for _, test := range []struct {
		size, maxFaults, confirmationCount, budget, delayMs int
		rate                                                float64
		expectedError                                       string
	}{
		{30, 2, 8, 128, 2, 64, ""}, {30, 6, 1, 128, 2, 64, ""}, {30, 6, 8, 128, 2, 64, ""},
		{30, 10, 1, 32, 5, 1000, ""}, {30, 13, 1, 32, 5, 1000, "budget_per_slot"}, {1000, 30, 1, 48, 5, 1000, ""},
		{30, 2, 1, 32, 100, 1000, ""}, {30, 7, 1, 32, 100, 1000, "budget_per_slot"},
	} {
		cluster := model.NewCluster(test.size, test.maxFaults, 1)
		cluster.Link.RateKbitPerSecond, cluster.Link.Delay = test.rate, time.Duration(test.delayMs)*time.Millisecond
		cluster.Link.BudgetPerSlot, cluster.Policy.ConfirmationCount = test.budget, test.confirmationCount
		if err := CheckCapacity(&cluster); (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%+v: err=%v", test, err)
		}
	}
}

func TestOverloadedClusterAcceptsChangesThatAddNoOverload(t *testing.T) {
	buildCluster := func(delayMs, budget int, isShadow bool) *model.Cluster {
		cluster := model.NewCluster(30, 7, 1)
		cluster.Link.Delay, cluster.Link.BudgetPerSlot, cluster.Policy.IsShadow = time.Duration(delayMs)*time.Millisecond, budget, isShadow
		return &cluster
	}
	current := buildCluster(140, 30, true)
	for _, test := range []struct {
		delayMs, budget int
		isAccepted      bool
	}{{140, 30, true}, {135, 31, true}, {145, 30, false}, {140, 24, false}, {250, 128, false}} {
		next := buildCluster(test.delayMs, test.budget, false)
		if err := CheckCapacityChange(current, next); CheckCapacity(next) == nil || test.isAccepted != (err == nil) {
			t.Errorf("%+v: err=%v, and without the current cluster err=%v", test, err, CheckCapacity(next))
		}
	}
}
