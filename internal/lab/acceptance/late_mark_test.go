package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

func TestCrashesOnNarrowLinksDelayNoMarkBeyondTheBoundary(t *testing.T) {
	t.Parallel()
	const mismatchLimitMs = 0.2
	source := parseScenario(t, `
name: wide-frame-delays-marks
controllers: 200
max_faults: 10
slots: 40
link: {rate_kbit_s: 128, budget_per_slot: 64, loss_percent: 0}
proposals: {pattern: zipf, per_slot: 10, min_kw: 0, max_kw: 1000000}
faults:
  - {at_slot: 4, action: kill, target: {random: 1}, every_slots: 8}
`)
	mismatch := runSimulation(t, source, sim.Options{}).OutputMismatchMs
	if mismatch.Longest > mismatchLimitMs {
		t.Errorf("outputs differ for %v, expected at most %g ms", mismatch.Longest, mismatchLimitMs)
	}
}
