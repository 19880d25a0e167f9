package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/record"
)

// rangeReport is the JSON of `record --from`.
type rangeReport struct {
	FirstSlot int64      `json:"first_slot"`
	LastSlot  int64      `json:"last_slot"`
	SiteCount int        `json:"site_count"`
	LateSlots []lateSlot `json:"late_slots"`
	// Commands is ascending by time.
	Commands []siteCommand `json:"commands"`
	// Requests is ascending by time. It lacks OmittedRequestCount proposals of sites with more than maxRequestsPerSite.
	Requests            []record.Request      `json:"requests"`
	OmittedRequestCount int                   `json:"omitted_request_count"`
	Outputs             []record.OutputPeriod `json:"outputs"`
	Sites               []record.SiteResult   `json:"sites"`
	// Feeders is ascending by site and name.
	Feeders []record.FeederResult `json:"feeders,omitempty"`

	// mutex guards all other fields while the sources are read.
	mutex  sync.Mutex
	event  *record.Event
	copies record.CommandCopies
	// epochsFirstSlot is the slot from which the event's epochs were read.
	epochsFirstSlot int64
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
	report := &rangeReport{FirstSlot: first, epochsFirstSlot: first, LastSlot: last, LateSlots: []lateSlot{}, Commands: []siteCommand{}, Requests: []record.Request{}, event: sources.newEvent(first, last)}
	report.copies = record.CommandCopies{}
	sources.readSources(func(source *recordSource) error {
		return report.gatherSite(command.Context(), sources, source, outputDirectory)
	})
	if report.SiteCount == 0 {
		return nil
	}
	report.computeResults()
	if outputDirectory != "" {
		if err := writeSummaryFile(outputDirectory, first, report.event.Summaries); err != nil {
			return err
		}
		if err := writeFeederEnergyFile(outputDirectory, report.Feeders); err != nil {
			return err
		}
		if err := writeSiteEnergyFile(outputDirectory, report.Sites); err != nil {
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
		if pageErr == nil && len(history.Rows) == 0 && history.LastSlot < history.PrunedEnd {
			continue
		}
		if pageErr == nil {
			pageErr = r.readAppliedEpochs(ctx, sources, history)
		}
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
		return newPastRetentionError(r.FirstSlot, r.LastSlot)
	}
	return r.gatherAudit(ctx, source, site, outputDirectory)
}

// readAppliedEpochs reads the epochs from before the range whose shares a site that was cut off still showed in it.
func (r *rangeReport) readAppliedEpochs(ctx context.Context, sources *recordSources, history *client.History) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, span := range history.Outputs {
		if slot := cmp.Or(span.AppliedSlot, span.KeptSlot); slot != 0 && slot < r.epochsFirstSlot && r.event.LacksEpoch(slot) {
			epochs, err := sources.readEpochs(ctx, slot, r.epochsFirstSlot)
			if err != nil {
				return fmt.Errorf("read the configuration of slot=%d: %w", slot, err)
			}
			r.epochsFirstSlot = slot
			r.event.AddEarlierEpochs(epochs)
		}
	}
	return nil
}

func (r *rangeReport) addHistory(history *client.History, isNewSite bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isNewSite {
		r.SiteCount++
	}
	r.event.AddHistory(history)
}

// computeResults runs after all sources were read.
func (r *rangeReport) computeResults() {
	r.addCopiedCommands()
	slices.SortStableFunc(r.Commands, func(a, b siteCommand) int { return a.Time.Compare(b.Time) })
	slices.SortStableFunc(r.Requests, func(a, b record.Request) int { return cmp.Or(a.Time.Compare(b.Time), a.Site.ID-b.Site.ID) })
	slices.SortStableFunc(r.Feeders, func(a, b record.FeederResult) int { return a.Site.ID - b.Site.ID })
	r.event.SetEffects(r.Requests)
	for offset := range r.event.Summaries {
		if problem := r.event.Summaries[offset].DescribeProblem(); problem != "" {
			r.LateSlots = append(r.LateSlots, lateSlot{r.FirstSlot + int64(offset), problem})
		}
	}
	r.Outputs, r.Sites = r.event.ListOutputPeriods(), r.event.ListSites()
}
