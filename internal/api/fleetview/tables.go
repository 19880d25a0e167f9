package fleetview

import (
	"fmt"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

// listLoadColumns returns none with a feeder table, because only the sites themselves then know their loads.
func listLoadColumns(fleet *client.Fleet) []string {
	if fleet.Feeders != nil {
		return nil
	}
	return []string{"Shed", "Short", "Stranded", "Available"}
}

func newLoadRow(fleet *client.Fleet, load *client.FleetLoad, hasAbsence bool, cells ...string) webpage.Row {
	cells = append(cells, formatLoads(load)[:len(listLoadColumns(fleet))]...)
	return webpage.Row{Cells: cells, Level: getLoadLevel(load, hasAbsence)}
}

func getLoadLevel(load *client.FleetLoad, hasAbsence bool) webpage.Level {
	if isPositive(load.ShortfallKilowatts) || isPositive(load.StrandedKilowatts) {
		return webpage.LevelAlarm
	}
	return webpage.GetLevelIf(hasAbsence, webpage.LevelWarning)
}

func formatSiteLabel(site client.Site) string { return fmt.Sprintf("%d (%s)", site.ID, site.Name) }

// NewZoneTable has a row for each of fleet.Zones.
func NewZoneTable(fleet *client.Fleet) webpage.Table {
	table := webpage.Table{
		ID: "zone-table", Title: "Zones", Note: webpage.FormatCount(len(fleet.Zones), "zone") + ".",
		Columns: append([]string{"Zone", "Live", "Down", "Fenced", "Maintenance"}, listLoadColumns(fleet)...),
	}
	for _, zone := range fleet.Zones {
		cells := []string{zone.Name}
		for _, state := range []client.SiteState{client.SiteLive, client.SiteDown, client.SiteFenced, client.SiteMaintenance} {
			if zone.SiteCounts[client.SiteUnknown] > 0 {
				cells = append(cells, "unknown")
			} else {
				cells = append(cells, webpage.FormatNumber(zone.SiteCounts[state]))
			}
		}
		hasAbsence := zone.SiteCounts[client.SiteLive] < countSites(&zone.FleetTotals)
		table.Rows = append(table.Rows, newLoadRow(fleet, &zone.FleetLoad, hasAbsence, cells...))
	}
	return table
}

// NewSiteTable has a row for each of fleet.Sites.
func NewSiteTable(fleet *client.Fleet) webpage.Table {
	table := webpage.Table{
		ID: "site-table", Title: "Sites", Note: webpage.FormatCount(len(fleet.Sites), "matching site") + ".",
		Columns: slices.Concat([]string{"Site", "Zone", "State"}, listLoadColumns(fleet), []string{"Problem"}),
	}
	for _, site := range fleet.Sites {
		if site.IsShareUnknown && site.LaterDeviation == (client.LaterDeviation{}) {
			if isPositive(site.StrandedKilowatts) {
				site.Problem = strings.TrimSuffix("slots since its last known contact are missing; "+site.Problem, "; ")
			} else {
				site.StrandedKilowatts = nil
			}
			site.ShedKilowatts = nil
		}
		label := formatSiteLabel(site.Site)
		row := newLoadRow(fleet, &site.FleetLoad, site.State != client.SiteLive, label, site.Zone, string(site.State))
		if site.IsShareUncertain {
			site.Problem = strings.TrimSuffix("its last share is known only as a range; "+site.Problem, "; ")
		}
		row.Cells = append(row.Cells, site.Problem)
		table.Rows = append(table.Rows, row)
	}
	return table
}
