package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// undeclaredDelayScenario takes the slot count, the seed, the target and the delay in milliseconds.
const undeclaredDelayScenario = `controllers: 9
max_faults: 2
slots: %d
seed: %d
proposals: {pattern: stages, per_slot: 2, stage_count: 4, mean_hold_slots: 10}
faults: [{at_slot: 10, action: link_change, target: {%s}, link: {delay_ms: %d}}]
simulator: {recovery_slots: 40}`

// The runs outlast the frames from before the delay. The recovery audit also requires a complete history at each controller.
func TestClocksStayVerifiedBehindAnUndeclaredDelay(t *testing.T) {
	t.Parallel()
	const slotCount, seedCount = 480, 3
	for target, delayMs := range map[string]int{"all: true": 250, "ids: [8]": 200} {
		for seed := 1; seed <= seedCount; seed++ {
			t.Run(fmt.Sprintf("%s/seed=%d", target, seed), func(t *testing.T) {
				t.Parallel()
				delayed := parseScenario(t, undeclaredDelayScenario, slotCount, seed, target, delayMs)
				result := runSimulationWithStatuses(t, delayed, sim.Options{})
				result.checkStatuses(0, slotCount, "a verified clock", func(status *model.Status) bool { return status.ClockVerified })
			})
		}
	}
}

// The recovery audit requires valid outputs, and that a new request is shed. The runs outlast the frames from before the delay.
func TestClusterStaysArmedOnASatelliteFallback(t *testing.T) {
	t.Parallel()
	const slotCount, settledSlot, seedCount = 480, 120, 3
	for _, delayMs := range []int{300, 400} {
		for seed := 1; seed <= seedCount; seed++ {
			t.Run(fmt.Sprintf("delay_ms=%d/seed=%d", delayMs, seed), func(t *testing.T) {
				t.Parallel()
				delayed := parseScenario(t, undeclaredDelayScenario, slotCount, seed, "all: true", delayMs)
				result := runSimulationWithStatuses(t, delayed, sim.Options{})
				result.checkStatuses(settledSlot, slotCount, "an armed output", func(status *model.Status) bool { return status.Output.Armed })
			})
		}
	}
}
