package allocation

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// selection is a site's choice for a feeder that has entered the window. It is kept until
// the feeder leaves, so a breaker opens at most once for each entry, whatever the readings do.
type selection uint8

const (
	selectionNone selection = iota
	selectionShed
	// selectionSkipped is for a feeder that exports, has no load, or is inhibited.
	selectionSkipped
	// selectionDeferred is for a feeder that others replaced during its site's absence.
	selectionDeferred
)

// siteFeeder is the state of one feeder of a Site.
type siteFeeder struct {
	model.Feeder
	rank        int
	isInhibited bool

	// reading has the last reported values, which are stale from their expiry times.
	reading                   model.FeederReading
	loadExpiry, breakerExpiry time.Duration

	selection selection
	// wasCommandedOpen is set if selection has led to a command. A breaker that a crew has closed since is not retried.
	wasCommandedOpen bool
	// lastWindowSlot is the newest planned slot whose window contains the feeder.
	lastWindowSlot model.Slot
	// latchedKilowatts is the pre-trip load. It is an estimate unless isLatchMetered.
	latchedKilowatts int64
	isLatchMetered   bool

	// reportedCommand is the last command that Site.ReportChanges has passed on.
	command, reportedCommand model.FeederCommand
	confirmationDeadline     time.Duration
	// mayBeOpen is set from a command to open until the breaker reports closed without that command.
	mayBeOpen bool
	// isConfirmedOpen is set if the breaker's last report since then is open. Silence does not clear it.
	isConfirmedOpen bool
	// hasLostCommand is set while an earlier process, whose stored feeders are lost, can have opened the breaker.
	hasLostCommand bool
}

func (f *siteFeeder) recordReading(now time.Duration, reading model.FeederReading) {
	if reading.Breaker != model.BreakerUnknown {
		if f.reading.Breaker == model.BreakerOpen && reading.Breaker == model.BreakerClosed {
			// The 0 kW of an open feeder say nothing about its load.
			f.loadExpiry = now
		}
		f.reading.Breaker, f.breakerExpiry = reading.Breaker, now+ReadingTimeout
		f.hasLostCommand = f.hasLostCommand && reading.Breaker == model.BreakerOpen
		f.isConfirmedOpen = f.mayBeOpen && reading.Breaker == model.BreakerOpen
		f.mayBeOpen = f.isConfirmedOpen || f.command == model.FeederCommandOpen || now < f.confirmationDeadline
	}
	if reading.HasKilowatts {
		f.reading.Kilowatts, f.reading.HasKilowatts, f.loadExpiry = reading.Kilowatts, true, now+ReadingTimeout
	}
}

// getReading omits stale values.
func (f *siteFeeder) getReading(now time.Duration) model.FeederReading {
	reading := f.reading
	if now >= f.loadExpiry {
		reading.Kilowatts, reading.HasKilowatts = 0, false
	}
	if now >= f.breakerExpiry {
		reading.Breaker = model.BreakerUnknown
	}
	return reading
}

func (f *siteFeeder) clampLoad(kilowatts int32) int64 {
	return min(max(int64(kilowatts), 0), int64(f.NominalKilowatts)*maxLoadPercent/100)
}

func (f *siteFeeder) latchEstimate(state State) {
	f.latchedKilowatts, f.isLatchMetered = state.estimateKilowatts(int64(f.NominalKilowatts)), false
}

// updateSelection is for a feeder in the window of state. isReplaced is set if its site returns in that slot.
func (f *siteFeeder) updateSelection(now time.Duration, state State, isReplaced, isRetried bool) {
	switch {
	case isReplaced && !f.mayBeOpen && f.selection != selectionSkipped:
		f.selection = selectionDeferred
	case f.selection == selectionNone, isRetried && f.selection != selectionShed && !f.wasCommandedOpen:
		f.enterWindow(now, state)
	}
}

// enterWindow latches the pre-trip load and makes the selection.
func (f *siteFeeder) enterWindow(now time.Duration, state State) {
	switch reading := f.getReading(now); {
	case f.mayBeOpen && reading.Breaker != model.BreakerClosed && reading.Kilowatts == 0:
		// The feeder has not been restored since its last entry, so that latch still applies.
	case f.isConfirmedOpen && reading.Breaker == model.BreakerOpen:
		// The same holds if the meter of an open feeder lags or has an offset.
	case reading.Breaker == model.BreakerOpen:
		// Protection or an operator has opened it, so shedding it would gain nothing.
		f.latchedKilowatts = 0
	case reading.HasKilowatts:
		f.latchedKilowatts, f.isLatchMetered = f.clampLoad(reading.Kilowatts), true
	default:
		f.latchEstimate(state)
	}
	if f.selection = selectionSkipped; f.latchedKilowatts > 0 {
		f.selection = selectionShed
	}
}

func (f *siteFeeder) isHeldOpen() bool {
	return f.isConfirmedOpen && f.command != model.FeederCommandClose
}

func (f *siteFeeder) commandOpen(now, breakerTimeout time.Duration) {
	if f.wasCommandedOpen = true; f.command != model.FeederCommandOpen {
		f.isConfirmedOpen = f.getReading(now).Breaker == model.BreakerOpen || f.isHeldOpen()
		f.command, f.confirmationDeadline, f.mayBeOpen = model.FeederCommandOpen, now+breakerTimeout, true
	}
}

// addShedLoad adds the latched load to at most one of the off, pending and stranded sums.
func (f *siteFeeder) addShedLoad(report *Report, now time.Duration, isInWindow bool) {
	isShed := isInWindow && f.selection == selectionShed
	if isInWindow && !isShed && !f.mayBeOpen {
		report.SkippedKilowatts += int64(f.NominalKilowatts)
	}
	switch {
	case isShed && f.isHeldOpen():
		report.OffKilowatts += f.latchedKilowatts
	case isShed && (f.command != model.FeederCommandOpen || now < f.confirmationDeadline):
		report.PendingKilowatts += f.latchedKilowatts
	case f.mayBeOpen && f.getReading(now).Breaker != model.BreakerClosed:
		report.StrandedKilowatts += f.latchedKilowatts
	case f.hasLostCommand && f.command == model.FeederCommandNone && f.getReading(now).Breaker == model.BreakerOpen:
		report.StrandedKilowatts += int64(f.NominalKilowatts)
	}
}

func (f *siteFeeder) addAvailableLoad(report *Report, now time.Duration) {
	reading := f.getReading(now)
	kilowatts, isMetered := f.clampLoad(reading.Kilowatts), reading.HasKilowatts
	if f.mayBeOpen {
		kilowatts, isMetered = f.latchedKilowatts, f.isLatchMetered
	}
	if isMetered {
		report.AvailableKilowatts += kilowatts
		report.MeteredKilowatts += int64(f.NominalKilowatts)
	} else {
		report.UnmeteredKilowatts += int64(f.NominalKilowatts)
	}
}
