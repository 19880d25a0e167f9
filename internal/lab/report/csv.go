package report

import (
	"encoding/csv"
	"fmt"
	"io"
	"strconv"

	"github.com/mistral-grid/gridpact/internal/lab/history"
)

type column struct {
	name     string
	getValue func(*SlotResult) any
}

// getOptional returns an empty cell unless the value exists.
func getOptional(value any, exists bool) any {
	if !exists {
		return ""
	}
	return value
}

func formatLatency(latency Milliseconds) any {
	return getOptional(strconv.FormatFloat(float64(latency), 'f', 3, 64), latency.IsFinite())
}

func listColumns(header *history.Header) []column {
	columns := []column{
		{"slot", func(r *SlotResult) any { return r.Index }},
		{"state", func(r *SlotResult) any { return r.State }},
		{"setpoint_kw", func(r *SlotResult) any { return getOptional(r.Decision.Kilowatts, r.Decision.Present) }},
		{"decision_ms", func(r *SlotResult) any { return formatLatency(r.DecisionMs) }},
		{"known_depth", func(r *SlotResult) any { return r.KnownDepth }},
		{"rounds", func(r *SlotResult) any { return r.Rounds }},
		{"hops", func(r *SlotResult) any { return r.Hops }},
		{"datagrams", func(r *SlotResult) any { return r.Datagrams }},
		{"bytes", func(r *SlotResult) any { return r.Bytes }},
		{"calls", func(r *SlotResult) any { return getOptional(r.Calls, r.hasCounts) }},
		{"lost_datagrams", func(r *SlotResult) any { return r.LostDatagrams }},
		{"busiest_link_datagrams", func(r *SlotResult) any { return r.BusiestLinkDatagrams }},
		{"busiest_controller", func(r *SlotResult) any { return getOptional(r.BusiestController, r.BusiestLinkDatagrams > 0) }},
		{"absolute_slot", func(r *SlotResult) any { return r.Slot }},
		{"healthy_controllers", func(r *SlotResult) any { return r.HealthyCount }},
		{"proposer", func(r *SlotResult) any { return getOptional(r.Decision.Proposer, r.Decision.Present) }},
		{"highest_proposal_kw", func(r *SlotResult) any { return getOptional(r.HighestProposal.Kilowatts, r.HighestProposal.Present) }},
		{"first_decision_ms", func(r *SlotResult) any { return formatLatency(r.FirstDecisionMs) }},
		{"last_controller", func(r *SlotResult) any { return getOptional(r.LastController, r.hasSample[0] && r.HealthyCount > 0) }},
		{"on_time", func(r *SlotResult) any { return countFlag(r.OnTime) }},
		{"applied", func(r *SlotResult) any { return countFlag(r.Applied) }},
		{"highest", func(r *SlotResult) any { return countFlag(r.Highest) }},
		{"dip", func(r *SlotResult) any { return countFlag(r.Dip) }},
		{"healthy_excluded", func(r *SlotResult) any { return countFlag(r.HealthyExcluded) }},
		{"output_mismatch_ms", func(r *SlotResult) any { return formatLatency(r.MismatchMs) }},
		{"output_kw", func(r *SlotResult) any { return getOptional(r.OutputKilowatts, r.HasOutput) }},
		{"action_ms", func(r *SlotResult) any { return getOptional(formatLatency(r.ActionMs), r.ChangesOutput) }},
		{"counted", func(r *SlotResult) any { return countFlag(r.Counted) }},
		{"over_budget", func(r *SlotResult) any { return countFlag(r.OverBudget) }},
	}
	for index := range header.GetMaxDepth() {
		columns = append(columns, column{fmt.Sprintf("known_%d_ms", index+1), func(r *SlotResult) any { return formatLatency(r.getKnownLatency(index + 1)) }})
	}
	if header.Simulated {
		return columns
	}
	return append(columns,
		column{"host_delay_mean_ms", func(r *SlotResult) any { return formatLatency(r.host.getDelay().Mean) }},
		column{"host_delay_max_ms", func(r *SlotResult) any { return formatLatency(r.host.getDelay().Max) }},
		column{"steal_cores", func(r *SlotResult) any {
			return getOptional(strconv.FormatFloat(r.host.getStealCores(), 'f', 2, 64), r.host.hasStealTime)
		}},
		column{"undelayed_late_controllers", func(r *SlotResult) any { return r.host.undelayedLateCount }},
	)
}

func writeCSV(output io.Writer, rows []SlotResult, header *history.Header) error {
	writer, columns := csv.NewWriter(output), listColumns(header)
	cells := make([]string, len(columns))
	for index, column := range columns {
		cells[index] = column.name
	}
	for rowIndex := range rows {
		if err := writer.Write(cells); err != nil {
			return err
		}
		for index, column := range columns {
			cells[index] = fmt.Sprint(column.getValue(&rows[rowIndex]))
		}
	}
	return writer.WriteAll([][]string{cells})
}
