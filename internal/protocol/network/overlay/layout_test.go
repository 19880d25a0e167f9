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

// An unlisted controller has no recorded slowdown, so its link looks better than those of the running ones.
func TestUnlistedControllersAreNoRelaysAmongSlowLinks(t *testing.T) {
	const size = 93
	for fastCount := range model.NodeID(16) {
		topology := overlay.NewTopology(model.NewCluster(size, 27, 9))
		members := &roster.Roster{ID: roster.Name{Anchor: slot, ActionDelay: 1, Lookback: 1}.GetID(), Unlisted: roster.Set{17, 35, 56, 70}}
		for id := fastCount; id < size; id++ {
			if members.Lists(id) {
				slowdown := roster.Slowdown{Delay: uint16(id), Serialization: 61}
				members.Conditions = append(members.Conditions, roster.Entry{ID: id, Condition: roster.Condition{Slowdown: slowdown}})
			}
		}
		layout := topology.GetLayout(slot, members)
		for _, id := range members.Unlisted {
			if children := layout.GetPosition(id).Children; len(children) > 0 {
				t.Errorf("fastCount=%d: controller=%d has children=%v, expected none", fastCount, id, children)
			}
		}
	}
}
