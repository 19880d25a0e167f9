package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/record"
)

// instantReport is the JSON of `record --at`.
type instantReport struct {
	Time    time.Time     `json:"time"`
	Slot    int64         `json:"slot"`
	Problem string        `json:"problem,omitempty"`
	Sites   []siteInstant `json:"sites"`

	summary record.SlotSummary
}

type siteInstant struct {
	client.Site
	// Output is nil if it is unknown.
	Output *client.SiteOutput `json:"output"`
	Slot   client.Slot        `json:"slot"`
}

func reportInstant(command *cobra.Command, sources *recordSources, instant time.Time, printsJSON bool) error {
	report := instantReport{Time: instant.UTC(), Slot: getSlotNumber(instant), Sites: []siteInstant{}}
	var mutex sync.Mutex
	sources.readSources(func(source *recordSource) error {
		history, err := source.GetHistory(command.Context(), report.Slot, report.Slot)
		if err == nil {
			err = sources.claimSite(history.Controller, source)
		}
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for slot := range history.IterateSlots() {
			report.Sites = append(report.Sites, siteInstant{history.Controller, history.FindOutput(instant), slot})
			report.summary.AddSite(history.Controller.ID, &slot)
			return nil
		}
		return newPastRetentionError(report.Slot, report.Slot)
	})
	if len(report.Sites) == 0 {
		return nil
	}
	slices.SortFunc(report.Sites, func(a, b siteInstant) int { return cmp.Compare(a.ID, b.ID) })
	report.Problem = report.summary.DescribeProblem()
	return printReply(command, printsJSON, report, report.formatText())
}

// formatText puts the conclusions last, where 1,000 rows do not scroll them away.
func (r *instantReport) formatText() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SITE\tOUTPUT\tSLOT_STATE\tROUND\tDECIDED_MS\tKNOWN_DEPTH")
	siteCounts := map[string]int{}
	for _, site := range r.Sites {
		output, round, latency := describeSiteOutput(site.Output, r.Time), "-", "-"
		if site.Slot.State != client.StatePending {
			round = strconv.Itoa(site.Slot.Round)
		}
		if record.HasArrivalTime(&site.Slot) {
			latency = strconv.FormatInt(site.Slot.DecidedAt.Sub(site.Slot.StartTime).Milliseconds(), 10)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\n", formatSite(site.Site), output, site.Slot.State, round, latency, site.Slot.KnownDepth)
		siteCounts[output]++
	}
	_ = table.Flush() // A strings.Builder never fails.
	fmt.Fprintf(&text, "\nOutputs at %s, by each site's clock:\n", formatOptionalTime(&r.Time))
	for _, output := range slices.Sorted(maps.Keys(siteCounts)) {
		fmt.Fprintf(&text, "  %d of %d sites: %s\n", siteCounts[output], len(r.Sites), output)
	}
	fmt.Fprintf(&text, "Slot %d: %s", r.Slot, describeSlotSummary(&r.summary))
	return text.String()
}

func describeSiteOutput(output *client.SiteOutput, instant time.Time) string {
	switch {
	case output == nil:
		return "unknown"
	case output.IsTimeUnverified:
		stated := *output
		stated.IsTimeUnverified = false
		return describeSiteOutput(&stated, instant) + " (by an unverified clock)"
	case record.MayHaveRun(output, instant):
		return "not running (crashed), or about to crash"
	case output.State == client.RunStateCrashed:
		return "not running (crashed), or its disk had failed"
	case output.State != client.RunStateRunning:
		return fmt.Sprintf("not running (%s)", escapeForTerminal(string(output.State)))
	case output.AppliedSlot == 0:
		return "no output"
	}
	flags := "invalid, not armed"
	if output.Valid {
		flags = "valid"
	} else if output.Armed {
		flags = "invalid, armed"
	}
	load := formatKilowatts(output.Kilowatts)
	if levels := formatSiteLevels(output); levels != "" {
		load += " grid-wide, and the levels " + escapeForTerminal(levels)
	}
	if output.IsShadow {
		return fmt.Sprintf("0 kW (shadow mode: %s), %s", load, flags)
	}
	return load + ", " + flags
}

func describeSlotSummary(summary *record.SlotSummary) string {
	outcome := string(cmp.Or(summary.State, client.StatePending))
	if summary.SetpointKilowatts != nil {
		outcome += fmt.Sprintf(" %d kW from site %d", *summary.SetpointKilowatts, *summary.Proposer)
	}
	if summary.OutputKilowatts != nil {
		outcome += fmt.Sprintf(", output %d kW", *summary.OutputKilowatts)
	}
	if problem := summary.DescribeProblem(); problem != "" {
		return fmt.Sprintf("%s. Late: %s.", outcome, problem)
	}
	if summary.TimedCount == 0 {
		return outcome + ". No site that ran has an arrival time."
	}
	return fmt.Sprintf("%s. On time: the sites learned it after %d to %d ms.", outcome, summary.First.Latency.Milliseconds(), summary.Last.Latency.Milliseconds())
}
