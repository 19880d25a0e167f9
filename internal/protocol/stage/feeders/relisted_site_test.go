package feeders_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// N1064: after a restart of the cluster, a roster can list a failed site again.
func TestRelistingStrandsACopyOnlyIfAnOffFeederIsOutsideTheWindow(t *testing.T) {
	for name, test := range map[string]struct {
		absentOffset int
		expected     []int64
	}{"inside": {0, []int64{8000, 0}}, "outside": {1, []int64{0, 8000}}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(witnesses[0])
			f.runSlot(1)
			f.HandleWitness(feederSite, &wire.Witness{
				Site: feederSite, Version: uint64(f.Slot-1) * 256, Report: allocation.Report{OffKilowatts: 8000}, OffPoints: model.PointSet{0, 100},
			})
			decision := allocation.Decision{OutputKilowatts: 8000, State: allocation.State{Window: allocation.Window{Count: 1}, ExpectedKilowatts: 8000}}
			runRosterSlot := func(unlisted roster.Set) []int64 {
				f.members = f.NewRoster(f.Slot-1, 2, roster.Roster{Unlisted: unlisted})
				f.runDecision(decision)
				stored := f.GetCopies().Copies[0]
				return []int64{stored.OffKilowatts, stored.StrandedKilowatts}
			}
			runRosterSlot(roster.Set{feederSite})
			decision.Offset = test.absentOffset
			testutil.RequireEqual(t, "off and stranded kW during the absence", runRosterSlot(roster.Set{feederSite}), []int64{8000, 0})
			runRosterSlot(nil)
			testutil.RequireEqual(t, "off and stranded kW after the relisting", runRosterSlot(roster.Set{feederSite}), test.expected)
		})
	}
}
