package shedding

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A removed controller's cap is 0, but even 0 kW would replace the last setpoint.
func TestZeroProposalOfANonMemberRestoresNoLoad(t *testing.T) {
	cluster := model.NewCluster(8, 1, 2)
	cluster.Removed = []model.NodeID{7}
	base := Base{Slot: 100, Value: model.Value{Output: model.OutputState{Present: true, Kilowatts: 700}}}
	for _, id := range []model.NodeID{7, 8} {
		if setpoint, output := Decide(&cluster, 101, base, NewOffer(model.Proposal{Proposer: id, Present: true}), &Evidence{MarkedSlot: 100}); setpoint.Present || output.Kilowatts != 700 {
			t.Errorf("controller=%d: setpoint=%+v output=%d, expected a refused slot that keeps 700 kW", id, setpoint, output.Kilowatts)
		}
	}
}

func TestRemovedControllersDoNotReduceTheSpares(t *testing.T) {
	cluster, spareCount := model.NewCluster(2000, 30, 20), 0
	for id := range model.NodeID(1500) {
		cluster.Removed = append(cluster.Removed, id)
	}
	for _, id := range cluster.ListMembers() {
		if getSpareBit(&cluster, 100, id)&(1<<(1+newSpareMargin)-1) != 0 {
			spareCount++
		}
	}
	if expected := spareOversampling*(1+spareMargin) - 1; spareCount < expected {
		t.Errorf("%d members are spares, expected at least %d", spareCount, expected)
	}
}
