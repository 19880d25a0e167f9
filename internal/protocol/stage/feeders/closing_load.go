package feeders

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
)

// closingMarginSlots covers the rounding of the breaker timeout, and the wait for the slot that reports a closed breaker.
const closingMarginSlots = 2

// windowRemoval is the off and pending load that has left the window. It can be closing before endSlot.
type windowRemoval struct {
	endSlot   model.Slot
	kilowatts int64
}

// closingLoad derives model.FeederTotals.ClosingKilowatts from consecutive sums. A site reports a feeder as
// stranded from the slot that removes it, because the site can fail before the breaker has closed.
type closingLoad struct {
	// window and report are those of the previous sum.
	window   allocation.Window
	report   allocation.Report
	removals []windowRemoval
	// baseKilowatts is the lowest stranded load since the last sum without removals. It never counts as closing.
	baseKilowatts int64
}

// updateLoad takes the complete sums in ascending order. A removed feeder counts as closing for closingSlots.
func (c *closingLoad) updateLoad(decision allocation.Decision, report allocation.Report, closingSlots model.Slot) int64 {
	c.removals = slices.DeleteFunc(c.removals, func(removal windowRemoval) bool { return removal.endSlot <= decision.Slot })
	if len(c.removals) == 0 {
		c.baseKilowatts = c.report.StrandedKilowatts
	}
	if decision.Count < c.window.Count || decision.Offset != c.window.Offset {
		// Pending load at the previous sum has been confirmed or has left too, so only the total of the two is comparable.
		kilowatts := c.report.OffKilowatts + c.report.PendingKilowatts - report.OffKilowatts - report.PendingKilowatts
		if c.report.PendingKilowatts > 0 {
			// A breaker completes its opening before it closes.
			closingSlots *= 2
		}
		c.removals = append(c.removals, windowRemoval{decision.Slot + closingSlots, max(kilowatts, 0)})
	}
	c.window, c.report, c.baseKilowatts = decision.Window, report, min(c.baseKilowatts, report.StrandedKilowatts)
	var removedKilowatts int64
	for _, removal := range c.removals {
		removedKilowatts += removal.kilowatts
	}
	return min(removedKilowatts, report.StrandedKilowatts-c.baseKilowatts)
}
