package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Controller 8 stops 5 s before the others, so it restarts with an older output than theirs.
func TestKnownIssueSuspendedStatesProlongASplit(t *testing.T) {
	t.Parallel()
	outputsBySlot, splitSlots := map[int]uint32{}, map[int]bool{}
	runSimulation(t, parseScenario(t, `controllers: 9
max_faults: 2
slots: 140
seed: 1
link: {delay_ms: 100, loss_percent: 0}
proposals: {pattern: all}
faults:
  - {at_slot: 20, action: kill, target: {ids: [8]}, duration_ms: 8000}
  - {at_slot: 40, action: kill, target: {ids: [0, 1, 2, 3, 4, 5, 6, 7]}, duration_ms: 3000}`),
		sim.Options{OnStatus: func(at sim.Time, status model.Status) {
			if at.IsWarmUp || !status.Live {
				return
			}
			if other, isPresent := outputsBySlot[at.SlotIndex]; isPresent && other != status.Output.Kilowatts {
				splitSlots[at.SlotIndex] = true
			}
			outputsBySlot[at.SlotIndex] = status.Output.Kilowatts
		}})
	t.Logf("split_slot_count=%d", len(splitSlots))
	isSplitLong := len(splitSlots) > int(shedding.ArmedSlots)
	testutil.ExpectFailure(t, "N521", "live controllers' outputs differ for over 1 s", isSplitLong, true, false)
}
