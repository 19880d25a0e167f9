package dashboard

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

func TestReasonsThatDifferInElapsedTimeShareARow(t *testing.T) {
	table := NewProblemTable([]Controller{
		{ID: 0, State: StateFenced, Detail: "no decision for 59.75s"}, {ID: 1, State: StateFenced, Detail: "no decision for 1m0s"}, {ID: 2, State: StateFenced, Detail: "wrong clock"},
	})
	testutil.RequireEqual(t, "rows", table.Rows, []webpage.Row{{Cells: []string{"0–1", "fenced", "no decision for 59.75s"}}, {Cells: []string{"2", "fenced", "wrong clock"}}})
}
