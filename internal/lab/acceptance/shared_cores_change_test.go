package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// AV2
func TestChangeKeepsOutputsValidOnSharedCores(t *testing.T) {
	t.Parallel()
	const minValidFraction = 0.99
	result := runSimulation(t, parseScenario(t, `controllers: 1000
max_faults: 30
zones: 20
slots: 48
seed: 1
proposals: {pattern: single, max_kw: 0}
changes: [{at_slot: 4, origin: 5}]
simulator: {cpu_factor: 2, controllers_per_core: 32}`), sim.Options{})
	result.checkLatency("slowest decision", result.DecisionMs.Max, model.SlotDuration)
	if result.ValidFraction < minValidFraction {
		t.Errorf("valid_fraction=%v, expected at least %v", result.ValidFraction, minValidFraction)
	}
}
