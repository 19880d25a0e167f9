package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

// Recovery holds the longest recovery times. A wait that a new fault or the run's end cut short counts up to there.
type Recovery struct {
	Restarts          int64        `json:"restarts"`
	RestartToDecision Milliseconds `json:"restart_to_decision_ms"`
	RestartToLive     Milliseconds `json:"restart_to_live_ms"`
	RepairToService   Milliseconds `json:"repair_to_service_ms"`
	// These count the waits that were cut short. Unless a count is 0, its time above is only a lower bound.
	RestartsWithoutDecision int64 `json:"restarts_without_decision"`
	RestartsWithoutLease    int64 `json:"restarts_without_lease"`
	RepairsWithoutService   int64 `json:"repairs_without_service"`
}

// listServiceDelays returns, for each row and for the run's end, the time from its start until every
// healthy controller has decided, and marked to depth 1, that slot or a later one.
func listServiceDelays(rows []SlotResult) []Milliseconds {
	delays := make([]Milliseconds, len(rows)+1)
	delays[len(rows)] = never
	for index := len(rows) - 1; index >= 0; index-- {
		delays[index] = min(delays[index+1]+convertDuration(model.SlotDuration), max(rows[index].DecisionMs, rows[index].KnownMs[0]))
	}
	return delays
}

// measureServiceWaits returns the longest time from one of repairTimes to the service of a slot that
// started after it, and the number of waits that the run's end cut short. It ignores times outside rows.
func measureServiceWaits(rows []SlotResult, repairTimes []time.Duration) (longest Milliseconds, unfinishedCount int64) {
	if len(rows) == 0 {
		return 0, 0
	}
	delays, firstSlot := listServiceDelays(rows), rows[0].Slot
	endSlot := firstSlot + model.Slot(len(rows))
	for _, repairedAt := range repairTimes {
		nextSlot := model.GetSlot(repairedAt) + 1
		if nextSlot <= firstSlot || nextSlot > endSlot {
			continue
		}
		wait := convertDuration(nextSlot.GetStart()-repairedAt) + delays[nextSlot-firstSlot]
		if !wait.IsFinite() {
			wait, unfinishedCount = convertDuration(endSlot.GetStart()-repairedAt), unfinishedCount+1
		}
		longest = max(longest, wait)
	}
	return longest, unfinishedCount
}

func (r *Recovery) measureRepairs(rows []SlotResult) {
	var repairTimes []time.Duration
	for index := range rows {
		if repairedAt := rows[index].repairAt; repairedAt != 0 {
			repairTimes = append(repairTimes, repairedAt)
		}
	}
	r.RepairToService, r.RepairsWithoutService = measureServiceWaits(rows, repairTimes)
}

// formatLongestWait keeps a wait that was cut short from reading as a recovery.
func formatLongestWait(longest Milliseconds, unfinishedCount int64) string {
	if unfinishedCount == 0 {
		return longest.String()
	}
	return fmt.Sprintf("not reached in %s (at least %v)", webpage.FormatCount(unfinishedCount, "case"), longest)
}

func newRecoveryTable(summary *Summary, episodes []*faultEpisode, rows []SlotResult) webpage.Table {
	const serviceCondition = "every healthy controller has depth 1 of a later slot"
	table := webpage.Table{ID: "recovery", Title: "Recovery times", Note: "No fault was repaired during the measured slots.", Columns: []string{"From", "Until", "Longest"}}
	addRow := func(from, until string, longest Milliseconds, unfinishedCount int64) {
		if longest > 0 {
			table.Note = "“Not reached” means that a new fault or the run's end came first."
			table.Rows = append(table.Rows, webpage.Row{
				Cells: []string{from, until, formatLongestWait(longest, unfinishedCount)}, Level: webpage.GetLevelIf(unfinishedCount > 0, webpage.LevelWarning),
			})
		}
	}
	// An interrupted run lacks the marks of its last slots, which is no outage.
	if index := slices.Index(listServiceDelays(rows), never); summary.Slots >= summary.PlannedSlots {
		addRow("The loss of service at "+formatSeconds(model.Slot(index).GetStart()), serviceCondition, convertDuration(model.Slot(len(rows)-index).GetStart()), 1)
	}
	recovery := &summary.Recovery
	addRow("The repair of a controller", serviceCondition, recovery.RepairToService, recovery.RepairsWithoutService)
	var repairTimes []time.Duration
	for _, episode := range episodes {
		if !episode.fault.AffectsHealth() && episode.fault != unexpectedExit && episode.end != 0 {
			repairTimes = append(repairTimes, episode.end)
		}
	}
	longest, unfinishedCount := measureServiceWaits(rows, repairTimes)
	addRow("The repair of a link or disk", serviceCondition, longest, unfinishedCount)
	restarts := fmt.Sprintf("A restart (%s in all)", webpage.FormatNumber(recovery.Restarts))
	addRow(restarts, "the controller has a current decision", recovery.RestartToDecision, recovery.RestartsWithoutDecision)
	addRow(restarts, "the controller is live", recovery.RestartToLive, recovery.RestartsWithoutLease)
	return table
}
