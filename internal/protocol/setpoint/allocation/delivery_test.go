package allocation

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func (f *siteFixture) readCommand() {
	f.RecordCommandRead(f.now, model.FeederCommandRead{Command: f.feeders[0].command})
}

// newUnreadSiteFixture returns a site whose command to open has just timed out. Its gateway has last read the one before.
func newUnreadSiteFixture(t *testing.T) *siteFixture {
	f := newRunningSiteFixture(t)
	f.TrackCommandReads()
	f.readCommand()
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	f.now += model.DefaultBreakerTimeout
	f.requireSlot(inside, commandOpen, Report{})
	return f
}

func TestUnreadOpenIsWithdrawnOnceOthersCoverTheOutput(t *testing.T) {
	f := newUnreadSiteFixture(t)
	f.RecordCertificate(Certificate{Slot: f.plannedSlot, Report: Report{OffKilowatts: int64(inside.OutputKilowatts)}})
	f.requireSlot(inside, commandNone, Report{})
	f.readCommand()
	f.requireSlot(inside, commandNone, Report{})
	testutil.RequireEqual(t, "skipped kW", f.report.SkippedKilowatts, 8000)
	testutil.RequireEqual(t, "stored feeder count", len(f.AppendOpenFeeders(nil)), 0)
}

func TestFeederOfASilentGatewayIsRetriedOnlyAfterARead(t *testing.T) {
	f := newUnreadSiteFixture(t)
	f.now += maxReportPeriod
	for range 3 {
		f.requireSlot(full, commandNone, Report{})
	}
	f.readCommand()
	f.requireSlot(full, commandOpen, Report{PendingKilowatts: 7000})
}

func TestOpenThatWasReadStaysAndCountsTowardTheLimit(t *testing.T) {
	f := newUnreadSiteFixture(t)
	f.readCommand()
	f.now += ReadingTimeout
	f.requireSlot(inside, commandOpen, Report{StrandedKilowatts: 7000})
	f.requireSlot(inside, commandOpen, Report{StrandedKilowatts: 7000})
	testutil.RequireEqual(t, "skipped kW", f.report.SkippedKilowatts, 0)
}

func TestReadThatRacesWithTheWithdrawalStrandsTheFeeder(t *testing.T) {
	f := newUnreadSiteFixture(t)
	f.now += maxReportPeriod
	f.requireSlot(inside, commandNone, Report{})
	f.RecordCommandRead(f.now, model.FeederCommandRead{Command: commandOpen})
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(inside, commandNone, Report{StrandedKilowatts: 7000})
}

func TestOpenThatEndsUnreadStrandsNothing(t *testing.T) {
	f := newUnreadSiteFixture(t)
	f.requireSlot(released, commandClose, Report{})
	f.now += ReadingTimeout
	f.requireSlot(released, commandClose, Report{})
}

func TestSilentGatewayCostsOneBreakerTimeoutInEachEvent(t *testing.T) {
	f := &siteFixture{t: t, Site: newSiteWithOrder(NewMeritOrder(model.FeederTable{
		{Priority: 1, NominalKilowatts: 1000}, {Point: 1, Priority: 2, NominalKilowatts: 8000}, {Site: 1, Priority: 3, NominalKilowatts: 1000},
	}), 0)}
	f.TrackCommandReads()
	for range 2 {
		f.requireSlot(released, commandClose, Report{})
		f.now += maxReportPeriod
		f.requireSlot(outside, commandOpen, Report{PendingKilowatts: 1000})
		f.now += model.DefaultBreakerTimeout
		f.requireSlot(outside, commandNone, Report{StrandedKilowatts: 1000})
		f.requireSlot(inside, commandNone, Report{})
	}
}

func TestWithdrawnFeederIsStrandedIfItsNextPositionIsOpen(t *testing.T) {
	f := newUnreadSiteFixture(t)
	f.now += maxReportPeriod
	f.requireSlot(inside, commandNone, Report{})
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(inside, commandNone, Report{StrandedKilowatts: 7000})
	for range 2 {
		f.requireSlot(released, commandClose, Report{StrandedKilowatts: 7000})
	}
}

func TestOpenThatEndsUnreadStrandsAFeederWhoseNextPositionIsOpen(t *testing.T) {
	for position, expected := range map[model.BreakerPosition]Report{model.BreakerOpen: {StrandedKilowatts: 7000}, model.BreakerClosed: {}} {
		f := newUnreadSiteFixture(t)
		f.requireSlot(released, commandClose, Report{})
		f.sendReading(0, position)
		f.sendReading(0, model.BreakerOpen)
		f.requireSlot(released, commandClose, expected)
	}
}

func TestWithdrawnFeederWithoutAPositionIsStrandedIfItsNextLoadIsZero(t *testing.T) {
	for kilowatts, expected := range map[int32]Report{0: {StrandedKilowatts: 7000}, 6000: {}} {
		f := newUnreadSiteFixture(t)
		f.now += ReadingTimeout
		f.requireSlot(inside, commandNone, Report{StrandedKilowatts: 7000})
		f.sendReading(kilowatts, model.BreakerUnknown)
		f.sendReading(0, model.BreakerUnknown)
		f.requireSlot(inside, commandNone, expected)
		f.sendReading(6000, model.BreakerUnknown)
		f.requireSlot(inside, commandNone, Report{})
	}
}

// N856: the gateway polls less often than the breaker timeout.
func TestSelectedFeederIsOffAgainOnlyIfNoClientHasReadItsClose(t *testing.T) {
	for isCloseRead, expected := range map[bool]model.FeederState{false: model.FeederOff, true: model.FeederStranded} {
		f := newSheddingSiteFixture(t)
		f.TrackCommandReads()
		f.requireSlot(released, commandClose, Report{StrandedKilowatts: 7000})
		if isCloseRead {
			f.readCommand()
		}
		f.now += 2 * model.DefaultBreakerTimeout
		f.requireSlot(nextOrder, commandNone, Report{StrandedKilowatts: 7000})
		f.sendReading(0, model.BreakerOpen)
		f.requireState(expected)
	}
}

func TestUnacknowledgedOpenIsStrandedUntilTheNextPosition(t *testing.T) {
	f := newUnreadSiteFixture(t)
	f.RecordCommandRead(f.now, model.FeederCommandRead{Command: commandOpen, IsUnacknowledged: true})
	f.now += maxReportPeriod
	f.requireSlot(inside, commandNone, Report{})
	f.requireSlot(inside, commandNone, Report{StrandedKilowatts: 7000})
	f.requireSlot(released, commandClose, Report{StrandedKilowatts: 7000})
	f.sendReading(7000, model.BreakerClosed)
	f.requireSlot(released, commandClose, Report{})
}

func TestUnacknowledgedOpenThatMovedNoBreakerIsRetried(t *testing.T) {
	f := newUnreadSiteFixture(t)
	f.RecordCommandRead(f.now, model.FeederCommandRead{Command: commandOpen, IsUnacknowledged: true})
	f.now += maxReportPeriod
	f.applySlot(inside)
	f.readCommand()
	f.sendReading(7000, model.BreakerClosed)
	f.requireSlot(full, commandOpen, Report{PendingKilowatts: 7000})
}

func TestOpenPositionBehindADelayedClosedOneIsStranded(t *testing.T) {
	for _, isAcknowledged := range []bool{true, false} {
		for delay, expected := range map[time.Duration]int64{0: 7000, minLateOpeningTime: 0} {
			f := newUnreadSiteFixture(t)
			f.RecordCommandRead(f.now, model.FeederCommandRead{Command: commandOpen, IsUnacknowledged: !isAcknowledged})
			if f.now += maxReportPeriod; isAcknowledged {
				f.SetInhibits(model.FeederInhibits{IsSiteInhibited: true})
			}
			f.requireSlot(inside, commandNone, Report{})
			f.sendReading(7000, model.BreakerClosed)
			f.now += delay
			f.sendReading(0, model.BreakerOpen)
			f.requireSlot(inside, commandNone, Report{StrandedKilowatts: expected})
		}
	}
}

// N1042. The open position after an unread command can be that of a trip.
func TestFeederThatIsOpenAfterAnUnreadCommandIsSkippedAtItsNextSelection(t *testing.T) {
	for name, isWithdrawn := range map[string]bool{"withdrawn": true, "ended by a fall": false} {
		t.Run(name, func(t *testing.T) {
			f := newUnreadSiteFixture(t)
			if isWithdrawn {
				f.now += maxReportPeriod
				f.requireSlot(inside, commandNone, Report{})
			}
			f.requireSlot(outside, commandClose, Report{})
			f.readCommand()
			f.sendReading(0, model.BreakerOpen)
			f.requireSlot(outside, commandClose, Report{StrandedKilowatts: 7000})
			f.now += model.DefaultBreakerTimeout
			f.sendReading(0, model.BreakerOpen)
			f.requireSlot(inside, commandNone, Report{StrandedKilowatts: 7000})
			f.sendReading(7000, model.BreakerClosed)
			f.requireSlot(outside, commandClose, Report{})
			f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
		})
	}
}
