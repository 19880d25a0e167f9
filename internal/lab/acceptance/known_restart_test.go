package acceptance_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// isServiceLateAfterRestartInChange restarts all controllers in a slot in which their committee is sealed.
func isServiceLateAfterRestartInChange(t *testing.T, seed, slotIndex, outageMs int) bool {
	t.Helper()
	result := runSimulation(t, parseScenario(t, `controllers: 100
max_faults: 30
seed: %d
slots: %d
proposals: {pattern: single, slot_count: 8}
changes: [{at_slot: 2, replace_acceptors: {role: acceptor, count: 5}}]
faults: [{at_slot: %d, offset_ms: 200, action: kill, target: {all: true}, duration_ms: %d}]`, seed, slotIndex+64, slotIndex, outageMs), sim.Options{})
	return float64(result.Recovery.RepairToService) > float64(repairToServiceLimit.Milliseconds())
}

func TestServiceReturnsInTimeAfterARestartOfASealedCommittee(t *testing.T) {
	t.Parallel()
	testutil.RequireEqual(t, "service is late", isServiceLateAfterRestartInChange(t, 1, 19, 2000), false)
}

func TestKnownIssueServiceIsLateAfterARestartAcrossTheAcceptedStartSlot(t *testing.T) {
	t.Parallel()
	// Only some runs are late, and the search ends at the first.
	const maxSeedCount = 8
	isLate := false
	for seed := 1; seed <= maxSeedCount && !isLate; seed++ {
		isLate = slices.ContainsFunc([]int{20, 21, 19, 22}, func(slotIndex int) bool { return isServiceLateAfterRestartInChange(t, seed, slotIndex, 10_000) })
	}
	testutil.ExpectFailure(t, "S21", "service is late", isLate, true, false)
}

func TestKnownIssuePausedChildrenOfACrashedRelayAreCountedOut(t *testing.T) {
	t.Parallel()
	const header = mediumCluster + withoutLoss + "slots: 20\n"
	relay, children := findRelay(t, header)
	result := runSimulation(t, parseScenario(t, header+`faults: [{at_slot: 8, offset_ms: 58, action: kill, target: {ids: [%d]}},
  {at_slot: 8, offset_ms: 125, action: pause, target: {ids: %s}, duration_ms: 300}]`, relay, strings.ReplaceAll(fmt.Sprint(children), " ", ", ")), sim.Options{})
	testutil.ExpectFailure(t, "S21", "is counted out", slices.ContainsFunc(result.slots, func(slot slotRow) bool { return slot.HasHealthyExcluded }), true, false)
}
