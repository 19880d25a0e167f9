package acceptance_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Four of seven acceptors decide a slot. At its first report the power fails, and the reporter and another voter stay down.
// The five others cannot prove the outcome. The recovery check lets the two return, and then requires the slot everywhere.
func TestReportedSlotClosesOnceItsReporterReturns(t *testing.T) {
	t.Parallel()
	const slotIndex, slotCount = 20, 120
	const cluster = withoutLoss + `controllers: 7
max_faults: 2
slots: %d
simulator: {recovery_slots: 12}
faults:
  - {at_slot: 10, action: isolate, target: {ids: [4, 5, 6]}, duration_ms: 3000}
`
	listDecisions := func(result *runResult) []sim.TracedEvent {
		return slices.DeleteFunc(result.events, func(traced sim.TracedEvent) bool {
			return traced.Event.Kind != model.EventDecided || traced.Event.Slot != result.FirstSlot+slotIndex
		})
	}
	first := listDecisions(runSimulationWithEvents(t, parseScenario(t, cluster, slotCount), sim.Options{}))[0]
	cutMs := float64(first.Time.Offset+10*time.Microsecond) / float64(time.Millisecond)
	decisions := listDecisions(runSimulationWithEvents(t, parseScenario(t, cluster+`
  - {at_slot: %[2]d, offset_ms: %[3]g, action: power_loss, target: {all: true}, duration_ms: 2000}
  - {at_slot: %[2]d, offset_ms: %[3]g, action: kill, target: {ids: [%[4]d, %[5]d]}}
`, slotCount, first.Time.SlotIndex, cutMs, first.Controller, (first.Controller+1)%4), sim.Options{}))

	if len(decisions) < 6 || decisions[0].Time != first.Time {
		t.Fatalf("decisions=%+v, expected the first at %v, and at least five more", decisions, first.Time)
	}
	if second := decisions[1]; second.Time.SlotIndex < slotCount {
		t.Errorf("controller=%d decided at %v, expected none before the reporter returns", second.Controller, second.Time)
	}
}
