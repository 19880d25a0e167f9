package allocation

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// This file derives the row of the sites that have left between the ledger's baseline and a certificate.

// lostRows describes the rows of the order that AbsentLedger.loadRows has dropped.
type lostRows struct {
	isSet                           bool
	offKilowatts, strandedKilowatts int64
	// returnedKilowatts bounds their load at returned sites that is outside the window, and so in no report.
	returnedKilowatts int64
}

// listWindows returns that of the baseline, and each later one up to decision that one of sites can have applied.
// An empty one separates two orders.
func (l *AbsentLedger) listWindows(decision Decision, sites model.NodeSet) []Window {
	previous := l.baseline.decision.State
	windows := []Window{previous.Window}
	for _, next := range append(slices.Clone(l.changes), windowChange{decision, nil}) {
		if next.Slot > decision.Slot || next.hasSameSelection(previous) {
			continue
		}
		isApplied := !next.absent.Includes(sites)
		if isApplied && next.StartSlot != previous.StartSlot {
			windows = append(windows, Window{})
		}
		if isApplied {
			windows = append(windows, next.Window)
		}
		previous = next.State
	}
	return windows
}

// computeLostLoad returns a lower bound of the off load that the baseline has, and neither the rows nor the listed
// sites. estimatedKilowatts is that load if no site has omitted a drop.
func (l *AbsentLedger) computeLostLoad(input *LedgerInput, lost lostRows) (minKilowatts, estimatedKilowatts int64) {
	base, change := &l.baseline, input.Report.Change
	ageSlots, netDropKilowatts := int64(input.Decision.Slot-base.decision.Slot), change.DropKilowatts
	rowKilowatts := sumRows(l.rows, base.decision.State).OffKilowatts
	// The gains count only if each is since the baseline, and not since an earlier or a later certificate.
	// The gain of a returned site would count twice if its row were missing.
	hasAllRows := base.kind == baselineCertified && !lost.isSet
	if hasAllRows && change.MaxBaseAgeSlots <= ageSlots && change.MinBaseAgeSlots >= ageSlots {
		netDropKilowatts -= change.GainKilowatts
	}
	differenceKilowatts := base.report.OffKilowatts + base.report.Absent.OffKilowatts - rowKilowatts -
		input.Report.OffKilowatts - lost.returnedKilowatts
	estimatedKilowatts = max(differenceKilowatts-netDropKilowatts, 0)
	// A site with a later certificate than the baseline omits its drop before that.
	if change.MinBaseAgeSlots < ageSlots || ageSlots > dropMemorySlots {
		listed := input.Fleet.listSites().Subtract(input.Absent)
		removedKilowatts := input.Fleet.sumRemovedKilowatts(listed, l.listWindows(input.Decision, listed))
		if removedKilowatts > 0 {
			netDropKilowatts = max(change.DropKilowatts, removedKilowatts)
		}
	}
	return max(differenceKilowatts-netDropKilowatts, 0), estimatedKilowatts
}

// computeMissingRow returns the row of the sites that have left since the baseline, or none without such sites.
func (l *AbsentLedger) computeMissingRow(input *LedgerInput, missing model.NodeSet, lost lostRows) []model.AbsentRow {
	if len(missing) == 0 {
		return nil
	}
	fleet, base, windows := input.Fleet, &l.baseline, l.listWindows(input.Decision, missing)
	maxKilowatts := fleet.GetMaxOffKilowatts(missing, windows[0]) + lost.offKilowatts
	minKilowatts, estimatedKilowatts := l.computeLostLoad(input, lost)
	offKilowatts := min(minKilowatts, maxKilowatts)
	row := model.AbsentRow{
		OrderSlot: base.decision.StartSlot, Sites: missing, Window: model.FeederWindow(windows[0]),
		OffKilowatts:      offKilowatts,
		StrandedKilowatts: lost.strandedKilowatts + min(estimatedKilowatts, maxKilowatts) - offKilowatts,
	}
	if lost.isSet {
		row.Window = model.FeederWindow(fleet.getFullWindow())
	}
	row.UnverifiedKilowatts = base.report.UnverifiedKilowatts
	// The sites can have applied each later window, and closed the feeders that it lacks.
	row = strandLoad(row, fleet.sumRemovedKilowatts(missing, windows))
	if base.kind == baselineEstimated {
		row = strandLoad(row, row.OffKilowatts)
	}
	row.StrandedKilowatts += l.estimateOpeningLoad(input, missing, windows)
	isSelected := slices.ContainsFunc(windows, func(w Window) bool { return fleet.sumSelectedKilowatts(missing, w) > 0 })
	row.IsIncomplete = isSelected && !l.isDifferenceExact(input) ||
		base.report.StrandedKilowatts+base.report.IncompleteCount > 0
	return []model.AbsentRow{row}
}

// isDifferenceExact reports whether no breaker can have moved since the baseline.
func (l *AbsentLedger) isDifferenceExact(input *LedgerInput) bool {
	base, change := &l.baseline.report, input.Report.Change
	if !input.Absent.Includes(l.baseline.absent) {
		// The load of a returned site is in the sum, even if its statement was in a missed certificate.
		return false
	}
	return l.isCurrent && len(l.changes) == 0 && input.Decision.hasSameSelection(l.baseline.decision.State) &&
		base.PendingKilowatts+base.RetryableKilowatts+base.FailedCount == 0 &&
		change.DropKilowatts+change.GainKilowatts+change.ReturnedCount == 0
}

// estimateOpeningLoad returns the load of the breakers that the missing sites can have opened since the baseline.
func (l *AbsentLedger) estimateOpeningLoad(input *LedgerInput, missing model.NodeSet, windows []Window) int64 {
	fleet, base, report, last := input.Fleet, &l.baseline.report, &input.Report, windows[len(windows)-1]
	addedNominal := fleet.sumSelectedKilowatts(missing, last) - fleet.sumSelectedKilowatts(missing, windows[0], last)
	lostPending := base.PendingKilowatts - report.PendingKilowatts - report.Change.GainKilowatts
	return input.Decision.estimateKilowatts(addedNominal) +
		min(max(lostPending, 0), input.Decision.estimateKilowatts(fleet.sumSelectedKilowatts(missing, windows[0])))
}
