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
	for _, group := range sortGroups(list.Groups) {
		table.Rows = append(table.Rows, newGroupRow(&group, location))
	}
	return table
}

// sortGroups returns a copy in which each group precedes those nested in it.
func sortGroups(groups []client.Group) []client.Group {
	// The slash must precede every other character.
	getKey := func(group client.Group) string { return strings.ReplaceAll(strings.ToLower(group.Name), "/", "\x00") }
	return slices.SortedFunc(slices.Values(groups),
		func(a, b client.Group) int { return strings.Compare(getKey(a), getKey(b)) })
}

// addGroups puts the groups with an order before the others, so that scrolling hides none of them.
func (s *Snapshot) addGroups(list *client.GroupList) {
	table := NewGroupTable(list, time.UTC)
	var orderedRows, otherRows []webpage.Row
	for index, group := range sortGroups(list.Groups) {
		state := GroupState{Name: group.Name, LoadKilowatts: group.LoadKilowatts, OrderCount: len(group.Orders)}
		if group.LevelKilowatts != nil {
			state.LevelKilowatts = *group.LevelKilowatts
		}
		s.GroupStates = append(s.GroupStates, state)
		if group.IsOrdered() || isPositive(group.StrandedKilowatts) {
			orderedRows = append(orderedRows, table.Rows[index])
		} else {
			otherRows = append(otherRows, table.Rows[index])
		}
	}
	table.Rows = append(orderedRows, otherRows...)
	table.Note += " Those with an order or stranded load are first. Times are UTC."
	s.Groups = table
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
