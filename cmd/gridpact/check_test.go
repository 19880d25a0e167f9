package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// writeHostHistory records the given controllers of a run, or else all.
func writeHostHistory(t *testing.T, run *historytest.Run, ids ...model.NodeID) string {
	directory := t.TempDir()
	recorder, err := report.NewRecorder(report.Options{Header: run.Header, OutputDirectory: directory})
	testutil.RequireNoError(t, err)
	for _, record := range run.GetSorted() {
		if len(ids) == 0 || slices.Contains(ids, record.Controller) {
			recorder.Add(record)
		}
	}
	_, err = recorder.Close(history.Resources{})
	testutil.RequireNoError(t, err)
	return directory
}

func requireCheckResult(t *testing.T, expectedStatus int, expectedText string, arguments ...string) {
	t.Helper()
	runCommand(t, "check "+strings.Join(arguments, " "), expectedStatus, expectedText)
}

func TestCheckExitStatus(t *testing.T) {
	run := historytest.NewRun(4, 1, 10)
	correct := writeHostHistory(t, run)
	requireCheckResult(t, 0, "violations  0", correct)
	requireCheckResult(t, 0, `"on_time_fraction": 1,`, correct, "--json")
	requireCheckResult(t, 0, `{"kind":"decided",`, correct, "--dump")

	run.Edit(historytest.Match(history.KindDecided, 3, 2), func(record *history.Record) { record.Decision.Kilowatts = 1 })
	requireCheckResult(t, exitFailure, "promise 1, slot 3: ", writeHostHistory(t, run))

	requireCheckResult(t, exitUsage, "history.bin: no such file", t.TempDir())
	requireCheckResult(t, exitUsage, "expected a directory without a history", correct, "--out", correct)
	testutil.RequireNoError(t, os.Truncate(filepath.Join(correct, history.FileName), 600))
	requireCheckResult(t, exitUsage, "history is truncated", correct)
}

func TestCheckMergesHosts(t *testing.T) {
	run := historytest.NewRun(4, 1, 10)
	run.Header.Simulated = false
	first, second, merged := writeHostHistory(t, run, 0, 1), writeHostHistory(t, run, 2, 3), filepath.Join(t.TempDir(), "merged")
	requireCheckResult(t, exitUsage, "--clock-tolerance", first, second)
	requireCheckResult(t, exitUsage, "both have events of controller", first, first, "--clock-tolerance", "1ms")
	requireCheckResult(t, 0, "100% within 150 ms", first, second, "--clock-tolerance", "1ms", "--out", merged)
	requireCheckResult(t, 0, `"clock_tolerance_ms": 1`, merged, "--json")
}
