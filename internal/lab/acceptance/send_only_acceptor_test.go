package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// Controller 2 learns no roster, so its reports count the rounds of the declared links, which are several times shorter than the real ones.
func TestAcceptorThatReceivesNothingEndsNoRound(t *testing.T) {
	t.Parallel()
	const settledSlot, slotCount = 120, 160
	for seed := 1; seed <= 3; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			result := runSimulationWithStatuses(t, parseScenario(t, `controllers: 3
max_faults: 1
slots: %d
seed: %d
link: {rate_kbit_s: 10000, delay_ms: 1, jitter_ms: 0, loss_percent: 0}
proposals: {pattern: single, slot_count: 8}
faults: [{at_slot: 10, action: isolate, direction: in, target: {ids: [2]}}, {at_slot: 20, action: link_change, target: {ids: [1]}, link: {delay_ms: 60}}]`, slotCount, seed), sim.Options{})
			for index := settledSlot; index < slotCount; index++ {
				if status := result.statuses[0][index]; !status.Output.Valid {
					t.Fatalf("slot_index=%d reason=%q, expected a valid output at controller 0", index, status.Reason)
				}
			}
		})
	}
}
