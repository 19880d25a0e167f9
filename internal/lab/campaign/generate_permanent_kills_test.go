package campaign

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

func TestSmallClustersRecoverDespitePermanentKills(t *testing.T) {
	const runCount, maxControllers = 20, 12
	killCount := 0
	for seed := range int64(runCount) {
		generated := generateScenario(seed, maxControllers, true)
		for _, fault := range generated.Faults {
			if fault.Action == scenario.ActionKill && fault.DurationMs == nil {
				if killCount++; len(fault.Target.IDs) > generated.MaxFaults {
					t.Errorf("seed=%d: killed ids=%v, expected at most max_faults=%d", seed, fault.Target.IDs, generated.MaxFaults)
				}
			}
		}
		if cause := runScenario(t.Context(), generated).cause; cause != "" {
			t.Errorf("seed=%d: %s", seed, cause)
		}
	}
	if killCount < runCount/2 {
		t.Errorf("%d of %d runs have a permanent kill, expected at least half", killCount, runCount)
	}
}
