package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

func TestLastSteadyDecisionIsReadableAfterAPowerCutWithMaxFaultsDown(t *testing.T) {
	t.Parallel()
	for _, offsetMs := range []int{80, 160, 240} {
		t.Run(fmt.Sprint("offset_ms=", offsetMs), func(t *testing.T) {
			t.Parallel()
			// The checker reads back every reported decision.
			runSimulation(t, parseScenario(t, withoutLoss+`controllers: 11
max_faults: 4
slots: 80
proposals: {pattern: standing, controller: 0, max_kw: 1000}
faults: [{at_slot: 10, offset_ms: %[1]d, action: power_loss, target: {ids: [4, 5, 6, 7, 8, 9, 10]}, duration_ms: 1000},
  {at_slot: 10, offset_ms: %[1]d, action: power_loss, target: {ids: [0, 1, 2, 3]}}]`, offsetMs), sim.Options{})
		})
	}
}
