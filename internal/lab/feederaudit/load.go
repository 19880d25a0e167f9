package feederaudit

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// retryTime bounds the additional wait for a feeder that has been skipped, or for the timeout of a silent gateway.
	retryTime = 24 * time.Second
	// The cluster stops at a commanded load of limitFactor times the output plus limitMarginKilowatts.
	limitFactor, limitMarginKilowatts = 2, 100_000
	// A surplus above toleratedSurplusPercent closes after surplusTime, if it covers 150% of a feeder.
	toleratedSurplusPercent = 5
	surplusTime             = 16 * time.Second
)

// checkCoverage requires further commands to open, while the true off load is below the output and a feeder is spare.
func (a *Auditor) checkCoverage() string {
	var offKilowatts int64
	var spare *feederState
	hasSilentGateway := false
	for index := range a.feeders {
		f := &a.feeders[index]
		if hasSilentGateway = hasSilentGateway || f.site.IsGatewaySilent; f.offAt == a.sample.At {
			offKilowatts += f.maxKilowatts
		}
		if a.isSpare(f) && (spare == nil || a.isUnskipped(f)) {
			spare = f
		}
	}
	output := a.sample.OutputKilowatts
	isCorrectable := spare != nil && offKilowatts < output && !a.mayBeAtLimit(output)
	duration, timeout := a.measureDuration(isCorrectable, &a.noShortfallAt, a.openingAt), a.getReactionTime()
	if isCorrectable && (hasSilentGateway || !a.isUnskipped(spare)) {
		timeout += retryTime
	}
	if duration <= timeout {
		return ""
	}
	return fmt.Sprintf("at most %d kW are off for an output of %d kW, and no breaker has been told to open for %v; site %d has a spare feeder at point %d",
		offKilowatts, output, duration, spare.Site, spare.Point)
}

// mayBeAtLimit reports whether the cluster may refuse to open further breakers, because too few have confirmed their opening.
// baseKilowatts is the load that the limit refers to.
func (a *Auditor) mayBeAtLimit(baseKilowatts int64) bool {
	var commandedKilowatts int64
	for index := range a.feeders {
		commandedKilowatts += a.getLimitShare(&a.feeders[index])
	}
	return commandedKilowatts >= limitFactor*baseKilowatts+limitMarginKilowatts
}

// getLimitShare bounds what f adds to the load at which the cluster stops. A confirmed load counts at most
// twice, unless the meters of the whole fleet are low. A command that a silent gateway has not read counts nothing.
func (a *Auditor) getLimitShare(f *feederState) int64 {
	switch {
	case f.IsOpen && !f.isOpeningUnreported && a.sample.Totals.LoadPercent > minLoadPercent:
		return min(2*f.maxKilowatts, f.scaleNominal(maxLoadPercent))
	case f.IsOpen, f.isCommandedOpen() && (!f.site.IsGatewaySilent || f.HasFailed || f.IsStuck || f.offAt > a.idleAt):
		return f.scaleNominal(maxLoadPercent)
	}
	return 0
}

// checkSurplus requires closings, while the breakers that the cluster holds open shed too much. At an output of 0, that is any.
func (a *Auditor) checkSurplus() string {
	output := a.sample.OutputKilowatts
	var heldKilowatts, largestKilowatts int64
	for index := range a.feeders {
		f := &a.feeders[index]
		if f.offAt == a.sample.At {
			largestKilowatts = max(largestKilowatts, f.maxKilowatts)
		}
		if f.IsOpen && f.isOperable(a.sample.At) && !f.IsOpenedByTrip && (f.isCommandedOpen() || output == 0 && f.Command != model.FeederCommandClose) {
			heldKilowatts += f.minKilowatts
		}
	}
	bound, timeout := int64(0), a.getReactionTime()
	if output > 0 {
		bound, timeout = output+max(output*toleratedSurplusPercent/100, largestKilowatts*maxLoadPercent/100), timeout+surplusTime
	}
	isExcessive := heldKilowatts > bound && (output == 0 || !hasRestorationPolicy(a.sample.Policy))
	if duration := a.measureDuration(isExcessive, &a.noSurplusAt, a.closingAt); duration > timeout {
		return fmt.Sprintf("at least %d kW are held off for an output of %d kW, expected at most %d kW, and no breaker has closed for %v",
			heldKilowatts, output, bound, duration)
	}
	return ""
}
