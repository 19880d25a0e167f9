// Package feederaudit compares the output and the fleet's totals with what the simulated equipment has done.
// It knows no window and no merit order, so it shares no rule with the product.
package feederaudit

import (
	"cmp"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/equipment"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Sample is the state of all sites at one time.
type Sample struct {
	At     time.Duration
	Policy *model.Policy
	// HasOutput is set if any controller has a valid output. OutputKilowatts and ActionDelay are then that controller's.
	HasOutput       bool
	OutputKilowatts int64
	ActionDelay     time.Duration
	// Totals are the newest that any controller reports.
	Totals model.FeederTotals
	// Sites has the indexes of the IDs. Feeders has the same order in all samples.
	Sites   []Site
	Feeders []Feeder
}

// Site is the state of a controller and its gateway.
type Site struct {
	// IsRunning is set while the controller answers its gateway, and IsPresent while it is live and armed too.
	IsRunning, IsPresent, IsGatewaySilent bool
	// DiskLossAt is the last start with a disk that can lack the site's last record of its feeders, or 0.
	DiskLossAt time.Duration
}

// Feeder is the equipment, with the priority of the table in force.
type Feeder struct {
	equipment.Feeder
	Command     model.FeederCommand
	IsInhibited bool
}

// Auditor checks one sample for each slot. The zero value is ready.
type Auditor struct {
	// sample is the newest one, without Sites and Feeders.
	sample  Sample
	sites   []siteState
	feeders []feederState
	// disturbedAt is the last change of the output, the policy, a site's state, an inhibit or a fault of a breaker.
	disturbedAt time.Duration
	// idleAt is the last time at which the output had been 0 for a reporting delay, and activeAt the last at which it was not 0.
	idleAt, activeAt time.Duration
	// openingAt is the last new command to open, and closingAt the last closing of a breaker.
	openingAt, closingAt time.Duration
	// Each of these is the last time at which its condition did not hold.
	noShortfallAt, noSurplusAt, noInversionAt, noWaitingAt time.Duration
	checkedTotalsSlot                                      model.Slot
}

// CheckSample describes the first problem that sample shows, or returns "".
func (a *Auditor) CheckSample(sample *Sample) string {
	a.recordSample(sample)
	return cmp.Or(a.checkTotals(), a.checkCoverage(), a.checkSurplus(), a.checkPriorities(), a.checkRotation(), a.checkHunting())
}

func (a *Auditor) recordSample(sample *Sample) {
	if a.sites == nil {
		a.sites, a.feeders = make([]siteState, len(sample.Sites)), make([]feederState, len(sample.Feeders))
	}
	previous, now := a.sample, sample.At
	if a.sample = *sample; !sample.HasOutput {
		a.sample.OutputKilowatts, a.sample.ActionDelay = previous.OutputKilowatts, previous.ActionDelay
	}
	a.sample.Sites, a.sample.Feeders = nil, nil
	if !sample.HasOutput || sample.OutputKilowatts != previous.OutputKilowatts || sample.Policy != previous.Policy && !hasSameSettings(sample.Policy, previous.Policy) {
		a.disturbedAt = now
	}
	if sample.HasOutput && sample.OutputKilowatts > 0 || !sample.HasOutput && previous.OutputKilowatts > 0 {
		a.activeAt = now
	} else if sample.HasOutput && now > a.activeAt+a.getReportingDelay() {
		a.idleAt = now
	}
	for id, site := range sample.Sites {
		state := &a.sites[id]
		if site != state.Site {
			a.disturbedAt = now
		}
		state.recordSite(now, site)
	}
	for index := range sample.Feeders {
		a.recordFeeder(&a.feeders[index], &sample.Feeders[index])
	}
}

func hasRestorationPolicy(policy *model.Policy) bool {
	return policy.MinHold != 0 || policy.RestoreStepKilowatts != 0 || policy.RestoresOnlyOnRelease
}

// hasSameSettings takes a previous policy that can be nil. recordFeeder compares the priorities.
func hasSameSettings(policy, previous *model.Policy) bool {
	return previous != nil && hasRestorationPolicy(policy) == hasRestorationPolicy(previous) && policy.RotationPeriod == previous.RotationPeriod
}

// getReportingDelay bounds the time from a change at a present site until the totals have it.
func (a *Auditor) getReportingDelay() time.Duration { return time.Second + 2*a.sample.ActionDelay }

// getReactionTime bounds the time from a disturbance until the cluster has commanded a correction.
func (a *Auditor) getReactionTime() time.Duration {
	return 6*time.Second + 2*a.sample.Policy.GetBreakerTimeout() + 2*a.getReportingDelay()
}

// measureDuration returns for how long a condition has held, since the last disturbance and progressAt.
// falseAt is the last time at which it did not hold.
func (a *Auditor) measureDuration(isTrue bool, falseAt *time.Duration, progressAt time.Duration) time.Duration {
	if !isTrue {
		*falseAt = a.sample.At
	}
	return a.sample.At - max(*falseAt, a.disturbedAt, progressAt)
}
