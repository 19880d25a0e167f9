package campaign

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

// A change that adds a site as an acceptor must be abandoned unless that site runs.
func TestNoAddedAcceptorIsKilledBeforeItsChange(t *testing.T) {
	for seed, maxControllers := range map[int64]int{18191: 40, 9604402: DefaultMaxControllers} {
		generated := GenerateScenario(seed, maxControllers)
		for _, change := range generated.PlanChanges() {
			for _, id := range change.Added {
				isKilled := slices.ContainsFunc(generated.Faults, func(fault scenario.Fault) bool {
					return fault.Action == scenario.ActionKill && fault.DurationMs == nil && fault.AtSlot < lastFaultSlot && slices.Contains(fault.Target.IDs, int(id))
				})
				if isKilled && slices.Contains(change.Cluster.Committee, id) {
					t.Errorf("seed=%d: controller=%d is added as an acceptor, and is killed permanently", seed, id)
				}
			}
		}
	}
}
