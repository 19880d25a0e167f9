package allocation

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// This file holds what a site learns from its witnesses about the records that it has lost.

// ListOffPoints returns the feeders behind Report.OffKilowatts.
func (s *Site) ListOffPoints() (points model.PointSet) {
	for index := range s.feeders {
		if f := &s.feeders[index]; f.selection.isSelected && f.isOffState() {
			nominal := max(int64(f.NominalKilowatts), 1)
			points.AddPoint(f.Point, uint8(min((100*f.preTrip.kilowatts+nominal/2)/nominal, maxLoadPercent)))
		}
	}
	return points
}

// RestoreFromWitness takes a witness's copy of the last report of an earlier process. Those of offPoints that the site has
// lost count like stored ones of the order that started in orderSlot, and share the off load in the ratio of their loads there.
func (s *Site) RestoreFromWitness(report Report, offPoints model.PointSet, orderSlot model.Slot) {
	getKilowatts := func(f *siteFeeder) int64 {
		return (int64(f.NominalKilowatts)*int64(offPoints.GetLoadPercent(f.Point)) + 99) / 100
	}
	var sumKilowatts, roundingKilowatts int64
	for index := range s.feeders {
		if f := &s.feeders[index]; getKilowatts(f) > 0 {
			sumKilowatts += getKilowatts(f)
			roundingKilowatts += int64(f.NominalKilowatts) / 200
		}
	}
	hasUnnamedLoad := report.OffKilowatts+report.StrandedKilowatts > sumKilowatts+roundingKilowatts
	unexplainedKilowatts := report.sumOpenKilowatts()
	for index := range s.feeders {
		f := &s.feeders[index]
		isNamed := offPoints.GetLoadPercent(f.Point) > 0
		switch {
		case f.rank == exemptRank && s.isStoreLost && f.mayLackRecord() && (isNamed || hasUnnamedLoad):
			// It gets no command on a guess.
			f.opener, f.lateOpeningEnd = openerWitnessed, model.Never
		case f.rank == exemptRank || !isNamed || !f.mayLackRecord():
		case !s.isStoreLost && (!f.hasUnknownOpener() || f.state != model.FeederStranded):
			// The site's own record can be newer than the copy.
		case report.OffKilowatts > 0 && f.command == model.FeederCommandNone:
			f.restoreFromWitness(model.FeederUnverified, openerOrder, report.OffKilowatts*getKilowatts(f)/sumKilowatts)
			f.orderSlot = orderSlot
		default:
			f.restoreFromWitness(model.FeederStranded, openerEnded, getKilowatts(f))
		}
		if f.mayBeShed() {
			unexplainedKilowatts -= f.preTrip.kilowatts
		}
	}
	if unexplainedKilowatts > roundingKilowatts {
		// A copy with more load than the stored feeders can be newer than their record, and so than a stored idle feeder.
		s.recordUnexplainedLoad(unexplainedKilowatts, report.sumOpenKilowatts() > s.storedKilowatts+roundingKilowatts)
	}
}

func (f *siteFeeder) mayLackRecord() bool {
	return !f.mayBeShed() && f.sensor.position != model.BreakerClosed
}

// restoreFromWitness replaces the state like restoreFeeder, and repeats an open position that has arrived before the copy.
func (f *siteFeeder) restoreFromWitness(state model.FeederState, by opener, kilowatts int64) {
	f.state, f.opener, f.lateOpeningEnd, f.preTrip = state, by, model.Never, load{f.clampLoad(kilowatts), true}
	f.reads.delivery = deliveryRead
	if f.sensor.position == model.BreakerOpen {
		f.handleEvent(f.sensor.positionTime, eventOpenReported)
	}
	f.assertInvariants()
}

// recordUnexplainedLoad marks the feeders that can have the kilowatts of a witness's copy that no record explains.
func (s *Site) recordUnexplainedLoad(kilowatts int64, isRecordOutdated bool) {
	for index := range s.feeders {
		f := &s.feeders[index]
		isRecordLost := s.isStoreLost || f.hasUnknownOpener() || isRecordOutdated && f.sensor.isIdle
		if isRecordLost && f.rank != exemptRank && f.mayLackRecord() {
			f.opener, f.lateOpeningEnd = openerWitnessed, model.Never
			kilowatts -= f.strandWitnessedLoad()
		}
	}
	s.unexplainedKilowatts = max(s.unexplainedKilowatts, kilowatts)
}

// strandWitnessedLoad attributes an open breaker with openerWitnessed to shedding, and returns the load that this explains.
func (f *siteFeeder) strandWitnessedLoad() int64 {
	if f.opener != openerWitnessed || f.state != model.FeederStranded || f.rank == exemptRank {
		return 0
	}
	f.opener, f.preTrip = openerEnded, load{kilowatts: int64(f.NominalKilowatts)}
	return f.preTrip.kilowatts
}

// HasUnknownLoad reports whether a feeder has neither a position nor a stored state.
func (s *Site) HasUnknownLoad() bool {
	for index := range s.feeders {
		if f := &s.feeders[index]; s.isStoreLost && f.hasUnknownOpener() && f.isIdleState() {
			return true
		}
	}
	return false
}

// sumUnrecordedLoad returns the stranded load of the feeders whose records are lost. An open one counts with its nominal
// load, except between events if it is inhibited, because no command to close would end that. The others
// count as far as they can have Site.unexplainedKilowatts.
func (s *Site) sumUnrecordedLoad(now time.Duration) int64 {
	var openKilowatts, maxUnreportedKilowatts int64
	for index := range s.feeders {
		f := &s.feeders[index]
		switch {
		case !f.hasUnknownOpener():
		case f.sensor.isOpen(now) && (s.isStoreLost || !f.isBlocked || s.rules.allocation.hasWindow()):
			openKilowatts += int64(f.NominalKilowatts)
		case f.opener == openerWitnessed && f.rank != exemptRank && (!f.selection.isSelected || !f.canOpen(now)):
			maxUnreportedKilowatts += int64(f.NominalKilowatts) * maxLoadPercent / 100
		}
	}
	return openKilowatts + max(min(s.unexplainedKilowatts, maxUnreportedKilowatts), 0)
}
