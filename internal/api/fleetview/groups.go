package fleetview

import (
	"slices"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

// NewGroupTable has a row for each group of list, by name. Its times are in location.
func NewGroupTable(list *client.GroupList, location *time.Location) webpage.Table {
	table := webpage.Table{
		ID: "group-table", Title: "Groups", Note: webpage.FormatCount(len(list.Groups), "group") + ".",
		Columns: []string{"Group", "Level", "Shed", "Missing", "Stranded", "Load", "Live sites", "Orders and schedule"},
	}
	for _, group := range slices.SortedFunc(slices.Values(list.Groups), func(a, b client.Group) int {
		return slices.Compare(strings.Split(strings.ToLower(a.Name), "/"), strings.Split(strings.ToLower(b.Name), "/"))
	}) {
		table.Rows = append(table.Rows, newGroupRow(&group, location))
	}
	return table
}

func newGroupRow(group *client.Group, location *time.Location) webpage.Row {
	var orders []string
	for _, order := range group.Orders {
		orders = append(orders, dashboard.DescribeGroupOrder(order, formatLoad, location))
	}
	liveCount, hasAbsence := "unknown", false
	if count := group.AbsentSiteCount; count != nil {
		liveCount, hasAbsence = webpage.FormatNumber(group.SiteCount-*count), *count > 0
	}
	stranded := formatMegawatts(group.StrandedKilowatts)
	if group.UnknownShareCount > 0 {
		stranded += " or more"
	}
	load := client.FleetLoad{ShortfallKilowatts: group.MissingKilowatts, StrandedKilowatts: group.StrandedKilowatts}
	return webpage.Row{Level: getLoadLevel(&load, hasAbsence), Cells: []string{
		group.Name, formatMegawatts(group.LevelKilowatts), formatMegawatts(group.ShedKilowatts),
		formatMegawatts(group.MissingKilowatts), stranded, formatLoad(group.LoadKilowatts),
		liveCount + " of " + webpage.FormatNumber(group.SiteCount), strings.Join(orders, "; "),
	}}
}
