package acceptance_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// More than max_excluded sites are cut off for 9.7 s, just before the demand rises.
func TestOutputsChangeTogetherAndSoonAfterAPartitionHeals(t *testing.T) {
	t.Parallel()
	const seedCount = 24
	path := filepath.Join(t.TempDir(), "rise.csv")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("slot,controller,setpoint_kw\n11,0,10000\n"), 0o600))
	source := parseScenario(t, `controllers: 11
max_faults: 1
slots: 100
link: {delay_ms: 40, loss_percent: 0}
proposals: {pattern: file, path: %s, slot_count: 345600, hold_until_lowered: true}
faults: [{at_slot: 10, offset_ms: random, action: partition, target: {ids: [6, 7, 8, 9, 10]}, duration_ms: 9700}]`, path)
	for source.Seed = 1; source.Seed <= seedCount; source.Seed++ {
		result := runSimulation(t, source, sim.Options{})
		result.checkLatency("output_mismatch_ms", result.OutputMismatchMs.Total, 200*time.Millisecond)
		result.checkLatency("shed_ms", result.ShedMs.Max, 12500*time.Millisecond)
	}
}
