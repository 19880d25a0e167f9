package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// fallLimitSlots is the time, 5 s, within which the output must follow a lowered request during faults.
const fallLimitSlots = 20

// writeLoweredHold returns a workload in which holderID asks for heldKilowatts from holdSlot, and for 0 kW from loweredSlot.
func writeLoweredHold(t *testing.T, loweredSlot int) string {
	return writeProposals(t, dayOfSlots, fmt.Sprintf("%d,%d,%d", holdSlot, holderID, heldKilowatts), fmt.Sprintf("%d,%d,0", loweredSlot, holderID))
}

func (r *runResult) checkFall(loweredSlot, limitSlots int) {
	r.t.Helper()
	r.checkSlots(loweredSlot-1, loweredSlot, "the held output", func(slot *slotRow) bool { return slot.OutputKilowatts == heldKilowatts })
	r.checkSlots(loweredSlot+limitSlots, len(r.slots), "no shed load", func(slot *slotRow) bool { return slot.OutputKilowatts == 0 })
	r.checkNoOpenSlot()
}

// The holder has long received no decision, so it cannot tell that its bound is still the one to lower.
func TestLoweringOfASiteWithoutDecisionsNeedsAnAbsentRelease(t *testing.T) {
	t.Parallel()
	const loweredSlot, releaseSlot = 24, 30
	runSimulation(t, parseScenario(t, smallCluster+withoutLoss+`slots: 46
%sfaults: [{at_slot: 19, action: partition, direction: in, target: {ids: [%d]}}, {at_slot: %d, action: release_absent, target: {ids: [17]}}]`,
		writeLoweredHold(t, loweredSlot), holderID, releaseSlot), sim.Options{}).checkFall(releaseSlot, 6)
}

func TestDecidedLoweringRestoresLoadAfterACrashOfItsSite(t *testing.T) {
	t.Parallel()
	const loweredSlot = 24
	runSimulation(t, parseScenario(t, smallCluster+withoutLoss+`slots: 46
%sfaults: [{at_slot: %d, offset_ms: 30, action: kill, target: {ids: [%d]}}]`,
		writeLoweredHold(t, loweredSlot), loweredSlot, holderID), sim.Options{}).checkFall(loweredSlot, 2)
}

func TestLoweredRequestFallsWhileAControllerRestartsInEverySlot(t *testing.T) {
	t.Parallel()
	const loweredSlot = 52
	t.Run("crash-every-slot", func(t *testing.T) {
		t.Parallel()
		const actionDelaySlots = 5
		source := loadScenario(t, "recovery/crash-every-slot")
		source.Proposals = parseScenario(t, mediumCluster+"slots: 1\n%s", writeLoweredHold(t, loweredSlot)).Proposals
		runSimulation(t, source, sim.Options{}).checkFall(loweredSlot, fallLimitSlots-actionDelaySlots)
	})
	for _, downtimeMs := range []int{100, 2000} {
		t.Run(fmt.Sprintf("downtime_ms=%d", downtimeMs), func(t *testing.T) {
			t.Parallel()
			faults := ""
			for slot := 40; slot < 70; slot++ {
				faults += fmt.Sprintf("  - {at_slot: %d, offset_ms: random, action: kill, target: {ids: [%d]}, duration_ms: %d}\n", slot, slot, downtimeMs)
			}
			runSimulation(t, parseScenario(t, "controllers: 100\nmax_faults: 20\nzones: 5\nslots: 80\n"+withoutLoss+"%sfaults:\n%s",
				writeLoweredHold(t, loweredSlot), faults), sim.Options{}).checkFall(loweredSlot, 8)
		})
	}
}
