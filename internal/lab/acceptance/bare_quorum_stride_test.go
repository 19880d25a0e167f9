package acceptance_test

import (
	"maps"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const bareQuorumCrashSlot, bareQuorumAuditSlot = 10, 160

// runBareQuorumOnBusyHosts kills t acceptors, and returns the failure of the run. The recovery check starts at bareQuorumAuditSlot.
// returnSlot is the first slot after the crash from which a controller stays armed for 4 s. disarmedSites has the set of
// disarmed controllers for each slot after those 4 s.
func runBareQuorumOnBusyHosts(t *testing.T, seed int64) (returnSlot int, disarmedSites map[int]map[model.NodeID]bool, err error) {
	t.Helper()
	source := parseScenario(t, `controllers: 31
max_faults: 15
slots: %d
seed: %d
proposals: {pattern: single, slot_count: 8}
link_overrides: [{target: {all: true}, rate_kbit_s: 128}]
faults: [{at_slot: %d, action: kill, target: {role: acceptor, count: 15}}]
simulator: {host_delay_ms: 100, recovery_slots: %[4]d}`, 2*bareQuorumAuditSlot, seed, bareQuorumCrashSlot, bareQuorumAuditSlot)
	const armedSlotCount = 16
	lastDisarmedSlots := map[model.NodeID]int{}
	disarmedSites = map[int]map[model.NodeID]bool{}
	summary, err := sim.Run(t.Context(), source, sim.Options{OnStatus: func(at sim.Time, status model.Status) {
		switch {
		case returnSlot > 0 && !status.Output.Armed:
			if disarmedSites[at.SlotIndex] == nil {
				disarmedSites[at.SlotIndex] = map[model.NodeID]bool{}
			}
			disarmedSites[at.SlotIndex][status.ID] = true
		case at.IsWarmUp || at.SlotIndex < bareQuorumCrashSlot || returnSlot > 0:
		case !status.Output.Armed:
			lastDisarmedSlots[status.ID] = at.SlotIndex
		case lastDisarmedSlots[status.ID] > 0 && at.SlotIndex >= lastDisarmedSlots[status.ID]+armedSlotCount:
			returnSlot = lastDisarmedSlots[status.ID] + 1
		}
	}})
	if summary == nil || summary.ViolationCount > 0 || returnSlot == 0 {
		t.Fatalf("seed=%d returnSlot=%d summary=%+v, expected a return to service without a violation: %v", seed, returnSlot, summary, err)
	}
	return returnSlot, disarmedSites, err
}

// If the stride returns to 1, about one seed in three lapses in the checked 40 s.
func TestBareQuorumStaysArmedOnBusyHosts(t *testing.T) {
	t.Parallel()
	const seedCount, minCheckedCount = 20, 18
	checkedCount := 0
	for seed := int64(1); seed <= seedCount; seed++ {
		// A later return is the known issue below.
		if returnSlot, _, err := runBareQuorumOnBusyHosts(t, seed); returnSlot < bareQuorumAuditSlot {
			checkedCount++
			testutil.RequireNoError(t, err)
		}
	}
	if checkedCount < minCheckedCount {
		t.Errorf("checkedCount=%d, expected at least %d", checkedCount, minCheckedCount)
	}
}

func TestKnownIssueBareQuorumReturnsLateOnBusyHosts(t *testing.T) {
	t.Parallel()
	// The search ends at the first late return.
	const maxSeedCount, limitSlots = 200, 80
	isLate := false
	for seed := int64(1); seed <= maxSeedCount && !isLate; seed++ {
		returnSlot, _, _ := runBareQuorumOnBusyHosts(t, seed) // Only the time of the return matters here.
		isLate = returnSlot > bareQuorumCrashSlot+limitSlots
	}
	testutil.ExpectFailure(t, "AV5", "service returns after over 20 s", isLate, true, false)
}

func TestKnownIssueBareQuorumIsDisarmedAgainAfterItsReturn(t *testing.T) {
	t.Parallel()
	// About 1 seed in 60 shows it. The search starts at such a seed, and ends at the first one.
	const firstSeed, maxSeedCount, survivorCount, minSlotCount = 82, 400, 16, 4
	isDisarmedAgain := false
	for seed := int64(firstSeed); seed < firstSeed+maxSeedCount && !isDisarmedAgain; seed++ {
		_, disarmedSites, _ := runBareQuorumOnBusyHosts(t, seed) // The recovery check starts after the slots in question.
		maps.DeleteFunc(disarmedSites, func(_ int, sites map[model.NodeID]bool) bool { return len(sites) < survivorCount })
		isDisarmedAgain = len(disarmedSites) >= minSlotCount
	}
	testutil.ExpectFailure(t, "AV5", "all survivors are disarmed for 1 s or more after 4 s of service", isDisarmedAgain, true, false)
}

// N1124: the instances fit into one slot, but leave less than 125 ms.
func TestStrideEndsWithABareQuorumOnIdleHosts(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, `controllers: 3
max_faults: 1
slots: 320
link: {delay_ms: 40}
proposals: {pattern: single, slot_count: 8}
faults:
  - {at_slot: 10, action: kill, target: {ids: [2]}}
  - {at_slot: 40, action: link_change, target: {all: true}, duration_ms: 10000, link: {delay_ms: 250}}`)
	var highestStride, lastStride model.Stride
	_, err := sim.Run(t.Context(), source, sim.Options{OnStatus: func(_ sim.Time, status model.Status) {
		highestStride, lastStride = max(highestStride, status.Stride), status.Stride
	}})
	testutil.RequireNoError(t, err)
	if highestStride == model.Stride1 || lastStride != model.Stride1 {
		t.Errorf("highestStride=%d lastStride=%d, expected a stride that ends", highestStride, lastStride)
	}
}
