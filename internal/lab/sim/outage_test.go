package sim

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The survivors are healthy, but refuse every proposal once they have been fenced for some time.
func TestSlotsWithoutQuorumAreMisses(t *testing.T) {
	summary := runWithoutViolation(t, parseScenario(t, "faults: [{at_slot: 8, action: kill, target: {random: 18}}]"), Options{})
	testutil.RequireEqual(t, "missed_slots and slots_without_proposal", []int64{summary.MissedSlots, summary.SlotsWithoutProposal}, []int64{40, 0})
	testutil.RequireEqual(t, "verdict", summary.Verdict, report.VerdictMissed)
}
