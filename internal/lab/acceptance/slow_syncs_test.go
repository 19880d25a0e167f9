package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestChangingOutputIsValidWhileAllDisksAreSlow(t *testing.T) {
	t.Parallel()
	const settledSlot, repairSlot, slotCount = 24, 84, 120
	for _, size := range []int{5, 12, 100} {
		t.Run(fmt.Sprintf("controllers=%d", size), func(t *testing.T) {
			t.Parallel()
			result := runSimulationWithStatuses(t, parseScenario(t, `controllers: %d
max_faults: %d
slots: %d
link: {loss_percent: 0}
proposals: {pattern: zipf, per_slot: 3}
faults: [{at_slot: 4, action: slow_disk, target: {all: true}, fsync_ms: 150, duration_ms: 20000}]`, size, 1+size/10, slotCount), sim.Options{})
			result.checkStatuses(settledSlot, slotCount, "a valid output", func(status *model.Status) bool { return status.Output.Valid })
			result.checkStatuses(repairSlot+20, slotCount, "an action delay of 1", func(status *model.Status) bool { return status.ActionDelay == 1 })
		})
	}
}
