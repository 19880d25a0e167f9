package plan

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func predictShortRun(t *testing.T, cluster model.Cluster) *Plan {
	t.Helper()
	plan, err := Predict(t.Context(), cluster, Options{SlotCount: MinSlotCount})
	testutil.RequireNoError(t, err)
	// Marshal rejects NaN and infinite values.
	_, err = json.Marshal(plan)
	testutil.RequireNoError(t, err)
	return plan
}

func TestFindingsSeparatePhysicsProtocolAndBudget(t *testing.T) {
	for name, test := range map[string]struct {
		changeLink func(*model.Link)
		expected   []FindingCode
	}{
		"reference":   {func(*model.Link) {}, nil},
		"delay 22 ms": {func(link *model.Link) { link.Delay = 22 * time.Millisecond }, []FindingCode{FindingBeyondProtocol}},
		"delay 45 ms": {func(link *model.Link) { link.Delay = 45 * time.Millisecond }, []FindingCode{FindingBeyondRoofline}},
		"budget 16":   {func(link *model.Link) { link.BudgetPerSlot = 16 }, []FindingCode{FindingBudgetTooSmall}},
		"loss 100%":   {func(link *model.Link) { link.LossPercent = 100 }, []FindingCode{FindingNeverLive}},
		"delay 100 ms at 32 kbit/s": {
			func(link *model.Link) { link.Delay, link.RateKbitPerSecond = 100*time.Millisecond, 32 }, []FindingCode{FindingBeyondFloor, FindingBudgetTooSmall},
		},
	} {
		cluster := model.NewCluster(40, 4, 4)
		test.changeLink(&cluster.Link)
		var actual []FindingCode
		findings := predictShortRun(t, cluster).Findings
		for _, finding := range findings {
			if finding.Code != FindingLateDepth1 {
				actual = append(actual, finding.Code)
			}
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: findings=%v, expected %v", name, findings, test.expected)
		}
	}
}

func TestOneLateSlotOfAShortStormDecidesNothing(t *testing.T) {
	for missedCount, expected := range map[int64]FindingCode{1: FindingTooFewSlots, 2: FindingBeyondProtocol} {
		plan := &Plan{Quiet: &Prediction{}, Calm: &Prediction{}, Storm: &Prediction{SlotCount: 120, MissedSlotCount: missedCount, DecisionP999Ms: 154}}
		if plan.checkPredictions(true); len(plan.Findings) != 1 || plan.Findings[0].Code != expected {
			t.Errorf("missed_slots=%d: findings=%v, expected %s", missedCount, plan.Findings, expected)
		}
	}
}
