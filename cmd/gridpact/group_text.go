package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/api/fleetview"
)

func formatKilowatts(kilowatts int64) string { return fmt.Sprint(kilowatts, " kW") }

func describeGroupNames(names []string) string {
	if len(names) == 1 {
		return escapeForTerminal(names[0])
	}
	return "each of " + escapeForTerminal(strings.Join(names, ", "))
}

// describeRemainingGroups returns the line that follows the result of a grid-wide command, or "".
func describeRemainingGroups(groups []client.Group) string {
	if len(groups) == 0 {
		return ""
	}
	return "\nThe orders of these groups REMAIN IN FORCE; `gridpact release --group NAME` ends them:"
}

func (t *statusText) addGroups(groups []client.Group) {
	for _, group := range groups {
		text := "level unknown"
		if group.LevelKilowatts != nil {
			text = "level " + formatKilowatts(*group.LevelKilowatts)
		}
		if group.ShedKilowatts != nil {
			text += ", shed " + formatKilowatts(*group.ShedKilowatts)
			if *group.MissingKilowatts > 0 {
				text += ", MISSING " + formatKilowatts(*group.MissingKilowatts)
			}
			if *group.StrandedKilowatts > 0 {
				text += ", STILL SHED at absent sites " + formatKilowatts(*group.StrandedKilowatts)
			}
		}
		t.addLine("Group", "%s: %s", group.Name, text)
		for _, order := range group.Orders {
			t.addLine("", "%s", dashboard.DescribeGroupOrder(order, formatKilowatts, time.Local))
		}
	}
}

func (t *statusText) addGroupOrders(orders []client.GroupOrder) {
	for _, order := range orders {
		label := "Group order"
		if order.From != nil {
			label = "Scheduled"
		}
		t.addLine(label, "%s: %s", order.Group, dashboard.DescribeGroupOrder(order, formatKilowatts, time.Local))
	}
}

func formatGroupList(list *client.GroupList) string {
	text := formatPageTable(fleetview.NewGroupTable(list, time.Local))
	if list.Shadow {
		text += "Shadow mode: equipment sees 0 MW, whatever is ordered.\n"
	}
	if list.NotArmedReason != "" {
		text += "This controller is not armed, so its levels and orders can be outdated. Ask another one. Cause: " +
			escapeForTerminal(list.NotArmedReason)
	}
	return strings.TrimSpace(text)
}

// formatGroupTerms returns the text that follows the action of entry. It is empty unless that concerns groups.
func formatGroupTerms(entry *client.AuditEntry) string {
	var text strings.Builder
	for _, level := range entry.Levels {
		fmt.Fprintf(&text, " %q=%d kW", level.Name, level.Kilowatts)
	}
	if entry.Amount != nil {
		fmt.Fprintf(&text, " %s to %v", strings.Join(entry.Groups, ","), entry.Amount)
	}
	if entry.From != nil {
		text.WriteString(" from " + dashboard.FormatInstant(*entry.From, time.UTC))
	}
	if entry.Until != nil {
		text.WriteString(" until " + dashboard.FormatInstant(*entry.Until, time.UTC))
	}
	if entry.IsForced {
		text.WriteString(" (forced)")
	}
	if entry.KeepsSchedule {
		text.WriteString(" (keeping the schedule)")
	}
	return escapeForTerminal(text.String())
}

// formatSiteLevels returns NAME=KW for each level of a running site, separated by ",". It accepts nil.
func formatSiteLevels(output *client.SiteOutput) string {
	switch {
	case output == nil || output.State != client.RunStateRunning:
		return ""
	case output.AreLevelsUnknown:
		return "unknown"
	}
	var parts []string
	for _, level := range output.Levels {
		parts = append(parts, level.Name+"="+formatInteger(level.Kilowatts))
	}
	return strings.Join(parts, ",")
}
