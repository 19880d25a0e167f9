package allocation

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func (f *siteFixture) withdrawPosition(kilowatts int32) {
	reading := model.FeederReading{Kilowatts: kilowatts, HasKilowatts: true, IsBreakerWithdrawn: true}
	testutil.RequireNoError(f.t, f.RecordReading(f.now, 0, reading))
}

// N1043.
func TestLoadConfirmsAnOpeningAfterThePositionIsWithdrawn(t *testing.T) {
	f := newRunningSiteFixture(t)
	f.withdrawPosition(7000)
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	f.withdrawPosition(0)
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 7000})
}

func TestLoadShowsAClosingAfterThePositionIsWithdrawn(t *testing.T) {
	f := newSheddingSiteFixture(t)
	f.now += model.DefaultBreakerTimeout
	f.withdrawPosition(0)
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 7000})
	f.withdrawPosition(7000)
	testutil.RequireEqual(t, "off kW", f.ComputeReport(f.now).OffKilowatts, 0)
}

// N1140.
func TestOrderDuringAClosingKeepsTheLatchDespiteAMeterOffset(t *testing.T) {
	for _, offsetKilowatts := range []int32{0, 10, -10} {
		f := newSheddingSiteFixture(t)
		f.requireSlot(outside, commandClose, Report{StrandedKilowatts: 7000})
		f.withdrawPosition(offsetKilowatts)
		f.requireSlot(inside, commandClose, Report{PendingKilowatts: 7000})
		f.sendReading(offsetKilowatts, model.BreakerClosed)
		f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	}
}

// largeOffsetKilowatts is above maxOffsetPercent of the fixture's feeder.
const largeOffsetKilowatts = 300

func newClosingFixtureWithLargeOffset(t *testing.T) *siteFixture {
	f := newSheddingSiteFixture(t)
	f.sendReading(largeOffsetKilowatts, model.BreakerOpen)
	f.requireSlot(outside, commandClose, Report{StrandedKilowatts: 7000})
	return f
}

// N1142.
func TestOnlyAChangedLoadReplacesTheLatchDuringAClosing(t *testing.T) {
	for kilowatts, expectedKilowatts := range map[int32]int64{largeOffsetKilowatts: 7000, largeOffsetKilowatts + 20: 7000, 6000: 6000} {
		f := newClosingFixtureWithLargeOffset(t)
		f.withdrawPosition(kilowatts)
		f.sendReading(kilowatts, model.BreakerClosed)
		f.requireSlot(inside, commandOpen, Report{PendingKilowatts: expectedKilowatts})
	}
}

func TestLargeOffsetThatPrecedesTheOpenPositionIsNoLoad(t *testing.T) {
	f := newRunningSiteFixture(t)
	f.applySlot(inside)
	f.now += model.DefaultBreakerTimeout
	for range 2 {
		f.sendReading(largeOffsetKilowatts, model.BreakerUnknown)
		testutil.RequireNoError(t, f.RecordReading(f.now, 0, model.FeederReading{Breaker: model.BreakerOpen}))
		f.requireSlot(inside, commandOpen, Report{OffKilowatts: 7000})
		f.restartSite()
	}
}

func TestLightLoadShowsTheClosingOfAFeederThatNeverHasAPosition(t *testing.T) {
	f := newSiteFixture(t)
	f.applySlot(released)
	f.sendReading(7000, model.BreakerUnknown)
	f.applySlot(inside)
	f.sendReading(0, model.BreakerUnknown)
	f.applySlot(released)
	f.sendReading(largeOffsetKilowatts, model.BreakerUnknown)
	f.requireState(model.FeederClosed)
}

func TestLoadThatLagsBehindTheOpeningShowsNoClosing(t *testing.T) {
	f := newRunningSiteFixture(t)
	f.applySlot(inside)
	f.sendReading(7000, model.BreakerOpen)
	f.applySlot(released)
	for _, kilowatts := range []int32{7000, 10} {
		f.withdrawPosition(kilowatts)
		f.requireState(model.FeederClosing)
	}
	f.sendReading(10, model.BreakerClosed)
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
}

// N1142.
func TestLaggingMeterWithALargeOffsetKeepsThePreTripLoad(t *testing.T) {
	f := newClosingFixtureWithLargeOffset(t)
	f.requireSlot(inside, commandClose, Report{PendingKilowatts: 7000})
	f.sendReading(largeOffsetKilowatts, model.BreakerClosed)
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	f.sendReading(largeOffsetKilowatts, model.BreakerOpen)
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 7000})
}
