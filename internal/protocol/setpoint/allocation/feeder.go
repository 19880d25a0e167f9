package allocation

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// minLateOpeningTime bounds the time between two reports that an outage of the gateway's link has queued.
const minLateOpeningTime = 3 * time.Second

// opener is to whom an open breaker is attributed. No reading shows that.
type opener uint8

const (
	// openerOther is protection or a crew. Its load is in no sum.
	openerOther opener = iota
	// openerUnknown can be an earlier process whose record is lost. A breaker
	// that stays open for a breaker timeout after the command to close has another opener.
	openerUnknown
	// openerOrder is the site's command to open, while no client has read a later command to close.
	openerOrder
	// openerEnded is a command to open that has ended. The breaker is stuck or late, or has tripped since.
	openerEnded
)

func (o opener) isShedding() bool { return o == openerOrder || o == openerEnded }

// feederRules are common to the feeders of a site.
type feederRules struct {
	breakerTimeout time.Duration
	// tracksReads is set by Site.TrackCommandReads.
	tracksReads bool
	// isStoreLost is set by Site.MarkStoreLost, and by a stored feeder with an unknown opener.
	isStoreLost bool
	// startTime is the time of the first planned slot, and allocation the state of the newest one.
	startTime  time.Duration
	allocation State
	// getNextState is the function of that name. Tests substitute weakened ones.
	getNextState func(model.FeederState, event, conditions) model.FeederState
}

// selection is the input from the decisions.
type selection struct {
	isSelected bool
	// orderSlot is State.StartSlot of the order in force.
	orderSlot model.Slot
}

// siteFeeder is one feeder of a Site. Only handleEvent changes state.
type siteFeeder struct {
	model.Feeder
	rank  int
	rules *feederRules
	// isBlocked is set under an inhibit, and at a removed site.
	isBlocked bool

	state model.FeederState
	// deadline is the end of the breaker timeout.
	deadline time.Duration
	opener   opener
	// lateOpeningEnd is the time from which openerUnknown, and any opener of a closed breaker, is openerOther.
	lateOpeningEnd time.Duration
	// orderSlot identifies the order for which the breaker has opened.
	orderSlot model.Slot
	// preTrip is the load that the opening has disconnected.
	preTrip load

	// selection is that of the newest planned slot, and lastWindowSlot the newest planned slot that has selected the feeder.
	selection      selection
	lastWindowSlot model.Slot
	// hasHadTurn is set from a command to open until the deselection, so that a breaker that a crew closes stays closed.
	hasHadTurn bool
	// hasFailedToOpen is set from the timeout of an opening until the breaker reports open, or the next opening.
	hasFailedToOpen bool
	// retrySlot is the slot since which the feeder has been available in a full window, or 0.
	retrySlot model.Slot

	// reportedCommand is the last command that Site.ReportChanges has passed on.
	command, reportedCommand model.FeederCommand
	sensor                   sensor
	reads                    commandReads
}

// handleEvent makes the transition for input. A command to open or to close is part of entering its state.
func (f *siteFeeder) handleEvent(now time.Duration, input event) {
	next := f.rules.getNextState(f.state, input, conditions{
		command: f.command, delivery: f.reads.delivery, opener: f.opener,
		isSelected: f.selection.isSelected, isControllable: f.isControllable(), isOverdue: now >= f.deadline,
		canOpen: input == eventSelected && f.canOpen(now), isKnownOpen: f.sensor.isKnownOpen(now),
	})
	if next == f.state {
		return
	}
	switch next {
	case model.FeederClosed, model.FeederSkipped:
		f.enterIdleState()
	case model.FeederOpening:
		f.enterOpening(now)
	case model.FeederUnconfirmed:
		f.hasFailedToOpen = input == eventTimeout
		if input == eventClosedReported {
			// The command stands, so the gateway can open the breaker again.
			f.deadline = now + f.rules.breakerTimeout
		}
	case model.FeederOff:
		if f.state != model.FeederUnverified && f.selection.isSelected {
			f.orderSlot = f.selection.orderSlot
		}
		f.reads.delivery = deliveryRead
	case model.FeederClosing:
		f.enterClosing(now)
	case model.FeederStranded:
		f.enterStranded(now)
	case model.FeederUnverified:
	}
	f.state = next
	f.assertInvariants()
}

func (f *siteFeeder) enterOpening(now time.Duration) {
	f.preTrip, f.hasFailedToOpen = f.getSheddableLoad(now), false
	switch {
	case !f.rules.tracksReads:
		f.reads.delivery = deliveryRead
	case f.state == model.FeederStranded, f.rules.isStoreLost && f.hasUnknownOpener():
		// The breaker can be open from an earlier command, so a withdrawal must leave it stranded.
		f.reads.delivery = deliverySent
	default:
		f.reads.delivery = deliveryNone
	}
	f.command, f.deadline, f.hasHadTurn = model.FeederCommandOpen, now+f.rules.breakerTimeout, true
	f.opener, f.lateOpeningEnd, f.orderSlot = openerOrder, model.Never, f.selection.orderSlot
}

func (f *siteFeeder) enterClosing(now time.Duration) {
	f.command, f.deadline = model.FeederCommandClose, now+f.rules.breakerTimeout
	if !f.rules.tracksReads {
		f.opener = openerEnded
	}
}

func (f *siteFeeder) enterIdleState() {
	if f.command == model.FeederCommandOpen {
		// No client has read that command.
		f.command, f.hasHadTurn = model.FeederCommandNone, false
	}
	if f.opener == openerOrder {
		f.opener = openerEnded
	}
}

func (f *siteFeeder) enterStranded(now time.Duration) {
	if f.opener == openerOther {
		f.preTrip = load{}
	}
	if f.command != model.FeederCommandClose {
		f.lateOpeningEnd = model.Never
	}
	if f.command == model.FeederCommandOpen {
		f.command = model.FeederCommandNone
		if f.reads.delivery == deliverySent {
			// The gateway's link is failing, so its last position is outdated, and the next one can be that of a trip.
			f.opener, f.hasHadTurn = openerEnded, false
			f.sensor.withdrawPosition(now)
		}
	}
}

func (f *siteFeeder) isIdleState() bool {
	return f.state == model.FeederClosed || f.state == model.FeederSkipped
}

func (f *siteFeeder) isOffState() bool {
	return f.state == model.FeederOff || f.state == model.FeederUnverified
}

// mayBeShed reports whether the breaker can be open because of a command.
func (f *siteFeeder) mayBeShed() bool { return !f.isIdleState() && f.opener.isShedding() }

// isControllable includes a feeder that an epoch has exempted while its site was absent, until its breaker has closed.
func (f *siteFeeder) isControllable() bool {
	return !f.isBlocked && (f.rank != exemptRank || f.mayBeShed())
}

// canOpen reports whether a selection opens the feeder, at once or after its closing. A stranded one must
// show a closed breaker, unless its equipment reads commands and never reports.
func (f *siteFeeder) canOpen(now time.Duration) bool {
	switch f.state {
	case model.FeederClosed, model.FeederClosing:
	case model.FeederStranded:
		isCommandOnly := f.sensor.hasNeverReported() && now >= f.rules.startTime+ReadingTimeout &&
			(!f.rules.tracksReads || !f.isGatewaySilent(now))
		if !f.opener.isShedding() || !isCommandOnly && !f.sensor.isClosed(now) {
			return false
		}
	default:
		return false
	}
	return f.isControllable() && !f.hasHadTurn && !f.reads.isUnreachable && f.getSheddableLoad(now).kilowatts > 0
}

// advanceTime raises the events that are due at now. It precedes each other input, and changes no command.
func (f *siteFeeder) advanceTime(now time.Duration) {
	if now >= f.deadline && (f.state == model.FeederOpening || f.state == model.FeederClosing) {
		f.handleEvent(now, eventTimeout)
	}
	if !f.isIdleState() && f.sensor.isSilent(now) {
		f.handleEvent(now, eventSilence)
	}
	if (f.isIdleState() || f.opener == openerUnknown) && now >= f.lateOpeningEnd {
		f.opener = openerOther
	}
}

// planSelection takes the selection of a decided slot, before it is due. isReplaced is set if other feeders have
// replaced this one during its site's absence. isInOrder is clear at an output of 0.
func (f *siteFeeder) planSelection(now time.Duration, planned selection, isInOrder, isReplaced bool) {
	f.selection = planned
	if isInOrder && f.isOffState() && f.orderSlot != planned.orderSlot {
		f.handleEvent(now, eventOrderReplaced)
		f.orderSlot = planned.orderSlot
		if f.rules.isStoreLost && f.state == model.FeederStranded {
			// The record can be from a backup. The breaker can have closed since, and have tripped.
			f.opener = openerEnded
		}
	}
	if planned.isSelected && (isReplaced || !f.canOpen(now)) {
		f.hasHadTurn = f.hasHadTurn || f.state == model.FeederStranded && f.canOpen(now)
		f.handleEvent(now, eventSkipped)
	}
}

// applySelection sets the command for a slot that is due.
func (f *siteFeeder) applySelection(now time.Duration, isSelected bool) {
	if isSelected {
		f.handleEvent(now, eventSelected)
		f.hasHadTurn = f.hasHadTurn || f.isOffState()
	} else {
		f.handleEvent(now, eventDeselected)
		f.hasHadTurn = false
	}
	if f.isControllable() {
		f.command = f.getCommand(isSelected)
	} else if !isSelected && f.opener == openerOrder {
		// An inhibited feeder stays open for a reason of the operator's, so it counts for no later order.
		f.opener = openerEnded
	}
	// After the loss of a disk, only a command that a gateway can read ends the doubt.
	isReadable := !f.rules.isStoreLost || !f.lacksGateway(now)
	if f.opener == openerUnknown && f.command == model.FeederCommandClose && isReadable {
		f.lateOpeningEnd = min(f.lateOpeningEnd, now+f.rules.breakerTimeout)
	}
	f.assertInvariants()
}

// setBlocked withdraws the command of a feeder that may get none. It moves no breaker.
func (f *siteFeeder) setBlocked(now time.Duration, isBlocked bool) {
	if isBlocked {
		f.handleEvent(now, eventInhibited)
	}
	f.isBlocked = isBlocked
	if !f.isControllable() {
		f.command = model.FeederCommandNone
	}
	f.assertInvariants()
}

// recordReading passes the position that reading shows to the state machine.
func (f *siteFeeder) recordReading(now time.Duration, reading model.FeederReading) {
	wasOpen := f.sensor.position == model.BreakerOpen
	wasPending := f.selection.isSelected && f.state == model.FeederStranded && f.canOpen(now)
	observed := f.sensor.recordReading(now, reading, f.getMeterReference())
	switch observed.position {
	case model.BreakerOpen:
		f.hasFailedToOpen = false
		f.handleEvent(now, eventOpenReported)
	case model.BreakerClosed:
		// After a restart, a load without a position can be that of a meter that lags behind the opening.
		wasOff := f.isOffState() && reading.Breaker == model.BreakerClosed
		f.handleEvent(now, eventClosedReported)
		if wasPending {
			// The site has reported the load as pending, so no other feeder replaces it.
			f.handleEvent(now, eventRetried)
		}
		if f.isIdleState() && f.hasFailedToOpen {
			// No crew has closed this breaker, so it can be retried after the inhibit that has ended its command.
			f.hasHadTurn = false
		}
		isUndelivered := f.opener == openerEnded && f.reads.delivery == deliveryNone
		if f.isIdleState() && (wasOpen || wasOff || isUndelivered) {
			f.opener, f.lateOpeningEnd = openerOther, now
		} else if f.isIdleState() {
			// The command has had no result, and this report can be older than the opening.
			f.lateOpeningEnd = min(f.lateOpeningEnd, now+max(f.rules.breakerTimeout, minLateOpeningTime))
		}
	case model.BreakerUnknown:
	}
	if observed.hasNewLoad {
		f.updatePreTripLoad(reading.Breaker)
	}
	if !f.isControllable() {
		f.command = model.FeederCommandNone
	}
}
