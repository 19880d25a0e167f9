package health_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/liveness/health"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func TestLinkIsLossyAtManyTimesTheDeclaredLoss(t *testing.T) {
	for lossPeriod, expected := range map[int]bool{50: true, 500: false} {
		f := componenttest.New(componenttest.NewTopology(), 100)
		meter := health.NewLossMeter(f.Context, f.Schedule)
		for index := range 2000 {
			anchor := slot + model.Slot(index)
			f.SetTime(anchor.GetStart())
			meter.StartSlot()
			f.Decide(anchor, 0)
			if layout := f.Schedule.GetLayout(anchor); index%lossPeriod != 0 {
				meter.ObserveSender(f.Schedule.GetOccupant(anchor, layout, layout.GetPosition(f.ID).Parent), anchor)
			}
			f.Decisions.Mark(&wire.Certificate{Anchor: anchor, Levels: knowledge.Levels{1}}, nil, (anchor + 1).GetStart())
		}
		if meter.IsLossy() != expected {
			t.Errorf("lossPeriod=%d: isLossy=%t, expected %t", lossPeriod, meter.IsLossy(), expected)
		}
	}
}

func TestRelayIsLossyIfItKeepsMissingSeveralChildrenThatAreUp(t *testing.T) {
	for _, test := range []struct {
		silentCount       int
		roundCount        model.Slot
		areDown, expected bool
	}{{3, 3, false, true}, {3, 2, false, false}, {1, 8, false, false}, {3, 8, true, false}} {
		topology := componenttest.NewTopology()
		f := componenttest.New(topology, componenttest.FindRelay(topology))
		meter, layout := health.NewLossMeter(f.Context, f.Schedule), topology.GetLayout(slot, topology.Initial)
		for anchor := slot; anchor < slot+test.roundCount+2; anchor++ {
			f.SetTime(anchor.GetStart())
			meter.StartSlot()
			f.Decide(anchor, 0)
			meter.ObserveSender(f.Schedule.GetOccupant(anchor, layout, layout.GetPosition(f.ID).Parent), anchor)
			var excluded []model.NodeID
			for rank, child := range layout.GetPosition(f.ID).Children {
				if rank >= test.silentCount || anchor >= slot+test.roundCount {
					meter.ObserveSender(layout.GetOccupant(child), anchor)
				} else if test.areDown {
					excluded = append(excluded, layout.GetOccupant(child))
				}
			}
			f.Decisions.Mark(&wire.Certificate{Anchor: anchor, Levels: knowledge.Levels{1}}, roster.NewSet(excluded), (anchor + 1).GetStart())
		}
		if meter.IsLossy() != test.expected {
			t.Errorf("%+v: isLossy=%t", test, meter.IsLossy())
		}
	}
}

func TestLossesUnderExhaustedBudgetsDoNotMakeALinkLossy(t *testing.T) {
	cluster := model.NewCluster(200, 6, 5)
	cluster.Link.BudgetPerSlot = 32
	topology := overlay.NewTopology(cluster)
	for addedDelay, expected := range map[model.Slot]bool{0: true, 4: false} {
		f := componenttest.New(topology, 100)
		meter, members := health.NewLossMeter(f.Context, f.Schedule), f.NewRoster(slot-50, topology.Initial.GetName().ActionDelay+addedDelay, roster.Roster{})
		f.Decisions.RememberRoster(members)
		for anchor := slot; anchor < slot+60; anchor++ {
			f.SetTime(anchor.GetStart())
			meter.StartSlot()
			f.Learn(componenttest.NewDecide(anchor, 0, members))
			f.Decisions.Mark(&wire.Certificate{Anchor: anchor, Levels: knowledge.Levels{1}}, nil, (anchor + 1).GetStart())
		}
		if meter.IsLossy() != expected {
			t.Errorf("addedDelay=%d: isLossy=%t, expected %t", addedDelay, meter.IsLossy(), expected)
		}
	}
}
