package feederaudit

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/equipment"
)

const (
	// No load counts with more than maxLoadPercent of the nominal one. The load factor is at least minLoadPercent.
	minLoadPercent, maxLoadPercent = 40, 150
	// A load up to offsetPercent of the nominal one can pass for none.
	offsetPercent = 3
	// After a closing, so can one up to maxLaggingOffsetPercent of it, or below maxLaggingPercent of the earlier load.
	maxLaggingOffsetPercent, maxLaggingPercent = 10, 25
	// readingTimeout is the age from which a report counts as none.
	readingTimeout = 30 * time.Second
	// meterLagTime is the time after a closing for which a meter's reading can be outdated.
	meterLagTime = 3 * time.Second
)

// loadBounds holds the loads with which a truthful report can count a feeder.
type loadBounds struct {
	// minMetered and maxMetered bound the readings, in kW, that the controller can have latched.
	minMetered, maxMetered int64
	// mayBeEstimated is set if it can have lacked a reading instead.
	mayBeEstimated bool
	// engagedAt is the last time at which the controller could have kept an earlier load.
	engagedAt time.Duration
}

func (f *feederState) scaleNominal(percent int64) int64 {
	return int64(f.NominalKilowatts) * percent / 100
}

func (f *feederState) hasLoad() bool { return int64(f.LoadKilowatts) > f.scaleNominal(offsetPercent) }

// recordLoad widens the bounds while the controller can use an earlier load, and narrows them once it must have the
// reading.
func (a *Auditor) recordLoad(f *feederState) {
	now, metered := a.sample.At, int64(f.MeteredKilowatts)
	isLow := metered <= f.scaleNominal(maxLaggingOffsetPercent) || 100*metered < maxLaggingPercent*f.maxMetered
	mayPassForLag := isLow && now < f.MovedAt+meterLagTime+equipment.ReadingInterval
	hasReading := f.LoadReportedAt > f.MovedAt && now < f.LoadReportedAt+readingTimeout-a.getReportingDelay() &&
		!mayPassForLag
	hasChanged := f.ReportedKilowatts != f.MeteredKilowatts || f.MeteredKilowatts != f.previous.MeteredKilowatts
	if !hasReading || hasChanged || f.IsOpen || f.isSelected || f.isCommandedOpen() ||
		f.countableAt == now || now < f.MovedAt+meterLagTime {
		f.engagedAt = now
	}
	if f.previous.NominalKilowatts == 0 || now > f.engagedAt+a.getCommandDelay() {
		f.minMetered, f.maxMetered, f.mayBeEstimated = metered, metered, false
	}
	f.minMetered, f.maxMetered = min(f.minMetered, metered), max(f.maxMetered, metered)
	// A process that has started after the closing cannot tell the lagging meter from a light load.
	if !f.IsOpen && f.MovedAt != 0 && f.MovedAt < f.site.StartedAt && f.site.StartedAt < f.MovedAt+meterLagTime && !hasReading {
		f.minMetered = min(f.minMetered, int64(f.OffsetKilowatts))
	}
	// A command to open fixes the load, and only a lost disk loses it.
	isLatched := f.isCommandedOpen() && f.previous.isCommandedOpen() || f.IsOpen && !f.IsOpenedByTrip
	// A restarted site takes a contact that is stuck at closed for a closing, and the meter's offset for its lag.
	looksReclosed := f.IsOpen && f.Contact == equipment.ContactFalseClosed && f.site.StartedAt > f.MovedAt
	if !f.IsMetered || !hasReading && !isLatched || looksReclosed || f.site.DiskLossAt+a.getCommandDelay() > now {
		f.mayBeEstimated = true
	}
}

// getMinKilowatts returns the lowest load with which a truthful report counts f.
func (a *Auditor) getMinKilowatts(f *feederState) int64 {
	kilowatts := min(max(f.minMetered, 0), f.scaleNominal(maxLoadPercent))
	switch {
	case !f.IsMetered:
		kilowatts = f.scaleNominal(a.minLoadPercent)
	case f.mayBeEstimated:
		kilowatts = min(kilowatts, f.scaleNominal(a.minLoadPercent))
	default:
		return kilowatts
	}
	return max(kilowatts-f.getRoundingKilowatts(), 0)
}

// getRoundingKilowatts returns the resolution of a load that a site has restored from a peer's copy.
func (f *feederState) getRoundingKilowatts() int64 { return f.scaleNominal(1) + 1 }

// getMaxKilowatts returns the highest load with which a truthful report counts f.
func (a *Auditor) getMaxKilowatts(f *feederState) int64 {
	kilowatts := max(f.maxMetered, 0)
	switch {
	case !f.IsMetered:
		return f.scaleNominal(a.maxLoadPercent) + f.getRoundingKilowatts()
	case f.mayBeEstimated:
		return max(kilowatts, f.scaleNominal(a.maxLoadPercent)) + f.getRoundingKilowatts()
	}
	return kilowatts
}
