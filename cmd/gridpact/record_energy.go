package main

import (
	"fmt"
	"strconv"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/record"
)

var siteEnergyColumns = []string{"site", "name", "shed_mwh", "off_s", "kept_mwh", "kept_off_s", "unknown_s"}

// formatMegawattHours rounds to 1 kWh, and returns "" for nil.
func formatMegawattHours(megawattHours *float64) string {
	if megawattHours == nil {
		return ""
	}
	return strconv.FormatFloat(*megawattHours, 'f', 3, 64)
}

// listEnergyConclusions returns nothing if no site's record shows a share above 0.
func listEnergyConclusions(sites []record.SiteResult) (lines []string) {
	var shed, kept float64
	for _, site := range sites {
		if site.KeptMegawattHours != nil {
			shed, kept = shed+*site.ShedMegawattHours, kept+*site.KeptMegawattHours
		}
	}
	if shed+kept == 0 {
		return nil
	}
	lines = append(lines, fmt.Sprintf("By their shares, the %d sites in this report shed %.3f MWh.", len(sites), shed))
	if kept > 0 {
		lines = append(lines, fmt.Sprintf("Equipment that kept its share while its controller did not run shed %.3f MWh more.", kept))
	}
	return lines
}

// listIncompleteEnergyConclusions returns nothing if every site has a record of the whole range.
func listIncompleteEnergyConclusions(sites []record.SiteResult) []string {
	incompleteCount := 0
	for _, site := range sites {
		if site.UnknownSlots > 0 {
			incompleteCount++
		}
	}
	if incompleteCount == 0 {
		return nil
	}
	return []string{fmt.Sprintf("The energy omits the time without a record at %d of the sites.", incompleteCount)}
}

func writeSiteEnergyFile(directory string, sites []record.SiteResult) error {
	file, err := createCSVFile(directory, "sites.csv", siteEnergyColumns)
	if err != nil {
		return err
	}
	formatSeconds := func(slotCount int64) string {
		return strconv.FormatFloat(float64(slotCount)*model.SlotDuration.Seconds(), 'f', -1, 64)
	}
	for _, site := range sites {
		file.writeRow([]string{
			strconv.Itoa(site.ID), escapeForSpreadsheet(site.Name),
			formatMegawattHours(site.ShedMegawattHours), formatSeconds(site.OffSlots),
			formatMegawattHours(site.KeptMegawattHours), formatSeconds(site.KeptOffSlots), formatSeconds(site.UnknownSlots),
		})
	}
	return file.closeFile()
}
