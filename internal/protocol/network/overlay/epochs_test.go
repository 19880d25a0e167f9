package overlay

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestControllersOfOtherEpochsHaveNoPositionAndNoBudget(t *testing.T) {
	cluster := model.NewCluster(30, 2, 3)
	cluster.Removed = []model.NodeID{29}
	topology := NewTopology(cluster)
	roles := topology.GetRoles(5, topology.Initial)
	for _, id := range []model.NodeID{29, 30} {
		if spare := roles.GetSpareBudget(id, roles); spare != 0 || roles.Source.HasPosition(id) || !roles.Source.GetPosition(id).IsLeaf() || topology.IsAcceptor(id) {
			t.Errorf("controller=%d has spare_budget=%d, expected none, and no position and no role", id, spare)
		}
	}
}

func TestDutiesOfTheFirstSlotAfterALargeRemovalIncludeEveryHead(t *testing.T) {
	large, small := NewTopology(model.NewCluster(1000, 2, 3)), NewTopology(model.NewCluster(30, 2, 3))
	roles := large.GetRoles(5, large.Initial)
	duties := roles.ListDuties(small.GetLayout(5, small.Initial), small.GetRoles(6, small.Initial))
	for _, id := range roles.Heads {
		if !slices.ContainsFunc(duties, func(duty model.Duty) bool { return duty.ID == id && duty.Role == model.RoleRelay }) {
			t.Errorf("head=%d has no duty, expected that of a relay", id)
		}
	}
}
