package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// No record arrives for longer than the checker's window. The slots of that time are closed by recovery, and have no round bound.
func TestLongOutageOfAllControllersBreaksNoPromise(t *testing.T) {
	t.Parallel()
	result := runSimulation(t, parseScenario(t, withoutLoss+`controllers: 12
max_faults: 3
slots: 320
faults: [{at_slot: 8, action: kill, target: {all: true}, duration_ms: 65000}]`), sim.Options{})
	if checkedCount := result.Coverage.RoundBoundSlots; checkedCount < 30 {
		t.Errorf("round bound checked in %d slots, expected at least 30 before and after the outage", checkedCount)
	}
}

func TestClocksThatStepTogetherBreakNoPromise(t *testing.T) {
	t.Parallel()
	runSimulation(t, parseScenario(t, `controllers: 7
max_faults: 2
slots: 480
simulator: {recovery_slots: 40}
faults: [{at_slot: 8, action: clock_step, target: {all: true}, step_ms: 300}]`), sim.Options{})
}

// A step back repeats slots, and a step ahead decides slots that have not started in true time.
func TestClocksThatStepTogetherBySecondsBreakNoPromise(t *testing.T) {
	t.Parallel()
	for _, stepMs := range []int{-3000, 5000} {
		runSimulation(t, parseScenario(t, `controllers: 20
max_faults: 2
slots: 400
faults: [{at_slot: 10, action: clock_step, target: {all: true}, step_ms: %d}]`, stepMs), sim.Options{})
	}
}

func TestOperatorCommandsOfAScenarioMoveTheOutput(t *testing.T) {
	t.Parallel()
	result := runSimulation(t, parseScenario(t, withoutLoss+`controllers: 7
max_faults: 2
slots: 100
proposals: {pattern: standing, controller: 3, min_kw: 999, max_kw: 1000, slot_count: 40}
faults:
  - {at_slot: 10, offset_ms: 100, action: order, target: {ids: [1]}, setpoint_kw: 5000}
  - {at_slot: 30, offset_ms: 100, action: release, target: {ids: [2]}}
  - {at_slot: 50, offset_ms: 100, action: block, target: {ids: [4]}, site: 3}
  - {at_slot: 70, offset_ms: 100, action: unblock, target: {ids: [5]}, site: 3}`), sim.Options{})
	for first, expected := range map[int]uint32{20: 5000, 40: 1000, 60: 999, 80: 1000} {
		result.checkSlots(first, first+10, "the output that the last command gives", func(slot *slotRow) bool { return uint32(slot.OutputKilowatts) == expected })
	}
	if coverage := result.Coverage; coverage.ExactOutputSlots < coverage.OutputSlots-20 {
		t.Errorf("coverage=%+v, expected equal bounds in all but 20 slots", coverage)
	}
}
