package acceptance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// newVerdictLoss returns a filter under which one controller in each slot loses the pushed verdict, and its first two pulls of it.
func newVerdictLoss(controllerCount int) func(sim.TracedDatagram) bool {
	pullCounts := map[int]int{}
	return func(datagram sim.TracedDatagram) bool {
		var slot int
		var item wire.Item
		text := wire.Describe(datagram.Payload, datagram.SentAt.Slot.GetStart())
		if _, err := fmt.Sscanf(text, "Pull&{Slot:%d Item:%d", &slot, &item); err == nil && item == wire.ItemVerdict && int(datagram.From) == slot%controllerCount {
			pullCounts[slot]++
			return pullCounts[slot] <= 2
		}
		_, err := fmt.Sscanf(text, "Verdict&{Slot:%d ToHead:false", &slot)
		return err == nil && int(datagram.To) == slot%controllerCount && pullCounts[slot] == 0
	}
}

// T7.
func TestCrashInEverySlotActsInTimeDespiteLostVerdicts(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "recovery/crash-every-slot")
	for source.Seed = 1; source.Seed <= 3; source.Seed++ {
		result := runSimulation(t, source, sim.Options{DropDatagram: newVerdictLoss(source.Controllers)})
		result.checkLatency("action_ms.max", result.ActionMs.Max, 1501*time.Millisecond)
	}
}

// These links leave time for only one attempt to pull a verdict. With two peers, each of these seeds took 1.6 s.
func TestCrashInEverySlotActsInTimeWithOneRepairAttempt(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "recovery/crash-every-slot")
	source.Link.DelayMs = new(54.0)
	for _, source.Seed = range []int64{8, 9, 11, 13, 20} {
		result := runSimulation(t, source, sim.Options{DropDatagram: newVerdictLoss(source.Controllers)})
		result.checkLatency("action_ms.max", result.ActionMs.Max, 1501*time.Millisecond)
	}
}
