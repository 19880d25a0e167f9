package collection_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/hubs"
)

// newHubFixture returns the configured hub with rank of a cell, and the cell.
func newHubFixture(rank int) (*fixture, model.Cell) {
	cluster := model.NewCluster(240, 2, 4)
	for id := range cluster.GetSize() {
		link := model.GetReferenceLink()
		link.IsEdge, link.BudgetPerSlot = id%2 == 1, 512
		cluster.Links = append(cluster.Links, link)
	}
	cluster.Cells = hubs.AssignCells(&cluster)
	f := newFixtureWithTopology(
		overlay.NewTopology(cluster),
		func(*overlay.Topology) model.NodeID { return cluster.Cells[0].Hubs[rank] },
	)
	f.Decide(next-2, 500)
	f.Decide(next-1, 500)
	return f, cluster.Cells[0]
}

func TestHubForwardsEachRaiseThatAClockOffsetHasDelayed(t *testing.T) {
	f, cell := newHubFixture(0)
	deadline := next.GetStart() + f.layout.GetPosition(f.ID).OfferDeadline
	const raiseCount = 3
	for index := range raiseCount {
		f.RunUntil(deadline+time.Duration(index)*timeconst.SkewAllowance/raiseCount, f)
		f.receiveOffer(cell.Edges[index], uint32(index+1), wire.ToRelay)
	}
	offers := f.takeOffers(deadline + timeconst.SkewAllowance + time.Microsecond).Messages
	if len(offers) == 0 || offers[len(offers)-1].Content.GetHighest().Kilowatts != raiseCount {
		t.Errorf("offers=%+v, expected %d kW in the last", offers, raiseCount)
	}
}

func TestStandbyHubSendsOneMergedOfferToAnotherCollector(t *testing.T) {
	f, cell := newHubFixture(1)
	f.RunUntil(next.GetStart()+time.Millisecond, f)
	for index, edge := range cell.Edges[1:] {
		f.receiveOffer(edge, uint32(index+1), wire.ToRelay)
	}
	sent := f.takeOffers(next.GetStart() + f.layout.Timing.Collect)
	if len(sent.Messages) != 1 || int(sent.Messages[0].Content.GetHighest().Kilowatts) != len(cell.Edges)-1 {
		t.Fatalf("offers=%+v, expected one with %d kW", sent.Messages, len(cell.Edges)-1)
	}
	primary := f.Schedule.GetCollector(next, f.layout, f.layout.GetPosition(cell.Hubs[0]).Group)
	if sent.Messages[0].Target != wire.ToHead || sent.To[0] == primary {
		t.Errorf(
			"target=%d receiver=%d, expected a collector other than the active hub's, %d",
			sent.Messages[0].Target,
			sent.To[0],
			primary,
		)
	}
}
