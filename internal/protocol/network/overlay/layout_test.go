package overlay_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func TestUnlistedControllersSendNoCopies(t *testing.T) {
	topology := overlay.NewTopology(model.NewCluster(1000, 30, 20))
	members := &roster.Roster{ID: roster.Name{Anchor: slot, ActionDelay: 1, Lookback: 1}.GetID()}
	for id := model.NodeID(0); id < 1000; id += 34 {
		members.Unlisted = append(members.Unlisted, id)
	}
	layout := topology.GetLayout(slot, members)
	for _, id := range members.Unlisted {
		if receivers := layout.GetPosition(id).Receivers; len(receivers) > 0 {
			t.Errorf("controller=%d has receivers=%v, expected none", id, receivers)
		}
	}
}

func TestHeadsKeepTheBudgetForAPostponementAndTwoVerdicts(t *testing.T) {
	topology := overlay.NewTopology(model.NewCluster(1000, 30, 20))
	layout := topology.GetLayout(slot, topology.Initial)
	for _, index := range layout.Heads {
		head, limit := layout.Positions[index], layout.Timing.Core.Budget*7/8
		if sendCount := len(head.Receivers) + 3*len(head.Children); sendCount > limit {
			t.Errorf("group=%d: the head sends %d datagrams, expected at most %d", head.Group, sendCount, limit)
		}
	}
}
