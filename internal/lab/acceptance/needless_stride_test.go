package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestCrashesAndPausesOnTheReferenceLinkCauseNoStride(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{
		"lasting crashes":  "action: kill",
		"repeated crashes": "action: kill, duration_ms: 2000, every_slots: 24, until_slot: 110",
		"repeated pauses":  "action: pause, duration_ms: 300, every_slots: 3, until_slot: 110",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := parseScenario(t, `controllers: 20
max_faults: 3
slots: 120
proposals: {pattern: zipf, per_slot: 3}
faults: [{at_slot: 10, offset_ms: random, target: {random: 3}, %s}]`, fault)
			for source.Seed = 1; source.Seed <= 3; source.Seed++ {
				testutil.RequireEqual(t, "stride_refused_slots", runSimulation(t, source, sim.Options{}).StrideRefusedSlots, 0)
			}
		})
	}
}
