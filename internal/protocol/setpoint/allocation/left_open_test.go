package allocation

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func (f *siteFixture) applySlot(decision Decision) {
	decision.Slot = f.plannedSlot + 1
	f.now += model.SlotDuration
	f.ApplySlot(f.now, decision)
}

func TestUnconfirmedFeederOfAnEarlierEventCountsOnlyAfterAClosedPosition(t *testing.T) {
	for name, endEvent := range map[string]func(*siteFixture){
		"silent gateway": func(f *siteFixture) { f.applySlot(released) },
		"missed release": func(f *siteFixture) {
			f.restartSite()
			f.RecordMissedRelease(1)
		},
		"restart after the release": func(f *siteFixture) {
			f.sendReading(0, model.BreakerOpen)
			f.applySlot(released)
			f.restartSite()
		},
	} {
		for _, hasClosed := range []bool{false, true} {
			f := newRunningSiteFixture(t)
			f.applySlot(inside)
			endEvent(f)
			f.now += ReadingTimeout
			f.applySlot(inside)
			expected := Report{StrandedKilowatts: 7000, SkippedKilowatts: 8000}
			if hasClosed {
				f.sendReading(7000, model.BreakerClosed)
				expected = Report{OffKilowatts: 7000}
			}
			f.sendReading(0, model.BreakerOpen)
			testutil.RequireEqual(t, name, f.ComputeReport(f.now).OmitSurvey(), expected)
		}
	}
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

func TestTripAfterAShortOrderIsNotStranded(t *testing.T) {
	f := newSheddingSiteFixture(t)
	f.applySlot(released)
	for range 2 {
		f.sendReading(7000, model.BreakerClosed)
	}
	f.now += model.DefaultBreakerTimeout
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(released, commandClose, Report{})
}

// N934: a display has read the command to open of a short order, which the gateway has missed.
func TestShortOrderThatMovedNoBreakerStrandsNothingInTheNextEvent(t *testing.T) {
	shed, stranded := Report{OffKilowatts: 7000}, Report{StrandedKilowatts: 7000, SkippedKilowatts: 8000}
	for name, test := range map[string]struct {
		readsClose bool
		delay      time.Duration
		expected   Report
	}{
		"working gateway":       {true, model.DefaultBreakerTimeout, shed},
		"overdue cyclic report": {true, maxReportPeriod, stranded},
		"unread close":          {false, maxReportPeriod + model.DefaultBreakerTimeout, stranded},
	} {
		f := newRunningSiteFixture(t)
		f.TrackCommandReads()
		f.applySlot(inside)
		f.readCommand()
		if f.applySlot(released); test.readsClose {
			f.readCommand()
		}
		f.now += test.delay
		f.applySlot(inside)
		f.sendReading(0, model.BreakerOpen)
		testutil.RequireEqual(t, name, f.ComputeReport(f.now).OmitSurvey(), test.expected)
	}
}
