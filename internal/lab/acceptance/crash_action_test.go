package acceptance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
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

func TestKnownIssueCrashEverySlotActsLate(t *testing.T) {
	t.Parallel()
	const seedCount, actionLimitMs = 21, 1501
	source, isLate := loadScenario(t, "recovery/crash-every-slot"), false
	source.Link.DelayMs = new(54.0)
	for source.Seed = seedCount - 1; source.Seed >= 0 && !isLate; source.Seed-- {
		result := runSimulation(t, source, sim.Options{DropDatagram: newVerdictLoss(source.Controllers)})
		isLate = result.ActionMs.Max > actionLimitMs
	}
	testutil.ExpectFailure(t, "T7", "an action takes over 1,500 ms", isLate, true, false)
}
