package broadcast_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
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

func TestFirstPullBehindANarrowTrunkStaysInTimeAfterTwoLateSlots(t *testing.T) {
	const usualOffset, lateOffset = 70 * time.Millisecond, 200 * time.Millisecond
	topology := componenttest.NewTrunkTopology()
	for _, test := range []struct {
		id           model.NodeID
		latestOffset time.Duration
	}{
		// A repair takes about 20 ms, and a relay's children need as much again.
		{componenttest.FindLeaf(topology), 130 * time.Millisecond},
		{componenttest.FindRelay(topology), 110 * time.Millisecond},
	} {
		f, current := newFixtureIn(topology, test.id), slot
		for _, offset := range []time.Duration{usualOffset, usualOffset, usualOffset, usualOffset, lateOffset, lateOffset} {
			f.takePulls(current.GetStart()+offset, wire.ItemDecision)
			f.Forward(f.Schedule.GetRoles(current).Heads[0], f.Decide(current, 100))
			current++
		}
		if pulls := f.takePulls(current.GetStart()+usualOffset, wire.ItemDecision); len(pulls.To) > 0 {
			t.Errorf("id=%d: peers=%v by the usual offset %v, expected no pull", test.id, pulls.To, usualOffset)
		}
		if pulls := f.takePulls(current.GetStart()+test.latestOffset, wire.ItemDecision); len(pulls.To) == 0 {
			t.Errorf("id=%d: no pull by offset=%v, expected at least one", test.id, test.latestOffset)
		}
	}
}
