package broadcast_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func TestEachSurvivorGetsACopyOfASecondVerdictThatCountsOutItsUsualSender(t *testing.T) {
	topology, second := componenttest.NewTopology(), newVerdict(slot)
	second.Certificate.Toggles = roster.Set{20, 75, 130}
	survivors := roster.NewSet(topology.Cluster.ListMembers()).Toggle(second.Certificate.Toggles)
	hasCopy := map[model.NodeID]bool{}
	for _, id := range survivors {
		f := newFixture(func(*overlay.Topology) model.NodeID { return id })
		f.HandleVerdict(0, newVerdict(0))
		f.HandleVerdict(0, second)
		for _, receiver := range componenttest.TakeSent[*wire.Verdict](f.Fixture).To {
			hasCopy[receiver] = hasCopy[receiver] || f.layout.GetPosition(receiver).Parent != f.layout.GetIndex(id)
		}
	}
	for _, id := range survivors {
		if !hasCopy[id] {
			t.Errorf("controller=%d got no copy, expected one from a survivor other than its parent", id)
		}
	}
}
