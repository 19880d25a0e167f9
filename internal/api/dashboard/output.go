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

// Flag is a short statement about the output.
type Flag struct {
	Text  string        `json:"text"`
	Level webpage.Level `json:"level"`
}

// Output describes the load that a controller sheds.
type Output struct {
	Label string   `json:"label"`
	Value string   `json:"value"`
	Flags []Flag   `json:"flags"`
	Lines []string `json:"lines"`
}

func formatKilowatts(kilowatts int64) string { return webpage.FormatNumber(kilowatts) + " kW" }

func formatSite(site client.Site) string {
	if site.Name == "" {
		return fmt.Sprint("controller ", site.ID)
	}
	return fmt.Sprintf("%s (controller %d)", site.Name, site.ID)
}

func formatSites(sites []client.Site) string {
	labels := make([]string, len(sites))
	for index, site := range sites {
		labels[index] = formatSite(site)
	}
	return strings.Join(labels, ", ")
}

// formatAge returns the time from instant, a Unix time, to the start of presentSlot.
func formatAge(instant time.Duration, presentSlot model.Slot) string {
	if age := presentSlot.GetStart() - instant; age >= time.Second {
		return webpage.FormatDuration(age.Truncate(time.Second))
	}
	return "under 1 s"
}

// NewOutput describes the output in status, with ages up to presentSlot.
func NewOutput(status *client.Status, presentSlot model.Slot) Output {
	source := &status.Output
	output := Output{Label: "Output", Value: "none yet", Flags: listOutputFlags(status), Lines: []string{"No slot has been applied."}}
	if source.SetpointKilowatts == nil {
		return output
	}
	age := fmt.Sprintf("Slot %d, %s old.", source.Slot, formatAge(model.Slot(source.Slot).GetStart(), presentSlot))
	if source.ChangedAt != nil {
		age += fmt.Sprintf(" Unchanged for %s.", formatAge(time.Duration(source.ChangedAt.UnixNano()), presentSlot))
	}
	output.Value, output.Lines = formatKilowatts(*source.SetpointKilowatts), []string{describeOrigin(status), age}
	if len(source.Levels) > 0 {
		output.Value = formatKilowatts(*source.TotalKilowatts)
		output.Lines[0] = fmt.Sprintf("Groups: %s. Grid-wide: %s. %s",
			DescribeLevels(source.Levels, formatKilowatts), formatKilowatts(*source.SetpointKilowatts), output.Lines[0])
	}
	if status.Armed && !source.Valid {
		output.Lines = append(output.Lines, "Invalid until a newer slot that is due has reached every live controller.")
	}
	if source.ShareKilowatts != nil {
		output.Lines = append(output.Lines, fmt.Sprintf("This site's share is %s.", formatKilowatts(*source.ShareKilowatts)))
	}
	if source.Shadow {
		output.Lines = append(output.Lines, fmt.Sprintf("Without shadow mode the output would be %s.", formatKilowatts(*source.IntendedKilowatts)))
	}
	return output
}

func listOutputFlags(status *client.Status) []Flag {
	getFlag := func(isSet bool, text, negatedText string) Flag {
		if isSet {
			return Flag{text, webpage.LevelGood}
		}
		return Flag{negatedText, webpage.LevelAlarm}
	}
	flags := []Flag{getFlag(status.Output.Valid, "valid", "invalid"), getFlag(status.Armed, "armed", "not armed"), getFlag(status.Live, "live", "fenced")}
	if status.Output.Shadow {
		flags = append(flags, Flag{"shadow mode", webpage.LevelWarning})
	}
	return flags
}

// describeOrigin names what determines the output, which need not be the applied slot's setpoint.
func describeOrigin(status *client.Status) string {
	kilowatts := *status.Output.IntendedKilowatts
	holdIndex := slices.IndexFunc(status.Holds, func(hold client.Hold) bool { return hold.Kilowatts == kilowatts })
	switch {
	case status.IsSheddingStateUnknown:
		return "The last output before this controller's restart."
	case status.Order != nil && status.Order.Kilowatts == kilowatts:
		return fmt.Sprintf("An operator's order from %s, until %s.", describeOwner(*status.Order), describeEnd(*status.Order, orderEndCondition))
	case status.Setpoint != nil && status.Setpoint.Kilowatts == kilowatts:
		return fmt.Sprintf("Proposed by %s.", formatSite(status.Setpoint.Proposer))
	case holdIndex >= 0:
		owner, end := describeHold(status, status.Holds[holdIndex])
		return fmt.Sprintf("Held for %s, until %s.", owner, end)
	case status.Restoring && status.NeedsCommand:
		return "Kept above the proposals by the restoration policy, until a release."
	case status.Restoring:
		return "Kept above the proposals by the restoration policy."
	case kilowatts == 0 && status.Order == nil && status.Setpoint == nil && len(status.Holds) == 0:
		if len(status.Output.Levels) > 0 {
			return "Nothing else is ordered, proposed or held."
		}
		return "Nothing is ordered, proposed or held."
	case status.Order != nil && isSumOfOrderAndRequests(status):
		return fmt.Sprintf("An operator's order of %s, added to the sites' requests.", formatKilowatts(status.Order.Kilowatts))
	}
	return "Kept from an earlier slot."
}

// isSumOfOrderAndRequests requires an order, and that the restoration policy does not keep the output up.
// Only an additive order then makes the output exceed both the order and each request.
func isSumOfOrderAndRequests(status *client.Status) bool {
	highest := max(status.Order.Kilowatts, status.RetainedKilowatts)
	if status.Setpoint != nil {
		highest = max(highest, status.Setpoint.Kilowatts)
	}
	for _, hold := range status.Holds {
		highest = max(highest, hold.Kilowatts)
	}
	return *status.Output.IntendedKilowatts > highest
}
