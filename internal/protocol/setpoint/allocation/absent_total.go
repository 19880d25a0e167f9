package allocation

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// This file checks derived rows against the total of all sites. Its bounds need neither the previous rows nor the
// statements of the returned sites, which a restart or a missed certificate leaves inexact.

// computeMinAbsentLoad returns a lower bound of the off load of all absent sites, or 0. Under a constant window, they
// have all load of the baseline that no listed site has or has dropped.
func (l *AbsentLedger) computeMinAbsentLoad(input *LedgerInput) int64 {
	base, change, decision := &l.baseline, input.Report.Change, input.Decision
	totalKilowatts := base.report.IncludeAbsentLoad().OffKilowatts
	// The sites no longer state a drop after dropMemorySlots, but the expected load shows it.
	isRecent := decision.Slot-base.decision.Slot <= dropMemorySlots ||
		totalKilowatts == int64(decision.ExpectedKilowatts)
	if base.kind == baselineEstimated || !isRecent || len(l.listWindows(decision, input.Fleet.listSites())) > 1 {
		return 0
	}
	return totalKilowatts - input.Report.OffKilowatts - change.DropKilowatts - change.EarlierDropKilowatts
}

// estimateMaxAbsentLoad returns the load of all open feeders of absent sites, if no breaker has closed since the
// baseline. isKnown is false if one can have opened. strandedKilowatts is that of the previous rows.
func (l *AbsentLedger) estimateMaxAbsentLoad(input *LedgerInput, strandedKilowatts int64) (kilowatts int64, isKnown bool) {
	fleet, base, sites := input.Fleet, &l.baseline.report, input.Fleet.listSites()
	windows := l.listWindows(input.Decision, sites)
	hasAddedFeeder := slices.ContainsFunc(windows, func(window Window) bool {
		return fleet.sumSelectedKilowatts(sites, window) > fleet.sumSelectedKilowatts(sites, window, windows[0])
	})
	isKnown = l.baseline.kind != baselineEstimated && !hasAddedFeeder &&
		base.PendingKilowatts+base.RetryableKilowatts+base.FailedCount == 0
	return base.sumOpenKilowatts() + base.Absent.OffKilowatts + strandedKilowatts - input.Report.sumOpenKilowatts(), isKnown
}

// reconcileRows returns rows, or gives the order one row if they count less load than the total proves, or newly
// strand more than it leaves. strandedKilowatts is the stranded load of the previous rows.
func (l *AbsentLedger) reconcileRows(
	input *LedgerInput, rows []model.AbsentRow, strandedKilowatts int64,
) []model.AbsentRow {
	fleet, order := input.Fleet, l.baseline.decision.State
	isOtherRow := func(row model.AbsentRow) bool {
		return row.OrderSlot != order.StartSlot || row.OffKilowatts == 0 && fleet.removed.Includes(row.Sites)
	}
	merged := fleet.mergeRows(slices.DeleteFunc(slices.Clone(rows), isOtherRow))
	if len(merged) == 0 || !order.hasWindow() || input.Decision.StartSlot != order.StartSlot {
		return rows
	}
	row, sum := merged[0], sumRows(rows, order)
	minKilowatts := min(l.computeMinAbsentLoad(input), fleet.GetMaxOffKilowatts(row.Sites, Window(row.Window)))
	addedKilowatts := max(minKilowatts-row.OffKilowatts, 0)
	excessKilowatts := addedKilowatts
	maxKilowatts, isKnown := l.estimateMaxAbsentLoad(input, strandedKilowatts)
	if isKnown {
		excessKilowatts = sum.OffKilowatts + addedKilowatts + sum.StrandedKilowatts - maxKilowatts
	}
	excessKilowatts = max(min(excessKilowatts, sum.StrandedKilowatts-strandedKilowatts, row.StrandedKilowatts), 0)
	if addedKilowatts+excessKilowatts == 0 {
		return rows
	}
	row.OffKilowatts += addedKilowatts
	row.StrandedKilowatts -= excessKilowatts
	row.UnverifiedKilowatts = min(row.OffKilowatts, l.baseline.report.IncludeAbsentLoad().UnverifiedKilowatts)
	row.IsIncomplete = row.IsIncomplete || excessKilowatts > addedKilowatts
	return append(slices.DeleteFunc(rows, func(row model.AbsentRow) bool { return !isOtherRow(row) }), row)
}
