package acceptance_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

func TestContinuousWritesDoNotDelaySheddingOnTrunks(t *testing.T) {
	t.Parallel()
	result := runSimulation(t, parseScenario(t, `controllers: 144
max_faults: 3
zones: 6
slots: 120
trunk_kbit_s: 768
proposals: {pattern: emergency, per_slot: 144, slot_count: 200, hold_until_lowered: true, active_slots: 24, gap_slots: 16, trend: rising, repeat_slots: 1}`), sim.Options{})
	result.checkLatency("median shed_ms", result.ShedMs.P50, 755*time.Millisecond)
}
