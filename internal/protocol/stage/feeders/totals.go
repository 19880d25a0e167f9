package feeders

import (
	"slices"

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
	if anchor := certificate.Anchor; f.fleet != nil && anchor != 0 && !f.GetCertificate(anchor).IsComplete {
		*f.certificates.Get(anchor) = certifiedSum{certificate.Feeders, certificate.Toggles}
		f.updateTotals(anchor)
	}
}

// GetCertificate returns the zero value unless the controller has a complete sum for anchor.
func (f *Feeders) GetCertificate(anchor model.Slot) allocation.Certificate {
	sum, members := f.certificates.Find(anchor), f.decisions.GetDecidedRoster(anchor)
	// Nobody reports for a site that is counted out although it is listed.
	if sum == nil || sum.report.IsUnknown || members == nil || !members.Unlisted.Includes(sum.toggles) {
		return allocation.Certificate{}
	}
	return allocation.Certificate{Slot: anchor, IsComplete: true, Unlisted: members.Unlisted, Report: sum.report}
}

func (f *Feeders) updateTotals(anchor model.Slot) {
	sum, totals := f.GetCertificate(anchor), &f.totals
	if !sum.IsComplete || anchor < totals.Slot {
		return
	}
	decision, isUsable := f.decodeAllocation(f.decisions.FindDecided(anchor))
	if !isUsable || decision.RiseCount > 0 {
		return
	}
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
	totals.UnknownSiteCount = int(sum.UnwitnessedCount) + f.countSitesWithoutWitness(f.decisions.GetDecidedRoster(anchor))
	if decision.IsSurvey() {
		totals.AvailableSlot, totals.AvailableKilowatts = anchor, sum.EstimateAvailableKilowatts()
		totals.Inoperable = sum.Inoperable
		_, totals.IsLoadFactorClamped = sum.GetLoadPercent()
	}
}

// countSitesWithoutWitness returns how many sites with feeders members does not list, together with all their witnesses.
func (f *Feeders) countSitesWithoutWitness(members *roster.Roster) int {
	if members != f.countedRoster {
		f.countedRoster, f.withoutWitnessCount = members, 0
		for _, site := range members.Unlisted {
			if witnesses := f.fleet.ListWitnesses(site); len(witnesses) > 0 && !slices.ContainsFunc(witnesses, members.Lists) {
				f.withoutWitnessCount++
			}
		}
	}
	return f.withoutWitnessCount
}

// GetTotals returns what the newest complete sums show.
func (f *Feeders) GetTotals() model.FeederTotals { return f.totals }
