package feeders_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/feeders"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func (f *fixture) getLastReport() allocation.Report {
	return f.GetReport(f.Decisions.FindDecided(f.Slot - 1)).OmitSurvey()
}

func TestSiteWithAnEmptyDiskStatesNoLoadBeforeItsWitnessesAnswer(t *testing.T) {
	f := newFixture(feederSite)
	f.Feeders = feeders.New(f.Context, f.Decisions.Table, feeders.Stored{Disk: model.DiskEmpty})
	f.dropsOwnCopyRequests = true
	sentCount := len(f.runSlot(1).Messages)
	testutil.RequireEqual(t, "IsUnknown before the timeout", f.getLastReport().IsUnknown, true)
	for range 10 {
		sentCount += len(f.runSlot(1).Messages)
	}
	report := f.getLastReport()
	testutil.RequireEqual(t, "IsUnknown and UnwitnessedCount after the timeout", []any{report.IsUnknown, report.UnwitnessedCount}, []any{false, int64(1)})
	testutil.RequireEqual(t, "reports that replace a witness's copy", sentCount, 0)

	for _, id := range witnesses {
		f.HandleWitness(id, &wire.Witness{
			Site: feederSite, IsOwnCopy: true, IsReply: true, Report: allocation.Report{OffKilowatts: 8000},
			OffPoints: model.PointSet{0, 100},
		})
	}
	testutil.RequireEqual(t, "first receiver of the report", f.runSlot(1).To, witnesses[:1])
	report = f.getLastReport()
	testutil.RequireEqual(t, "open kW and UnwitnessedCount", []int64{report.OffKilowatts + report.StrandedKilowatts, report.UnwitnessedCount}, []int64{8000, 0})
}

// The site's feeder enters and leaves the window while the witness gets no decision. The site then falls silent, and stays listed for listedSlotCount.
func TestWitnessThatHasMissedSlotsAwaitsItsPeersBeforeItStatesNoLoad(t *testing.T) {
	for _, listedSlotCount := range []int{1, 20} {
		f := newFixture(witnesses[0])
		f.runSlot(0)
		f.HandleWitness(feederSite, &wire.Witness{Site: feederSite, Version: 5})
		f.runAnsweredSlots(20, 0)
		f.SetTime((f.Slot + 20).GetStart())
		decision := allocation.Decision{OutputKilowatts: 8000, State: allocation.State{Window: allocation.Window{Offset: 1, Count: 1}, ExpectedKilowatts: 8000}}
		for range listedSlotCount {
			f.runDecision(decision)
		}
		f.members = f.NewRoster(f.Slot-1, 2, roster.Roster{Unlisted: roster.Set{feederSite}})
		f.runDecision(decision)
		testutil.RequireEqual(t, "IsUnknown", f.getLastReport().IsUnknown, true)
		for _, id := range witnesses[1:] {
			f.HandleWitness(id, &wire.Witness{Site: feederSite, Version: 6, IsReply: true, Report: allocation.Report{StrandedKilowatts: 8000}})
		}
		testutil.RequireEqual(t, "stranded kW", f.getLastReport().StrandedKilowatts, 8000)
	}
}

// N987: after a rewind, the stored version follows the current slot.
func TestRewoundWitnessKeepsItsCopyUntilTheNextReportOfTheSite(t *testing.T) {
	previous := newFixture(witnesses[0])
	previous.runSlot(1)
	futureSlot := previous.Slot + 14400
	previous.HandleWitness(feederSite, &wire.Witness{
		Site: feederSite, Version: uint64(futureSlot) * 256, Report: allocation.Report{StrandedKilowatts: 8000},
	})
	previous.runSlot(1)
	f := newFixture(witnesses[0])
	f.RestoreCopies(previous.GetCopies())
	f.runSlot(1)
	copies := f.GetCopies().Copies
	testutil.RequireEqual(t, "copy count", len(copies), 1)
	testutil.RequireEqual(t, "stranded kW", copies[0].StrandedKilowatts, 8000)
	f.HandleWitness(feederSite, &wire.Witness{Site: feederSite, Version: uint64(f.Slot) * 256, Report: allocation.Report{StrandedKilowatts: 5000}})
	f.runSlot(1)
	testutil.RequireEqual(t, "stranded kW after the next report", f.GetCopies().Copies[0].StrandedKilowatts, 5000)
}

// N1011: the first rosters after the full stop of an upgrade list a site that has failed before it.
func TestUpgradedWitnessStrandsTheFeederOfASiteThatHasNotReported(t *testing.T) {
	for hasReported, expected := range map[bool]int64{false: 8000, true: 0} {
		f := newFixture(witnesses[0])
		f.RestoreCopies(feeders.StoredCopies{IsUpgrade: true})
		f.runSlot(1)
		if hasReported {
			f.HandleWitness(feederSite, &wire.Witness{Site: feederSite, Version: uint64(f.Slot) * 256})
		}
		f.runSlot(0)
		f.members = f.NewRoster(f.Slot-1, 2, roster.Roster{Unlisted: roster.Set{feederSite}})
		f.runAnsweredSlots(20, 0)
		testutil.RequireEqual(t, "stranded kW", f.getLastReport().StrandedKilowatts, expected)
	}
}
