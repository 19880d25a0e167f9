package node

import (
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// parseTable takes one letter as the name of each point, or "-" for none.
func parseTable(names string) (table []backend.Feeder) {
	for point, name := range names {
		if feeder := (backend.Feeder{Name: string(name)}); name != '-' {
			feeder.Point = uint8(point)
			table = append(table, feeder)
		}
	}
	return table
}

func TestOnlyAnOperatorEndsAnInhibit(t *testing.T) {
	// Each case begins with the table AB, and an inhibit of A. A step is a table, or the point of an inhibit that ends.
	for steps, expected := range map[string]string{
		"-B AB": "A", "- AB": "A", "XB": "X", "-BX": "X", "BX": "BX", "BA": "BA", "ABX": "A",
		"-B -BX": "X", "XB 0 AB": "A", "-BX 2 AB": "A", "-BX 2 -BXY": "", "-BX 2 YBX": "Y", "XB 0 YB": "", "B 0 AB": "A",
	} {
		var state inhibitState
		table := parseTable("AB")
		_, err := state.applyChange(table, backend.Inhibit{IsOn: true})
		testutil.RequireNoError(t, err)
		for step := range strings.FieldsSeq(steps) {
			if point := step[0] - '0'; point < 10 {
				_, err = state.applyChange(table, backend.Inhibit{Point: point})
				testutil.RequireNoError(t, err)
			} else {
				table = parseTable(step)
			}
			state.adoptTable(table)
			state.adoptTable(table)
		}
		var inhibited strings.Builder
		for _, feeder := range state.Feeders {
			if feeder.IsInhibited {
				inhibited.WriteString(feeder.Name)
			}
		}
		testutil.RequireEqual(t, "inhibited feeders after "+steps, inhibited.String(), expected)
	}
}
