package actuation_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// markSuspendedSlot makes slot+20 due. A proposal of outputKilowatts precedes the outage, and the slot has one of demandKilowatts.
func (f *fixture) markSuspendedSlot(outputKilowatts, demandKilowatts uint32) {
	decide := componenttest.NewDecide(slot+20, outputKilowatts, f.NewRoster(slot+19, 1, roster.Roster{}))
	cluster, base := &f.Decisions.Topology.Cluster, shedding.Base{Slot: slot + 19}
	offer := shedding.NewOffer(model.Proposal{Kilowatts: outputKilowatts, Present: true})
	base.Value.Proposal, base.Value.Output = shedding.Decide(cluster, base.Slot, shedding.Base{}, offer, &shedding.Evidence{MarkedSlot: slot + 18})
	offer = shedding.NewOffer(model.Proposal{Kilowatts: demandKilowatts, Present: true})
	decide.Value.Proposal, decide.Value.Output = shedding.Decide(cluster, slot+20, base, offer, &shedding.Evidence{})
	f.Learn(decide)
	f.certifySlot(slot+20, slot+21)
}

// The controller shows 100 kW.
func TestSuspendedStateShedsAndRestoresOnlyWhatTheDemandAllows(t *testing.T) {
	for _, test := range []struct {
		outputKilowatts, demandKilowatts, expectedKilowatts uint32
		isValid                                             bool
	}{
		{50, 0, 50, true}, {50, 50, 50, true}, {50, 100, 100, false},
		{100, 50, 100, true}, {100, 100, 100, true}, {100, 200, 100, false},
		{200, 100, 100, false}, {200, 200, 200, true}, {200, 300, 200, false},
	} {
		f := newFixture(t)
		f.markSuspendedSlot(test.outputKilowatts, test.demandKilowatts)
		f.checkOutput(slot+21, test.expectedKilowatts, test.isValid)
		testutil.RequireEqual(t, "IsWithholding", f.subject.IsWithholding(), !test.isValid)
	}
}

func TestRestartedControllerIsNotArmedBelowTheDemand(t *testing.T) {
	for demandKilowatts, isArmed := range map[uint32]bool{200: true, 300: false} {
		f := newRestartedFixture(t, model.Actuation{Slot: slot, Kilowatts: 100})
		f.markSuspendedSlot(200, demandKilowatts)
		testutil.RequireEqual(t, "armed", f.readOutput(slot+21).Armed, isArmed)
	}
}

func TestRiseThatIsMarkedLongAfterItWasDueIsNotApplied(t *testing.T) {
	f := newFixture(t)
	f.decideSlot(slot+1, 200, 1)
	f.certifySlot(slot+1, slot+21)
	f.checkOutput(slot+21, 100, false)
}
