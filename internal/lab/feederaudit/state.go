package feederaudit

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/equipment"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// A feeder without a known load counts with minLoadPercent to maxLoadPercent of its nominal one. No load counts with more.
	minLoadPercent, maxLoadPercent = 40, 150
	// meterErrorPercent bounds the error of a meter, with its rounding.
	meterErrorPercent = 3
	// A load up to offsetPercent of the nominal one can pass for none.
	offsetPercent = 3
	// meterLagTime is the time after a closing for which such a load can count as unknown: 3 s, and then until the cyclic reading.
	meterLagTime = 3*time.Second + equipment.ReadingInterval
)

type siteState struct {
	Site
	// silentAt is the last time at which the site was absent or its gateway silent.
	silentAt time.Duration
	// staleAt is the last time at which the controller ran, and could lack a reading.
	staleAt time.Duration
}

func (s *siteState) recordSite(now time.Duration, site Site) {
	if site.IsGatewaySilent || site.IsRunning && !s.IsRunning {
		s.staleAt = now
	}
	if s.Site = site; site.IsGatewaySilent || !site.IsPresent {
		s.silentAt = now
	}
}

type feederState struct {
	Feeder
	site *siteState
	// minKilowatts and maxKilowatts bound the load with which a truthful report counts the feeder.
	minKilowatts, maxKilowatts int64
	// restlessAt is the last time at which the load changed, or the controller could have kept an earlier one.
	restlessAt time.Duration
	// offAt is the last time at which a report could count the feeder as off. openCommandAt is the last with that command.
	offAt, openCommandAt time.Duration
	// newOpenCommandAt is the last time at which the closed breaker got that command.
	newOpenCommandAt time.Duration
	// isClosingUnreported is set from a closing that no command has caused, at a silent site or gateway, until it has been reported.
	isClosingUnreported bool
	// isOpeningUnreported is the same for an opening.
	isOpeningUnreported bool
	// isOpeningLate is set if the breaker has exceeded the breaker timeout, and opened after its command ended. That looks like a trip.
	isOpeningLate bool
	// isTripReported is set once the controller knows that protection has opened a breaker that it had not selected.
	isTripReported bool
	// closedLocallyAt is the last closing without the command to close, or the last inhibit that prevented an opening.
	closedLocallyAt time.Duration
	// unusableAt is the last time at which the feeder could have been skipped.
	unusableAt time.Duration
	// openingCount counts the commands to open since countedSince.
	openingCount int
	countedSince time.Duration
}

func (f *feederState) scaleNominal(percent int64) int64 {
	return int64(f.NominalKilowatts) * percent / 100
}

func (f *feederState) isCommandedOpen() bool { return f.Command == model.FeederCommandOpen }

func (a *Auditor) recordFeeder(f *feederState, next *Feeder) {
	previous, now := f.Feeder, a.sample.At
	f.Feeder, f.site = *next, &a.sites[next.Site]
	if next.IsInhibited != previous.IsInhibited || next.Faults != previous.Faults || next.Priority != previous.Priority {
		a.disturbedAt = now
	}
	if f.countedSince != a.disturbedAt {
		f.openingCount, f.countedSince = 0, a.disturbedAt
	}
	if f.isCommandedOpen() {
		if f.openCommandAt = now; previous.Command != model.FeederCommandOpen {
			if a.openingAt = now; !previous.IsOpen {
				f.newOpenCommandAt = now
			}
			f.openingCount++
		}
	}
	a.recordPosition(f, &previous)
	a.recordLoad(f, &previous)
	isLeftOpen := f.IsOpen && (a.sample.OutputKilowatts == 0 || f.isOpeningLate)
	if !f.isOperable(now) || !f.hasLoad() || f.HasFailed || f.IsOpenedByTrip || isLeftOpen {
		f.unusableAt = now
	}
}

func (a *Auditor) recordPosition(f *feederState, previous *Feeder) {
	now, delay := a.sample.At, a.getReportingDelay()
	hasMoved, isSilent := f.MovedAt != previous.MovedAt, f.site.silentAt+delay >= now
	if hasMoved && !f.IsOpen {
		if a.closingAt, f.offAt = now, now; f.Command != model.FeederCommandClose && (f.IsInhibited || f.Command == model.FeederCommandOpen) {
			f.closedLocallyAt = now
		}
	}
	if hasMoved {
		f.isOpeningLate = f.IsOpen && !f.isCommandedOpen() && a.exceedsBreakerTimeout(f)
	}
	if f.IsInhibited && previous.Command == model.FeederCommandOpen && !f.IsOpen {
		f.closedLocallyAt = now
	}
	isRecent := now <= f.MovedAt+delay
	f.isClosingUnreported = !f.IsOpen && isSilent && (f.isClosingUnreported || isRecent && f.closedLocallyAt >= f.MovedAt)
	f.isOpeningUnreported = f.IsOpen && isSilent && (f.isOpeningUnreported || isRecent)
	wasSelected := f.openCommandAt+delay+a.sample.Policy.GetBreakerTimeout() >= f.MovedAt
	f.isTripReported = f.IsOpenedByTrip && !f.site.IsGatewaySilent && (f.isTripReported && !hasMoved || !isSilent && !isRecent && !wasSelected)
	if f.IsOpen && !f.isTripReported || f.isClosingUnreported {
		f.offAt = now
	}
}

// exceedsBreakerTimeout takes an open feeder. Its command can be up to a slot older than the sample that first had it.
func (a *Auditor) exceedsBreakerTimeout(f *feederState) bool {
	return f.MovedAt > f.newOpenCommandAt-model.SlotDuration+a.sample.Policy.GetBreakerTimeout()
}

// recordLoad widens the bounds at each change of the load. It narrows them once the controller must have the reading.
func (a *Auditor) recordLoad(f *feederState, previous *Feeder) {
	now, load := a.sample.At, max(int64(f.LoadKilowatts), 0)
	low := min(load*(100-meterErrorPercent)/100, f.scaleNominal(maxLoadPercent))
	high := load*(100+meterErrorPercent)/100 + 1
	// A site without a reading estimates the load, and so does one that has lost its disk, for its open feeders.
	isLoadLost := f.IsOpen && f.site.DiskLossAt > f.newOpenCommandAt
	mayPassForLag := !f.IsOpen && now < f.MovedAt+meterLagTime && max(load, -int64(f.LoadKilowatts)) <= f.scaleNominal(offsetPercent)
	lacksReading := f.site.silentAt == now && (f.offAt != now || f.IsOpenedByTrip) || isLoadLost || mayPassForLag
	if !f.IsMetered || lacksReading {
		low, high = min(low, f.scaleNominal(minLoadPercent)), max(high, f.scaleNominal(maxLoadPercent))
	}
	if f.LoadKilowatts != previous.LoadKilowatts || f.offAt == now || f.isCommandedOpen() || lacksReading {
		f.restlessAt = now
	}
	if previous.NominalKilowatts == 0 || now > f.restlessAt+2*a.getReportingDelay() {
		f.minKilowatts, f.maxKilowatts = low, high
	}
	f.minKilowatts, f.maxKilowatts = min(f.minKilowatts, low), max(f.maxKilowatts, high)
}

// isOperable reports whether the cluster may command the breaker, and whether that gets the command.
func (f *feederState) isOperable(now time.Duration) bool {
	return f.site.silentAt != now && !f.IsInhibited && !f.IsTripped && !f.IsStuck && f.Priority != model.PriorityExempt
}

func (f *feederState) hasLoad() bool { return int64(f.LoadKilowatts) > f.scaleNominal(offsetPercent) }

// isSpare reports whether a command to open f would shed more load. A breaker that a crew has closed stays so for the event.
func (a *Auditor) isSpare(f *feederState) bool {
	return f.unusableAt != a.sample.At && !f.IsOpen && !f.isCommandedOpen() && f.closedLocallyAt <= a.idleAt
}

// isUnskipped reports whether f has been usable throughout the event.
func (a *Auditor) isUnskipped(f *feederState) bool {
	return f.unusableAt+2*model.SlotDuration < a.idleAt
}
