package equipment

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// maxOffsetPercent of the nominal load is the highest reading that shows a disconnected feeder.
	maxOffsetPercent = 2
	// From maxOffsetLoadPercent of the feeder's load on, a higher one contradicts an open position.
	maxOffsetLoadPercent = 20
)

// Contact is the way in which a breaker signals its position.
type Contact uint8

// Contacts.
const (
	// ContactExact changes at the end of each operation.
	ContactExact Contact = iota
	// ContactIntermediate also withdraws the position during each operation.
	ContactIntermediate
	// ContactMissing signals nothing, so only the meter shows the position.
	ContactMissing
	// ContactFalseOpen follows a mechanism whose poles are welded, so the load never disconnects.
	ContactFalseOpen
	// ContactFalseClosed always signals a closed breaker.
	ContactFalseClosed
)

// Faults are the temporary faults of one breaker.
type Faults struct {
	// IsTripped holds the breaker open, whatever the commands are. It stands for protection, or for a crew.
	IsTripped bool
	// IsStuck defers every operation that has not started.
	IsStuck bool
}

// Feeder is the state of one breaker, its load and its instruments. Only a Substation and its Gateway change it.
type Feeder struct {
	model.Feeder
	// LoadKilowatts flows while the feeder is connected. The meter then shows MeteredKilowatts, and else
	// OffsetKilowatts.
	LoadKilowatts, MeteredKilowatts, OffsetKilowatts int32
	// IsOpen is the position of the mechanism; see IsDisconnected.
	IsMetered, IsOpen, HasFailed bool
	Contact                      Contact
	Faults
	// IsOpenRequested is the position that the breaker has, or takes once nothing prevents that.
	IsOpenRequested bool
	// IsOpenedByTrip and IsClosedByCrew are set if no command has caused the last change of IsOpen.
	IsOpenedByTrip, IsClosedByCrew bool
	// MovedAt is the time of the last change of IsOpen, and CrewClosedAt that of the last with IsClosedByCrew, or 0.
	MovedAt, CrewClosedAt time.Duration
	Exchange

	maxTravelTime, meterLag time.Duration
	// operationEnd is the time at which the operation in progress inverts IsOpen, or 0.
	operationEnd  time.Duration
	isCrewClosing bool
	// isMeterAtOffset takes the value of IsDisconnected meterLag after MovedAt.
	isMeterAtOffset bool
	// isRedrawPending defers a redraw, so that a load is constant while it is disconnected.
	isRedrawPending bool
	// sampledReading is the last reading that the gateway has taken.
	sampledReading model.FeederReading
}

// IsDisconnected reports whether the load is off.
func (f *Feeder) IsDisconnected() bool { return f.IsOpen && f.Contact != ContactFalseOpen }

// IsMoving reports whether an operation is in progress.
func (f *Feeder) IsMoving() bool { return f.operationEnd != 0 }

// GetReading returns what the instruments show.
func (f *Feeder) GetReading() model.FeederReading {
	reading := model.FeederReading{HasKilowatts: f.IsMetered}
	switch {
	case !f.IsMetered:
	case f.isMeterAtOffset:
		reading.Kilowatts = f.OffsetKilowatts
	default:
		reading.Kilowatts = f.MeteredKilowatts
	}
	switch {
	case f.Contact == ContactMissing:
	case f.Contact == ContactIntermediate && f.IsMoving():
		reading.IsBreakerWithdrawn = true
	case f.IsOpen && f.Contact != ContactFalseClosed:
		reading.Breaker = model.BreakerOpen
	default:
		reading.Breaker = model.BreakerClosed
	}
	return reading
}

// IsObservable reports whether the instruments tell an open breaker from a closed one.
func (f *Feeder) IsObservable() bool {
	if f.Contact != ContactMissing {
		isContradicted := f.IsMetered && !f.isOffset(f.OffsetKilowatts) &&
			100*int64(f.OffsetKilowatts) >= maxOffsetLoadPercent*int64(f.MeteredKilowatts)
		return f.Contact != ContactFalseOpen && f.Contact != ContactFalseClosed && !isContradicted
	}
	// The controller must have seen the load, to see its loss.
	return f.IsMetered && f.isOffset(f.OffsetKilowatts) && !f.isOffset(f.MeteredKilowatts) &&
		(!f.IsOpen || f.LoadReportedAt != 0)
}

func (f *Feeder) isOffset(kilowatts int32) bool {
	return 100*int64(max(kilowatts, -kilowatts)) <= maxOffsetPercent*int64(f.NominalKilowatts)
}

func (f *Feeder) moveBreaker(at time.Duration) {
	f.IsOpen, f.MovedAt, f.operationEnd = !f.IsOpen, at, 0
	f.IsOpenedByTrip, f.IsClosedByCrew, f.isCrewClosing = false, f.isCrewClosing && !f.IsOpen, false
	if f.IsClosedByCrew {
		f.CrewClosedAt = at
	}
	if !f.IsOpen {
		f.LoadReportedAt = 0
	}
	f.PositionReportedAt = 0
	f.updateMeter(at)
}

// getMeterUpdateTime returns the time at which updateMeter changes the reading, or model.Never.
func (f *Feeder) getMeterUpdateTime() time.Duration {
	if f.isMeterAtOffset == f.IsDisconnected() {
		return model.Never
	}
	return f.MovedAt + f.meterLag
}

func (f *Feeder) updateMeter(now time.Duration) {
	if now >= f.getMeterUpdateTime() {
		f.isMeterAtOffset = f.IsDisconnected()
	}
}
