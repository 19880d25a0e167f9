package allocation

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// This file holds what a feeder adds to its site's Report.

func (f *siteFeeder) clampLoad(kilowatts int64) int64 {
	return min(max(kilowatts, 0), int64(f.NominalKilowatts)*maxLoadPercent/100)
}

func (f *siteFeeder) getMeterReference() meterReference {
	return meterReference{nominalKilowatts: int64(f.NominalKilowatts), preTrip: f.preTrip, followsCommand: f.opener.isShedding()}
}

// getSheddableLoad returns the load that an opening would disconnect, or has disconnected.
func (f *siteFeeder) getSheddableLoad(now time.Duration) load {
	reading := f.sensor.getReading(now)
	switch {
	case f.mayBeShed() && (f.command == model.FeederCommandOpen || !f.sensor.isClosed(now)):
		return f.preTrip
	case reading.HasKilowatts:
		return load{f.clampLoad(int64(reading.Kilowatts)), true}
	case f.sensor.isIdle:
		return load{}
	case f.preTrip.isMetered && f.sensor.hasClosedWithin(now, meterLag+maxReportPeriod):
		// The meter has lagged behind the closing, and its next report is not yet overdue.
		return f.preTrip
	}
	return load{kilowatts: f.rules.allocation.estimateKilowatts(int64(f.NominalKilowatts))}
}

// updatePreTripLoad follows a reading with a new load, and with the position reportedPosition.
func (f *siteFeeder) updatePreTripLoad(reportedPosition model.BreakerPosition) {
	kilowatts, reference := int64(f.sensor.reading.Kilowatts), f.getMeterReference()
	// A gateway that sends the position separately can send the open feeder's reading first.
	mayPrecedePosition := reportedPosition == model.BreakerUnknown && f.reads.delivery != deliveryNone &&
		reference.isWithinLargeOffset(kilowatts) && (f.preTrip.isMetered || f.sensor.reading.Breaker != model.BreakerUnknown)
	hasLoad := !reference.isOffset(kilowatts) && !mayPrecedePosition
	var isBeforeOpening bool
	switch f.state {
	case model.FeederOpening, model.FeederUnconfirmed:
		// While the breaker travels, a falling load can precede the open position.
		isTravelling := f.state == model.FeederOpening && f.reads.delivery != deliveryNone
		// The breaker can have been open at the command, so that the meter has shown only its offset.
		mayBeOffset := reference.isWithinLargeOffset(f.preTrip.kilowatts) && kilowatts > f.preTrip.kilowatts
		isBeforeOpening = hasLoad && (!isTravelling || mayBeOffset) ||
			!f.preTrip.isMetered && (hasLoad || reportedPosition == model.BreakerClosed)
	case model.FeederClosed, model.FeederSkipped:
		isBeforeOpening = hasLoad && f.opener.isShedding()
	default:
	}
	if isBeforeOpening {
		f.preTrip = load{f.clampLoad(kilowatts), true}
	}
}

// addShedLoad adds the feeder's load to at most one of the off, pending and stranded sums.
func (f *siteFeeder) addShedLoad(report *Report, now time.Duration) {
	isSelected := f.selection.isSelected
	switch {
	case isSelected && f.isOffState():
		f.addOffLoad(report)
	case isSelected && (f.state == model.FeederOpening || f.canOpen(now)):
		report.PendingKilowatts += f.getSheddableLoad(now).kilowatts
	default:
		if f.mayBeShed() && (f.state == model.FeederOpening || !f.sensor.isClosed(now)) {
			report.StrandedKilowatts += f.preTrip.kilowatts
		}
		if isSelected && f.command != model.FeederCommandOpen {
			report.SkippedKilowatts += int64(f.NominalKilowatts)
		}
	}
}

func (f *siteFeeder) addOffLoad(report *Report) {
	kilowatts, nominal, state := f.preTrip.kilowatts, int64(f.NominalKilowatts), f.rules.allocation
	report.OffKilowatts += kilowatts
	if f.state == model.FeederUnverified {
		report.UnverifiedKilowatts += kilowatts
	}
	// A light load counts toward the window's limit as measured, unless the meters of the whole fleet are too low.
	if state.GetLoadPercent() > minLoadPercent && 2*kilowatts < state.estimateKilowatts(nominal) {
		report.SkippedKilowatts += nominal - kilowatts*100/state.GetLoadPercent()
	}
}

func (f *siteFeeder) addAvailableLoad(report *Report, now time.Duration) {
	available, measured := f.getSheddableLoad(now), int64(f.sensor.getReading(now).Kilowatts)
	if measured > f.clampLoad(measured) {
		report.ClampedKilowatts += int64(f.NominalKilowatts)
	}
	if available.isMetered {
		report.AvailableKilowatts += available.kilowatts
		report.MeteredKilowatts += int64(f.NominalKilowatts)
	} else {
		report.UnmeteredKilowatts += int64(f.NominalKilowatts)
	}
}
