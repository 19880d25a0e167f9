package allocation

import (
	"cmp"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// ReadingTimeout is the age from which a measured load or a breaker position counts as none.
	ReadingTimeout = 30 * time.Second
	// maxReportPeriod is the longest time between two reports of a working gateway.
	maxReportPeriod = 10 * time.Second
	// meterLag is for how long a meter can still show an open feeder after its breaker has closed.
	meterLag = 3 * time.Second
	// contradictionDelay is for how long a meter can still show the load after its breaker has opened. It
	// exceeds meterLag, because taking slow meters for failed breakers would double the shedding of a fleet.
	contradictionDelay = maxReportPeriod
	// A load within maxOffsetPercent of the nominal load is the reading of an open feeder.
	maxOffsetPercent = 2
	// One within maxLargeOffsetPercent can be, if it contradicts no opening.
	maxLargeOffsetPercent = 10
	// After a closing, so can any below maxLaggingPercent of a measured pre-trip load.
	maxLaggingPercent = 25
	// A load above contradictionPercent of the pre-trip load shows that the main contacts are closed.
	contradictionPercent = 50
)

// load is a measured load, or else an estimate.
type load struct {
	kilowatts int64
	isMetered bool
}

// meterReference is what a sensor compares a measured load with.
type meterReference struct {
	nominalKilowatts int64
	preTrip          load
	// followsCommand is set if a command to open can explain a loss of the load.
	followsCommand bool
}

func (r meterReference) isOffset(kilowatts int64) bool {
	return 100*max(kilowatts, -kilowatts) <= maxOffsetPercent*r.nominalKilowatts
}

// mayBeLagging reports whether kilowatts can be the reading of the open feeder.
func (r meterReference) mayBeLagging(kilowatts int64) bool {
	isFarBelowPreTrip := 100*kilowatts < maxLaggingPercent*r.preTrip.kilowatts || r.mayBeLargeOffset(kilowatts)
	return r.isOffset(kilowatts) || r.preTrip.isMetered && kilowatts > 0 && isFarBelowPreTrip
}

// mayBeLargeOffset reports whether kilowatts can be a light load as well as the reading of the open feeder.
func (r meterReference) mayBeLargeOffset(kilowatts int64) bool {
	magnitude := max(kilowatts, -kilowatts)
	return !r.isOffset(kilowatts) && r.isWithinLargeOffset(kilowatts) &&
		100*magnitude <= contradictionPercent*r.preTrip.kilowatts
}

func (r meterReference) isWithinLargeOffset(kilowatts int64) bool {
	return 100*max(kilowatts, -kilowatts) <= maxLargeOffsetPercent*r.nominalKilowatts
}

func (r meterReference) contradictsOpening(kilowatts int64) bool {
	expected := cmp.Or(r.preTrip.kilowatts, r.nominalKilowatts)
	return !r.isOffset(kilowatts) && 100*kilowatts > contradictionPercent*expected
}

// inferPosition is for a feeder without a position. Any load shows a closed breaker, and the loss of
// a measured load after a command an open one. Without a pre-trip load, no opening could be seen.
func (r meterReference) inferPosition(kilowatts int64) model.BreakerPosition {
	switch {
	case !r.isOffset(kilowatts):
		return model.BreakerClosed
	case !r.followsCommand || !r.preTrip.isMetered:
		return model.BreakerUnknown
	case r.isOffset(r.preTrip.kilowatts):
		return model.BreakerClosed
	}
	return model.BreakerOpen
}

// observation is what one reading adds to the knowledge of a feeder.
type observation struct {
	// position is that of the main contacts, or model.BreakerUnknown if the reading shows none.
	position   model.BreakerPosition
	hasNewLoad bool
}

// sensor interprets the reports of one feeder's equipment. It knows no state and no command.
type sensor struct {
	// reading has the last accepted values, which are stale from their expiry times.
	reading                   model.FeederReading
	loadExpiry, breakerExpiry time.Duration
	// movedAt is the time of the last report that the breaker has opened, or has closed after that.
	movedAt  time.Duration
	hasMoved bool
	// hasMeterFallen is set once the meter has followed the last opening.
	hasMeterFallen bool
	// openLoad is the reading that preceded the last closing, if it can be the meter's offset.
	openLoad load
	// hasTravelled is set if the equipment has withdrawn a position before it has reported any.
	hasTravelled bool
	// isContradicted is set while the meter shows the load of a breaker that reports open.
	isContradicted bool
	// position is the last one that recordReading has returned, at positionTime.
	position     model.BreakerPosition
	positionTime time.Duration
	// isIdle is set if the last reading shows that opening the feeder would gain nothing. It outlasts a restart.
	isIdle bool
}

// recordReading stores the values that reading has.
func (s *sensor) recordReading(now time.Duration, reading model.FeederReading, reference meterReference) observation {
	// Equipment that has sent a load, and never a position, must have no large offset.
	mayReportPosition := s.reading.Breaker != model.BreakerUnknown || !s.reading.HasKilowatts
	s.recordBreaker(now, reading, reference)
	result := observation{position: reading.Breaker, hasNewLoad: s.recordLoad(now, reading, reference)}
	kilowatts := int64(reading.Kilowatts)
	if result.hasNewLoad && !reference.contradictsOpening(kilowatts) {
		s.hasMeterFallen = true
	}
	switch s.getReading(now).Breaker {
	case model.BreakerOpen:
		if result.hasNewLoad {
			wasContradicted := s.isContradicted
			s.isContradicted = now >= s.movedAt+contradictionDelay && reference.contradictsOpening(kilowatts)
			if wasContradicted {
				result.position = model.BreakerOpen
			}
		}
		if s.isContradicted {
			result.position = model.BreakerClosed
		}
	case model.BreakerUnknown:
		s.isContradicted = false
		isAmbiguous := mayReportPosition && reference.followsCommand && reference.mayBeLargeOffset(kilowatts)
		// A gateway can withdraw the position for a closing while the meter still lags behind the opening.
		isOutdated := s.reading.Breaker == model.BreakerOpen && !s.hasMeterFallen && now < s.movedAt+contradictionDelay
		if result.hasNewLoad && !isAmbiguous && !isOutdated {
			result.position = reference.inferPosition(kilowatts)
		}
	case model.BreakerClosed:
		s.isContradicted = false
	}
	if result.position != model.BreakerUnknown {
		s.position, s.positionTime = result.position, now
	}
	s.updateIdle(now, reference)
	return result
}

func (s *sensor) recordBreaker(now time.Duration, reading model.FeederReading, reference meterReference) {
	if reading.Breaker == model.BreakerUnknown {
		if reading.IsBreakerWithdrawn {
			s.withdrawPosition(now)
			s.hasTravelled = s.reading.Breaker == model.BreakerUnknown
		}
		return
	}
	wasOpen, isOpen := s.reading.Breaker == model.BreakerOpen, reading.Breaker == model.BreakerOpen
	// The first position after a restart can be that of a closing too.
	isFirstAfterMovement := s.reading.Breaker == model.BreakerUnknown && (reference.followsCommand || s.hasTravelled)
	s.reading.Breaker, s.breakerExpiry = reading.Breaker, now+ReadingTimeout
	if wasOpen == isOpen && !isFirstAfterMovement {
		return
	}
	kilowatts := int64(s.reading.Kilowatts)
	s.movedAt, s.hasMoved = now, true
	s.hasMeterFallen = isOpen && s.reading.HasKilowatts && !reference.contradictsOpening(kilowatts)
	if isOpen {
		return
	}
	s.openLoad = load{kilowatts, s.reading.HasKilowatts && reference.isWithinLargeOffset(kilowatts)}
	// The load of an open feeder says nothing about the closed one, but the new load can precede the position.
	isLoadRecent := s.loadExpiry-ReadingTimeout >= now-meterLag
	if wasOpen && !isLoadRecent || s.isLagging(now, kilowatts, reference) {
		s.loadExpiry = min(s.loadExpiry, now)
	}
}

// isLagging reports whether kilowatts can be the reading of the open feeder, although its breaker has closed.
func (s *sensor) isLagging(now time.Duration, kilowatts int64, reference meterReference) bool {
	isUnchanged := s.openLoad.isMetered && reference.isOffset(kilowatts-s.openLoad.kilowatts)
	return s.hasClosedWithin(now, meterLag) && (isUnchanged || reference.mayBeLagging(kilowatts))
}

// recordLoad reports whether reading has a load that is not the lag of the meter.
func (s *sensor) recordLoad(now time.Duration, reading model.FeederReading, reference meterReference) bool {
	if reading.IsLoadWithdrawn {
		s.loadExpiry = now
	}
	if !reading.HasKilowatts || s.isLagging(now, int64(reading.Kilowatts), reference) {
		return false
	}
	s.reading.Kilowatts, s.reading.HasKilowatts, s.loadExpiry = reading.Kilowatts, true, now+ReadingTimeout
	return true
}

func (s *sensor) withdrawPosition(now time.Duration) { s.breakerExpiry = min(s.breakerExpiry, now) }

// updateIdle keeps isIdle for a load just above 0, so that a fluctuating one does not rewrite the stored feeders.
func (s *sensor) updateIdle(now time.Duration, reference meterReference) {
	reading := s.getReading(now)
	hasNoLoad := reading.Kilowatts <= 0 || s.isIdle && reference.isOffset(int64(reading.Kilowatts))
	s.isIdle = reading.HasKilowatts && hasNoLoad || s.isOpen(now)
}

// expireIdle ends isIdle with the readings. startTime stands for the time of a stored one.
func (s *sensor) expireIdle(now, startTime time.Duration, nominalKilowatts uint32) {
	if s.isIdle && now >= startTime+ReadingTimeout {
		s.updateIdle(now, meterReference{nominalKilowatts: int64(nominalKilowatts)})
	}
}

// getReading omits stale values.
func (s *sensor) getReading(now time.Duration) model.FeederReading {
	reading := s.reading
	if now >= s.loadExpiry {
		reading.Kilowatts, reading.HasKilowatts = 0, false
	}
	if now >= s.breakerExpiry {
		reading.Breaker = model.BreakerUnknown
	}
	return reading
}

func (s *sensor) hasClosedWithin(now, duration time.Duration) bool {
	return s.hasMoved && s.reading.Breaker == model.BreakerClosed && now < s.movedAt+duration
}

// lacksLoadSinceClosing reports whether the last accepted load has ended with the last closing, or before it.
func (s *sensor) lacksLoadSinceClosing() bool {
	return s.hasMoved && s.reading.Breaker == model.BreakerClosed && s.loadExpiry <= s.movedAt
}

// isOpen and isClosed require a reported position that is not stale.
func (s *sensor) isOpen(now time.Duration) bool {
	return now < s.breakerExpiry && s.position == model.BreakerOpen
}

func (s *sensor) isClosed(now time.Duration) bool {
	return now < s.breakerExpiry && s.position == model.BreakerClosed
}

// isKnownOpen includes an inferred position, and ends when the next report is overdue.
func (s *sensor) isKnownOpen(now time.Duration) bool {
	return s.position == model.BreakerOpen && now <= s.positionTime+maxReportPeriod
}

func (s *sensor) isSilent(now time.Duration) bool { return now >= max(s.breakerExpiry, s.loadExpiry) }

func (s *sensor) hasNeverReported() bool { return s.reading == model.FeederReading{} }
