package dashboard

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

const orderEndCondition = "another order or a release"

func describeOwner(hold client.Hold) string {
	if hold.Owner == nil {
		return "a site that is not known here"
	}
	return formatSite(*hold.Owner) + DescribeInterface(hold)
}

// DescribeInterface returns the text that follows the owner of hold.
func DescribeInterface(hold client.Hold) string {
	if hold.Interface == model.InterfaceUnknown.String() {
		return ""
	}
	return " over " + hold.Interface
}

// DescribeBound returns the clause that follows the site of bound, and the condition that ends it.
func DescribeBound(bound client.Bound) (cause, end string) {
	const command = ", or gridpact release --absent"
	switch bound.Cause {
	case client.BoundAbsent:
		return "which is absent", "it returns and lowers its holds" + command
	case client.BoundRestarted:
		return "which has restarted", "each of its sources has written again (not for a hold from before an upgrade)" + command
	default:
		return "which may have restarted", "the sources of the restarted sites have written again" + command
	}
}

// describeEnd returns condition for a hold without a last slot.
func describeEnd(hold client.Hold, condition string) string {
	if hold.LastSlot == nil {
		return condition
	}
	return describeOptionalInstant(new(time.Unix(0, int64(model.Slot(*hold.LastSlot+1).GetStart()))), "")
}

func describeOptionalInstant(instant *time.Time, absentText string) string {
	if instant == nil {
		return absentText
	}
	return instant.UTC().Format("2006-01-02 15:04:05 UTC")
}

// IsOwnerInMaintenance takes one of status.Holds.
func IsOwnerInMaintenance(status *client.Status, hold client.Hold) bool {
	return hold.Owner != nil && slices.Contains(status.InMaintenance, hold.Owner.ID)
}

// describeHold takes one of status.Holds.
func describeHold(status *client.Status, hold client.Hold) (owner, end string) {
	switch {
	case hold.Owner == nil && status.IsFallPending:
		return "a request that no site confirms any more", "every site is accounted for"
	case hold.IsOwnerAbsent && IsOwnerInMaintenance(status, hold):
		return describeOwner(hold) + ", which is in maintenance", describeEnd(hold, "the site leaves maintenance and lowers it, or a block or release")
	case hold.IsOwnerAbsent:
		return describeOwner(hold) + ", which is down or cut off", describeEnd(hold, "the site returns and lowers it, or a block or release")
	}
	return describeOwner(hold), describeEnd(hold, "it is lowered or released")
}

// NewHoldTable lists the order, the holds, the sites that prevent a fall, and the blocks.
func NewHoldTable(status *client.Status) webpage.Table {
	return NewHoldTableInUnit(status, formatKilowatts)
}

// NewHoldTableInUnit is NewHoldTable with another formatLoad, which takes kW.
func NewHoldTableInUnit(status *client.Status, formatLoad func(int64) string) webpage.Table {
	table := webpage.Table{ID: "holds", Title: "Orders, holds and blocks", Columns: []string{"What", "From", "Until"}}
	addRow := func(isWarning bool, cells ...string) {
		table.Rows = append(table.Rows, webpage.Row{Cells: cells, Level: webpage.GetLevelIf(isWarning, webpage.LevelWarning)})
	}
	if order := status.Order; order != nil {
		addRow(false, "Order of "+formatLoad(order.Kilowatts), describeOwner(*order), describeEnd(*order, orderEndCondition))
	}
	for _, order := range status.GroupOrders {
		addRow(false, fmt.Sprintf("Order of %s for %s", formatLoad(*order.Kilowatts), order.Group),
			describeOptionalInstant(order.From, "in force"), describeOptionalInstant(order.Until, "a release of the group"))
	}
	for _, hold := range status.Holds {
		owner, end := describeHold(status, hold)
		addRow(hold.IsOwnerAbsent, "Hold of "+formatLoad(hold.Kilowatts), owner, end)
	}
	if status.RetainedKilowatts > 0 {
		addRow(false, "Last setpoint of "+formatLoad(status.RetainedKilowatts), "refused slots, which keep it", "a new setpoint, an order or a release")
	}
	if status.NeedsCommand {
		addRow(true, "Restoration", "the policy, which keeps load off after its request has ended", "a release")
	} else if status.Restoring {
		addRow(false, "Restoration", "the policy, which delays a fall", "the output reaches the demand")
	}
	for _, bound := range status.Bounds {
		cause, end := DescribeBound(bound)
		addRow(true, "Bound of "+formatLoad(bound.Kilowatts), formatSite(bound.Site)+", "+cause,
			describeEnd(client.Hold{LastSlot: bound.LastSlot}, end))
	}
	if len(status.Blocked) > 0 {
		addRow(true, "Blocked proposals", formatSites(status.Blocked), "gridpact unblock")
	}
	table.Note = describeHoldTable(status, len(table.Rows) > 0)
	return table
}

const unknownStateNote = "Unknown: this controller has applied no slot since its start."

func isStateUnknown(status *client.Status) bool {
	return status.IsSheddingStateUnknown || status.Output.Slot == 0
}

func describeHoldTable(status *client.Status, hasRows bool) string {
	var note string
	switch {
	case isStateUnknown(status):
		return unknownStateNote
	case !hasRows:
		note = "None."
	case status.Order != nil && len(status.Holds) > 0:
		note = "gridpact block SITE ends one site's hold and keeps the order. gridpact release would end the order too."
	case slices.ContainsFunc(status.Holds, func(hold client.Hold) bool { return hold.Owner != nil }):
		note = "gridpact block SITE ends one site's hold, and the next highest request takes over. gridpact release ends all."
	}
	return strings.TrimSpace(describeStateAge(status) + note)
}

// describeStateAge returns the sentence that precedes anything from the applied slot's state, or "" if that state is current.
func describeStateAge(status *client.Status) string {
	if status.Armed || status.Output.Slot == 0 {
		return ""
	}
	return fmt.Sprintf("As of %s; later changes are unknown here. ", webpage.FormatTimeOfDay(model.Slot(status.Output.Slot).GetStart()))
}
