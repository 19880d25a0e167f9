package feederaudit

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/equipment"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// falsePositionTime is for how long an open position outweighs a meter that shows the load.
const falsePositionTime = 10 * time.Second

// counting states whether the totals may count a feeder as shed, and whether they must.
type counting struct {
	// isPositionKnown is set from knownSince on, when a report of the position has had time to reach the totals.
	isPositionKnown bool
	knownSince      time.Duration
	// isTripKnown is set while the controller knows that no command has opened the breaker.
	isTripKnown bool
	// isLeftOpen is set from the end of an order that has not closed the breaker, until the breaker next opens or is
	// passed on.
	isLeftOpen bool
	// isOpeningLate is set if the breaker has opened after its command, and after its timeout
	// or a closing that was still in progress. That looks like a trip.
	isOpeningLate bool
	// wasKnownOff is set if the previous sample had the feeder as countable, disconnected and reported.
	wasKnownOff bool
	// wasCountableOpen is set if the feeder was countable when it was last open.
	wasCountableOpen bool
	// countableAt is the last time at which the feeder was off for the present order, as far as reports can show.
	countableAt time.Duration
	// pendingAt is the last time at which it could count as pending instead.
	pendingAt time.Duration
	// closingReportedAt is when the last closing was reported.
	closingReportedAt time.Duration
	// Since workingSince, unless 0, the feeder has had a command to open that it follows in time, or has followed.
	workingSince time.Duration
	// Since heldSince, unless 0, the feeder has been selected, and known to be off.
	heldSince time.Duration
}

func (a *Auditor) recordCounting(f *feederState) {
	now := a.sample.At
	f.wasKnownOff = f.previous.IsDisconnected() && f.isPositionKnown && f.wasCountableOpen
	if f.hasMoved() {
		f.isPositionKnown, f.isTripKnown = false, false
		f.isLeftOpen = f.isLeftOpen && f.previous.IsOpen && !f.IsOpen
		followsClosing := f.previous.MovedAt > f.openCommandAt
		f.isOpeningLate = f.IsOpen && !f.isCommandedOpen() && (followsClosing || f.slowAt+a.getCommandDelay() >= now)
	}
	reportedAt := f.PositionReportedAt
	if !f.isPositionKnown && reportedAt != 0 && now > max(reportedAt, f.site.absentAt)+a.getReportingDelay() {
		f.isPositionKnown, f.knownSince = true, now
	}
	// An old disk can have the record of an earlier opening.
	mayHaveOldRecord := f.openCommandAt != 0 && f.site.DiskLossAt > f.openCommandAt
	// No record states whether the last command to open was read.
	isLastCommandUnread := f.CommandedAt < f.openCommandAt
	hasOpenRecord := (f.closeCommandSince < f.openCommandAt || isLastCommandUnread) && f.site.StartedAt > f.openCommandAt
	if reportedAt == 0 || f.site.HasGatewayOutage || f.Contact == equipment.ContactMissing ||
		mayHaveOldRecord || hasOpenRecord {
		f.isTripKnown = false
	} else if f.IsOpenedByTrip && !f.isCommandedOpen() && f.openReadAt+a.getCommandDelay() < f.MovedAt {
		f.isTripKnown = true
	}
	// A running site can pass a breaker that its gateway still holds open to the next order. A record states that
	// of a tripped breaker too, if no gateway has read the command, or if it is on an old disk that looks current.
	mayBeRecordedAsHeld := mayHaveOldRecord && f.site.IsDiskLossHidden || hasOpenRecord && isLastCommandUnread
	isPassedOn := f.isSelected && f.site.IsRunning && (f.IsOpenRequested || mayBeRecordedAsHeld)
	f.isLeftOpen = f.isLeftOpen && !isPassedOn || a.hasOutlastedOrder(f)
	// A breaker can open and close between two samples.
	if f.IsOpen || f.hasMoved() && !f.previous.IsOpen {
		f.wasCountableOpen = !f.isLeftOpen && !f.isTripKnown && !a.isFalsePositionKnown(f)
	}
	isRecordUnchecked := mayHaveOldRecord &&
		(reportedAt == 0 || now <= max(reportedAt, f.site.absentAt)+a.getReportingDelay())
	if isRecordUnchecked && !f.IsOpen || f.wasCountableOpen && (f.IsOpen || f.hasMoved() || a.isClosingUnreported(f)) {
		f.countableAt = now
	}
	if !f.IsOpen && f.MovedAt != 0 && !f.isPositionKnown {
		f.closingReportedAt = max(f.closingReportedAt, reportedAt)
	}
	if (f.selectedAt == now || f.isCommandedOpen()) && a.mayBePending(f) {
		f.pendingAt = now
	}
	a.recordObligations(f)
}

// hasOutlastedOrder reports whether the output is 0, and the breaker has had the time to close.
func (a *Auditor) hasOutlastedOrder(f *feederState) bool {
	since := max(a.outputSince, f.MovedAt)
	if !f.IsOpenRequested {
		since = max(since, f.openReadAt)
	}
	return f.IsOpen && a.applied.OutputKilowatts == 0 && a.appliedAt > since+a.getCommandDelay()
}

// isFalsePositionKnown reports whether the meter has contradicted the open position for long enough.
func (a *Auditor) isFalsePositionKnown(f *feederState) bool {
	since := max(f.MovedAt, f.CommandAt, f.site.absentAt, f.site.outageAt) + a.getCommandDelay()
	return !f.IsDisconnected() && f.hasLoad() && !f.mayBeEstimated && 2*f.minMetered > f.maxMetered &&
		f.LoadReportedAt > since+falsePositionTime+equipment.ReadingInterval
}

// isClosingUnreported takes a closed feeder. The cluster must foresee a closing that it has commanded, unless that is
// late.
func (a *Auditor) isClosingUnreported(f *feederState) bool {
	isLate := f.slowAt >= f.closeCommandSince && f.Command != model.FeederCommandClose && f.IsObservable()
	isHidden := !f.IsObservable() && f.Contact != equipment.ContactFalseClosed && f.Command != model.FeederCommandClose
	return !f.isPositionKnown && (f.IsClosedByCrew || isLate || isHidden)
}

// recordObligations updates workingSince and heldSince.
func (a *Auditor) recordObligations(f *feederState) {
	now := a.sample.At
	// A breaker that has been open since before the loss of a disk does not move, so only the cyclic report shows it.
	awaitsCyclicReport := f.IsOpen && f.MovedAt < f.site.DiskLossAt && f.PositionReportedAt == 0
	isInTime := max(f.slowAt, f.inoperableAt, f.overruledAt)+a.getCommandDelay() < f.CommandAt && !awaitsCyclicReport
	isReportedOff := f.IsOpen && f.PositionReportedAt != 0 && f.MovedAt > f.CommandAt && !f.IsOpenedByTrip &&
		f.overruledAt < f.CommandAt-a.getCommandDelay() && f.site.outageAt < f.PositionReportedAt
	isWorking := f.isSelected && f.isCommandedOpen() && f.site.IsPresent && (!f.isLeftOpen || !f.IsOpen) &&
		(isInTime || isReportedOff)
	if !isWorking {
		f.workingSince = 0
	} else if f.workingSince == 0 {
		f.workingSince = now
	}
	switch {
	case !f.IsOpen || !f.IsOpenRequested || f.hasMoved() || f.site.IsRemoved || f.site.DiskLossAt > f.heldSince && f.heldSince != 0:
		f.heldSince = 0
	case f.heldSince == 0 && isWorking && f.isPositionKnown && a.isSettled(f.site, f.workingSince) &&
		now > f.workingSince+a.getReportingDelay():
		f.heldSince = now
	}
}

// mayBePending reports whether f can still be waiting for its command, or for the timeout of that.
func (a *Auditor) mayBePending(f *feederState) bool {
	now := a.sample.At
	if !f.isCommandedOpen() {
		return now <= max(f.enteredAt, f.site.absentAt, a.gapAt, f.previous.CommandAt)+a.getCommandDelay() ||
			f.inoperableAt != now && f.hasLoad() && !f.IsOpen
	}
	// The timeout restarts when the command is read, and when an earlier closing is reported.
	since := max(f.CommandAt, f.firstReadAt)
	if f.MovedAt > f.closeCommandSince {
		since = max(since, f.closingReportedAt)
	}
	return now <= since+a.getBreakerTimeout()
}
