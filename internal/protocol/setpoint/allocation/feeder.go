package allocation

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// meterLag is for how long a meter can still show an open feeder after its breaker has closed.
	meterLag = 3 * time.Second
	// backlogTimeout bounds the time between two reports that an outage of the gateway's link has queued.
	backlogTimeout = 3 * time.Second
	// maxReportPeriod is the longest time between two reports of a working gateway.
	maxReportPeriod = 10 * time.Second
	// A load within maxOffsetPercent of the nominal load can be the reading of an open feeder.
	maxOffsetPercent = 2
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
	// meterLagEnd is meterLag after the last reclosing.
	meterLagEnd time.Duration
	// isPositionOutdated is set from a command to close until the breaker reports closed, or still open from travelEnd on.
	isPositionOutdated bool
	travelEnd          time.Duration
	// cyclicReportDeadline extends confirmationDeadline until the next valid position. A gateway can
	// miss a command to close that ends before travelEnd, and then has no change of position to report.
	cyclicReportDeadline time.Duration
	// lastReportTime is that of the last reading, or 0 if this process has had none. The next one is overdue reportTimeout later.
	lastReportTime, reportTimeout time.Duration
	// isIdle is set if the last reading shows that opening the feeder would gain nothing. It outlasts a restart.
	isIdle bool

	selection selection
	// wasCommandedOpen is set if selection has led to a command. A breaker that a crew has closed since is not retried.
	wasCommandedOpen bool
	// lastWindowSlot is the newest planned slot whose window contains the feeder.
	lastWindowSlot model.Slot
	// retrySlot is the slot since which the feeder has been available, but not selected, in a full window, or 0.
	retrySlot model.Slot
	// latchedKilowatts is the pre-trip load. It is an estimate unless isLatchMetered.
	latchedKilowatts int64
	isLatchMetered   bool

	// reportedCommand is the last command that Site.ReportChanges has passed on.
	command, reportedCommand model.FeederCommand
	confirmationDeadline     time.Duration
	delivery
	// mayBeOpen is set from a command to open until the breaker reports closed without that command.
	mayBeOpen bool
	// isConfirmedOpen is set if the breaker's last report since then is open. Silence does not clear it.
	isConfirmedOpen bool
	// isRestored is set while only an earlier process has seen the breaker open. A crew can have closed it since.
	isRestored bool
	// mayOpenLate is set while an earlier process's unconfirmed command to open is the last command. Its breaker can still be moving.
	mayOpenLate bool
	// openSlot is the slot whose command has set mayBeOpen, or a later one of the same event.
	openSlot model.Slot
	// closingDeadline, unless 0, is the time from which an open breaker counts as left open by an earlier event. Once it has
	// passed, only a closed position clears it, because a later open position can be the result of the earlier command.
	closingDeadline time.Duration
	// hasLostCommand is set while an earlier process, whose stored feeders are lost, can have opened the breaker.
	hasLostCommand bool
	// isOpenAtWitness is set if a witness has named the feeder as one that an earlier process has opened, or knows of load that it explains.
	isOpenAtWitness bool
	// mayBeOpenUnreported lets the next position set mayBeOpen or hasLostCommand. It follows the end of
	// an unread command, a witness's copy with load that its points do not explain, and Site.classifyOpening.
	mayBeOpenUnreported bool
	// isUnrecorded is set from a start without a stored entry until a command, or until a position decides
	// hasLostCommand. A site stores an opening after its command, so the last write can be missing.
	isUnrecorded bool
	// mayExplainWitness is set while the feeder can have Site.unexplainedKilowatts: until it shows a closed breaker, or a load.
	mayExplainWitness bool
	// isOpenSent is set from an unacknowledged command to open until a position after the end of that command.
	isOpenSent bool
	// backlogEnd is backlogTimeout after the closed position that has ended an unconfirmed command to open.
	// That report can be older than the opening, so an open position before backlogEnd sets mayBeOpen again.
	backlogEnd time.Duration
}

func (f *siteFeeder) recordReading(now time.Duration, reading model.FeederReading) {
	f.lastReportTime = now
	wasPositionOutdated := f.isPositionOutdated
	if reading.Breaker != model.BreakerUnknown {
		if f.reading.Breaker == model.BreakerOpen && reading.Breaker == model.BreakerClosed {
			// The reading of an open feeder says nothing about its load, but the new load can precede the position.
			if f.meterLagEnd = now + meterLag; f.isMeterOffset(f.reading.Kilowatts) || f.loadExpiry-ReadingTimeout < now-meterLag {
				f.loadExpiry = now
			}
		}
		f.reading.Breaker, f.breakerExpiry = reading.Breaker, now+ReadingTimeout
		f.recordPosition(now, reading.Breaker == model.BreakerOpen)
	} else if reading.IsBreakerWithdrawn && !f.isUnchangedDuringClosing(now, reading) {
		f.breakerExpiry = min(f.breakerExpiry, now)
	}
	switch {
	case reading.IsLoadWithdrawn:
		f.loadExpiry = now
	case reading.HasKilowatts && (now >= f.meterLagEnd || !f.isMeterOffset(reading.Kilowatts)):
		f.reading.Kilowatts, f.reading.HasKilowatts, f.loadExpiry = reading.Kilowatts, true, now+ReadingTimeout
		f.mayExplainWitness = f.mayExplainWitness && (f.reading.Breaker != model.BreakerUnknown || f.isMeterOffset(reading.Kilowatts))
		if f.replacesLatch(now, reading, wasPositionOutdated) {
			f.latchedKilowatts, f.isLatchMetered = f.clampLoad(reading.Kilowatts), true
			if f.latchedKilowatts == 0 && f.command != model.FeederCommandOpen {
				f.selection = selectionSkipped
			}
		}
		if f.getReading(now).Breaker == model.BreakerUnknown {
			f.inferPosition(now, reading.Kilowatts)
		}
	}
	f.updateIdle(now)
}

// isUnchangedDuringClosing reports whether the breaker can be travelling from its open position, and reading repeats the open feeder's
// load. If that is above maxOffsetPercent, inferPosition would take it for a closed breaker, so the open position stays in force.
func (f *siteFeeder) isUnchangedDuringClosing(now time.Duration, reading model.FeederReading) bool {
	last := f.getReading(now)
	return f.isPositionOutdated && now < f.travelEnd && last.Breaker == model.BreakerOpen && last.HasKilowatts && reading.HasKilowatts &&
		!f.isMeterOffset(reading.Kilowatts) && f.isMeterOffset(reading.Kilowatts-last.Kilowatts)
}

// inferPosition is for a feeder without a position that a command can have opened. A load in
// kilowatts shows that its breaker is closed, and the loss of a measured load that it is open.
func (f *siteFeeder) inferPosition(now time.Duration, kilowatts int32) {
	hasLoad, wasOpenCommanded := !f.isMeterOffset(kilowatts), f.mayBeOpen || f.mayOpenLate
	if wasOpenCommanded && hasLoad && !f.isLatchMetered {
		f.latchedKilowatts, f.isLatchMetered = f.clampLoad(kilowatts), true
	}
	hadLoad := !f.isMeterOffset(int32(f.latchedKilowatts))
	if f.isLatchMetered && (wasOpenCommanded || f.mayBeOpenUnreported && hadLoad) {
		f.recordPosition(now, hadLoad && !hasLoad)
	}
}

// replacesLatch reports whether the load of reading is from before the opening of a selected feeder. After the command,
// a falling load can precede the open position. IEC 104 reports the position separately, so the last one applies.
// Without any position, a load shows that the breaker is closed.
func (f *siteFeeder) replacesLatch(now time.Duration, reading model.FeederReading, wasPositionOutdated bool) bool {
	breaker, hasLoad := f.getReading(now).Breaker, !f.isMeterOffset(reading.Kilowatts)
	if breaker == model.BreakerUnknown && (hasLoad && (!f.isConfirmedOpen || wasPositionOutdated) || !f.mayBeOpen && !f.mayOpenLate) {
		breaker, reading.Breaker = model.BreakerClosed, model.BreakerClosed
	}
	switch {
	case f.selection != selectionShed || breaker == model.BreakerOpen:
		return false
	case reading.Breaker == model.BreakerClosed && (wasPositionOutdated || !f.isLatchMetered):
		return true
	case breaker == model.BreakerClosed && (!f.wasCommandedOpen || hasLoad && now >= f.confirmationDeadline):
		return true
	}
	return hasLoad && !f.isLatchMetered && !f.isConfirmedOpen
}

func (f *siteFeeder) recordPosition(now time.Duration, isOpen bool) {
	if f.isPositionOutdated && isOpen && now < f.travelEnd && f.command == model.FeederCommandOpen {
		// If that position is current, the next one is the cyclic report.
		f.cyclicReportDeadline = f.travelEnd + f.reportTimeout
		return
	}
	if f.cyclicReportDeadline != 0 && !isOpen && now < f.confirmationDeadline && f.command == model.FeederCommandOpen {
		// The breaker was open, and has completed the earlier closing, so its opening starts only now.
		f.confirmationDeadline = now + f.reportTimeout - maxReportPeriod
	}
	wasUnconfirmed := !f.isConfirmedOpen && (f.mayBeOpen && !f.isOpenUnread || f.isOpenSent)
	if isOpen && now < f.backlogEnd {
		f.mayBeOpen, f.backlogEnd = true, 0
	}
	f.isOpenUnread, f.mayExplainWitness = f.isOpenUnread && !isOpen, f.mayExplainWitness && isOpen
	f.isOpenSent = f.isOpenSent && f.isOpenUnread
	if f.mayBeOpenUnreported && isOpen && !f.mayBeOpen && !f.mayOpenLate {
		// Only a command of this process has left a latch.
		f.mayBeOpen = f.latchedKilowatts > 0 && !f.hasLostCommand && f.rank != exemptRank
		f.hasLostCommand, f.isOpenAtWitness = !f.mayBeOpen, !f.mayBeOpen
		// Protection can have opened it instead, so no selection may count it as shed before it has closed.
		f.closingDeadline = -1
	}
	f.mayBeOpenUnreported, f.isUnrecorded = false, f.isUnrecorded && isOpen
	if f.mayOpenLate && isOpen {
		f.mayBeOpen, f.mayOpenLate = true, false
	}
	if isOpen && !f.mayBeOpen && !f.wasCommandedOpen && f.selection == selectionShed {
		// Protection or an operator has opened it before the command.
		f.selection, f.latchedKilowatts = selectionSkipped, 0
	}
	if f.isRestored && !isOpen && f.selection == selectionShed {
		f.selection = selectionDeferred
	}
	f.isRestored, f.isPositionOutdated, f.hasLostCommand = false, f.isPositionOutdated && isOpen && now < f.travelEnd, f.hasLostCommand && isOpen
	if !isOpen && f.isConfirmedOpen && f.command != model.FeederCommandOpen {
		// The command to open has had its result, so the breaker cannot open late.
		f.confirmationDeadline = min(f.confirmationDeadline, now)
	}
	f.isConfirmedOpen, f.cyclicReportDeadline = f.mayBeOpen && isOpen, 0
	f.mayBeOpen = f.isConfirmedOpen || f.command == model.FeederCommandOpen || now < f.confirmationDeadline
	if wasUnconfirmed && !f.mayBeOpen {
		f.backlogEnd = now + backlogTimeout
	}
	if !isOpen || !f.mayBeOpen {
		f.closingDeadline, f.openSlot = 0, max(f.openSlot, f.lastWindowSlot)
	}
	f.skipIfLeftOpen(now)
}

// skipIfLeftOpen ends a selection that preceded the knowledge that an earlier event has left the breaker open.
func (f *siteFeeder) skipIfLeftOpen(now time.Duration) {
	if f.selection == selectionShed && f.isLeftOpen(now) {
		f.selection = selectionSkipped
	}
}

// cancelClosingDeadline follows a selection. Before the deadline, the two events count as one. After it, a closed
// position still holds if the command to close was read and no cyclic report is overdue, because a gateway reports each change at once.
func (f *siteFeeder) cancelClosingDeadline(now time.Duration) {
	isKnownClosed := f.reading.Breaker == model.BreakerClosed && f.lastReadCommand == model.FeederCommandClose &&
		now <= f.breakerExpiry-ReadingTimeout+maxReportPeriod
	if now < f.closingDeadline || !f.mayBeOpen || isKnownClosed {
		f.closingDeadline = 0
	}
}

func (f *siteFeeder) isMeterOffset(kilowatts int32) bool {
	return 100*max(int64(kilowatts), -int64(kilowatts)) <= maxOffsetPercent*int64(f.NominalKilowatts)
}

// updateIdle keeps isIdle for a load just above 0, so that a fluctuating one does not rewrite the stored feeders.
func (f *siteFeeder) updateIdle(now time.Duration) {
	reading := f.getReading(now)
	hasNoLoad := reading.HasKilowatts && (reading.Kilowatts <= 0 || f.isIdle && f.isMeterOffset(reading.Kilowatts))
	f.isIdle = !f.mayBeOpen && f.rank != exemptRank && (hasNoLoad || reading.Breaker == model.BreakerOpen)
}

// expireIdle ends isIdle with the readings. startTime stands for the time of a stored one.
func (f *siteFeeder) expireIdle(now, startTime time.Duration) {
	if f.isIdle && now >= startTime+ReadingTimeout {
		f.updateIdle(now)
	}
}

// markUnrecordedOpening takes an open breaker without a stored entry for one that the previous process has opened.
func (f *siteFeeder) markUnrecordedOpening() {
	if f.isUnrecorded && f.reading.Breaker == model.BreakerOpen {
		f.hasLostCommand, f.isUnrecorded = !f.mayBeOpen, false
	}
}

func (f *siteFeeder) isLeftOpen(now time.Duration) bool {
	return f.isConfirmedOpen && f.closingDeadline != 0 && now >= f.closingDeadline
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
	case f.selection == selectionNone, isRetried && f.isRetryable():
		f.enterWindow(now, state)
	}
}

func (f *siteFeeder) isRetryable() bool { return f.selection != selectionShed && !f.wasCommandedOpen }

// enterWindow latches the pre-trip load and makes the selection.
func (f *siteFeeder) enterWindow(now time.Duration, state State) {
	switch reading := f.getReading(now); {
	case f.isLeftOpen(now):
		// Its load was off before this event. The latch remains, as stranded load.
		f.selection = selectionSkipped
		return
	case f.mayBeOpen && reading.Breaker != model.BreakerClosed && f.isMeterOffset(reading.Kilowatts):
		// The feeder has not been restored since its last entry, so that latch still applies.
	case f.mayBeOpen && reading.Breaker == model.BreakerOpen:
		// The same holds if the meter of an open feeder lags.
	case reading.Breaker == model.BreakerOpen:
		// Protection or an operator has opened it, so shedding it would gain nothing.
		f.latchedKilowatts = 0
	case f.isUnreachable && !f.mayBeOpen:
		f.selection = selectionSkipped
		return
	case reading.HasKilowatts:
		f.latchedKilowatts, f.isLatchMetered = f.clampLoad(reading.Kilowatts), true
	case f.isIdle:
		f.latchedKilowatts = 0
	default:
		f.latchEstimate(state)
	}
	if f.selection = selectionSkipped; f.latchedKilowatts > 0 {
		f.selection = selectionShed
		f.cancelClosingDeadline(now)
	}
}

func (f *siteFeeder) isHeldOpen() bool {
	return f.isConfirmedOpen && !f.isPositionOutdated && f.command != model.FeederCommandClose
}

func (f *siteFeeder) commandOpen(now, breakerTimeout time.Duration, tracksReads bool) {
	if f.wasCommandedOpen = true; f.isRestored || f.command == model.FeederCommandOpen {
		return
	}
	f.reportTimeout = maxReportPeriod + breakerTimeout
	if f.cancelClosingDeadline(now); now >= f.travelEnd {
		f.cyclicReportDeadline = 0
	} else if f.isConfirmedOpen || f.cyclicReportDeadline != 0 && f.lastReportTime != 0 {
		// A repeated close renews the deadline only if lastReportTime bounds it in getPendingEnd.
		f.cyclicReportDeadline = f.travelEnd + f.reportTimeout
	}
	f.isConfirmedOpen = !f.isPositionOutdated && (f.getReading(now).Breaker == model.BreakerOpen || f.isHeldOpen())
	f.isOpenUnread = tracksReads && !f.isConfirmedOpen && (!f.mayBeOpen || f.isOpenUnread)
	f.command, f.confirmationDeadline, f.mayBeOpen = model.FeederCommandOpen, now+breakerTimeout, true
	f.hasLostCommand, f.isUnrecorded, f.mayOpenLate, f.isIdle = false, false, false, false
	f.skipIfLeftOpen(now)
}

func (f *siteFeeder) commandClose(travelEnd time.Duration) {
	if f.command != model.FeederCommandClose {
		f.mayBeOpenUnreported = f.mayBeOpenUnreported || f.isOpenUnread
		f.mayBeOpen, f.isOpenUnread = f.mayBeOpen && !f.isOpenUnread, false
		if f.hasLostCommand && f.isOpenAtWitness {
			// It stays stranded if it fails to close. Without a position, only a metered latch lets its load confirm that.
			// Protection can have opened it instead, so no selection may count it as shed before it has closed.
			f.isLatchMetered, f.closingDeadline = true, -1
			f.mayBeOpen, f.isConfirmedOpen, f.isIdle, f.latchedKilowatts = true, true, false, int64(f.NominalKilowatts)
		}
		f.command, f.isPositionOutdated, f.isRestored, f.hasLostCommand = model.FeederCommandClose, f.mayBeOpen, false, false
		f.travelEnd, f.mayOpenLate, f.isUnrecorded = travelEnd, false, false
	}
}

// withdrawClose keeps the open breaker of a skipped feeder from closing inside the window. It also ends an earlier event's command to open.
func (f *siteFeeder) withdrawClose() {
	if f.isConfirmedOpen {
		f.command = model.FeederCommandNone
	}
}

// addShedLoad adds the latched load to at most one of the off, pending and stranded sums.
func (f *siteFeeder) addShedLoad(report *Report, now time.Duration, state State, isInWindow bool) {
	isShed := isInWindow && f.selection == selectionShed
	if isInWindow && !isShed && (!f.mayBeOpen || f.isLeftOpen(now)) {
		report.SkippedKilowatts += int64(f.NominalKilowatts)
	}
	switch {
	case isShed && f.isHeldOpen():
		if report.OffKilowatts += f.latchedKilowatts; f.isRestored || now >= max(f.breakerExpiry, f.loadExpiry) {
			report.UnverifiedKilowatts += f.latchedKilowatts
		}
		// A light load counts toward the window's limit as measured, unless the meters of the whole fleet are too low.
		if nominal := int64(f.NominalKilowatts); state.GetLoadPercent() > minLoadPercent && 2*f.latchedKilowatts < state.estimateKilowatts(nominal) {
			report.SkippedKilowatts += nominal - f.latchedKilowatts*100/state.GetLoadPercent()
		}
	case isShed && (f.command != model.FeederCommandOpen || now < f.getPendingEnd()):
		report.PendingKilowatts += f.latchedKilowatts
	case f.mayBeOpen && f.getReading(now).Breaker != model.BreakerClosed, f.isOpenSent && f.mayBeOpenUnreported:
		report.StrandedKilowatts += f.latchedKilowatts
	}
}

func (f *siteFeeder) addAvailableLoad(report *Report, now time.Duration) {
	reading := f.getReading(now)
	kilowatts, isMetered := f.clampLoad(reading.Kilowatts), reading.HasKilowatts
	if f.mayBeOpen {
		kilowatts, isMetered = f.latchedKilowatts, f.isLatchMetered
	}
	if reading.HasKilowatts && int64(reading.Kilowatts) > f.clampLoad(reading.Kilowatts) {
		report.ClampedKilowatts += int64(f.NominalKilowatts)
	}
	if isMetered {
		report.AvailableKilowatts += kilowatts
		report.MeteredKilowatts += int64(f.NominalKilowatts)
	} else {
		report.UnmeteredKilowatts += int64(f.NominalKilowatts)
	}
}
