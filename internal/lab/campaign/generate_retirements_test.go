package campaign

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A change that adds a site as an acceptor must be abandoned unless that site runs.
func TestNoAddedAcceptorIsKilledBeforeItsChange(t *testing.T) {
	for seed, maxControllers := range map[int64]int{18191: 40, 9604402: DefaultMaxControllers} {
		generated := generateScenario(seed, maxControllers, false)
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

// A change is refused while more than max_faults acceptors of its new committee are down or no members yet.
func TestPermanentKillLeavesEnoughAcceptorsForEachChange(t *testing.T) {
	for _, seed := range []int64{86002198, 87000385} {
		generated := generateScenario(seed, 16, false)
		var killedIDs []int
		for _, fault := range generated.Faults {
			if fault.Action == scenario.ActionKill && fault.DurationMs == nil && fault.AtSlot < lastFaultSlot {
				killedIDs = append(killedIDs, fault.Target.IDs...)
			}
		}
		for index, change := range generated.PlanChanges() {
			absentIDs := slices.DeleteFunc(slices.Clone(change.Cluster.Committee), func(id model.NodeID) bool {
				return !slices.Contains(change.Added, id) && !slices.Contains(killedIDs, int(id))
			})
			if len(absentIDs) > change.Cluster.MaxFaults {
				t.Errorf("seed=%d change=%d: acceptors %v are added or killed, expected at most max_faults=%d", seed, index, absentIDs, change.Cluster.MaxFaults)
			}
		}
	}
}
