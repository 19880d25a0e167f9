package fleetview

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

var loadColumns = []string{"Shed", "Short", "Stranded", "Available"}

func newLoadRow(load *client.FleetLoad, hasAbsence bool, cells ...string) webpage.Row {
	for _, kilowatts := range []*int64{load.ShedKilowatts, load.ShortfallKilowatts, load.StrandedKilowatts, load.AvailableKilowatts} {
		cells = append(cells, formatMegawatts(kilowatts))
	}
	if isPositive(load.ShortfallKilowatts) || isPositive(load.StrandedKilowatts) {
		return webpage.Row{Cells: cells, Level: webpage.LevelAlarm}
	}
	return webpage.Row{Cells: cells, Level: webpage.GetLevelIf(hasAbsence, webpage.LevelWarning)}
}

// NewZoneTable has a row for each of fleet.Zones.
func NewZoneTable(fleet *client.Fleet) webpage.Table {
	table := webpage.Table{
		ID: "zone-table", Title: "Zones", Note: webpage.FormatCount(len(fleet.Zones), "zone") + ".",
		Columns: append([]string{"Zone", "Live", "Down", "Fenced", "Maintenance"}, loadColumns...),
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
		table.Rows = append(table.Rows, newLoadRow(&zone.FleetLoad, hasAbsence, cells...))
	}
	return table
}

// NewSiteTable has a row for each of fleet.Sites.
func NewSiteTable(fleet *client.Fleet) webpage.Table {
	table := webpage.Table{
		ID: "site-table", Title: "Sites", Note: webpage.FormatCount(len(fleet.Sites), "matching site") + ".",
		Columns: slices.Concat([]string{"Site", "Zone", "State"}, loadColumns, []string{"Problem"}),
	}
	for _, site := range fleet.Sites {
		if site.IsShareUnknown {
			site.ShedKilowatts, site.StrandedKilowatts = nil, nil
		}
		label := fmt.Sprintf("%d (%s)", site.ID, site.Name)
		row := newLoadRow(&site.FleetLoad, site.State != client.SiteLive, label, site.Zone, string(site.State))
		row.Cells = append(row.Cells, site.Problem)
		table.Rows = append(table.Rows, row)
	}
	return table
}
