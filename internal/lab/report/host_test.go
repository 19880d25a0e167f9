package report

import (
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestHostDelayAndStealTime(t *testing.T) {
	delayed, directory := historytest.NewRun(controllerCount, 1, slotCount), t.TempDir()
	delayed.Header.Simulated = false
	delayed.Edit(matchRecords(history.KindTraffic, targetIndex, subjectID), func(record *record) { record.Traffic.HostDelay = 50 * ms })
	for index := -1; index <= slotCount; index++ {
		delayed.Add(record{Kind: history.KindStealTime, At: getTime(index, 225*ms), Slot: model.GetSlot(getTime(index, 0)), StealTime: 125 * ms})
	}
	// A second host has more steal time in two measured slots, and in one slot before the measurement.
	for _, index := range []int{-1, targetIndex, targetIndex + 3} {
		delayed.Add(record{Kind: history.KindStealTime, Controller: subjectID, At: getTime(index, 225*ms), Slot: model.GetSlot(getTime(index, 0)), StealTime: 750 * ms})
	}
	summary := recordRun(t, Options{Header: delayed.Header, OutputDirectory: directory}, delayed.GetSorted())
	testutil.RequireEqual(t, "host_delay_ms", summary.HostDelayMs, &HostDelay{Mean: 0.5, Max: 50})
	testutil.RequireEqual(t, "steal_cores", summary.StealCores, &StealCores{Mean: 0.75, WorstSecond: 1.75})

	lines := strings.Split(string(readResult(t, directory, SlotsFileName)), "\n")
	for index, suffix := range map[int]string{0: ",host_delay_mean_ms,host_delay_max_ms,steal_cores,undelayed_late_controllers", 1: ",0.000,0.000,0.50,0", targetIndex + 1: ",10.000,50.000,3.00,0"} {
		if !strings.HasSuffix(lines[index], suffix) {
			t.Errorf("slots.csv line %d=%q, expected the suffix %q", index, lines[index], suffix)
		}
	}
}

func TestLateSlotsAreSplitByTheControllersOwnHostDelay(t *testing.T) {
	for delayedID, expectedCount := range map[model.NodeID]int64{subjectID: 0, (subjectID + 1) % controllerCount: 1} {
		summary := measureAlteredRun(t, func(r *run) {
			r.Header.Simulated = false
			r.Edit(matchRecords(history.KindDecided, targetIndex, subjectID), func(record *record) { record.At = getTime(targetIndex, 151*ms) })
			r.Edit(matchRecords(history.KindTraffic, targetIndex, delayedID), func(record *record) { record.Traffic.HostDelay = 60 * ms })
		})
		testutil.RequireEqual(t, "longest_miss_run", summary.LongestMissRun, 1)
		testutil.RequireEqual(t, "undelayed_late_slots", *summary.UndelayedLateSlots, expectedCount)
	}
}

func TestScheduledPauseIsNotAHostDelay(t *testing.T) {
	summary := measureAlteredRun(t, func(r *run) {
		r.Header.Simulated = false
		r.AddFault(history.FaultPause, subjectID, getTime(targetIndex-1, 0), getTime(targetIndex, 50*ms))
		r.Edit(matchRecords(history.KindTraffic, targetIndex, subjectID), func(record *record) { record.Traffic.HostDelay = 300 * ms })
	})
	testutil.RequireEqual(t, "host_delay_ms", summary.HostDelayMs, &HostDelay{})
}

func TestUnrecordedStealTimeIsNotReportedAsZero(t *testing.T) {
	if summary := measureAlteredRun(t, func(r *run) { r.Header.Simulated = false }); summary.StealCores != nil {
		t.Errorf("steal_cores=%+v, expected none", summary.StealCores)
	}
}
