package allocation

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// This file is the whole state machine of a feeder. Reports name no command, so a position can be attributed to a
// command only if the breaker gets one command at a time. Therefore no change of the selection ends FeederOpening or
// FeederClosing. journal/feeder-states.md has the reasons for each transition.

// event is an input of the state machine.
type event uint8

const (
	// eventSelected and eventDeselected occur in each applied slot.
	eventSelected event = iota
	eventDeselected
	// eventSkipped occurs when a slot is planned in which the selected feeder must not open, and eventRetried ends that.
	eventSkipped
	eventRetried
	// eventOrderReplaced occurs when a slot is planned whose order is not the one that has opened the feeder.
	eventOrderReplaced
	// eventOpenReported and eventClosedReported are the results of sensor.recordReading.
	eventOpenReported
	eventClosedReported
	// eventTimeout occurs from the breaker timeout on, and eventSilence while all readings are stale.
	eventTimeout
	eventSilence
	// eventInhibited occurs when the feeder may no longer get commands.
	eventInhibited
	// eventOpenWithdrawn ends a command to open that has timed out without a read. eventOpenOutdated ends an unread one
	// whose site no longer applies slots. eventLateDelivery is the delivery of a command to open that has ended.
	eventOpenWithdrawn
	eventOpenOutdated
	eventLateDelivery
)

// conditions are the facts on which a transition depends, besides the state and the event.
type conditions struct {
	// command is the one that equipment reads now, and delivery is that of the last command to open.
	command  model.FeederCommand
	delivery delivery
	opener   opener
	// isSelected refers to the newest planned slot.
	isSelected     bool
	isControllable bool
	// canOpen is the result of siteFeeder.canOpen.
	canOpen bool
	// isOverdue is set from the breaker timeout on.
	isOverdue bool
	// isKnownOpen is set if the last position is open, and the next one is not overdue.
	isKnownOpen bool
}

// getIdleState returns the state of a closed breaker that has had its turn, or has missed it.
func (c conditions) getIdleState() model.FeederState {
	if c.isSelected {
		return model.FeederSkipped
	}
	return model.FeederClosed
}

// getWithdrawnState returns the state after a command to open that has ended without a result.
func (c conditions) getWithdrawnState() model.FeederState {
	if c.delivery == deliveryNone {
		return c.getIdleState()
	}
	return model.FeederStranded
}

// isHeldOpen reports whether the last command that equipment can have followed is the site's command to open.
func (c conditions) isHeldOpen() bool {
	return c.opener == openerOrder && c.command != model.FeederCommandClose && c.isControllable
}

// getNextState is the transition function. Any pair of a state and an event that it does not name keeps the state.
func getNextState(state model.FeederState, input event, c conditions) model.FeederState {
	switch state {
	case model.FeederClosed:
		switch {
		case input == eventSelected && c.canOpen:
			return model.FeederOpening
		case input == eventSelected, input == eventSkipped:
			return model.FeederSkipped
		case input == eventOpenReported, input == eventLateDelivery:
			return model.FeederStranded
		}
	case model.FeederSkipped:
		switch input {
		case eventRetried, eventDeselected:
			return model.FeederClosed
		case eventOpenReported, eventLateDelivery:
			return model.FeederStranded
		default:
		}
	case model.FeederOpening:
		switch input {
		case eventOpenReported:
			return model.FeederOff
		case eventTimeout:
			return model.FeederUnconfirmed
		case eventInhibited:
			return c.getWithdrawnState()
		case eventOpenOutdated:
			return model.FeederClosed
		default:
		}
	case model.FeederUnconfirmed:
		switch {
		case input == eventOpenReported:
			return model.FeederOff
		case input == eventDeselected && c.delivery == deliveryRead && c.isOverdue:
			return model.FeederClosing
		case input == eventDeselected && c.delivery != deliveryRead,
			input == eventInhibited, input == eventOpenWithdrawn, input == eventOpenOutdated:
			return c.getWithdrawnState()
		}
	case model.FeederOff, model.FeederUnverified:
		switch {
		case input == eventDeselected && c.isControllable:
			return model.FeederClosing
		case input == eventDeselected,
			input == eventOrderReplaced && (!c.isSelected || !c.isControllable || !c.isKnownOpen):
			return model.FeederStranded
		case input == eventOpenReported:
			return model.FeederOff
		case input == eventClosedReported && c.command == model.FeederCommandOpen:
			return model.FeederUnconfirmed
		case input == eventClosedReported:
			return c.getIdleState()
		case input == eventSilence:
			return model.FeederUnverified
		}
	case model.FeederClosing:
		switch input {
		case eventClosedReported:
			return model.FeederClosed
		case eventTimeout, eventInhibited:
			return model.FeederStranded
		default:
		}
	case model.FeederStranded:
		switch {
		case input == eventClosedReported, input == eventSilence && c.opener == openerOther:
			return c.getIdleState()
		case input == eventOpenReported && c.isSelected && c.isHeldOpen():
			return model.FeederOff
		case input == eventDeselected && c.isHeldOpen():
			return model.FeederClosing
		case input == eventSelected && c.canOpen:
			return model.FeederOpening
		}
	}
	return state
}

// getCommand returns the command of a controllable feeder in an applied slot that selects it or not.
func (f *siteFeeder) getCommand(isSelected bool) model.FeederCommand {
	switch f.state {
	case model.FeederOpening, model.FeederUnconfirmed:
		return model.FeederCommandOpen
	case model.FeederOff:
		// After a restart or an inhibit, a feeder that has turned out to export gets no new command to open.
		if f.preTrip.kilowatts > 0 {
			return model.FeederCommandOpen
		}
	case model.FeederClosing:
		return model.FeederCommandClose
	case model.FeederClosed, model.FeederStranded:
		if !isSelected {
			return model.FeederCommandClose
		}
		if f.opener != openerOther {
			// A breaker that shedding can have opened must not close while its load is needed.
			return model.FeederCommandNone
		}
	case model.FeederSkipped, model.FeederUnverified:
	}
	return f.command
}

// assertInvariants panics unless the state of f agrees with its command and its opener.
func (f *siteFeeder) assertInvariants() {
	isOpenCommanded, isCloseCommanded := f.command == model.FeederCommandOpen, f.command == model.FeederCommandClose
	var holds bool
	switch f.state {
	case model.FeederClosed, model.FeederSkipped:
		holds = !isOpenCommanded && f.opener != openerOrder
	case model.FeederOpening, model.FeederUnconfirmed:
		holds = isOpenCommanded && f.opener == openerOrder
	case model.FeederOff, model.FeederUnverified:
		holds = !isCloseCommanded && f.opener == openerOrder
	case model.FeederClosing:
		holds = isCloseCommanded && f.opener.isShedding()
	case model.FeederStranded:
		holds = !isOpenCommanded
	}
	if !holds || f.isBlocked && f.command != model.FeederCommandNone {
		panic(fmt.Sprintf("feeder at point=%d: state=%v contradicts command=%d, opener=%d or isBlocked=%t",
			f.Point, f.state, f.command, f.opener, f.isBlocked))
	}
}
