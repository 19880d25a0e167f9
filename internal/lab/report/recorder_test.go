package report

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func readResult(t *testing.T, directory, name string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(directory, name))
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func newUndecidedRun() *run {
	undecided := historytest.NewRun(controllerCount, 1, slotCount)
	undecided.Remove(matchRecords(history.KindDecided, targetIndex, subjectID))
	return undecided
}

func TestResultFiles(t *testing.T) {
	undecided, directory := newUndecidedRun(), filepath.Join(t.TempDir(), "results")
	summary := recordRun(t, Options{Header: undecided.Header, OutputDirectory: directory}, undecided.GetSorted())

	var document map[string]any
	if err := json.Unmarshal(readResult(t, directory, SummaryFileName), &document); err != nil {
		t.Fatal(err)
	}
	for key := range strings.FieldsSeq(`slots slots_without_proposal violations on_time_fraction longest_miss_run known_ms known_fraction
		applied_fraction valid_fraction output_mismatch_ms highest_fraction healthy_excluded_slots rounds_max hops_max
		datagrams_per_slot bytes_per_slot calls_per_slot busiest_link_datagrams`) {
		if document[key] == nil {
			t.Errorf("summary.json lacks %q", key)
		}
	}
	testutil.RequireEqual[any](t, "decision_ms", document["decision_ms"], map[string]any{"p50": 80.04, "p99": nil, "p999": nil, "max": nil})
	var decoded Summary
	if err := json.Unmarshal(readResult(t, directory, SummaryFileName), &decoded); err != nil {
		t.Fatal(err)
	}
	testutil.RequireEqual(t, "decoded summary", &decoded, summary)

	lines := strings.Split(strings.TrimSpace(string(readResult(t, directory, SlotsFileName))), "\n")
	testutil.RequireEqual(t, "line count", len(lines), slotCount+1)
	for index, prefix := range map[int]string{
		0: "slot,state,setpoint_kw,decision_ms,known_depth,rounds,hops,datagrams,",
		1: "0,decided,9004,80.040,2,2,5,20,", targetIndex + 1: "10,decided,19004,,2,2,5,20,",
	} {
		if !strings.HasPrefix(lines[index], prefix) {
			t.Errorf("slots.csv line %d=%q, expected the prefix %q", index, lines[index], prefix)
		}
	}
}

func TestDeliveryOrderAndReplayGiveTheSameFiles(t *testing.T) {
	undecided := newUndecidedRun()
	sorted, interleaved, replayed := t.TempDir(), t.TempDir(), t.TempDir()
	recordRun(t, Options{Header: undecided.Header, OutputDirectory: sorted}, undecided.GetSorted())
	recordRun(t, Options{Header: undecided.Header, OutputDirectory: interleaved}, undecided.GetInterleaved(1, defaultReorderWindow))
	reader, err := history.NewReader(bytes.NewReader(readResult(t, interleaved, history.FileName)), "history")
	if err != nil {
		t.Fatal(err)
	}
	source, err := history.NewMerger([]*history.Reader{reader}, 0)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := ReplayHistory(source, replayed); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{SummaryFileName, SlotsFileName, ReportFileName} {
		for _, directory := range []string{interleaved, replayed} {
			if !bytes.Equal(readResult(t, directory, name), readResult(t, sorted, name)) {
				t.Errorf("%s in %s differs from that of the sorted records", name, directory)
			}
		}
	}
}

func TestLiveResultsFollowWithLowLag(t *testing.T) {
	const window = 100 * time.Millisecond
	live := historytest.NewRun(controllerCount, 1, slotCount)
	live.Header.SlotCount = 0
	live.AddFault(history.FaultPause, subjectID, getTime(3, 0), model.Never)
	var published []SlotResult
	recorder, err := NewRecorder(Options{Header: live.Header, ReorderWindow: window, OnSlot: func(result SlotResult) { published = append(published, result) }})
	if err != nil {
		t.Fatal(err)
	}
	now := getTime(targetIndex+publicationDelay, window)
	for _, record := range live.GetSorted() {
		if record.At <= now {
			recorder.Add(record)
		}
	}
	recorder.Advance(now)
	testutil.RequireEqual(t, "published count", len(published), targetIndex+1)
	testutil.RequireEqual(t, "line", strings.Fields(published[targetIndex].String()), strings.Fields("slot 10 19004 kW 80.0 ms rounds 2 depth 2 datagrams 20 healthy 4"))
	snapshot := recorder.GetSnapshot()
	testutil.RequireEqual(t, "snapshot slot count", len(snapshot.Timeline.Slots), targetIndex+1)
	testutil.RequireEqual(t, "states", []dashboard.State{snapshot.Controllers[0].State, snapshot.Controllers[subjectID].State}, []dashboard.State{dashboard.StateLive, dashboard.StatePaused})

	recorder.Advance(now + time.Second)
	testutil.RequireEqual(t, "state without records", published[len(published)-1].State, StatePending)
}

func TestRecorderRemovesOldResultsAndReportsInvalidRecords(t *testing.T) {
	correct, directory := historytest.NewRun(controllerCount, 1, slotCount), t.TempDir()
	options := Options{Header: correct.Header, OutputDirectory: directory}
	recordRun(t, options, correct.GetSorted())
	recorder, err := NewRecorder(options)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(filepath.Join(directory, SummaryFileName)); err == nil {
		t.Error("the earlier summary.json exists during the next run")
	}
	recorder.Add(record{Kind: history.KindDecided, Controller: controllerCount})
	if _, err := recorder.Close(history.Resources{}); err == nil || !strings.Contains(err.Error(), "controller=5") {
		t.Errorf("err=%v, expected it to name controller=5", err)
	}
}

func BenchmarkRecordThousandControllers(b *testing.B) {
	const measuredCount = 200
	large := historytest.NewRun(1000, 30, measuredCount)
	records := large.GetInterleaved(1, 100*time.Millisecond)
	for b.Loop() {
		if summary := recordRun(b, Options{Header: large.Header, OutputDirectory: b.TempDir()}, records); summary.ViolationCount > 0 {
			b.Fatalf("violations=%v, expected none", summary.Violations)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Milliseconds())/float64(b.N*(measuredCount+2*historytest.MarginSlots)), "ms/slot")
}
