package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/record"
)

// feederLookbackPageSize is small, because a site without an outage at the start of the range needs one entry.
const feederLookbackPageSize = 32

var feederEnergyColumns = []string{
	"site", "name", "feeder", "outages", "shed_mwh", "off_s", "longest_outage_s", "unconfirmed_s", "still_off", "unknown_s",
}

// gatherFeeders adds the site's feeders to the report. entries holds their ascending entries in the range.
func (r *rangeReport) gatherFeeders(
	ctx context.Context, source auditSource, site client.Site, entries []client.AuditEntry,
) error {
	r.mutex.Lock()
	hasFeeders := len(entries) > 0 || r.event.HasFeederTable()
	r.mutex.Unlock()
	if !hasFeeders {
		return nil
	}
	var earlier auditlog.FeederScan
	query := client.AuditQuery{Count: feederLookbackPageSize, LastSlot: max(r.FirstSlot-1, 1), FeedersOnly: true}
	// The query for the range has read the same files, and reported any damage.
	if _, err := visitAuditEntries(ctx, source, query, earlier.AddEntry); err != nil {
		return err
	}
	slices.Reverse(earlier.ShedEntries)
	entries = slices.Concat(earlier.ShedEntries, record.OmitMisdatedEntries(entries, earlier.NewestEntry))
	correction, err := r.findLaterCorrection(ctx, source, entries)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sums := r.event.SumFeeders(site, entries, correction)
	r.event.AddFeeders(site.ID, sums)
	r.Feeders = append(r.Feeders, sums.Feeders...)
	return nil
}

// findLaterCorrection returns the first correction of the clock after the range, if the log has no correctly dated entry between the two.
// The range, whose entries are rangeEntries, can then end in a rewound period. Otherwise the result is empty.
func (r *rangeReport) findLaterCorrection(ctx context.Context, source auditSource, rangeEntries []client.AuditEntry) (correction []client.AuditEntry, err error) {
	if len(rangeEntries) == 0 {
		return nil, nil
	}
	last := rangeEntries[len(rangeEntries)-1]
	query := client.AuditQuery{Count: feederLookbackPageSize, FirstSlot: r.LastSlot + 1, FeedersOnly: true}
	_, err = visitAuditEntries(ctx, source, query, func(entry client.AuditEntry) bool {
		switch {
		case entry.ClockCorrectionCount > last.ClockCorrectionCount:
			correction = []client.AuditEntry{entry}
		case correction != nil && entry.Sequence > last.Sequence && !entry.Time.After(correction[0].Time):
			correction = nil
		}
		return correction != nil && entry.Sequence > last.Sequence
	})
	return correction, err
}

func formatFeederSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(10 * time.Millisecond).String()
}

func isNeverReportedOpen(feeder *record.FeederResult) bool {
	return feeder.OutageCount == 0 && feeder.UnknownSeconds == 0
}

func (r *rangeReport) formatFeederTable() string {
	var rows []string
	for _, feeder := range r.Feeders {
		var remarks []string
		if feeder.IsStillOff {
			remarks = append(remarks, "still off")
		} else if isNeverReportedOpen(&feeder) {
			remarks = append(remarks, "never reported open")
		}
		if feeder.UnknownSeconds > 0 {
			remarks = append(remarks, "unknown for "+formatFeederSeconds(feeder.UnknownSeconds))
		}
		rows = append(rows, joinCells(formatSite(feeder.Site), feeder.Name, strconv.Itoa(feeder.OutageCount),
			formatMegawattHours(&feeder.ShedMegawattHours), formatFeederSeconds(feeder.OffSeconds),
			formatFeederSeconds(feeder.LongestOutageSeconds), formatFeederSeconds(feeder.UnconfirmedSeconds), strings.Join(remarks, ", ")))
	}
	const header = "SITE\tFEEDER\tOUTAGES\tSHED_MWH\tOFF_FOR\tLONGEST\tUNCONFIRMED_FOR\tREMARKS"
	return formatTable("Feeders", header, limitRows(rows))
}

// listFeederConclusions returns nothing without feeders.
func listFeederConclusions(feeders []record.FeederResult) (lines []string) {
	var megawattHours, longestSeconds float64
	var openedCount, stillOffCount, neverOpenCount, unknownCount int
	for _, feeder := range feeders {
		megawattHours, longestSeconds = megawattHours+feeder.ShedMegawattHours, max(longestSeconds, feeder.LongestOutageSeconds)
		if openedCount += min(feeder.OutageCount, 1); feeder.IsStillOff {
			stillOffCount++
		}
		if isNeverReportedOpen(&feeder) {
			neverOpenCount++
		} else if feeder.UnknownSeconds > 0 {
			unknownCount++
		}
	}
	if openedCount > 0 {
		lines = append(lines, fmt.Sprintf("By their pre-trip loads, %d feeders shed %.3f MWh. The longest outage lasted %s.",
			openedCount, megawattHours, formatFeederSeconds(longestSeconds)))
	}
	if stillOffCount > 0 {
		lines = append(lines, fmt.Sprintf("Feeders STILL OFF at the end of the range, by their last reports: %d.", stillOffCount))
	}
	if unknownCount > 0 {
		lines = append(lines, fmt.Sprintf("Feeders whose state is UNKNOWN for some of the range: %d. The energy omits that time.", unknownCount))
	}
	if neverOpenCount > 0 {
		lines = append(lines, fmt.Sprintf("Feeders NEVER REPORTED OPEN despite a command: %d. The energy omits them.", neverOpenCount))
	}
	return lines
}

// writeFeederEnergyFile writes nothing without feeders.
func writeFeederEnergyFile(directory string, feeders []record.FeederResult) error {
	if len(feeders) == 0 {
		return nil
	}
	file, err := createCSVFile(directory, "feeders.csv", feederEnergyColumns)
	if err != nil {
		return err
	}
	formatSeconds := func(seconds float64) string { return strconv.FormatFloat(seconds, 'f', 3, 64) }
	for _, feeder := range feeders {
		file.writeRow([]string{
			strconv.Itoa(feeder.Site.ID), escapeForSpreadsheet(feeder.Site.Name), escapeForSpreadsheet(feeder.Name),
			strconv.Itoa(feeder.OutageCount), formatMegawattHours(&feeder.ShedMegawattHours), formatSeconds(feeder.OffSeconds),
			formatSeconds(feeder.LongestOutageSeconds), formatSeconds(feeder.UnconfirmedSeconds),
			strconv.FormatBool(feeder.IsStillOff), formatSeconds(feeder.UnknownSeconds),
		})
	}
	return file.closeFile()
}
