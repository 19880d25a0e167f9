package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Controller 8 stops 5 s before the others, so it restarts with an older output than theirs.
const restartWithDifferentOutputs = `controllers: 9
max_faults: 2
slots: 140
seed: %d
link: {delay_ms: 100, loss_percent: 0}
%s
  - {at_slot: 20, action: kill, target: {ids: [8]}, duration_ms: 8000}
  - {at_slot: 40, action: kill, target: {ids: [0, 1, 2, 3, 4, 5, 6, 7]}, duration_ms: 3000}`

// N521.
func TestLiveOutputsAgreeAfterAMassRestart(t *testing.T) {
	t.Parallel()
	for name, workload := range map[string]string{
		"changing proposals": "proposals: {pattern: all}\nfaults:",
		"order that expires in the outage": `proposals: {pattern: zipf, per_slot: 1, min_kw: 0, max_kw: 1}
faults:
  - {at_slot: 22, action: order, target: {ids: [0]}, setpoint_kw: 300000, slot_count: 22}`,
	} {
		for seed := 1; seed <= 3; seed++ {
			t.Run(fmt.Sprintf("%s, seed=%d", name, seed), func(t *testing.T) {
				t.Parallel()
				source := parseScenario(t, restartWithDifferentOutputs, seed, workload)
				if count := countSplitSlots(t, source); count > 0 {
					t.Errorf("live controllers' outputs differ in %d slots, expected 0", count)
				}
			})
		}
	}
}

func countSplitSlots(t *testing.T, source *scenario.Scenario) int {
	t.Helper()
	outputsBySlot, splitSlots := map[int]uint32{}, map[int]bool{}
	runSimulation(t, source, sim.Options{OnStatus: func(at sim.Time, status model.Status) {
		if at.IsWarmUp || !status.Live {
			return
		}
		if other, isPresent := outputsBySlot[at.SlotIndex]; isPresent && other != status.Output.Kilowatts {
			splitSlots[at.SlotIndex] = true
		}
		outputsBySlot[at.SlotIndex] = status.Output.Kilowatts
	}})
	return len(splitSlots)
}

// N541. The checker reports a rise that a needless suspension defers.
func TestReturningCoordinatorsDeferNoRise(t *testing.T) {
	t.Parallel()
	source, err := scenario.Load("testdata/rise-after-returning-sites-is-late.yaml")
	testutil.RequireNoError(t, err)
	runSimulation(t, source, sim.Options{})
}

// At this loss, runs of late slots interrupt the marks without any fault, and the output is suspended.
func TestSuspensionUnderHeavyLossIsNoViolation(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 4; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runSimulation(t, parseScenario(t, mediumCluster+`seed: %d
slots: 120
link: {loss_percent: 35}
proposals: {pattern: zipf, per_slot: 10}`, seed), sim.Options{})
		})
	}
}
