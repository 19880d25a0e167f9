package fleetview

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

// loadUnit is the unit of the loads in a table of feeders.
type loadUnit struct {
	symbol    string
	kilowatts float64
}

var kilowattUnit, megawattUnit = loadUnit{"kW", 1}, loadUnit{"MW", 1000}

func (u loadUnit) formatLoad(kilowatts int64) string {
	return strconv.FormatFloat(float64(kilowatts)/u.kilowatts, 'f', -1, 64)
}

// breakerColumn is an index of a row of feeders.
const breakerColumn = 6

func newEmptyFeederTable(unit loadUnit) webpage.Table {
	return webpage.Table{ID: "feeder-table", Title: "Feeders", Columns: []string{
		"Feeder", "Point", "Priority", "Nominal " + unit.symbol, "Measured " + unit.symbol, "Command", "Breaker", "Inhibit", "State",
	}}
}

// NewFeederTable has a row for each feeder of one site.
func NewFeederTable(list *client.FeederList) webpage.Table {
	table := newEmptyFeederTable(kilowattUnit)
	table.Rows = listFeederRows("", list, kilowattUnit)
	return table
}

func listFeederRows(namePrefix string, list *client.FeederList, unit loadUnit) (rows []webpage.Row) {
	for _, feeder := range list.Feeders {
		priority, measured := "exempt", "unknown"
		if feeder.Priority != nil {
			priority = fmt.Sprint(*feeder.Priority)
		}
		if feeder.MeasuredKilowatts != nil {
			measured = unit.formatLoad(*feeder.MeasuredKilowatts)
		}
		row := webpage.Row{Cells: []string{
			namePrefix + feeder.Name, fmt.Sprint(feeder.Point), priority, unit.formatLoad(feeder.NominalKilowatts), measured,
			string(feeder.Command), cmp.Or(string(feeder.Breaker), "unknown"), formatInhibit(list.IsInhibited, feeder.IsInhibited),
			string(feeder.State),
		}}
		isOpen := feeder.Breaker == client.BreakerOpen
		if isOpen != (feeder.Command == client.FeederCommandOpen) || feeder.State == client.FeederUnconfirmed {
			row.Level = webpage.LevelAlarm
		} else if isOpen || list.IsInhibited || feeder.IsInhibited {
			row.Level = webpage.LevelWarning
		}
		rows = append(rows, row)
	}
	return rows
}

func formatInhibit(isSiteInhibited, isFeederInhibited bool) string {
	switch {
	case isSiteInhibited && isFeederInhibited:
		return "site and feeder"
	case isSiteInhibited:
		return "site"
	case isFeederInhibited:
		return "feeder"
	}
	return "none"
}

// NewFeederTables returns a table of the loads of sites, whose note has their sums, and one of their feeders.
func NewFeederTables(sites []client.SiteFeeders) (loads, feeders webpage.Table) {
	return newFeederTables(sites, kilowattUnit)
}

func newFeederTables(sites []client.SiteFeeders, unit loadUnit) (loads, feeders webpage.Table) {
	loads = webpage.Table{
		ID: "measured-site-table", Title: "Measured load",
		Columns: []string{"Site", "Zone", "State", "Reported by", "Shed", "Stranded", "Available"},
	}
	feeders = newEmptyFeederTable(unit)
	var shedKilowatts, strandedKilowatts int64
	var unknownCount, unconfirmedCount int
	for _, site := range sites {
		label := formatSiteLabel(site.Site)
		loads.Rows = append(loads.Rows, webpage.Row{Cells: []string{
			label, site.Zone, string(site.State), string(site.Source), formatMegawatts(site.ShedKilowatts),
			formatMegawatts(site.StrandedKilowatts), formatMegawatts(site.AvailableKilowatts),
		}, Level: getLoadLevel(&site.FleetLoad, site.Source != client.FeederSourceSite)})
		if site.Source == client.FeederSourceNone {
			unknownCount++
			continue
		}
		shedKilowatts, strandedKilowatts = shedKilowatts+*site.ShedKilowatts, strandedKilowatts+*site.StrandedKilowatts
		if site.FeederList != nil {
			feeders.Rows = append(feeders.Rows, listFeederRows(label+": ", site.FeederList, unit)...)
			unconfirmedCount += countUnconfirmedFeeders(site.FeederList)
		}
	}
	sums := fmt.Sprintf("%s shed and %s stranded.", formatMegawatts(&shedKilowatts), formatMegawatts(&strandedKilowatts))
	if unknownCount > 0 && unknownCount == len(sites) {
		sums = "the shed and stranded load is unknown."
	} else if unknownCount > 0 {
		sums += " The sums omit the sites without a report."
	}
	loads.Note = fmt.Sprintf("%s, %d of them without a report: %s", webpage.FormatCount(len(sites), "site"), unknownCount, sums)
	if slices.ContainsFunc(sites, func(site client.SiteFeeders) bool { return site.State == client.SiteRemoved }) {
		loads.Note += " The open feeders of a removed site are in the fleet's stranded load until the feeder table changes. Close them locally."
	}
	if unconfirmedCount > 0 {
		loads.Note += fmt.Sprintf(" Unconfirmed: %s with a command to open and no current position report.",
			webpage.FormatCount(unconfirmedCount, "feeder"))
	}
	loads.Note += " Available omits inhibited feeders, even open ones."
	feeders.Note = webpage.FormatCount(len(feeders.Rows), "feeder") + "."
	return loads, feeders
}

func countUnconfirmedFeeders(list *client.FeederList) (count int) {
	for _, feeder := range list.Feeders {
		if feeder.Command == client.FeederCommandOpen && feeder.Breaker != client.BreakerOpen && feeder.Breaker != client.BreakerClosed {
			count++
		}
	}
	return count
}

// NewPageFeederTables is NewFeederTables within the limits of the page.
func NewPageFeederTables(reply client.FleetFeeders) []webpage.Table {
	loads, feeders := newFeederTables(reply.Sites, megawattUnit)
	// Open feeders and closed, inhibited ones have the same level, and the open ones must not be left out.
	isClosed := func(row webpage.Row) bool { return row.Cells[breakerColumn] != string(client.BreakerOpen) }
	openRows := slices.DeleteFunc(slices.Clone(feeders.Rows), isClosed)
	feeders.Rows = append(openRows, slices.DeleteFunc(feeders.Rows, func(row webpage.Row) bool { return !isClosed(row) })...)
	if reply.NextID != 0 {
		loads.Note += fmt.Sprintf(" The sites from %d on are missing: select fewer, or run gridpact fleet --feeders.", reply.NextID)
	}
	return []webpage.Table{limitRows(loads), limitRows(feeders)}
}
