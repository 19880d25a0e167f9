package feederaudit

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// retryTime bounds the additional wait for a feeder that has been skipped.
	retryTime = 24 * time.Second
	// The cluster stops at a commanded load of limitFactor times the output plus limitMarginKilowatts.
	limitFactor, limitMarginKilowatts = 2, 100_000
	// A surplus above toleratedSurplusPercent closes after surplusTime, if it covers 150% of a feeder.
	toleratedSurplusPercent = 5
	surplusTime             = 16 * time.Second
)

// checkCoverage requires that the true off load reaches the output within the reaction time, while a feeder is spare.
// That time restarts at each disturbance, and at each selection of a feeder that fails to give its load.
func (a *Auditor) checkCoverage() string {
	var offKilowatts int64
	var spare *feederState
	for _, f := range a.feeders {
		if f.countableAt == a.sample.At {
			offKilowatts += a.getMaxKilowatts(f)
		}
		if a.isSpare(f) && (spare == nil || !f.isSelected) {
			spare = f
		}
	}
	output, progressAt, timeout := a.applied.OutputKilowatts, a.surprisedAt, a.getReactionTime()
	isCorrectable := spare != nil && offKilowatts < output && !a.mayBeAtLimit(output)
	if isCorrectable && spare.isSelected {
		progressAt, timeout = max(progressAt, a.openingAt), timeout+retryTime
	}
	duration := a.measureDuration(isCorrectable, &a.noShortfallAt, progressAt)
	if duration <= timeout {
		return ""
	}
	return fmt.Sprintf("at most %d kW are off for an output of %d kW; that has lasted %v, and %v is spare",
		offKilowatts, output, duration, spare)
}

// checkClosings requires that the load that stays off covers the output, when a breaker that counted for it is told to
// close.
func (a *Auditor) checkClosings() string {
	for _, f := range a.feeders {
		isNew := f.Command == model.FeederCommandClose && f.previous.isCommandedOpen()
		// A slot that no site has applied can have ended the order.
		mayHaveEnded := f.minOutputKilowatts == 0 || a.gapAt >= f.selectedAt-a.getReportingDelay()
		if !isNew || mayHaveEnded || !f.wasKnownOff {
			continue
		}
		var offKilowatts int64
		for _, other := range a.feeders {
			isClosing := other.Command == model.FeederCommandClose && !other.isSelected
			if !isClosing && other.countableAt >= f.selectedAt-a.getReportingDelay() {
				offKilowatts += a.getMaxKilowatts(other)
			}
		}
		// A returning site waits for the replacements of its feeders only while the window can grow.
		isExcused := !a.isSettled(f.site, f.selectedAt) && a.mayBeAtLimit(f.minOutputKilowatts)
		if offKilowatts < f.minOutputKilowatts && !isExcused {
			return fmt.Sprintf("a closing leaves at most %d kW off for an output of %d kW; it is that of %v",
				offKilowatts, f.minOutputKilowatts, f)
		}
	}
	return ""
}

// mayBeAtLimit reports whether the cluster may refuse to open further breakers, because too few have confirmed their
// opening.
// baseKilowatts is the load that the limit refers to.
func (a *Auditor) mayBeAtLimit(baseKilowatts int64) bool {
	var selectedKilowatts int64
	for _, f := range a.feeders {
		selectedKilowatts += a.getLimitShare(f)
	}
	return selectedKilowatts >= limitFactor*baseKilowatts+limitMarginKilowatts
}

// getLimitShare bounds what f adds to the load at which the cluster stops. A confirmed load counts at most
// twice, unless the meters of the whole fleet are low. A command that was withdrawn unread counts nothing.
func (a *Auditor) getLimitShare(f *feederState) int64 {
	estimate := f.scaleNominal(a.maxLoadPercent) + 1
	switch {
	case !f.isSelected:
		return 0
	case f.IsOpen && f.isPositionKnown && f.isCommandedOpen() && a.sample.Totals.LoadPercent > minLoadPercent:
		return min(2*a.getMaxKilowatts(f), estimate)
	case f.IsOpen, f.isCommandedOpen(), f.openReadAt > a.idleAt:
		return estimate
	}
	return 0
}

// checkSurplus requires closings, while the breakers that the cluster holds open shed too much.
func (a *Auditor) checkSurplus() string {
	output := a.applied.OutputKilowatts
	var heldKilowatts, largestKilowatts int64
	for _, f := range a.feeders {
		if f.countableAt == a.sample.At {
			largestKilowatts = max(largestKilowatts, a.getMaxKilowatts(f))
		}
		if f.IsDisconnected() && f.IsObservable() && a.isOperable(f) && !f.IsOpenedByTrip && f.isCommandedOpen() {
			heldKilowatts += a.getMinKilowatts(f)
		}
	}
	bound := output + max(output*toleratedSurplusPercent/100, largestKilowatts*maxLoadPercent/100)
	isExcessive := output > 0 && heldKilowatts > bound && !hasRestorationPolicy(a.sample.Policy) && !a.awaitsRelease
	duration := a.measureDuration(isExcessive, &a.noSurplusAt, max(a.closingAt, a.windowSince))
	if duration <= a.getReactionTime()+surplusTime {
		return ""
	}
	return fmt.Sprintf(
		"at least %d kW are held off for an output of %d kW, expected at most %d kW; no breaker has closed for %v",
		heldKilowatts, output, bound, duration)
}
