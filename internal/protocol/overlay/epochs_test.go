package overlay

import (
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
