package allocation

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// This file holds what a site learns from its witnesses about the time of its absence.

// SetStoredSlot takes the slot of the previous process's last output, at which the arguments of NewSite were open.
func (s *Site) SetStoredSlot(slot model.Slot) {
	for index := range s.feeders {
		s.feeders[index].openSlot = slot
	}
}

// ListOffPoints returns the feeders behind Report.OffKilowatts.
func (s *Site) ListOffPoints() (points model.PointSet) {
	for index := range s.feeders {
		if f := &s.feeders[index]; f.lastWindowSlot == s.plannedSlot && f.selection == selectionShed && f.isHeldOpen() {
			nominal := max(int64(f.NominalKilowatts), 1)
			points.AddPoint(f.Point, uint8(min((100*f.latchedKilowatts+nominal/2)/nominal, maxLoadPercent)))
		}
	}
	return points
}

// RecordMissedRelease takes a slot with an output of 0 that the site has not applied. The
// feeders that have been open since before it are left open, so they count for no later event.
func (s *Site) RecordMissedRelease(slot model.Slot) {
	if slot <= s.releaseSlot {
		return
	}
	s.releaseSlot = slot
	for index := range s.feeders {
		if f := &s.feeders[index]; f.mayBeOpen && f.openSlot < slot {
			f.closingDeadline = -1
			f.skipIfLeftOpen(0)
		}
	}
}

// RestoreFromWitness takes a witness's copy of the last report of an earlier process. Those of offPoints that the
// site has lost count like stored ones, and share the off load in the ratio of their loads there.
// releaseSlot is the newest missed release that the witness knows of, or 0.
func (s *Site) RestoreFromWitness(report Report, offPoints model.PointSet, releaseSlot model.Slot) {
	getKilowatts := func(f *siteFeeder) int64 {
		return (int64(f.NominalKilowatts)*int64(offPoints.GetLoadPercent(f.Point)) + 99) / 100
	}
	var sumKilowatts, roundingKilowatts int64
	for index := range s.feeders {
		if f := &s.feeders[index]; getKilowatts(f) > 0 {
			f.markUnrecordedOpening()
			sumKilowatts, roundingKilowatts = sumKilowatts+getKilowatts(f), roundingKilowatts+int64(f.NominalKilowatts)/200
			s.mayHaveOpenExempt = s.mayHaveOpenExempt || f.rank == exemptRank
		}
	}
	hasUnnamedLoad := report.OffKilowatts+report.StrandedKilowatts > sumKilowatts+roundingKilowatts
	s.mayHaveOpenExempt = s.mayHaveOpenExempt || hasUnnamedLoad
	for index := range s.feeders {
		f := &s.feeders[index]
		if hasUnnamedLoad && f.hasLostCommand && f.reading.Breaker == model.BreakerUnknown {
			f.mayBeOpenUnreported = true
		}
		if !f.hasLostCommand || offPoints.GetLoadPercent(f.Point) == 0 || f.rank == exemptRank {
			continue
		}
		// After a missed release, off load is in the report of a witness that has missed it too.
		if f.isOpenAtWitness = true; min(report.OffKilowatts, sumKilowatts) == 0 || releaseSlot < s.releaseSlot {
			continue
		}
		f.latchedKilowatts = min(report.OffKilowatts*getKilowatts(f)/sumKilowatts, int64(f.NominalKilowatts)*maxLoadPercent/100)
		f.mayBeOpen, f.isConfirmedOpen, f.isRestored = true, true, f.reading.Breaker != model.BreakerOpen
		f.selection, f.hasLostCommand, f.isIdle, f.isLatchMetered = selectionNone, false, false, true
	}
	s.recordUnexplainedLoad(report.sumOpenKilowatts(), roundingKilowatts)
}

// HasUnknownLoad reports whether a feeder has neither a position nor a stored state.
func (s *Site) HasUnknownLoad() bool {
	for index := range s.feeders {
		if f := &s.feeders[index]; f.hasLostCommand && f.reading.Breaker == model.BreakerUnknown {
			return true
		}
	}
	return false
}

// recordUnexplainedLoad takes the load of a witness's copy, which is exact to roundingKilowatts. Only the feeders
// whose records are lost can have the part that the others do not explain.
func (s *Site) recordUnexplainedLoad(kilowatts, roundingKilowatts int64) {
	// A copy with more load than the stored feeders can be newer than their record, and so than a stored isIdle.
	isRecordOutdated := kilowatts > s.storedKilowatts+roundingKilowatts
	for index := range s.feeders {
		if f := &s.feeders[index]; f.mayBeOpen || f.mayOpenLate {
			kilowatts -= f.latchedKilowatts
		}
	}
	if kilowatts <= roundingKilowatts {
		return
	}
	s.unexplainedKilowatts = max(s.unexplainedKilowatts, kilowatts)
	for index := range s.feeders {
		f := &s.feeders[index]
		f.isUnrecorded = f.isUnrecorded || isRecordOutdated && f.isIdle && f.reading.Breaker != model.BreakerClosed
		if (f.isUnrecorded || s.hasLostCommand(f)) && !f.mayBeOpen {
			f.markUnrecordedOpening()
			f.isOpenAtWitness = f.isOpenAtWitness || f.reading.Breaker == model.BreakerOpen
			isUnreported := f.reading.Breaker == model.BreakerUnknown
			f.mayExplainWitness = !isUnreported || f.isMeterOffset(f.reading.Kilowatts)
			f.mayBeOpenUnreported = f.mayBeOpenUnreported || isUnreported && f.isUnrecorded && !s.isStoreLost
		}
	}
}
