package allocation

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newSiteFixtureAfterDiskLoss returns a site that has started with an empty disk.
func newSiteFixtureAfterDiskLoss(t *testing.T) *siteFixture {
	f := newSiteFixture(t)
	f.MarkStoreLost()
	f.AdoptOrder(f.order, model.DefaultBreakerTimeout)
	return f
}

func TestSiteWithALostDiskIsIncompleteUntilItsGatewayReports(t *testing.T) {
	for position, expected := range map[model.BreakerPosition]Report{model.BreakerOpen: {StrandedKilowatts: 8000}, model.BreakerClosed: {}} {
		f := newSiteFixtureAfterDiskLoss(t)
		f.TrackCommandReads()
		f.now += ReadingTimeout
		for range 3 {
			f.requireSlot(released, commandClose, Report{IncompleteCount: 1})
		}
		f.sendReading(0, position)
		f.requireSlot(released, commandClose, expected)
	}
}

func TestOpenFeederAfterALostDiskIsStrandedUnlessTheTableInForceExemptsIt(t *testing.T) {
	for priority, expected := range map[uint8]int64{model.PriorityExempt: 0, 1: 500} {
		site := NewSite(0)
		site.MarkStoreLost()
		table := model.FeederTable{{Priority: model.PriorityExempt, NominalKilowatts: 500}, {Site: 1, Priority: 1, NominalKilowatts: 9}}
		site.AdoptOrder(NewMeritOrder(table), model.DefaultBreakerTimeout)
		testutil.RequireNoError(t, site.RecordReading(0, 0, model.FeederReading{Breaker: model.BreakerOpen}))
		table[0].Priority = priority
		site.AdoptOrder(NewMeritOrder(table), model.DefaultBreakerTimeout)
		testutil.RequireEqual(t, "stranded kW", site.ComputeReport(0).StrandedKilowatts, expected)
	}
}

// N917
func TestOpeningWithinTheBreakerTimeoutAfterADiskLossIsStranded(t *testing.T) {
	for delay, expected := range map[time.Duration]Report{0: {StrandedKilowatts: 8000}, minLateOpeningTime: {}} {
		f := newSiteFixtureAfterDiskLoss(t)
		f.sendReading(7000, model.BreakerClosed)
		f.requireSlot(outside, commandNone, Report{})
		f.now += delay
		f.sendReading(0, model.BreakerOpen)
		for range 2 {
			f.requireSlot(released, commandClose, expected)
		}
		f.sendReading(7000, model.BreakerClosed)
		f.requireSlot(released, commandClose, Report{})
	}
}

// N919
func TestOpenPositionAfterADiskLossStaysStrandedAfterACommandToClose(t *testing.T) {
	f := newSiteFixtureAfterDiskLoss(t)
	f.sendReading(0, model.BreakerOpen)
	for range 2 {
		f.requireSlot(released, commandClose, Report{StrandedKilowatts: 8000})
	}
	f.sendReading(7000, model.BreakerClosed)
	f.requireSlot(released, commandClose, Report{})
}

// N918
func TestOpeningAfterTheBreakerTimeoutOfAnEarlierProcessIsNotShed(t *testing.T) {
	f := newSiteFixture(t)
	f.Site = newSiteWithOrder(f.order, 0, model.OpenFeeder{Kilowatts: 7000, IsMetered: true})
	f.sendReading(7000, model.BreakerClosed)
	f.requireSlot(outside, commandNone, Report{})
	f.now += model.DefaultBreakerTimeout
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(inside, commandNone, Report{StrandedKilowatts: 7000})
	f.requireSlot(released, commandClose, Report{StrandedKilowatts: 7000})
	f.sendReading(7000, model.BreakerClosed)
	f.requireSlot(released, commandClose, Report{})
}

// N993
func TestOpenFeederThatABackupHasAsIdleIsStranded(t *testing.T) {
	for isBackup, expected := range map[bool]Report{false: {}, true: {StrandedKilowatts: 8000}} {
		f := newSiteFixture(t)
		f.Site = newSiteWithOrder(f.order, 0, model.OpenFeeder{Kind: model.StoredIdle})
		if isBackup {
			f.MarkStoreLost()
		}
		f.sendReading(0, model.BreakerOpen)
		for range 2 {
			f.requireSlot(released, commandClose, expected)
		}
		f.sendReading(7000, model.BreakerClosed)
		f.requireSlot(released, commandClose, Report{})
	}
}

// The nominal load of a stranded feeder is no measurement, so a much lower reading is no lag of the meter.
func TestLightFeederThatClosesAfterADiskLossCountsWithItsMeasuredLoad(t *testing.T) {
	f := newSiteFixtureAfterDiskLoss(t)
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(released, commandClose, Report{StrandedKilowatts: 8000})
	f.sendReading(1000, model.BreakerClosed)
	f.requireSlot(released, commandClose, Report{})
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 1000})
}

func TestFeederThatABackupHasAsOffForAnEarlierOrderIsNotShed(t *testing.T) {
	f := newSiteFixture(t)
	f.Site = newSiteWithOrder(f.order, 0, model.OpenFeeder{Kind: model.StoredOff, Kilowatts: 7000, OrderSlot: 5})
	f.MarkStoreLost()
	f.requireSlot(inside, commandNone, Report{StrandedKilowatts: 7000})
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(inside, commandNone, Report{StrandedKilowatts: 7000})
}
