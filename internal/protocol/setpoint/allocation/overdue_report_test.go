package allocation

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// N766: the gateway reads a command to close and one to open, and then fails.
func TestFeederIsReplacedOnceTheCyclicReportIsOverdue(t *testing.T) {
	for _, reportAge := range []time.Duration{0, 4 * time.Second, 9 * time.Second} {
		f := newSheddingSiteFixture(t)
		f.sendReading(0, model.BreakerOpen)
		overdueTime := f.now + maxReportPeriod + model.DefaultBreakerTimeout
		f.now += reportAge
		f.requireSlot(outside, commandClose, Report{StrandedKilowatts: 7000})
		f.readCommand()
		f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
		f.readCommand()
		f.now = overdueTime - model.SlotDuration
		f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
		f.requireSlot(inside, commandOpen, Report{StrandedKilowatts: 7000})
	}
}

// N1161: the gateway misses two commands to close, and its cyclic report follows the second within the breaker timeout.
func TestSecondMissedCloseRenewsTheWaitForTheCyclicReport(t *testing.T) {
	f := newSheddingSiteFixture(t)
	f.sendReading(0, model.BreakerOpen)
	for _, delay := range []time.Duration{time.Second, 7 * time.Second} {
		f.now += delay
		f.requireSlot(outside, commandClose, Report{StrandedKilowatts: 7000})
		f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	}
	f.sendReading(0, model.BreakerOpen)
	f.now += maxReportPeriod + model.DefaultBreakerTimeout - model.SlotDuration
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	f.requireSlot(inside, commandOpen, Report{StrandedKilowatts: 7000})
}

// N1203: the first open position follows a short close, and can therefore be outdated.
func TestDiscardedPositionStartsTheWaitForTheCyclicReport(t *testing.T) {
	f := newRunningSiteFixture(t)
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	f.readCommand()
	f.requireSlot(outside, commandClose, Report{})
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	f.sendReading(0, model.BreakerOpen)
	f.now += maxReportPeriod + model.DefaultBreakerTimeout - model.SlotDuration
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	f.requireSlot(inside, commandOpen, Report{StrandedKilowatts: 7000})
}

// N1232: the breaker completes its closing before it opens again.
func TestClosedPositionAfterAShortCloseRestartsTheBreakerTimeout(t *testing.T) {
	f := newSheddingSiteFixture(t)
	f.requireSlot(outside, commandClose, Report{StrandedKilowatts: 7000})
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	f.readCommand()
	f.now += model.SlotDuration
	f.sendReading(7000, model.BreakerClosed)
	timeoutEnd := f.now + model.DefaultBreakerTimeout
	f.now = timeoutEnd - model.SlotDuration
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	f.sendReading(7000, model.BreakerClosed)
	f.requireSlot(inside, commandOpen, Report{})
}

// N1230 has the same cause, because others replace the pending load of a site that fails.
func TestKnownIssueBreakerThatOpensDuringADipIsNotOff(t *testing.T) {
	f := newRunningSiteFixture(t)
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	f.readCommand()
	f.requireSlot(outside, commandClose, Report{})
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	f.sendReading(0, model.BreakerOpen)
	testutil.ExpectFailure(t, "N1231", "off kW 5 s later", f.ComputeReport(f.now+5*time.Second).OffKilowatts, 0, 7000)
}

// N1240: the breaker has never opened, so its closed position completes no closing.
func TestClosedPositionOfAStuckBreakerRestartsNoTimeout(t *testing.T) {
	f := newRunningSiteFixture(t)
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	f.readCommand()
	f.requireSlot(outside, commandClose, Report{})
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	f.readCommand()
	timeoutEnd := f.now + model.DefaultBreakerTimeout
	f.now += 2 * model.SlotDuration
	f.sendReading(7000, model.BreakerClosed)
	f.now = timeoutEnd
	f.requireSlot(inside, commandOpen, Report{})
}
