package broadcast_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

func TestFewPullsOfALateDecisionCrossANarrowTrunk(t *testing.T) {
	topology := componenttest.NewTrunkTopology()
	remoteCountsByZone := map[int]int{}
	for _, id := range topology.Cluster.ListMembers() {
		f := newFixtureIn(topology, id)
		peers := f.takePulls(f.getDueTime(slot), wire.ItemDecision).To
		if len(peers) == 0 {
			t.Errorf("id=%d: no pull at the due time, expected at least one", id)
		}
		for _, peer := range peers {
			if !topology.Cluster.AreInSameZone(id, peer) {
				remoteCountsByZone[topology.Cluster.Zones[id]]++
			}
		}
	}
	for zone := range 6 {
		if remoteCount := remoteCountsByZone[zone]; remoteCount < 1 || remoteCount > 12 {
			t.Errorf("zone=%d: remoteCount=%d for 50 controllers, expected 1 to 12", zone, remoteCount)
		}
	}
}
