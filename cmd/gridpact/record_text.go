package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/record"
)

// maxPrintedRows bounds each chronological table of the text report. The JSON report has all rows.
const maxPrintedRows = 40

// formatText puts the conclusions last, where 1,000 rows do not scroll them away.
func (r *rangeReport) formatText() string {
	outputHeader := "FROM\tFOR\tOUTPUT_KW\tUNTAKEN_KW\tUNCONFIRMED_KW\tSTILL_SHED_KW\tPROPOSER"
	if r.event.HasGroups() {
		outputHeader += "\tGROUPS"
	}
	return formatTable("Sites", "SITE\tSHARE_KW\tTAKEN_KW\tHIGHEST_OUTPUT_KW\tSINCE\tSHED_MWH\tOFF_FOR\tREMARKS", r.listSiteRows()) +
		r.formatFeederTable() +
		formatTable("Requests", "TIME\tSITE\tSOURCE\tREQUEST\tRESULT", limitRows(r.listRequestRows())) +
		formatTable("Output", outputHeader, limitRows(r.listOutputRows())) +
		formatTable("Late slots", "FIRST_SLOT\tFROM\tFOR\tCAUSE IN THE FIRST SLOT", limitRows(r.listLateSlotRows())) +
		strings.Join(r.listConclusions(), "\n")
}

// formatTable takes tab-separated cells, and returns "" without rows.
func formatTable(title, header string, rows []string) string {
	if len(rows) == 0 {
		return ""
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s:\n%s\n%s\n\n", title, header, strings.Join(rows, "\n"))
	_ = table.Flush() // A strings.Builder never fails.
	return text.String()
}

// limitRows keeps the start and the end of an event.
func limitRows(rows []string) []string {
	omittedCount := len(rows) - maxPrintedRows
	if omittedCount <= 0 {
		return rows
	}
	return slices.Replace(rows, maxPrintedRows/2, maxPrintedRows/2+omittedCount, fmt.Sprintf("... %d more; --json lists all", omittedCount))
}

// joinCells prints an empty cell as "-".
func joinCells(cells ...string) string {
	for index := range cells {
		cells[index] = cmp.Or(escapeForTerminal(cells[index]), "-")
	}
	return strings.Join(cells, "\t")
}

func formatSlotCount(slotCount int64) string {
	return (time.Duration(slotCount) * model.SlotDuration).String()
}

func (r *rangeReport) listSiteRows() (rows []string) {
	for _, site := range r.Sites {
		var remarks []string
		addRemark := func(state string, slotCount int64) {
			if slotCount > 0 {
				remarks = append(remarks, state+" for "+formatSlotCount(slotCount))
			}
		}
		addRemark("unknown", site.UnknownSlots)
		addRemark("not running", site.StoppedSlots)
		addRemark("not armed", site.DisarmedSlots)
		addRemark("counted out", site.CountedOutSlots)
		addRemark(fmt.Sprintf("up to %d kW still shed", site.StrandedKilowatts), site.StrandedSlots)
		addRemark("share kept without a controller", site.KeptOffSlots)
		offTime := ""
		if site.OutputKilowatts != nil {
			offTime = formatSlotCount(site.OffSlots)
		}
		rows = append(rows, joinCells(formatSite(site.Site), formatOptionalInteger(site.ShareKilowatts), formatOptionalInteger(site.TakenKilowatts),
			formatOptionalInteger(site.OutputKilowatts), formatOptionalTime(site.AppliedAt),
			formatMegawattHours(site.ShedMegawattHours), offTime, strings.Join(remarks, ", ")))
	}
	return rows
}

func (r *rangeReport) listRequestRows() (rows []string) {
	for index := range r.Requests {
		request := &r.Requests[index]
		rows = append(rows, joinCells(formatOptionalTime(&request.Time), formatSite(request.Site), request.Interface+":"+request.Source,
			formatAuditAction(request.AuditEntry), describeEffect(request, r.event.HasGroups())))
	}
	return rows
}

func describeEffect(request *record.Request, hasGroups bool) string {
	label := "output"
	if hasGroups && !request.IsForGroups() {
		label = "grid-wide output"
	}
	switch {
	case request.AppliedAt != nil:
		delay := request.AppliedAt.Sub(request.Time).Round(time.Millisecond)
		return fmt.Sprintf("applied at %s (after %v), %s %d kW", request.AppliedAt.Format("15:04:05.000Z07:00"), delay, label, *request.OutputKilowatts)
	case request.Outcome == client.AuditRefused || request.Outcome == client.AuditUnknown:
		return fmt.Sprintf("%s: %s", request.Outcome, request.Error)
	case request.IsLocal():
		return "done"
	case request.Action == client.AuditTestOrder:
		return "tested, which sheds nothing"
	case request.UnknownReason != "":
		return "unknown: " + request.UnknownReason
	}
	return "NOT APPLIED in this range"
}

func (r *rangeReport) listOutputRows() (rows []string) {
	for _, period := range r.Outputs {
		proposer := ""
		if period.Proposer != nil {
			proposer = formatSite(*period.Proposer)
		}
		rows = append(rows, joinCells(formatSlotStart(period.FirstSlot), formatSlotCount(period.SlotCount), cmp.Or(formatOptionalInteger(period.OutputKilowatts), "unknown"),
			formatOptionalInteger(period.UntakenKilowatts), formatOptionalInteger(period.UnconfirmedKilowatts),
			formatOptionalInteger(period.StrandedKilowatts), proposer))
		if r.event.HasGroups() {
			rows[len(rows)-1] += "\t" + joinCells(dashboard.DescribeLevels(period.Levels, formatKilowatts))
		}
	}
	return rows
}

// listLateSlotRows returns a row for each run of consecutive slots with one kind of cause.
func (r *rangeReport) listLateSlotRows() (rows []string) {
	for remaining := r.LateSlots; len(remaining) > 0; {
		first, slotCount := remaining[0], 1
		summaries := r.event.Summaries[first.Slot-r.FirstSlot:]
		for slotCount < len(summaries) && summaries[slotCount].HasSameCause(&summaries[0]) {
			slotCount++
		}
		rows = append(rows, joinCells(formatInteger(first.Slot), formatSlotStart(first.Slot), formatSlotCount(int64(slotCount)), first.Problem))
		remaining = remaining[slotCount:]
	}
	return rows
}

// findPeakPeriod returns the first period with the highest value of getKilowatts, and the number of slots in which that value is above 0.
func (r *rangeReport) findPeakPeriod(getKilowatts func(record.OutputPeriod) *int64) (peak record.OutputPeriod, slotCount int64) {
	for _, period := range r.Outputs {
		if kilowatts := getKilowatts(period); kilowatts != nil && *kilowatts > 0 {
			if slotCount == 0 || *kilowatts > *getKilowatts(peak) {
				peak = period
			}
			slotCount += period.SlotCount
		}
	}
	return peak, slotCount
}

func (r *rangeReport) listConclusions() (lines []string) {
	addLine := func(format string, arguments ...any) { lines = append(lines, fmt.Sprintf(format, arguments...)) }
	if peak, slotCount := r.findPeakPeriod(func(period record.OutputPeriod) *int64 { return period.OutputKilowatts }); slotCount == 0 {
		addLine("No record shows an output above 0 kW.")
	} else {
		addLine("The output was above 0 kW for %s. It was highest from %s: %d kW.", formatSlotCount(slotCount), formatSlotStart(peak.FirstSlot), *peak.OutputKilowatts)
		if peak.UntakenKilowatts == nil && !r.event.HasFeederTable() {
			addLine("Shares need --config with a cluster file that lists sheddable loads.")
		}
	}
	energyLines := slices.Concat(listEnergyConclusions(r.Sites), listFeederConclusions(r.Feeders))
	if lines = append(lines, energyLines...); len(energyLines) > 0 || r.event.HasFeederTable() {
		lines = append(lines, listIncompleteEnergyConclusions(r.Sites)...)
	}
	if slotCount, decidedKilowatts := r.event.CountUnknownOutputs(); slotCount > 0 {
		addLine("The cluster's output is UNKNOWN for %s, because too few sites were read, ran, or have a record of that time.", formatSlotCount(slotCount))
		if decidedKilowatts > 0 {
			addLine("In that time, the cluster decided outputs of up to %d kW.", decidedKilowatts)
		}
	}
	if peak, slotCount := r.findPeakPeriod(func(period record.OutputPeriod) *int64 { return period.UntakenKilowatts }); slotCount > 0 {
		addLine("NOT TAKEN by any site: up to %d of %d kW, from %s. Shares were missing for %s.",
			*peak.UntakenKilowatts, *peak.OutputKilowatts, formatSlotStart(peak.FirstSlot), formatSlotCount(slotCount))
	}
	if peak, slotCount := r.findPeakPeriod(func(period record.OutputPeriod) *int64 { return period.UnconfirmedKilowatts }); slotCount > 0 {
		addLine("Up to %d kW are unconfirmed, because their sites had stopped, had no output, have no record of that time or were not read.", *peak.UnconfirmedKilowatts)
	}
	if peak, slotCount := r.findPeakPeriod(func(period record.OutputPeriod) *int64 { return period.StrandedKilowatts }); slotCount > 0 {
		addLine("STILL SHED at absent sites after the output fell: up to %d kW, from %s, and some for %s. The Sites table names them.",
			*peak.StrandedKilowatts, formatSlotStart(peak.FirstSlot), formatSlotCount(slotCount))
	}
	if r.OmittedRequestCount > 0 {
		addLine("%d requests beyond the first %d of a site are omitted. --out writes all.", r.OmittedRequestCount, maxRequestsPerSite)
	}
	addLine("%d of the %d slots from %s were late at one or more of %d sites, or could not be applied. --at SLOT shows each site.",
		len(r.LateSlots), len(r.event.Summaries), formatSlotStart(r.FirstSlot), r.SiteCount)
	return lines
}
