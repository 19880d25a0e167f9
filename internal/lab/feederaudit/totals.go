package feederaudit

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxTotalsAge is the age up to which totals are compared with the equipment.
const maxTotalsAge = 4 * time.Second

// recordTotals takes the slot of the previous sample's totals.
func (a *Auditor) recordTotals(previousSlot model.Slot) {
	totals := a.sample.Totals
	a.uncheckedTotals = slices.DeleteFunc(a.uncheckedTotals, func(old model.FeederTotals) bool {
		return old.Slot <= a.applied.Slot || a.sample.At > old.Slot.GetStart()+maxTotalsAge
	})
	if totals.Slot > previousSlot && a.sample.At <= totals.Slot.GetStart()+maxTotalsAge {
		a.uncheckedTotals = append(a.uncheckedTotals, totals)
	}
	if percent := int64(totals.LoadPercent); percent != 0 {
		a.minLoadPercent, a.maxLoadPercent = min(a.minLoadPercent, percent), max(a.maxLoadPercent, percent)
	}
}

// checkTotals passes each of the totals to describeProblem once, when their slot has been applied.
func (a *Auditor) checkTotals(describeProblem func(*model.FeederTotals) string) string {
	for index := range a.uncheckedTotals {
		totals := &a.uncheckedTotals[index]
		if totals.Slot > a.applied.Slot {
			break
		}
		problem := describeProblem(totals)
		if problem != "" {
			return problem
		}
	}
	return ""
}

// getOldestReportTime returns the earliest time whose state the totals can show for site.
func (a *Auditor) getOldestReportTime(totals *model.FeederTotals, site *siteState) time.Duration {
	start := totals.Slot.GetStart()
	if a.isSettled(site, start) {
		return start - 2*model.SlotDuration
	}
	return start - a.getReportingDelay()
}

// knowsWindow reports whether the feeders that have been selected since the slot of totals are its window.
// The sites can report for a slot that none of them applies.
func (a *Auditor) knowsWindow(totals *model.FeederTotals) bool {
	count := 0
	for _, f := range a.feeders {
		if f.isSelected && f.entrySlot <= totals.Slot && !f.site.IsRemoved {
			count++
		}
	}
	return count == totals.WindowCount && totals.WindowOffset == a.applied.Window.Offset &&
		a.gapAt < totals.Slot.GetStart()
}

// checkCountedLoad requires that the shed load is at most the load that is truly off for the present order.
func (a *Auditor) checkCountedLoad() string {
	return a.checkTotals(func(totals *model.FeederTotals) string {
		var offKilowatts int64
		for _, f := range a.feeders {
			if f.countableAt >= a.getOldestReportTime(totals, f.site) {
				offKilowatts += a.getMaxKilowatts(f)
			}
		}
		if totals.ShedKilowatts <= offKilowatts {
			return ""
		}
		return fmt.Sprintf("the totals have %d kW as shed, but at most %d kW are off for this order",
			totals.ShedKilowatts, offKilowatts)
	})
}

// checkPendingLoad requires that a feeder that is not off counts as pending only until its breaker timeout. That delays
// its replacement.
func (a *Auditor) checkPendingLoad() string {
	return a.checkTotals(func(totals *model.FeederTotals) string {
		var kilowatts int64
		for _, f := range a.feeders {
			since := a.getOldestReportTime(totals, f.site)
			if f.countableAt >= since || f.pendingAt >= since {
				kilowatts += a.getMaxKilowatts(f)
			}
		}
		sum := totals.ShedKilowatts + totals.PendingKilowatts
		if sum <= kilowatts || !a.knowsWindow(totals) {
			return ""
		}
		return fmt.Sprintf(
			"the totals have %d kW as shed or pending, but at most %d kW are off or within their timeout", sum,
			kilowatts)
	})
}

// checkReplacedLoad requires that selected feeders with working equipment count as shed or pending. Others would
// replace them.
func (a *Auditor) checkReplacedLoad() string {
	return a.checkTotals(func(totals *model.FeederTotals) string {
		if !a.knowsWindow(totals) {
			return ""
		}
		var presentKilowatts, absentKilowatts int64
		for _, f := range a.feeders {
			since, isSettled := a.getOldestReportTime(totals, f.site), a.isSettled(f.site, totals.Slot.GetStart())
			isHeld := f.heldSince != 0 && f.heldSince <= since
			switch {
			case !f.isSelected && a.CountsAbsentSites && !isSettled && f.selectedAt >= f.site.leftAt-a.getCommandDelay():
				// The site can have closed the feeder, whose load the totals know only as part of a sum.
				absentKilowatts -= f.scaleNominal(maxLoadPercent) + 1 - a.getMinKilowatts(f)
			case !f.isSelected || f.entrySlot > totals.Slot:
			case isSettled && (isHeld || f.workingSince != 0 && f.workingSince <= since):
				presentKilowatts += a.getMinKilowatts(f)
			case isHeld && (totals.UnknownSiteCount == 0 || a.CountsAbsentSites):
				absentKilowatts += a.getMinKilowatts(f)
			}
		}
		switch sum := totals.ShedKilowatts + totals.PendingKilowatts; {
		case sum < presentKilowatts:
			return fmt.Sprintf("the totals have %d kW as shed or pending, but working breakers open at least %d kW",
				sum, presentKilowatts)
		case sum < presentKilowatts+absentKilowatts:
			return fmt.Sprintf(
				"the totals omit load that an absent site has shed; they have %d kW as shed or pending, expected at least %d kW",
				sum, presentKilowatts+absentKilowatts)
		}
		return ""
	})
}

// isRecordLost reports whether the loss of a disk leaves no evidence that shedding has opened f. A breaker
// that does not follow a command to close then looks like a trip, and one without a report before since like a closed
// one.
func (a *Auditor) isRecordLost(totals *model.FeederTotals, f *feederState, since time.Duration) bool {
	lossAt := f.site.DiskLossAt
	// The totals must show such a site as unknown, which they cannot do for an old disk that looks current.
	isExcused := f.site.IsDiskLossHidden || totals.UnknownSiteCount > 0
	isUnreported := f.site.outageAt >= lossAt ||
		isExcused && (f.PositionReportedAt == 0 || f.PositionReportedAt >= since)
	// Without any sign of the loss, an open breaker under an inhibit looks like the crew's work.
	isCrewsWork := f.site.IsDiskLossHidden && f.MayBeInhibited
	return f.MovedAt < lossAt && (f.closeCommandSince > lossAt || isUnreported || isCrewsWork)
}

// checkHiddenLoad requires that all load that shedding has disconnected counts as shed, pending or stranded.
// Totals that count unknown sites must still cover all present ones.
func (a *Auditor) checkHiddenLoad() string {
	return a.checkTotals(func(totals *model.FeederTotals) string {
		since := totals.Slot.GetStart() - a.getReportingDelay()
		var offKilowatts int64
		for _, f := range a.feeders {
			isSilent := max(f.site.absentAt, f.site.outageAt) >= since
			switch {
			case isSilent && totals.UnknownSiteCount > 0:
			case !f.IsDisconnected() || f.IsOpenedByTrip || f.isOpeningLate || f.MovedAt >= since || !f.IsObservable():
			case f.IsMoving() || a.isRecordLost(totals, f, since):
			case f.site.IsRemoved && (totals.OutputKilowatts == 0 || a.diskLossCount > 0):
				// The totals can be those of a new table, and count no removed site as unknown.
			case f.isPositionKnown && f.knownSince <= totals.Slot.GetStart():
				offKilowatts += a.getMinKilowatts(f)
			case f.site.IsRunning && !a.isSettled(f.site, totals.Slot.GetStart()):
				// The site reports for itself again, and has had no report of the opening yet.
			case max(f.slowAt, f.site.StartedAt)+a.getCommandDelay() < f.MovedAt && f.closeCommandSince < f.openCommandAt:
				// The cluster knows the command, and estimates the load.
				offKilowatts += min(a.getMinKilowatts(f), f.scaleNominal(minLoadPercent))
			}
		}
		sum := totals.ShedKilowatts + totals.PendingKilowatts + totals.StrandedKilowatts
		if sum >= offKilowatts {
			return ""
		}
		return fmt.Sprintf("the totals have %d kW as shed, pending or stranded, but at least %d kW are off", sum,
			offKilowatts)
	})
}

// checkStrandedLoad requires that the totals show no load as stranded that is in service, or also counted as shed.
// That is an estimate for a site that fails while breakers move, so the rule needs CountsAbsentSites.
func (a *Auditor) checkStrandedLoad() string {
	return a.checkTotals(func(totals *model.FeederTotals) string {
		var kilowatts int64
		for _, f := range a.feeders {
			since := a.getOldestReportTime(totals, f.site)
			if f.IsOpen || f.MovedAt >= since || f.countableAt >= since || f.pendingAt >= since {
				kilowatts += a.getMaxKilowatts(f)
			}
		}
		sum := totals.ShedKilowatts + totals.StrandedKilowatts
		if !a.CountsAbsentSites || sum <= kilowatts {
			return ""
		}
		return fmt.Sprintf("the totals have %d kW as shed or stranded, but at most %d kW are off", sum, kilowatts)
	})
}
