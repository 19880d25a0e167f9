package report

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestOverlappingFaults(t *testing.T) {
	var overlapping run
	overlapping.AddFault(history.FaultIsolate, 0, 0, 900*ms)
	overlapping.AddFault(history.FaultIsolate, 0, 100*ms, 400*ms)
	overlapping.AddFault(history.FaultPause, 1, 200*ms, model.Never)
	overlapping.AddFault(history.FaultKill, 1, 300*ms, 500*ms)
	overlapping.Add(record{Kind: history.KindExited, Controller: 2, At: 600 * ms},
		record{Kind: history.KindLease, Controller: 0, At: 1000 * ms}, record{Kind: history.KindLease, Controller: 1, At: 1200 * ms})
	log := faultLog{targets: make([]faultTarget, 3)}
	for _, record := range overlapping.GetSorted() {
		log.addRecord(&record)
	}
	testutil.RequireEqual(t, "peak counts", log.takePeakCounts().String(), "1 exited by itself, 1 killed, 1 paused, 1 cut off")
	testutil.RequireEqual(t, "remaining counts", log.takePeakCounts().String(), "1 exited by itself")
	var rows [][]string
	for _, row := range newFaultTable(log.episodes, 0, nil).Rows {
		rows = append(rows, row.Cells[:5])
	}
	testutil.RequireEqual(t, "rows", rows, [][]string{
		{"0.00 s", "1 cut off", "0", "900 ms, until 0.90 s", "100 ms"},
		{"0.10 s", "1 cut off", "0", "300 ms, until 0.40 s", "not before another fault or the run's end"},
		{"0.20 s", "1 paused", "1", "100 ms, until 0.30 s", "not before another fault or the run's end"},
		{"0.30 s", "1 killed", "1", "200 ms, until 0.50 s", "700 ms"},
		{"0.60 s", "1 exited by itself", "2", "to the end", "–"},
	})
}
