package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/record"
)

// maxPrintedLateSlots bounds the text report. The JSON report and slots.csv have all.
const maxPrintedLateSlots = 40

// rangeReport is the JSON of `record --from`.
type rangeReport struct {
	FirstSlot int64      `json:"first_slot"`
	LastSlot  int64      `json:"last_slot"`
	SiteCount int        `json:"site_count"`
	LateSlots []lateSlot `json:"late_slots"`
	// Commands is ascending by time.
	Commands []siteCommand `json:"commands"`

	// mutex guards summaries, SiteCount and Commands while the sources are read.
	mutex     sync.Mutex
	summaries []record.SlotSummary
}

type lateSlot struct {
	Slot    int64  `json:"slot"`
	Problem string `json:"problem"`
}

// reportRange writes no files if outputDirectory is empty.
func reportRange(command *cobra.Command, sources *recordSources, first, last int64, outputDirectory string, printsJSON bool) error {
	if outputDirectory != "" {
		if entries, _ := os.ReadDir(outputDirectory); len(entries) > 0 {
			return newUsageError(fmt.Errorf("--out=%s has %d entries, expected a new or empty directory", outputDirectory, len(entries)))
		}
		if err := os.MkdirAll(outputDirectory, 0o750); err != nil {
			return newUsageError(err)
		}
	}
	report := &rangeReport{FirstSlot: first, LastSlot: last, LateSlots: []lateSlot{}, Commands: []siteCommand{}, summaries: make([]record.SlotSummary, last-first+1)}
	sources.readSources(func(source *recordSource) error {
		return report.gatherSite(command.Context(), sources, source, outputDirectory)
	})
	if report.SiteCount == 0 {
		return nil
	}
	slices.SortStableFunc(report.Commands, func(a, b siteCommand) int { return a.Time.Compare(b.Time) })
	for offset := range report.summaries {
		if problem := report.summaries[offset].DescribeProblem(); problem != "" {
			report.LateSlots = append(report.LateSlots, lateSlot{first + int64(offset), problem})
		}
	}
	if outputDirectory != "" {
		if err := writeSummaryFile(outputDirectory, first, report.summaries); err != nil {
			return err
		}
	}
	return printReply(command, printsJSON, report, report.formatText())
}

func (r *rangeReport) gatherSite(ctx context.Context, sources *recordSources, source *recordSource, outputDirectory string) (err error) {
	var files *siteFiles
	var site client.Site
	hasPage := false
	for history, pageErr := range client.IterateHistory(ctx, source, r.FirstSlot, r.LastSlot) {
		if pageErr == nil && !hasPage {
			if pageErr = sources.claimSite(history.Controller, source); pageErr == nil && outputDirectory != "" {
				files, pageErr = createSiteFiles(outputDirectory, history.Controller.ID)
			}
		}
		if err = pageErr; err != nil {
			break
		}
		r.addHistory(history, !hasPage)
		if site, hasPage = history.Controller, true; files != nil {
			files.writeHistory(history)
		}
	}
	if files != nil {
		err = errors.Join(err, files.closeFiles())
	}
	if err != nil {
		return err
	}
	if !hasPage {
		return fmt.Errorf("slots %d to %d are past retention", r.FirstSlot, r.LastSlot)
	}
	return r.gatherAudit(ctx, source, site, outputDirectory)
}

func (r *rangeReport) addHistory(history *client.History, isNewSite bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isNewSite {
		r.SiteCount++
	}
	for slot := range history.IterateSlots() {
		r.summaries[slot.Slot-r.FirstSlot].AddSite(history.Controller.ID, &slot)
	}
}

func (r *rangeReport) formatText() string {
	var text strings.Builder
	for _, late := range r.LateSlots[:min(len(r.LateSlots), maxPrintedLateSlots)] {
		fmt.Fprintf(&text, "%d %s: %s\n", late.Slot, formatSlotStart(late.Slot), late.Problem)
	}
	if omittedCount := len(r.LateSlots) - maxPrintedLateSlots; omittedCount > 0 {
		fmt.Fprintf(&text, "%d more; --out or --json lists all.\n", omittedCount)
	}
	for _, command := range r.Commands {
		fmt.Fprintf(&text, "Command at site %s: %s\n", formatSite(command.Site), formatAuditEntry(command.AuditEntry))
	}
	fmt.Fprintf(&text, "%d of the %d slots from %s were late at one or more of %d sites. --at SLOT shows each site.",
		len(r.LateSlots), len(r.summaries), formatSlotStart(r.FirstSlot), r.SiteCount)
	return text.String()
}
