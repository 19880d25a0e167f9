package plan

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestFindingsSeparatePhysicsProtocolAndBudget(t *testing.T) {
	for name, test := range map[string]struct {
		changeLink func(*model.Link)
		expected   []FindingCode
	}{
		"reference":   {func(*model.Link) {}, nil},
		"delay 10 ms": {func(link *model.Link) { link.Delay = 10 * time.Millisecond }, []FindingCode{FindingBeyondProtocol}},
		"delay 30 ms": {func(link *model.Link) { link.Delay = 30 * time.Millisecond }, []FindingCode{FindingBeyondRoofline, FindingLateDepth1, FindingOutsideModel}},
		"delay 80 ms": {func(link *model.Link) { link.Delay = 80 * time.Millisecond }, []FindingCode{FindingBeyondFloor, FindingLateDepth1, FindingOutsideModel}},
		"budget 32":   {func(link *model.Link) { link.BudgetPerSlot, link.RateKbitPerSecond, link.Delay = 32, 1e5, 0 }, []FindingCode{FindingBudgetTooSmall}},
	} {
		cluster := model.NewCluster(1000, 30, 20)
		test.changeLink(&cluster.Link)
		var actual []FindingCode
		for _, finding := range New(cluster).Findings {
			actual = append(actual, finding.Code)
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: findings=%v, expected %v", name, actual, test.expected)
		}
	}
}

func TestExtremeClustersGiveFinitePlans(t *testing.T) {
	links := []model.Link{
		{RateKbitPerSecond: 32, Delay: 100 * time.Millisecond, Jitter: 100 * time.Millisecond, LossPercent: 100, BudgetPerSlot: model.MinBudgetPerSlot},
		{RateKbitPerSecond: 1e8, BudgetPerSlot: 1e6},
	}
	for _, size := range []int{model.MinControllers, 4, model.MaxControllers} {
		for _, maxFaults := range []int{0, (size - 1) / 2} {
			for _, link := range links {
				cluster := model.NewCluster(size, maxFaults, 1)
				cluster.Link = link
				plan := New(cluster)
				// Marshal rejects NaN and infinite values.
				if _, err := json.Marshal(plan); err != nil || plan.Calm.DecisionMs < plan.Roofline.FloorMs || plan.Storm.DecisionP999Ms < plan.Storm.DecisionP50Ms {
					t.Errorf("plan=%+v error=%v, expected finite latencies, in order and above the floor", plan, err)
				}
			}
		}
	}
}
