package feederaudit

import (
	"fmt"
	"time"
)

// maxTotalsAge is the age up to which totals are compared with the equipment.
const maxTotalsAge = 4 * time.Second

// checkTotals requires that shed <= true off load <= shed + pending + stranded. The one exception
// is what a silent site or gateway does afterwards. Totals that count unknown sites must still cover all sites that are not silent.
func (a *Auditor) checkTotals() string {
	totals := &a.sample.Totals
	if totals.Slot <= a.checkedTotalsSlot || a.sample.At > totals.Slot.GetStart()+maxTotalsAge {
		return ""
	}
	a.checkedTotalsSlot = totals.Slot
	since := totals.Slot.GetStart() - a.getReportingDelay()
	var lowest, highest int64
	for index := range a.feeders {
		f := &a.feeders[index]
		if f.offAt >= since {
			highest += f.maxKilowatts
		}
		switch isSilent := f.site.silentAt >= since; {
		case isSilent && totals.UnknownSiteCount > 0:
		case !f.IsOpen || f.IsOpenedByTrip || f.isOpeningLate || f.MovedAt >= since:
		case f.isOpeningUnreported && (a.exceedsBreakerTimeout(f) || f.site.staleAt >= max(f.MovedAt, since-a.getReportingDelay())):
		case isSilent && f.isOpeningUnreported:
			// The witnesses know the command, and estimate the load.
			lowest += min(f.minKilowatts, f.scaleNominal(minLoadPercent))
		default:
			lowest += f.minKilowatts
		}
	}
	if totals.ShedKilowatts > highest {
		return fmt.Sprintf("the totals have %d kW as shed, but at most %d kW are off", totals.ShedKilowatts, highest)
	}
	if sum := totals.ShedKilowatts + totals.PendingKilowatts + totals.StrandedKilowatts; sum < lowest {
		return fmt.Sprintf("the totals have %d kW as shed, pending or stranded, but at least %d kW are off", sum, lowest)
	}
	return ""
}
