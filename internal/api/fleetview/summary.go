// Package fleetview presents a client.Fleet: as figures, notices and tables, and as the page that shows them.
package fleetview

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

const maxMeasurementAgeSlots = 40

// IsMeasurementOutdated reports whether the feeder totals of measuredSlot, which is 0 without any, are too old for currentSlot.
func IsMeasurementOutdated(measuredSlot, currentSlot int64) bool {
	return currentSlot-measuredSlot > maxMeasurementAgeSlots
}

// formatMegawatts is exact.
func formatMegawatts(kilowatts *int64) string {
	switch {
	case kilowatts == nil:
		return "unknown"
	case *kilowatts < 1000:
		return fmt.Sprintf("%g MW", float64(*kilowatts)/1000)
	}
	decimals := strings.TrimRight(fmt.Sprintf("%03d", *kilowatts%1000), "0")
	return fmt.Sprintf("%s.%s MW", webpage.FormatNumber(*kilowatts/1000), cmp.Or(decimals, "0"))
}

func formatLoad(kilowatts int64) string { return formatMegawatts(&kilowatts) }

// formatLoads returns the shed, short, stranded and available load, each as a range if load.LaterDeviation affects it.
func formatLoads(load *client.FleetLoad) []string {
	formatRange := func(kilowatts *int64, below, above int64) string {
		if kilowatts == nil || below+above == 0 {
			return formatMegawatts(kilowatts)
		}
		return strings.TrimSuffix(formatMegawatts(new(*kilowatts-below)), "MW") + "to " + formatMegawatts(new(*kilowatts+above))
	}
	return []string{
		formatRange(load.ShedKilowatts, load.PossiblyRestoredKilowatts, 0),
		formatRange(load.ShortfallKilowatts, 0, load.PossiblyRestoredKilowatts),
		formatRange(load.StrandedKilowatts, 0, load.PossiblyStrandedKilowatts),
		formatRange(load.AvailableKilowatts, load.PossiblyRestoredKilowatts, 0),
	}
}

func isPositive(kilowatts *int64) bool { return kilowatts != nil && *kilowatts > 0 }

func countSites(totals *client.FleetTotals) (siteCount int) {
	for _, count := range totals.SiteCounts {
		siteCount += count
	}
	return siteCount
}

// ListFigures returns the totals of fleet.
func ListFigures(fleet *client.Fleet) []webpage.Figure {
	newFigure := func(label string, kilowatts *int64, note string, isDeviation bool) webpage.Figure {
		level := webpage.GetLevelIf(isDeviation && isPositive(kilowatts), webpage.LevelAlarm)
		return webpage.Figure{Label: label, Value: formatMegawatts(kilowatts), Note: note, Level: level}
	}
	outputNote, shortfallNote := "the cluster's output", "ordered, and not known to be shed"
	if fleet.OrderKilowatts != nil {
		outputNote += "; an operator's order is " + formatMegawatts(fleet.OrderKilowatts)
	}
	if len(fleet.Levels) > 0 {
		outputNote += "; groups: " + dashboard.DescribeLevels(fleet.Levels, formatLoad)
	}
	shedNote, unconfirmedNote := "by the sites' shares, not measured", " of it at absent sites that may still receive"
	strandedNote, availableNote := "no longer ordered, and possibly still off", "including what is shed"
	if fleet.Feeders != nil {
		shedNote, unconfirmedNote = "pre-trip load of breakers that were last reported open", " of it at breakers that are opening"
		strandedNote, availableNote = "possibly off, but unconfirmed or no longer ordered", "shed or not, without inhibited feeders"
		if slot := fleet.Feeders.AvailableSlot; slot != 0 {
			availableNote += "; as of " + webpage.FormatTimeOfDay(model.Slot(slot).GetStart())
		}
	}
	if isPositive(fleet.UnconfirmedKilowatts) {
		shortfallNote = formatMegawatts(fleet.UnconfirmedKilowatts) + unconfirmedNote
	}
	loads := []webpage.Figure{
		newFigure("Shed", fleet.ShedKilowatts, shedNote, false),
		newFigure("Short", fleet.ShortfallKilowatts, shortfallNote, true),
		newFigure("Stranded", fleet.StrandedKilowatts, strandedNote, true),
		newFigure("Available", fleet.AvailableKilowatts, availableNote, false),
	}
	for index, value := range formatLoads(&fleet.FleetLoad) {
		loads[index].Value = value
	}
	if feeders := fleet.Feeders; feeders != nil && feeders.ClosingKilowatts > 0 && fleet.StrandedKilowatts != nil {
		loads[2].Note = formatMegawatts(&feeders.ClosingKilowatts) + " of it at breakers that are closing"
		loads[2].Level = webpage.GetLevelIf(*fleet.StrandedKilowatts > feeders.ClosingKilowatts, webpage.LevelAlarm)
	}
	if feeders := fleet.Feeders; feeders != nil && fleet.ShedKilowatts != nil && IsMeasurementOutdated(feeders.MeasuredSlot, fleet.Slot) {
		// The shortfall combines the present output with the outdated measurement, so it has no last value.
		measuredAt := webpage.FormatTimeOfDay(model.Slot(feeders.MeasuredSlot).GetStart())
		for index := range loads {
			loads[index].Value, loads[index].Note = "unknown", "last measured at "+measuredAt
		}
		loads[0].Note += " as " + formatMegawatts(fleet.ShedKilowatts)
		loads[2].Note += " as " + formatMegawatts(fleet.StrandedKilowatts)
	}
	ordered := newFigure("Ordered", fleet.OutputKilowatts, outputNote, false)
	return append(append([]webpage.Figure{ordered}, loads...), newSiteFigure(fleet))
}

func newSiteFigure(fleet *client.Fleet) webpage.Figure {
	counts, siteCount := fleet.SiteCounts, countSites(&fleet.FleetTotals)
	if counts[client.SiteUnknown] > 0 {
		return webpage.Figure{Label: "Live sites", Value: "unknown", Note: "of " + webpage.FormatNumber(siteCount)}
	}
	return webpage.Figure{
		Label: "Live sites", Value: webpage.FormatNumber(counts[client.SiteLive]),
		Note: "of " + webpage.FormatNumber(siteCount) + "; " + strings.Join([]string{
			webpage.FormatNumber(counts[client.SiteDown]) + " down or cut off",
			webpage.FormatNumber(counts[client.SiteFenced]) + " fenced",
			webpage.FormatNumber(counts[client.SiteMaintenance]) + " in maintenance",
		}, ", "),
		Level: webpage.GetLevelIf(counts[client.SiteLive] < siteCount, webpage.LevelWarning),
	}
}

// ListNotices says why figures of fleet are missing, incomplete or about to change.
func ListNotices(fleet *client.Fleet) (notices []webpage.Notice) {
	if fleet.NotArmedReason != "" {
		return []webpage.Notice{{
			Level: webpage.LevelAlarm, Title: "This controller is not armed.",
			Text: "It knows no current figure, so ask another one. Cause: " + fleet.NotArmedReason,
		}}
	}
	addWarning := func(applies bool, title, text string) {
		if applies {
			notices = append(notices, webpage.Notice{Level: webpage.LevelWarning, Title: title, Text: text})
		}
	}
	addWarning(!fleet.Valid, "The output is invalid.", "A newer slot that is due may change it.")
	addWarning(fleet.UnnamedSiteCount > 0, "Not confirmed.", fmt.Sprintf(
		"The output has just changed without an answer from %s, which these figures still count as live.",
		webpage.FormatCount(fleet.UnnamedSiteCount, "site")))
	addWarning(fleet.Shadow, "Shadow mode.", "Equipment sees 0 MW, whatever is ordered.")
	addWarning(fleet.UnknownShareCount > 0, "Incomplete.", fmt.Sprintf(
		"The shed load of %s is unknown here, so more load can be shed or stranded than shown.",
		webpage.FormatCount(fleet.UnknownShareCount, "absent or returning site")))
	addWarning(fleet.LaterDeviation != client.LaterDeviation{}, "Missed changes.",
		"The ranges include the outputs since each absent site's last contact, which a peer can have passed to it.")
	addWarning(fleet.UncertainShareCount > 0, "Uncertain.", fmt.Sprintf(
		"The last share of %s is known only as a range. Short counts the lower bound, and Stranded the upper one.",
		webpage.FormatCount(fleet.UncertainShareCount, "absent site")))
	addWarning(fleet.NeedsCommand, "Restoration needs a release.", "The policy keeps load off after its request has ended.")
	addWarning(fleet.Restoring, "Not yet restored.", "The restoration policy keeps the output above the order and the requests.")
	if feeders := fleet.Feeders; feeders != nil {
		addWarning(IsMeasurementOutdated(feeders.MeasuredSlot, fleet.Slot), "No recent measurement.",
			"No slot of the last 10 s has summed the reports of all live sites.")
		addWarning(feeders.IsAtLimit, "No further feeder can open.",
			"All are selected, or twice the output plus 100 MW. Check the breakers' position reports, and the inhibits.")
		addWarning(feeders.IsLoadImplausible, "Implausible load.",
			"The meters show less than 40% or more than 150% of the nominal load.")
		return append(notices, dashboard.ListFeederWarnings(feeders.FeederDetails, formatLoad)...)
	}
	addWarning(fleet.ShedKilowatts == nil, "No shares.", "The configuration gives no site a sheddable_kw.")
	return notices
}
