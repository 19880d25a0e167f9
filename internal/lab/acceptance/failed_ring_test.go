package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// Weak controllers get no rotating role while the roster lists others. The roles repeat with the length of the ring, which is the cluster's size here.
func TestWeakSurvivorsReturnToServiceInEveryPhaseOfTheRing(t *testing.T) {
	t.Parallel()
	const firstCrashSlot, repairSlots = 40, 100
	for _, test := range []struct {
		size, maxFaults, maxExcluded int
		slowDiskIDs, crashedIDs      string
	}{
		{7, 3, 3, "0, 1, 2, 3", "4, 5, 6"},
		{30, 2, 29, "0, 1, 2, 3, 4, 5, 6", "9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29"},
	} {
		for crashSlot := firstCrashSlot; crashSlot < firstCrashSlot+test.size; crashSlot++ {
			t.Run(fmt.Sprintf("controllers=%d,crash_slot=%d", test.size, crashSlot), func(t *testing.T) {
				t.Parallel()
				runSimulation(t, parseScenario(t, `controllers: %d
max_faults: %d
max_excluded: %d
slots: %d
seed: 2
proposals: {pattern: single, slot_count: 8}
simulator: {recovery_slots: 12}
faults: [{at_slot: 0, action: slow_disk, target: {ids: [%s]}, fsync_ms: 30}, {at_slot: %d, action: kill, target: {ids: [%s]}}]`,
					test.size, test.maxFaults, test.maxExcluded, crashSlot+repairSlots, test.slowDiskIDs, crashSlot, test.crashedIDs), sim.Options{})
			})
		}
	}
}
