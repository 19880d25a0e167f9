package health_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// newTrunkMeter returns a meter behind a narrow trunk, and two peers each of its own zone and of others.
func newTrunkMeter() (f *meterFixture, localPeers, remotePeers []model.NodeID) {
	f = newMeterIn(componenttest.NewTrunkTopology())
	cluster := &f.Topology.Cluster
	isLocal := func(id model.NodeID) bool { return cluster.AreInSameZone(f.ID, id) }
	localPeers = slices.DeleteFunc(cluster.ListMembers(), func(id model.NodeID) bool { return id == f.ID || !isLocal(id) })
	return f, localPeers[:2], slices.DeleteFunc(cluster.ListMembers(), isLocal)[:2]
}

func TestMeterIgnoresAQueueOnANarrowTrunkThatDrains(t *testing.T) {
	f, _, remotePeers := newTrunkMeter()
	for burstIndex := range 8 {
		if f.exchange(12, cellularDelay, cellularDelay, remotePeers...); f.GetSlowdown() != (roster.Slowdown{}) {
			t.Fatalf("burstIndex=%d: slowdown=%+v after a queue of 1.5 s, expected none", burstIndex, f.GetSlowdown())
		}
		f.exchange(1, referenceDelay, referenceDelay, remotePeers...)
	}
}

func TestMeterFindsALastingDelayAcrossANarrowTrunkAndItsRecovery(t *testing.T) {
	f, _, remotePeers := newTrunkMeter()
	if f.exchange(20, cellularDelay, cellularDelay, remotePeers...); f.GetSlowdown().Delay == 0 {
		t.Error("no slowdown after a delay of 2.5 s, expected one")
	}
	if f.exchange(4, referenceDelay, referenceDelay, remotePeers...); f.GetSlowdown() != (roster.Slowdown{}) {
		t.Errorf("slowdown=%+v after the recovery, expected none", f.GetSlowdown())
	}
}

func TestMeterBehindANarrowTrunkFindsADelayWithinItsZoneAtOnce(t *testing.T) {
	f, localPeers, _ := newTrunkMeter()
	if f.exchange(2, cellularDelay, cellularDelay, localPeers...); f.GetSlowdown().Delay == 0 {
		t.Error("no slowdown after two late round trips, expected one")
	}
}
