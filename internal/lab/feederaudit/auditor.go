// Package feederaudit judges the invariants of feeder shedding by what the simulated equipment has done.
// It takes the outputs, the windows, the commands and the totals as claims, and shares no code with the product.
package feederaudit

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/meritorder"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// coverageTime is the time in which an order must be covered, with the default breaker timeout and action delay.
const coverageTime = 6 * time.Second

// Auditor checks one sample for each slot. The zero value is ready.
type Auditor struct {
	// CountsAbsentSites requires the totals to count the off load of absent sites even if they show some as unknown,
	// and to show no more load as stranded than is off.
	CountsAbsentSites bool

	// sample is the newest one, without Applied and Sites.
	sample Sample
	sites  []siteState
	// feeders has the indexes of the table in force.
	feeders []*feederState
	// applied is the newest applied slot, which the sample at appliedAt has brought.
	applied   AppliedSlot
	appliedAt time.Duration
	// outputSince is when the output last changed, windowSince the same for the window,
	// and gapAt when the cluster can last have decided a slot that no site has applied.
	outputSince, windowSince, gapAt time.Duration
	// awaitsRelease is set from a load that only a release may restore until the next fall. It outlasts that policy.
	awaitsRelease bool
	// tableSince is the last change of the table.
	tableSince time.Duration
	// uncheckedTotals holds the totals whose slots have not been applied yet.
	uncheckedTotals []model.FeederTotals
	// minLoadPercent and maxLoadPercent bound the load factors so far.
	minLoadPercent, maxLoadPercent int64
	// The window has moved within cursorPriority since cursorSince.
	cursorPriority uint8
	cursorSince    time.Duration
	// diskLossCount counts the changes of each SiteStatus.DiskLossAt.
	diskLossCount int

	// disturbedAt is the last change of the output, the policy, a site's state, an inhibit or a fault of a breaker.
	disturbedAt time.Duration
	// surprisedAt is the last selection of a feeder that does not give its estimated load in time.
	surprisedAt time.Duration
	// idleAt is the last time at which the output had been 0 for a reporting delay.
	idleAt time.Duration
	// openingAt is the last new command to open, and closingAt the last closing of a breaker.
	openingAt, closingAt time.Duration
	// Each of these is the last time at which its condition did not hold.
	noShortfallAt, noSurplusAt, noInversionAt, noWaitingAt time.Duration
}

// rules lists the checks, the most serious first. Each describes a problem, or returns "".
var rules = []func(*Auditor) string{
	(*Auditor).checkInhibits, (*Auditor).checkOpenings, (*Auditor).checkCountedLoad, (*Auditor).checkClosings,
	(*Auditor).checkCoverage, (*Auditor).checkRestoration, (*Auditor).checkTurns,
	(*Auditor).checkLockouts, (*Auditor).checkPendingLoad, (*Auditor).checkReplacedLoad, (*Auditor).checkHiddenLoad,
	(*Auditor).checkSurplus, (*Auditor).checkPriorities, (*Auditor).checkRotation, (*Auditor).checkHunting,
	(*Auditor).checkStrandedLoad,
}

// CheckSample describes the first problem that sample shows, or returns "".
func (a *Auditor) CheckSample(sample *Sample) string {
	a.recordSample(sample)
	for _, checkRule := range rules {
		problem := checkRule(a)
		if problem != "" {
			return problem
		}
	}
	return ""
}

func (a *Auditor) recordSample(sample *Sample) {
	previous, now := a.sample, sample.At
	if a.sites == nil {
		a.sites, a.minLoadPercent, a.maxLoadPercent = make([]siteState, len(sample.Sites)), 100, 100
	}
	a.sample = *sample
	a.sample.Applied, a.sample.Sites = nil, nil
	if !sample.HasOutput {
		a.sample.ActionDelay, a.disturbedAt, a.gapAt = previous.ActionDelay, now, now
	}
	if sample.Policy != previous.Policy {
		a.adoptPolicy(previous.Policy)
	}
	a.recordTotals(previous.Totals.Slot)
	for _, applied := range sample.Applied {
		a.recordAppliedSlot(applied)
	}
	if a.applied.OutputKilowatts == 0 && sample.HasOutput && now > a.outputSince+a.getReportingDelay() {
		a.idleAt = now
	}
	a.recordSites(sample.Sites)
	row := 0
	for id := range sample.Sites {
		for index := range sample.Sites[id].Feeders {
			a.recordFeeder(a.feeders[row], &sample.Sites[id].Feeders[index])
			row++
		}
	}
}

// adoptPolicy takes the previous policy, which can be nil. A point that remains keeps its state.
func (a *Auditor) adoptPolicy(previous *model.Policy) {
	policy := a.sample.Policy
	hasSameTable := previous != nil && slices.Equal(policy.Feeders, previous.Feeders)
	if !hasSameTable || hasRestorationPolicy(policy) != hasRestorationPolicy(previous) ||
		policy.RotationPeriod != previous.RotationPeriod || policy.BreakerTimeout != previous.BreakerTimeout {
		a.disturbedAt = a.sample.At
	}
	if hasSameTable {
		return
	}
	earlier := a.feeders
	a.feeders, a.tableSince = nil, a.sample.At
	for row, position := range meritorder.ComputePositions(policy.Feeders) {
		feeder := policy.Feeders[row]
		state := &feederState{site: &a.sites[feeder.Site]}
		index, isKept := slices.BinarySearchFunc(earlier, feeder, func(f *feederState, target model.Feeder) int {
			return model.CompareFeeders(f.Feeder.Feeder.Feeder, target)
		})
		if isKept {
			state = earlier[index]
		}
		state.position = position
		a.feeders = append(a.feeders, state)
	}
}

func (a *Auditor) recordAppliedSlot(applied AppliedSlot) {
	previous, now := a.applied, a.sample.At
	a.applied, a.appliedAt = applied, now
	if applied.OutputKilowatts != previous.OutputKilowatts {
		a.outputSince, a.disturbedAt = now, now
	}
	a.awaitsRelease = a.awaitsRelease && applied.OutputKilowatts >= previous.OutputKilowatts ||
		a.sample.Policy.RestoresOnlyOnRelease && applied.OutputKilowatts > 0
	if applied.Window != previous.Window {
		a.windowSince = now
	}
	// Steady slots are applied only in strides.
	omitsRelease := previous.OutputKilowatts > 0 && previous.Slot < a.sample.ReleaseSlot &&
		a.sample.ReleaseSlot < applied.Slot
	if applied.Slot > previous.Slot+model.MaxStrideSlots || omitsRelease {
		a.gapAt = now
	}
	for _, f := range a.feeders {
		a.recordSelection(f, previous.OutputKilowatts)
		if omitsRelease {
			// A breaker counts for the new order only with a recent report.
			f.heldSince = 0
		}
	}
	a.recordCursor()
}

func hasRestorationPolicy(policy *model.Policy) bool {
	return policy.MinHold != 0 || policy.RestoreStepKilowatts != 0 || policy.RestoresOnlyOnRelease
}

func (a *Auditor) getBreakerTimeout() time.Duration { return a.sample.Policy.GetBreakerTimeout() }

// getReportingDelay bounds the time from a report to a present site until the totals have it.
func (a *Auditor) getReportingDelay() time.Duration { return time.Second + 2*a.sample.ActionDelay }

// getCommandDelay bounds the time by which a command follows its selection.
// That includes an earlier operation, whose timeout restarts when its command is read.
func (a *Auditor) getCommandDelay() time.Duration {
	return 2*a.getBreakerTimeout() + a.getReportingDelay()
}

// getReactionTime is coverageTime, with the breaker timeout and the action delay in force.
func (a *Auditor) getReactionTime() time.Duration {
	extraTimeout := max(a.getBreakerTimeout()-time.Second, 0)
	return coverageTime + 3*extraTimeout + 4*max(a.sample.ActionDelay-model.SlotDuration, 0)
}

// measureDuration returns for how long a condition has held, since the last disturbance and progressAt.
// falseAt is the last time at which it did not hold.
func (a *Auditor) measureDuration(isTrue bool, falseAt *time.Duration, progressAt time.Duration) time.Duration {
	if !isTrue {
		*falseAt = a.sample.At
	}
	return a.sample.At - max(*falseAt, a.disturbedAt, progressAt)
}
