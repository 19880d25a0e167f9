package acceptance_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Two writers that are each other's replicas can use their whole allowance on each other. After a crash, their quorums need the third replica.
func TestContinuousWritesAreConfirmedAfterAReplicaCrashes(t *testing.T) {
	t.Parallel()
	const firstCheckedSlot, lastCheckedSlot, confirmationTimeout = 70, 160, 2 * time.Second
	for seed := 1; seed <= 4; seed++ {
		result := runSimulationWithEvents(t, parseScenario(t, `controllers: 4
max_faults: 1
zones: 1
slots: 180
seed: %d
link: {rate_kbit_s: 512, delay_ms: 1, jitter_ms: 0, loss_percent: 0, budget_per_slot: 512}
proposals: {pattern: stages, per_slot: 3, min_kw: 0, max_kw: 1000000, stage_count: 5, mean_hold_slots: 1}
faults: [{at_slot: 60, action: kill, target: {ids: [0]}}]
simulator: {clock_offset_ms: 0, fsync_ms: 1}`, seed), sim.Options{})
		writerIDs := map[model.NodeID]bool{}
		for _, traced := range result.events {
			if traced.Event.Kind == model.EventWritesConfirmed && traced.Controller != 0 {
				writerIDs[traced.Controller] = true
			}
		}
		if len(writerIDs) < 2 {
			t.Fatalf("seed=%d: %d surviving controllers confirmed a write, expected at least 2", seed, len(writerIDs))
		}
		for id := range writerIDs {
			for slot := model.Slot(firstCheckedSlot); slot <= lastCheckedSlot; slot += model.GetSlot(confirmationTimeout) {
				result.checkEventWithin("confirmation", model.EventWritesConfirmed, id, slot.GetStart(), confirmationTimeout)
			}
		}
	}
}
