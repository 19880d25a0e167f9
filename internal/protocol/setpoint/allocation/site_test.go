package allocation

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const (
	commandNone  = model.FeederCommandNone
	commandOpen  = model.FeederCommandOpen
	commandClose = model.FeederCommandClose
)

// Decisions whose windows exclude or include the feeder of siteFixture.
var (
	released = Decision{}
	outside  = Decision{OutputKilowatts: 1000, State: State{Window: Window{Count: 1}, ExpectedKilowatts: 1000}}
	inside   = Decision{OutputKilowatts: 9000, State: State{Window: Window{Count: 2}, ExpectedKilowatts: 9000}}
	full     = Decision{OutputKilowatts: 9000, State: State{Window: Window{Count: 3}, ExpectedKilowatts: 2000}}
)

// siteFixture is a site with one feeder of 8,000 kW, which is in the second of three classes.
type siteFixture struct {
	*Site
	t           *testing.T
	now         time.Duration
	loadPercent uint8
}

func newSiteWithOrder(order *MeritOrder, id model.NodeID, open ...model.OpenFeeder) *Site {
	site := NewSite(id, open...)
	site.AdoptOrder(order, model.DefaultBreakerTimeout)
	return site
}

func newSiteFixture(t *testing.T) *siteFixture {
	return &siteFixture{t: t, Site: newSiteWithOrder(NewMeritOrder(model.FeederTable{
		{Site: 0, Priority: 2, NominalKilowatts: 8000}, {Site: 1, Priority: 1, NominalKilowatts: 1000},
		{Site: 2, Priority: 3, NominalKilowatts: 1000},
	}), 0)}
}

func newRunningSiteFixture(t *testing.T) *siteFixture {
	f := newSiteFixture(t)
	f.requireSlot(released, commandClose, Report{})
	f.now += ReturnDelay
	f.sendReading(7000, model.BreakerClosed)
	return f
}

func newSheddingSiteFixture(t *testing.T) *siteFixture {
	f := newRunningSiteFixture(t)
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 7000})
	return f
}

func (f *siteFixture) sendReading(kilowatts int32, breaker model.BreakerPosition) {
	reading := model.FeederReading{Kilowatts: kilowatts, HasKilowatts: true, Breaker: breaker}
	testutil.RequireNoError(f.t, f.RecordReading(f.now, 0, reading))
}

// requireSlot plans and applies decision as the next slot. It ignores the available and the skipped load.
func (f *siteFixture) requireSlot(decision Decision, expectedCommand model.FeederCommand, expected Report) {
	f.t.Helper()
	decision.Slot, decision.LoadPercent = f.plannedSlot+1, f.loadPercent
	report := f.PlanSlot(f.now, decision).OmitSurvey()
	report.SkippedKilowatts = 0
	f.now += model.SlotDuration
	f.ApplySlot(f.now, decision)
	testutil.RequireEqual(f.t, "report", report, expected)
	testutil.RequireEqual(f.t, "command", f.AppendStatuses(nil, f.now)[0].Command, expectedCommand)
}

func TestEntryLatchesTheClampedReading(t *testing.T) {
	f := newRunningSiteFixture(t)
	f.sendReading(1_000_000, model.BreakerClosed)
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 12_000})
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 12_000})
	testutil.RequireEqual(t, "available kW", f.report.AvailableKilowatts, 12_000)
	f.requireSlot(outside, commandClose, Report{StrandedKilowatts: 12_000})
	f.now += model.DefaultBreakerTimeout
	f.sendReading(6000, model.BreakerClosed)
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 6000})
}

func TestStaleReadingCountsAsNone(t *testing.T) {
	f := newRunningSiteFixture(t)
	f.sendReading(-500, model.BreakerOpen)
	f.now, f.loadPercent = f.now+ReadingTimeout, 60
	testutil.RequireEqual(t, "reading", f.AppendStatuses(nil, f.now)[0].Reading, model.FeederReading{})
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 4800})
	testutil.RequireEqual(t, "metered kW", f.report.MeteredKilowatts, 0)
	f.now += model.DefaultBreakerTimeout
	f.requireSlot(inside, commandOpen, Report{StrandedKilowatts: 4800})
}

func TestSilenceNeverClosesABreaker(t *testing.T) {
	f := newSheddingSiteFixture(t)
	f.now += time.Hour
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 7000})
}

func TestFeederWithoutLoadIsSkippedUntilItLeaves(t *testing.T) {
	for breaker, kilowatts := range map[model.BreakerPosition]int32{model.BreakerClosed: -500, model.BreakerOpen: 20} {
		f := newRunningSiteFixture(t)
		f.sendReading(kilowatts, breaker)
		f.requireSlot(inside, commandClose, Report{})
		f.sendReading(5000, model.BreakerClosed)
		f.requireSlot(inside, commandClose, Report{})
		f.requireSlot(outside, commandClose, Report{})
		f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 5000})
	}
}

func TestBreakerCountsOnlyWhileItIsOpen(t *testing.T) {
	f := newRunningSiteFixture(t)
	for range 5 {
		f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	}
	f.requireSlot(inside, commandOpen, Report{})
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 7000})
	f.sendReading(7100, model.BreakerClosed)
	f.requireSlot(inside, commandOpen, Report{})
}

func TestInhibitMovesNoBreaker(t *testing.T) {
	for _, inhibits := range []model.FeederInhibits{{IsSiteInhibited: true}, {Points: []uint8{0}}} {
		f := newSheddingSiteFixture(t)
		f.SetInhibits(inhibits)
		f.requireSlot(inside, commandNone, Report{OffKilowatts: 7000})
		f.requireSlot(released, commandNone, Report{StrandedKilowatts: 7000})
		f.sendReading(7000, model.BreakerClosed)
		f.requireSlot(inside, commandNone, Report{})
		testutil.RequireEqual(t, "available kW", f.report.AvailableKilowatts, 0)
		f.SetInhibits(model.FeederInhibits{})
		f.requireSlot(inside, commandNone, Report{})
		f.requireSlot(outside, commandClose, Report{})
		f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	}
}

func TestReturningSiteDelaysClosingUnlessReleased(t *testing.T) {
	for decision, delayedSlotCount := range map[Decision]int{outside: 11, released: 0} {
		f := newSheddingSiteFixture(t)
		f.MarkAbsent()
		for range delayedSlotCount {
			f.requireSlot(decision, commandOpen, Report{StrandedKilowatts: 7000})
		}
		f.requireSlot(decision, commandClose, Report{StrandedKilowatts: 7000})
	}
}

func TestReplacedFeederOpensOnlyInAFullWindow(t *testing.T) {
	f := newRunningSiteFixture(t)
	f.MarkAbsent()
	f.requireSlot(inside, commandClose, Report{})
	f.requireSlot(full, commandOpen, Report{PendingKilowatts: 7000})
}

func (f *siteFixture) restartSite() {
	f.Site = newSiteWithOrder(f.order, 0, f.AppendOpenFeeders(nil)...)
}

func TestRestartDuringAnEventClosesNoBreakerInTheWindow(t *testing.T) {
	f := newSheddingSiteFixture(t)
	f.restartSite()
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 7000})
	f.now += time.Minute
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 7000})
}

func TestRestartCountsNoBreakerThatOthersHaveOpened(t *testing.T) {
	f := newSiteFixture(t)
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(inside, commandNone, Report{})
	f.requireSlot(full, commandNone, Report{})
}

func TestRestartKeepsAStrandedFeederEvenIfItIsNowExempt(t *testing.T) {
	f := newSheddingSiteFixture(t)
	f.order = NewMeritOrder(model.FeederTable{{Site: 0}, {Site: 1, Priority: 1, NominalKilowatts: 1000}})
	f.restartSite()
	f.requireSlot(released, commandClose, Report{StrandedKilowatts: 7000})
	f.sendReading(7000, model.BreakerClosed)
	f.requireSlot(released, commandNone, Report{})
}

func TestDecisionFromBeforeAnAbsenceIsNotApplied(t *testing.T) {
	f, decision := newRunningSiteFixture(t), inside
	decision.Slot = f.plannedSlot + 1
	f.PlanSlot(f.now, decision)
	f.MarkAbsent()
	f.ApplySlot(f.now, decision)
	testutil.RequireEqual(t, "command", f.AppendStatuses(nil, f.now)[0].Command, commandClose)
}

func TestBreakerThatACrewHasClosedIsNotRetried(t *testing.T) {
	f := newSheddingSiteFixture(t)
	f.SetInhibits(model.FeederInhibits{IsSiteInhibited: true})
	f.sendReading(7000, model.BreakerClosed)
	f.SetInhibits(model.FeederInhibits{})
	f.requireSlot(full, commandNone, Report{})
}
