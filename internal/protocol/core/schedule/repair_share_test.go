package schedule_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

func TestPullsOfAllControllersFitEveryBudget(t *testing.T) {
	const pullsPerController = 4
	topology := componenttest.NewCellularTopology()
	layout := componenttest.GetLayout(topology)
	f := componenttest.New(topology, componenttest.FindIdle(topology, func(position *overlay.Position) bool { return position.IsSlow }))
	f.Decide(f.Slot-1, 100)
	pullCounts := map[model.NodeID]int{}
	for range pullsPerController * topology.Cluster.CountMembers() {
		pullCounts[f.Schedule.ChooseRepairPeer(func(peer model.NodeID) bool { return layout.GetPosition(peer).IsLeaf() })]++
	}
	for peer, pullCount := range pullCounts {
		if limit := topology.Cluster.GetLink(peer).BudgetPerSlot / 2; pullCount > limit {
			t.Errorf("peer=%d gets %d pulls, expected at most %d, half of its budget", peer, pullCount, limit)
		}
	}
}
