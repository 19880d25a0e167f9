package feeders

import (
	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
)

// certifiedSum is the part of a wire.Certificate that concerns the feeders.
type certifiedSum struct {
	report  allocation.Report
	toggles roster.Set
}

// ObserveCertificate takes the certificate of a verdict.
func (f *Feeders) ObserveCertificate(certificate *wire.Certificate) {
	anchor := certificate.Anchor
	if f.fleet == nil || anchor == 0 || f.findCompleteSum(anchor) != nil {
		return
	}
	*f.certificates.Get(anchor) = certifiedSum{certificate.Feeders, certificate.Toggles}
	// The keeper's part is valid also in a sum that lacks other sites.
	earlierAnchor := anchor - model.Slot(certificate.Feeders.CompletedAgeSlots)
	earlier := f.findCompleteSum(earlierAnchor)
	if earlierAnchor < anchor && earlier != nil && earlier.IsProvisional {
		earlier.Absent, earlier.IsProvisional = certificate.Feeders.Absent, false
		f.observeSum(earlierAnchor)
	}
	f.observeSum(anchor)
}

// SelectCertificate returns the one for the decision that follows anchor: that of anchor, or the one that it completes.
func (f *Feeders) SelectCertificate(anchor model.Slot) allocation.Certificate {
	certificate, sum := f.GetCertificate(anchor), f.certificates.Find(anchor)
	if certificate.IsComplete || sum == nil {
		return certificate
	}
	return f.GetCertificate(anchor - model.Slot(sum.report.CompletedAgeSlots))
}

// findCompleteSum returns nil unless the controller has a sum for anchor that includes each listed site.
func (f *Feeders) findCompleteSum(anchor model.Slot) *allocation.Report {
	sum, members := f.certificates.Find(anchor), f.decisions.GetDecidedRoster(anchor)
	// Nobody reports for a site that is counted out although it is listed.
	if sum == nil || sum.report.IsUnknown || members == nil || !members.Unlisted.Includes(sum.toggles) {
		return nil
	}
	return &sum.report
}

// GetCertificate returns the zero value unless the controller has a complete sum for anchor, with the absent sites'
// load.
func (f *Feeders) GetCertificate(anchor model.Slot) allocation.Certificate {
	sum := f.findCompleteSum(anchor)
	if sum == nil || sum.IsProvisional {
		return allocation.Certificate{}
	}
	unlisted := f.decisions.GetDecidedRoster(anchor).Unlisted
	return allocation.Certificate{Slot: anchor, IsComplete: true, Unlisted: unlisted, Report: sum.IncludeAbsentLoad()}
}

// observeSum follows the arrival of the certificate of anchor, and that of its decision.
func (f *Feeders) observeSum(anchor model.Slot) {
	sum, entry := f.findCompleteSum(anchor), f.decisions.FindDecided(anchor)
	if sum == nil {
		return
	}
	decision, isUsable := f.decodeAllocation(entry)
	if !isUsable || decision.RiseCount > 0 {
		return
	}
	f.updateLedger(entry, decision, *sum)
	if !sum.IsProvisional && anchor >= f.totals.Slot {
		f.changes.ObserveCompletion(anchor, f.listAbsentSites(entry))
		f.updateTotals(entry, decision)
	}
}

func (f *Feeders) updateTotals(entry *decisions.Entry, decision allocation.Decision) {
	anchor := decision.Slot
	sum, totals := f.GetCertificate(anchor), &f.totals
	f.site.RecordCertificate(sum)
	policy := &f.decisions.Topology.Cluster.Policy
	closingSlots := model.GetSlot(policy.GetBreakerTimeout()) + f.decisions.GetActionDelay() + closingMarginSlots
	totals.ClosingKilowatts, totals.UnverifiedKilowatts = f.closings.updateLoad(decision, sum.Report, closingSlots), sum.UnverifiedKilowatts
	totals.IsRotationBlocked = policy.RotationPeriod > 0 &&
		(decision.IsRotationBlocked(f.fleet.MeritOrder, sum.Unlisted) || sum.BlocksRotation(decision.OutputKilowatts))
	totals.Slot, totals.WindowCount, totals.OutputKilowatts = anchor, f.fleet.CountMemberFeeders(decision.Window), decision.OutputKilowatts
	totals.WindowOffset, totals.ShedKilowatts = decision.Offset, sum.OffKilowatts
	totals.PendingKilowatts, totals.StrandedKilowatts = sum.PendingKilowatts, sum.StrandedKilowatts
	totals.FailedCount = int(sum.FailedCount)
	totals.LoadPercent, totals.IsWindowAtLimit = int(decision.GetLoadPercent()), decision.IsAtLimit()
	totals.UnknownSiteCount = int(sum.IncompleteCount)
	if absent := f.listAbsentSites(entry); len(absent) > 0 && !entry.Roster.Lists(f.selectKeeper(entry)) {
		totals.UnknownSiteCount += len(absent)
	}
	if decision.IsSurvey() {
		totals.AvailableSlot, totals.AvailableKilowatts = anchor, sum.EstimateAvailableKilowatts()
		totals.Inoperable = sum.Inoperable
		_, totals.IsLoadFactorClamped = sum.GetLoadPercent()
	}
}

// GetTotals returns what the newest complete sums show.
func (f *Feeders) GetTotals() model.FeederTotals { return f.totals }
