package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/fleetview"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "fleet", Short: "Print the ordered, shed and missing load of all sites, and their states", Args: cobra.NoArgs,
		Example: "  gridpact fleet --groups\n  gridpact fleet --zones\n  gridpact fleet --sites absent --zone North\n  gridpact fleet --feeders --zone North",
	}
	var query client.FleetQuery
	flags := command.Flags()
	flags.BoolVar(&query.ListsZones, "zones", false, "list the zones")
	flags.StringVar(&query.Sites, "sites", "", "list the sites in `STATE`: all, absent, live, down, fenced or maintenance")
	flags.StringVar(&query.Zone, "zone", "", "list the sites of this zone")
	flags.StringVar(&query.Name, "name", "", "list the sites whose names contain this text")
	fetchesFeeders := flags.Bool("feeders", false, "ask the selected sites, or all, for their measured load and feeders")
	command.MarkFlagsMutuallyExclusive("feeders", "zones")
	listsGroups := flags.Bool("groups", false, "list the load groups, with their levels, shed load and schedules")
	for _, other := range []string{"zones", "sites", "zone", "name", "feeders"} {
		command.MarkFlagsMutuallyExclusive("groups", other)
	}
	return configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		if *listsGroups {
			list, err := controller.ListGroups(command.Context())
			if err != nil {
				return err
			}
			return printReply(command, printsJSON, list, formatGroupList(&list))
		}
		if *fetchesFeeders {
			sites, err := controller.FetchFeeders(command.Context(), query)
			if err != nil {
				return err
			}
			loads, feeders := fleetview.NewFeederTables(sites)
			text := formatPageTable(feeders) + formatPageTable(loads) + loads.Note
			return printReply(command, printsJSON, client.FleetFeeders{Sites: sites}, text)
		}
		fleet, err := controller.GetFleet(command.Context(), query)
		if err != nil {
			return err
		}
		return printReply(command, printsJSON, fleet, formatFleet(&fleet))
	})
}

// formatFleet puts the totals last, where a long table does not scroll them away.
func formatFleet(fleet *client.Fleet) string {
	var text statusText
	text.addLine("Controller", "%s, at %s", formatSite(fleet.Controller), formatSlotStart(fleet.Slot))
	for _, figure := range fleetview.ListFigures(fleet) {
		text.addLine(figure.Label, "%s (%s)", figure.Value, figure.Note)
	}
	for _, notice := range fleetview.ListNotices(fleet) {
		text.lines = append(text.lines, escapeForTerminal(notice.Title+" "+notice.Text))
	}
	var tables string
	if fleet.Zones != nil {
		tables += formatPageTable(fleetview.NewZoneTable(fleet))
	}
	if fleet.Sites != nil {
		tables += formatPageTable(fleetview.NewSiteTable(fleet))
	}
	return tables + strings.Join(text.lines, "\n")
}

func formatPageTable(table webpage.Table) string {
	if len(table.Rows) == 0 {
		return fmt.Sprintf("%s: none\n\n", table.Title)
	}
	rows := make([]string, len(table.Rows))
	for index, row := range table.Rows {
		rows[index] = joinCells(row.Cells...)
	}
	return formatTable(table.Title, strings.ToUpper(strings.Join(table.Columns, "\t")), rows)
}
