package report

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

// listPromiseTables returns the result for each promise, and the violations if there are any.
// A promise counts as kept only if the run exercised each of its checks.
func listPromiseTables(summary *Summary) []webpage.Table {
	type checkCount struct {
		count           int64
		noun, qualifier string
	}
	coverage := &summary.Coverage
	promises := webpage.Table{ID: "promises", Title: "Promises", Columns: []string{"Promise", "Result", "Checked"}}
	if coverage.Unverifiable > 0 {
		promises.Note = webpage.FormatCount(coverage.Unverifiable, "claim") + " could not be verified, because a kill lost the evidence or it was too old."
	}
	violations := webpage.Table{
		ID: "violations", Title: "Violations", Columns: []string{"Slot", "Promise", "Evidence"},
		Note: fmt.Sprintf("%d of %s.", len(summary.Violations), webpage.FormatNumber(summary.ViolationCount)),
	}
	countsByPromise := map[check.Promise]int{}
	for _, violation := range summary.Violations {
		countsByPromise[violation.Promise]++
		row := webpage.Row{Cells: []string{fmt.Sprint(violation.Slot), fmt.Sprint(violation.Promise), violation.Evidence}}
		if violation.Slot >= 0 && violation.Slot < summary.Slots {
			row.SlotIndex = new(violation.Slot)
		}
		violations.Rows = append(violations.Rows, row)
	}
	for _, promise := range []struct {
		number check.Promise
		text   string
		checks []checkCount
	}{
		{check.PromiseAgreement, "Decisions never differ", []checkCount{{coverage.Decisions, "decision", ""}}},
		{check.PromiseValidity, "A decision was proposed, and is saved", []checkCount{{coverage.Decisions, "decision", ""}, {coverage.ReadBackSlots, "slot", " read back"}}},
		{check.PromiseRounds, "At most f+2 rounds", []checkCount{{coverage.RoundBoundSlots, "slot", " without a lost or late datagram"}}},
		{check.PromiseKnowledge, "Knowledge marks are true", []checkCount{{coverage.Marks, "mark", ""}}},
		{check.PromiseCost, "Counts are exact and near-linear", []checkCount{{coverage.ExactCountSlots, "slot", " against the link records"}, {coverage.LinearCostSlots, "slot", " without a fault"}}},
		{check.PromiseFeeders, "Breakers follow the window, and the window the output", []checkCount{
			{coverage.FeederCommands, "command", ""}, {coverage.WindowChanges, "change", " of the window"},
		}},
	} {
		if promise.number == check.PromiseFeeders && summary.Feeders == nil {
			continue
		}
		result, level, checked, exercisedCount := "Kept", webpage.LevelGood, "", 0
		for index, item := range promise.checks {
			if index > 0 {
				checked += "; "
			}
			checked += webpage.FormatCount(item.count, item.noun) + item.qualifier
			exercisedCount += int(countFlag(item.count > 0))
		}
		switch {
		case countsByPromise[promise.number] > 0:
			result, level = "Broken", webpage.LevelAlarm
		case exercisedCount == 0:
			result, level = "Not tested", webpage.LevelWarning
		case exercisedCount < len(promise.checks):
			result, level = "Partly tested", webpage.LevelWarning
		}
		promises.Rows = append(promises.Rows, webpage.Row{Cells: []string{fmt.Sprintf("%d. %s", promise.number, promise.text), result, checked}, Level: level})
	}
	if len(violations.Rows) == 0 {
		return []webpage.Table{promises}
	}
	return []webpage.Table{promises, violations}
}
