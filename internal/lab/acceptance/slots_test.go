package acceptance_test

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/report"
)

// slotRow is the final result of a slot. Options.OnSlot has only provisional ones. An empty cell reads as -1.
type slotRow struct {
	Index                                         int
	State                                         string
	Kilowatts, HighestKilowatts, OutputKilowatts  int
	OnTime, IsOverBudget, HasHealthyExcluded      bool
	DecisionMs, MismatchMs                        float64
	KnownMs                                       []float64
	KnownDepth, Rounds, HealthyCount              int
	Datagrams, Bytes, Calls, BusiestLinkDatagrams int
}

func readSlots(t *testing.T, directory string, depth int) (rows []slotRow) {
	t.Helper()
	file, err := os.Open(filepath.Join(directory, report.SlotsFileName))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	lines, err := csv.NewReader(file).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	for index, cells := range lines[1:] {
		getCell := func(column string) string { return cells[slices.Index(lines[0], column)] }
		getNumber := func(column string) float64 {
			if getCell(column) == "" {
				return -1
			}
			number, err := strconv.ParseFloat(getCell(column), 64)
			if err != nil {
				t.Fatal(err)
			}
			return number
		}
		getCount := func(column string) int { return int(getNumber(column)) }
		row := slotRow{
			Index: index, State: getCell("state"), Kilowatts: getCount("setpoint_kw"), HighestKilowatts: getCount("highest_proposal_kw"), OutputKilowatts: getCount("output_kw"),
			OnTime: getCount("on_time") == 1, IsOverBudget: getCount("over_budget") == 1, HasHealthyExcluded: getCount("healthy_excluded") == 1,
			DecisionMs: getNumber("decision_ms"), MismatchMs: getNumber("output_mismatch_ms"),
			KnownDepth: getCount("known_depth"), Rounds: getCount("rounds"), HealthyCount: getCount("healthy_controllers"),
			Datagrams: getCount("datagrams"), Bytes: getCount("bytes"), Calls: getCount("calls"), BusiestLinkDatagrams: getCount("busiest_link_datagrams"),
		}
		for level := 1; level <= depth; level++ {
			row.KnownMs = append(row.KnownMs, getNumber(fmt.Sprintf("known_%d_ms", level)))
		}
		rows = append(rows, row)
	}
	return rows
}
