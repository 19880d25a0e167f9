package report

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/lab/report/htmlreport"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

var levelsByVerdict = map[Verdict]webpage.Level{
	VerdictViolated: webpage.LevelAlarm, VerdictIncomplete: webpage.LevelAlarm, VerdictMissed: webpage.LevelAlarm,
	VerdictInconclusive: webpage.LevelWarning, VerdictMet: webpage.LevelGood,
}

// formatSeconds formats a time from the start of measured slot 0.
func formatSeconds(offset time.Duration) string { return fmt.Sprintf("%.2f s", offset.Seconds()) }

// newPage returns the content of report.html.
func (m *meter) newPage(summary *Summary, rows []SlotResult) *htmlreport.Report {
	timeline := m.newTimeline(rows, false)
	headline, evidence := summary.describeVerdict()
	controllers := m.finalControllers
	if controllers == nil {
		controllers = m.listControllers()
	}
	problems := dashboard.NewProblemTable(controllers)
	problems.Title += " at the end"
	return &htmlreport.Report{
		VerdictTables: listPromiseTables(summary),
		Content: webpage.Content{
			Title: summary.Name, Subtitle: summary.describeRun(), Timeline: timeline, Figures: listPageFigures(summary, rows, &timeline),
			Notices: []webpage.Notice{{Level: levelsByVerdict[summary.Verdict], Title: headline + ".", Text: strings.ToUpper(evidence[:1]) + evidence[1:] + "."}},
			Tables: slices.Concat([]webpage.Table{
				newMissTable(&timeline), newSlowSlotTable(rows), newRecoveryTable(summary, m.faults.episodes, rows), newFaultTable(m.faults.episodes, m.firstSlot, rows),
				problems, newLinkTable(summary.LinkClasses, rows),
			}, listUndisturbedTables(summary), listChangeTables(summary.Changes)),
		},
	}
}

func listPageFigures(summary *Summary, rows []SlotResult, timeline *webpage.Timeline) []webpage.Figure {
	onTime := webpage.Figure{
		Label: "Within 150 ms", Value: webpage.FormatFraction(summary.OnTimeFraction), Level: levelsByVerdict[summary.Verdict],
		Note: fmt.Sprintf("of %s; target 99.9%%", webpage.FormatCount(summary.getCountedSlots(), "slot")),
	}
	if summary.getCountedSlots() == 0 {
		onTime.Value = "not measured"
	}
	if summary.Slots < summary.PlannedSlots {
		onTime.Note = fmt.Sprintf("of only %s slots; %s were planned", webpage.FormatNumber(summary.getCountedSlots()), webpage.FormatNumber(summary.PlannedSlots))
	}
	shedding := newLatencyFigure("Request to shedding, p99.9", summary.ShedMs, summary.RequestRises, "rise")
	if summary.RequestRises == 0 {
		shedding.Value, shedding.Note = "no rise of a proposal", "orders are not timed here"
	}
	action := newLatencyFigure("Outputs changed, p99.9", summary.ActionMs, summary.OutputChanges, "change")
	if summary.OutputChanges > 0 {
		action.Note += fmt.Sprintf("; %s began before a healthy controller had the decision", webpage.FormatNumber(summary.UninformedChanges))
	}
	return []webpage.Figure{
		onTime,
		{
			Label: "Decision, p99.9", Value: summary.DecisionMs.P999.String(), Level: webpage.GetLevelIf(summary.DecisionMs.P999 > deadlineMs, webpage.LevelAlarm),
			Note: fmt.Sprintf("median %v, max %v", summary.DecisionMs.P50, summary.DecisionMs.Max),
		},
		newLongestMissRunFigure(summary, timeline),
		shedding,
		action,
		{
			Label: "Known to depth " + formatDepths(timeline), Value: webpage.FormatFraction(summary.KnownFraction),
			Note: webpage.FormatFraction(summary.AppliedFraction) + " applied at the slot's end",
		},
		{
			Label: "Outputs valid", Value: webpage.FormatFraction(summary.ValidFraction),
			Note: fmt.Sprintf("of healthy time; they differed for %v", summary.OutputMismatchMs.Total),
		},
		{
			Label: "Calls per slot", Value: webpage.FormatNumber(int64(summary.CallsPerSlot.Mean + 0.5)),
			Note: fmt.Sprintf("lower bound for gossip alone %s; in %s", webpage.FormatNumber(timeline.CallBound), webpage.FormatCount(int64(summary.DatagramsPerSlot.Mean+0.5), "datagram")),
		},
		newBusiestLinkFigure(summary, rows),
	}
}

func formatDepths(timeline *webpage.Timeline) string {
	var depths []string
	for _, limits := range timeline.EarlierLimits {
		depths = append(depths, fmt.Sprint(limits.Depth))
	}
	return strings.Join(slices.Compact(append(depths, fmt.Sprint(timeline.Depth))), ", then ")
}

// newBusiestLinkFigure shows the link that used the highest share of its budget.
func newBusiestLinkFigure(summary *Summary, rows []SlotResult) webpage.Figure {
	figure := webpage.Figure{Label: "Busiest link, of its budget", Value: "not measured", Level: webpage.GetLevelIf(summary.OverBudgetSlots > 0, webpage.LevelWarning)}
	var fullest linkLoad
	for index := range rows {
		if fullest.keepFuller(rows[index].fullestLink) {
			figure.Value = fmt.Sprintf("%s of %s", webpage.FormatNumber(fullest.datagrams), webpage.FormatNumber(fullest.budget))
			figure.Note = fmt.Sprintf("datagrams, controller %d in slot %d; %s over budget", fullest.controller, index, webpage.FormatCount(summary.OverBudgetSlots, "slot"))
		}
	}
	return figure
}

// newLatencyFigure shows the latency of eventCount events.
func newLatencyFigure(label string, latency Percentiles, eventCount int64, eventName string) webpage.Figure {
	if eventCount == 0 {
		return webpage.Figure{Label: label, Value: "no " + eventName}
	}
	return webpage.Figure{
		Label: label, Value: latency.P999.String(), Level: webpage.GetLevelIf(!latency.Max.IsFinite(), webpage.LevelAlarm),
		Note: fmt.Sprintf("median %v, max %v, over %s", latency.P50, latency.Max, webpage.FormatCount(eventCount, eventName)),
	}
}

// newLongestMissRunFigure includes late slots without a proposal, which Summary.LongestMissRun skips, so that its value is the length of the outage.
func newLongestMissRunFigure(summary *Summary, timeline *webpage.Timeline) webpage.Figure {
	figure := webpage.Figure{Label: "Longest run of late slots", Value: "none", Note: webpage.FormatNumber(summary.MissedSlots) + " missed in all"}
	runs := listMissRuns(timeline, func(*webpage.Slot) webpage.Cause { return webpage.Cause{} })
	for _, run := range listHighest(runs, 1, (*webpage.MissRun).GetLength) {
		figure.Value, figure.Note = webpage.FormatDuration(run.GetDuration()), "at "+formatMissInterval(run, timeline)+"; "+figure.Note
	}
	return figure
}
