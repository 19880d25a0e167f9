package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

const (
	maxTableRows  = 25
	slowSlotCount = 10
)

// listHighest returns the count items with the highest keys, in their original order.
func listHighest[Item any, Key cmp.Ordered](items []Item, count int, getKey func(*Item) Key) []Item {
	indexes := make([]int, len(items))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Or(cmp.Compare(getKey(&items[b]), getKey(&items[a])), a-b) })
	var highest []Item
	for _, index := range slices.Sorted(slices.Values(indexes[:min(count, len(indexes))])) {
		highest = append(highest, items[index])
	}
	return highest
}

func newSlotRow(index int64, cells ...string) webpage.Row {
	return webpage.Row{Cells: append([]string{fmt.Sprint(index)}, cells...), SlotIndex: &index}
}

// listMissRuns numbers the slots from 0. A change of the cause that getCause returns starts a new run.
func listMissRuns(timeline *webpage.Timeline, getCause func(*webpage.Slot) webpage.Cause) (runs []webpage.MissRun) {
	for index := range timeline.Slots {
		if slot := &timeline.Slots[index]; slot.Outcome.IsLate() {
			runs = webpage.AppendMiss(runs, model.Slot(index), getCause(slot))
		}
	}
	return runs
}

func formatMissInterval(run webpage.MissRun, timeline *webpage.Timeline) string {
	return run.FormatInterval(formatSeconds, model.Slot(len(timeline.Slots)), "the run's end")
}

func newMissTable(timeline *webpage.Timeline) webpage.Table {
	runs := listMissRuns(timeline, func(slot *webpage.Slot) webpage.Cause { return slot.Cause })
	table := webpage.Table{ID: "misses", Title: "Missed slots", Note: "Consecutive misses with one cause share a row. Late slots without a proposal are included.", Columns: []string{"First slot", "Time", "Slots", "Cause"}}
	if len(runs) == 0 {
		table.Note = "None."
	} else if len(runs) > maxTableRows {
		table.Note += fmt.Sprintf(" These are the %d longest of %s rows; slots.csv has every slot.", maxTableRows, webpage.FormatNumber(len(runs)))
	}
	for _, run := range listHighest(runs, maxTableRows, (*webpage.MissRun).GetLength) {
		table.Rows = append(table.Rows, newSlotRow(int64(run.FirstSlot), formatMissInterval(run, timeline), run.FormatLength(), run.Cause.String()))
	}
	return table
}

// newSlowSlotTable takes one slot from each run of misses, because one outage would otherwise fill the table.
func newSlowSlotTable(rows []SlotResult) webpage.Table {
	table := webpage.Table{
		ID: "slowest", Title: "Slowest slots", Columns: []string{"Slot", "Time", "Latency", "Cause"},
		Note: "Of those that every healthy controller decided, and one from each run of misses. gridpact sim --trace-slot takes these numbers.",
	}
	var candidates []*SlotResult
	isInMissRun := false
	for index := range rows {
		row := &rows[index]
		isMissOrLate := row.isMiss() || row.isLate()
		isInMissRun = isInMissRun && isMissOrLate
		switch {
		case !row.DecisionMs.IsFinite():
		case !isInMissRun:
			candidates, isInMissRun = append(candidates, row), isMissOrLate
		case row.DecisionMs > candidates[len(candidates)-1].DecisionMs:
			candidates[len(candidates)-1] = row
		}
	}
	slices.SortStableFunc(candidates, func(a, b *SlotResult) int { return cmp.Compare(b.DecisionMs, a.DecisionMs) })
	for _, row := range candidates[:min(len(candidates), slowSlotCount)] {
		pageRow := newSlotRow(row.Index, formatSeconds(model.Slot(row.Index).GetStart()), row.DecisionMs.String(), row.getCause().String())
		pageRow.Level = webpage.GetLevelIf(row.isMiss(), webpage.LevelAlarm)
		table.Rows = append(table.Rows, pageRow)
	}
	return table
}

// countMissesOfClass counts the slots in which the class was late while another class was on time.
func countMissesOfClass(rows []SlotResult, classIndex int) (slotCount int64) {
	for index := range rows {
		row := &rows[index]
		if latency, hasSample := row.classes[classIndex].getLatency(row); hasSample && latency > deadlineMs {
			slotCount += countFlag(slices.ContainsFunc(row.classes, func(other classProgress) bool {
				latency, hasSample := other.getLatency(row)
				return hasSample && latency <= deadlineMs
			}))
		}
	}
	return slotCount
}

func newLinkTable(classes []LinkClass, rows []SlotResult) webpage.Table {
	const targetFraction = 1 - 1.0/model.SlotsPerAllowedMiss
	table := webpage.Table{
		ID: "links", Title: "Links", Note: "Each row covers the controllers that start the run on that link.",
		Columns: []string{"Link", "Controllers", "Within 150 ms", "Late while another link was on time", "Decision, p99.9", "Outputs valid", "Bytes per slot"},
	}
	for index, class := range classes {
		onTime, isLate := webpage.FormatFraction(class.OnTimeFraction), class.OnTimeFraction < targetFraction && class.DecisionMs.Max > deadlineMs
		if isLate {
			onTime += ", late"
		}
		table.Rows = append(table.Rows, webpage.Row{Level: webpage.GetLevelIf(isLate, webpage.LevelAlarm), Cells: []string{
			fmt.Sprintf("%g kbit/s, %g+%g ms, %g%% loss, budget %d", class.RateKbitPerSecond, class.DelayMs, class.JitterMs, class.LossPercent, class.BudgetPerSlot),
			webpage.FormatNumber(class.Controllers), onTime, webpage.FormatCount(countMissesOfClass(rows, index), "slot"), class.DecisionMs.P999.String(),
			webpage.FormatFraction(class.ValidFraction), webpage.FormatNumber(int64(class.BytesPerSlot + 0.5)),
		}})
	}
	return table
}

func (e *faultEpisode) describeRecovery() string {
	switch pendingCount := len(e.controllers) - e.recoveredCount; {
	case !e.fault.AffectsHealth() || e.activeCount == len(e.controllers):
		return "–"
	case pendingCount == 0:
		return webpage.FormatDuration(e.longestRecovery)
	case e.recoveredCount == 0:
		return "not before another fault or the run's end"
	default:
		return fmt.Sprintf("%s; %d not before another fault or the run's end", webpage.FormatDuration(e.longestRecovery), pendingCount)
	}
}

func newFaultTable(episodes []*faultEpisode, firstSlot model.Slot, rows []SlotResult) webpage.Table {
	const maxIDRanges = 6
	// missTotals[i] counts the misses before rows[i].
	missTotals := make([]int64, len(rows)+1)
	for index := range rows {
		missTotals[index+1] = missTotals[index] + countFlag(rows[index].isMiss())
	}
	countMissesBefore := func(slot model.Slot) int64 { return missTotals[min(max(slot-firstSlot, 0), model.Slot(len(rows)))] }
	countMisses := func(episode *faultEpisode) int64 {
		end := episode.end + healthDelay
		if episode.activeCount > 0 {
			end = model.Never
		}
		return countMissesBefore(model.GetSlot(end)+1) - countMissesBefore(model.GetSlot(episode.start))
	}
	table := webpage.Table{
		ID: "faults", Title: "Faults", Columns: []string{"Time", "Fault", "Controllers", "Lasted", "Lease after the repair", "Misses"},
		Note: "Misses are those from the fault's start until 1 s after its end, whatever their cause.",
	}
	if len(episodes) == 0 {
		table.Note = "None."
	} else if len(episodes) > maxTableRows {
		table.Note += fmt.Sprintf(" These are the %d of %s faults with the most misses, then the slowest recovery. The chart has all.", maxTableRows, webpage.FormatNumber(len(episodes)))
	}
	getSeverity := func(episode **faultEpisode) time.Duration {
		return time.Duration(countMisses(*episode))*time.Minute + min((*episode).longestRecovery, time.Minute)
	}
	for _, episode := range listHighest(episodes, maxTableRows, getSeverity) {
		duration := "to the end"
		if episode.activeCount == 0 {
			duration = webpage.FormatDuration(episode.end-episode.start) + ", until " + formatSeconds(episode.end-firstSlot.GetStart())
		}
		row := webpage.Row{Cells: []string{
			formatSeconds(episode.start - firstSlot.GetStart()), webpage.FormatNumber(len(episode.controllers)) + " " + faultNames[episode.fault],
			webpage.FormatIDs(slices.Sorted(slices.Values(episode.controllers)), maxIDRanges), duration, episode.describeRecovery(), webpage.FormatNumber(countMisses(episode)),
		}}
		if index := int64(model.GetSlot(episode.start) - firstSlot); index >= 0 && index < int64(len(rows)) {
			row.SlotIndex = &index
		}
		table.Rows = append(table.Rows, row)
	}
	return table
}
