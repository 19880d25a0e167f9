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
func TestRelistingStrandsACopyOnlyIfTheSiteCanHaveClosedAFeeder(t *testing.T) {
	off, stranded := []int64{8000, 0}, []int64{0, 8000}
	for name, test := range map[string]struct {
		absentOffset, absentSlotCount, listedSlotCount int
		expected                                       []int64
	}{
		"inside the window":                     {0, 20, 1, off},
		"outside the window":                    {1, 20, 1, stranded},
		"outside, briefly after the start":      {1, 1, 1, off},
		"outside, for 3 s from after the start": {1, 1, 12, stranded},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(witnesses[0])
			f.runSlot(1)
			f.HandleWitness(feederSite, &wire.Witness{
				Site: feederSite, Version: uint64(f.Slot-1) * 256, Report: allocation.Report{OffKilowatts: 8000}, OffPoints: model.PointSet{0, 100},
			})
			decision := allocation.Decision{OutputKilowatts: 8000, State: allocation.State{Window: allocation.Window{Count: 1}, ExpectedKilowatts: 8000}}
			runRosterSlots := func(slotCount int, unlisted roster.Set) []int64 {
				f.members = f.NewRoster(f.Slot-1, 2, roster.Roster{Unlisted: unlisted})
				for range slotCount {
					f.runDecision(decision)
				}
				stored := f.GetCopies().Copies[0]
				return []int64{stored.OffKilowatts, stored.StrandedKilowatts}
			}
			runRosterSlots(1, roster.Set{feederSite})
			decision.Offset = test.absentOffset
			testutil.RequireEqual(t, "off and stranded kW during the absence", runRosterSlots(test.absentSlotCount, roster.Set{feederSite}), off)
			runRosterSlots(test.listedSlotCount, nil)
			testutil.RequireEqual(t, "off and stranded kW after the relisting", runRosterSlots(20, roster.Set{feederSite}), test.expected)
		})
	}
}
