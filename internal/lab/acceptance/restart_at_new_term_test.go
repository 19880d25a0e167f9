package acceptance_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// The new committee starts in about slot 35. The paused acceptors answer the restarted one's first probes a second late.
func TestSiteRecoversAfterDelayedRepliesInANewTerm(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		target      string
		pausedCount int
	}{{"role: acceptor, count: 1", 4}, {"ids: [0, 1, 2]", 5}} {
		source := parseScenario(t, `controllers: 12
max_faults: 1
slots: 100
proposals: {pattern: stages, per_slot: 2, stage_count: 5, mean_hold_slots: 8}
changes: [{at_slot: 4, replace_acceptors: {all: true}}]
faults:
  - {at_slot: 38, action: kill, target: {%s}, duration_ms: 300}
  - {at_slot: 38, offset_ms: 5, action: pause, target: {role: acceptor, count: %d}, duration_ms: 1300}`, test.target, test.pausedCount)
		for source.Seed = range int64(8) {
			result := runSimulation(t, source, sim.Options{})
			result.checkLatency("output_mismatch_ms", result.OutputMismatchMs.Total, 250*time.Millisecond)
		}
	}
}
