package allocation

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// This file holds when a skipped feeder gets another turn.

// planRetry follows planSelection, and returns the nominal load of feeder if it still waits for its retry.
// uncountedSlots of the slots since the previous call do not shorten that wait.
func (s *Site) planRetry(now time.Duration, decision Decision, feeder *siteFeeder, uncountedSlots model.Slot, isReturning bool) int64 {
	isAvailable := !feeder.sensor.isIdle && !feeder.reads.isUnreachable && feeder.isControllable()
	switch {
	case isReturning || !isAvailable || !decision.retriesFeeders(s.order):
		feeder.retrySlot = 0
	case feeder.retrySlot == 0:
		feeder.retrySlot = decision.Slot
	default:
		feeder.retrySlot += uncountedSlots
	}
	if feeder.state != model.FeederSkipped || !feeder.selection.isSelected || feeder.hasHadTurn || !isAvailable || isReturning {
		return 0
	}
	if s.isRetryDue(decision, feeder) || s.isRotationDue(decision, feeder) {
		feeder.handleEvent(now, eventRetried)
		return 0
	}
	if feeder.retrySlot == 0 {
		return 0
	}
	return int64(feeder.NominalKilowatts)
}

// isRetryDue takes all skipped feeders for available, until a certificate includes feeder as available.
func (s *Site) isRetryDue(decision Decision, feeder *siteFeeder) bool {
	// A part is too large if the skipped load is too low. That of decision omits the sites that have been unlisted since the last report.
	decision.SkippedKilowatts = max(decision.SkippedKilowatts, uint32(s.certificate.SkippedKilowatts))
	if s.certificate.Slot < s.returnSlot {
		start, end := s.order.findMarginalClass(Window{Count: feeder.rank + 1})
		decision.SkippedKilowatts = max(decision.SkippedKilowatts, uint32(s.order.prefixKilowatts[end]-s.order.prefixKilowatts[start]))
	}
	retryableKilowatts := int64(decision.SkippedKilowatts)
	if s.certificate.Slot >= feeder.retrySlot {
		if s.certificate.OffKilowatts+s.certificate.PendingKilowatts > int64(decision.ExpectedKilowatts) {
			// The shortfall of decision precedes the last retries.
			return false
		}
		retryableKilowatts = s.certificate.RetryableKilowatts
	}
	return feeder.retrySlot != 0 && decision.Slot >= feeder.retrySlot+decision.getRetryDelay(s.order, feeder.rank, retryableKilowatts)
}

// SetRotationPeriod takes Input.RotationPeriod.
func (s *Site) SetRotationPeriod(period time.Duration) { s.rotationPeriod = period }

// isRotationDue reports whether a rotation step retries feeder. In a window that has the whole marginal
// class, a step can add no feeder, so it takes its part of the skipped ones instead.
func (s *Site) isRotationDue(decision Decision, feeder *siteFeeder) bool {
	start, end := s.order.findMarginalClass(decision.Window)
	if decision.Phase != PhaseRotating || decision.AgeSlots == 0 || decision.Count != end || feeder.rank < start || feeder.sensor.isIdle {
		return false
	}
	input := Input{RotationPeriod: s.rotationPeriod}
	return (input.getRotationStep(decision.Slot)+model.Slot(feeder.rank))%input.countRotationSteps() == 0
}
