package actuation_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestSuspendedStateNeverChangesTheOutput(t *testing.T) {
	for kilowatts, expected := range map[uint32]uint32{50: 100, 100: 100, 200: 100} {
		f := newFixture(t)
		decide := componenttest.NewDecide(slot+20, kilowatts, f.NewRoster(slot+19, 1, roster.Roster{}))
		base := shedding.Base{Slot: slot + 19, Value: decide.Value}
		decide.Value.Proposal, decide.Value.Output = shedding.Decide(&f.Decisions.Topology.Cluster, slot+20, base, shedding.Offer{}, &shedding.Evidence{})
		f.Learn(decide)
		f.certifySlot(slot+20, slot+21)
		f.checkOutput(slot+21, expected, kilowatts == expected)
		testutil.RequireEqual(t, "IsWithholding", f.subject.IsWithholding(), kilowatts != expected)
	}
}

func TestRiseThatIsMarkedLongAfterItWasDueIsNotApplied(t *testing.T) {
	f := newFixture(t)
	f.decideSlot(slot+1, 200, 1)
	f.certifySlot(slot+1, slot+21)
	f.checkOutput(slot+21, 100, false)
}
