package allocation

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// nextOrder is inside for an order with another start slot.
var nextOrder = Decision{OutputKilowatts: 9000, State: State{Window: Window{Count: 2}, ExpectedKilowatts: 9000, StartSlot: 77}}

func (f *siteFixture) applySlot(decision Decision) {
	decision.Slot = f.plannedSlot + 1
	f.now += model.SlotDuration
	f.ApplySlot(f.now, decision)
}

func (f *siteFixture) requireState(expected model.FeederState) {
	f.t.Helper()
	testutil.RequireEqual(f.t, "state", f.AppendStatuses(nil, f.now)[0].State, expected)
}

// N1230, N1231.
func TestBreakerThatOpensDuringADipIsOff(t *testing.T) {
	f := newRunningSiteFixture(t)
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	f.requireSlot(outside, commandOpen, Report{StrandedKilowatts: 7000})
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 7000})
}

func TestSelectionWaitsForTheEndOfAClosing(t *testing.T) {
	f := newSheddingSiteFixture(t)
	f.requireSlot(outside, commandClose, Report{StrandedKilowatts: 7000})
	for range 2 {
		// The breaker can be travelling.
		f.sendReading(0, model.BreakerOpen)
		f.requireSlot(inside, commandClose, Report{PendingKilowatts: 7000})
	}
	f.requireState(model.FeederClosing)
	f.sendReading(3000, model.BreakerClosed)
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 3000})
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 3000})
}

// N766: the gateway reads a command to close, and then fails.
func TestSelectedFeederIsReplacedAtTheTimeoutOfItsClosing(t *testing.T) {
	f := newSheddingSiteFixture(t)
	f.requireSlot(outside, commandClose, Report{StrandedKilowatts: 7000})
	f.now += model.DefaultBreakerTimeout
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(inside, commandNone, Report{StrandedKilowatts: 7000})
	f.sendReading(7000, model.BreakerClosed)
	f.requireState(model.FeederSkipped)
}

// N1240.
func TestBreakerThatHasFailedToOpenIsCommandedInTheNextOrder(t *testing.T) {
	f := newRunningSiteFixture(t)
	for range 2 {
		f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
		f.now += model.DefaultBreakerTimeout
		f.requireSlot(inside, commandOpen, Report{})
		f.requireState(model.FeederUnconfirmed)
		f.requireSlot(released, commandClose, Report{})
		f.now += model.DefaultBreakerTimeout
	}
}

// N934: the gateway polls only after the end of a short order.
func TestFirstReadRestartsTheTimeoutOfAnOpening(t *testing.T) {
	f := newRunningSiteFixture(t)
	f.TrackCommandReads()
	f.applySlot(inside)
	for range 3 {
		f.applySlot(released)
	}
	f.readCommand()
	f.now += model.DefaultBreakerTimeout - 1
	f.requireState(model.FeederOpening)
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(released, commandClose, Report{StrandedKilowatts: 7000})
}

// G2 and BR4.
func TestFeederThatMissesTheEndOfItsOrderCountsOnlyWithACurrentPosition(t *testing.T) {
	for name, missEnd := range map[string]func(*siteFixture){
		"restart":        (*siteFixture).restartSite,
		"silent gateway": func(f *siteFixture) { f.now += maxReportPeriod },
	} {
		for position, expected := range map[model.BreakerPosition]model.FeederState{
			model.BreakerOpen: model.FeederOff, model.BreakerClosed: model.FeederSkipped,
		} {
			t.Run(name, func(t *testing.T) {
				f := newSheddingSiteFixture(t)
				missEnd(f)
				f.MarkAbsent()
				f.requireSlot(nextOrder, commandNone, Report{StrandedKilowatts: 7000})
				f.sendReading(0, position)
				f.requireState(expected)
			})
		}
	}
	f := newSheddingSiteFixture(t)
	f.MarkAbsent()
	f.requireSlot(nextOrder, commandOpen, Report{OffKilowatts: 7000})
	f.restartSite()
	f.requireSlot(nextOrder, commandNone, Report{OffKilowatts: 7000, UnverifiedKilowatts: 7000})
}

// G3.
func TestOpenPositionWithTheWholeLoadIsNotOff(t *testing.T) {
	f := newRunningSiteFixture(t)
	f.applySlot(inside)
	f.sendReading(7000, model.BreakerOpen)
	f.now += contradictionDelay - model.SlotDuration
	f.sendReading(7000, model.BreakerOpen)
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 7000})
	f.sendReading(7000, model.BreakerOpen)
	testutil.RequireNoError(t, f.RecordReading(f.now, 0, model.FeederReading{Breaker: model.BreakerOpen}))
	f.requireSlot(inside, commandOpen, Report{})
	f.requireState(model.FeederUnconfirmed)
	testutil.RequireEqual(t, "failed feeders", f.report.FailedCount, 1)
	f.sendReading(largeOffsetKilowatts, model.BreakerUnknown)
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 7000})
}

// G6 and N1045.
func TestSiteWithoutSlotsWithdrawsAnUnreadOpenUntilTheNextSlot(t *testing.T) {
	for next, expected := range map[Decision]model.FeederCommand{inside: commandOpen, released: commandClose} {
		f := newRunningSiteFixture(t)
		f.TrackCommandReads()
		f.SetBreakerTimeout(time.Minute)
		f.applySlot(inside)
		f.now += maxSelectionAge
		f.ExpireUnreadCommands(f.now, inside.OutputKilowatts)
		testutil.RequireEqual(t, "command without slots", f.feeders[0].command, commandNone)
		f.applySlot(next)
		testutil.RequireEqual(t, "command", f.feeders[0].command, expected)
	}
}

func TestFirstMeasurementReplacesAMuchHigherEstimate(t *testing.T) {
	f := newSiteFixture(t)
	f.applySlot(released)
	f.applySlot(inside)
	f.sendReading(1000, model.BreakerClosed)
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 1000})
}

func TestRestartRepeatsNoOpenForAFeederThatExports(t *testing.T) {
	f := newSiteFixture(t)
	f.applySlot(released)
	f.applySlot(inside)
	f.sendReading(-3000, model.BreakerClosed)
	f.sendReading(0, model.BreakerOpen)
	f.restartSite()
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(inside, commandNone, Report{})
	f.requireSlot(released, commandClose, Report{})
}

func TestFeederWithoutReportsIsCommandedInEachEvent(t *testing.T) {
	f := newSiteFixture(t)
	for range 3 {
		f.applySlot(released)
		f.now += ReadingTimeout
		f.restartSite()
		f.applySlot(released)
		f.now += ReadingTimeout
		f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 8000})
	}
}

func TestTripAfterAShortOrderIsInNoSum(t *testing.T) {
	f := newSheddingSiteFixture(t)
	f.applySlot(released)
	for range 2 {
		f.sendReading(7000, model.BreakerClosed)
	}
	f.now += model.DefaultBreakerTimeout
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(released, commandClose, Report{})
}

func TestUnconfirmedFeederOfAnEarlierEventCountsOnlyAfterAClosedPosition(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for _, hasClosed := range []bool{false, true} {
			f := newRunningSiteFixture(t)
			f.applySlot(inside)
			f.now += model.DefaultBreakerTimeout
			f.applySlot(released)
			if restarts {
				f.restartSite()
				f.applySlot(released)
			}
			f.now += ReadingTimeout - time.Second
			expected := Report{StrandedKilowatts: 7000, SkippedKilowatts: 8000}
			if hasClosed {
				f.sendReading(7000, model.BreakerClosed)
				expected = Report{OffKilowatts: 7000}
			}
			f.applySlot(nextOrder)
			f.sendReading(0, model.BreakerOpen)
			testutil.RequireEqual(t, "report", f.ComputeReport(f.now).OmitSurvey(), expected)
		}
	}
}
