package scenario

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const hostTraceHeader = "slot,host,median_delay_ms,p90_delay_ms\n"

func parseWithHostTrace(t *testing.T, simulatorKeys, content string) (*Scenario, error) {
	t.Helper()
	directory := t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "delays.csv"), []byte(content), 0o600))
	return Parse([]byte(minimalScenario+"simulator: {"+simulatorKeys+"}"), filepath.Join(directory, "test.yaml"))
}

// drawStalls returns 10,000 draws in ascending order.
func drawStalls(source *Scenario, slotIndex int, id model.NodeID) []time.Duration {
	random, delays := rand.New(rand.NewPCG(1, 2)), make([]time.Duration, 10_000)
	for index := range delays {
		delays[index] = source.DrawStall(random, slotIndex, id)
	}
	slices.Sort(delays)
	return delays
}

func TestHostTraceReproducesTheQuantilesOfItsRows(t *testing.T) {
	source, err := parseWithHostTrace(t, "host_trace: {path: delays.csv, first_slot: 5}", hostTraceHeader+"4,0,900,900\n5,0,2,4\n5,1,30,200\n")
	testutil.RequireNoError(t, err)
	for _, test := range []struct {
		slotIndex       int
		id              model.NodeID
		medianMs, p90Ms float64
	}{{0, 0, 2, 4}, {0, 9, 2, 4}, {0, 10, 30, 200}, {0, 19, 30, 200}, {-1, 0, 0, 0}, {1, 0, 0, 0}} {
		delays := drawStalls(source, test.slotIndex, test.id)
		for index, expectedMs := range map[int]float64{5000: test.medianMs, 9000: test.p90Ms} {
			if expected := ConvertMilliseconds(expectedMs); (delays[index] - expected).Abs() > expected/10 {
				t.Errorf("slot=%d controller=%d: draw %d of 10,000 is %v, expected %v", test.slotIndex, test.id, index, delays[index], expected)
			}
		}
	}
}

func TestHostStallsKeepToTheirRateAndLimits(t *testing.T) {
	source, err := parseWithHostTrace(t, "host_stalls: {percent: 10, max_ms: 500, until_slot: 7}", "")
	testutil.RequireNoError(t, err)
	if delays := drawStalls(source, 7, 0); delays[8900] != 0 || delays[9100] < minStallMs*time.Millisecond || delays[9999] > 500*time.Millisecond {
		t.Errorf("89%%=%v 91%%=%v max=%v, expected 0, at least 5ms and at most 500ms", delays[8900], delays[9100], delays[9999])
	}
	testutil.RequireEqual(t, "longest stall after until_slot", slices.Max(drawStalls(source, 8, 0)), time.Duration(0))
}

func TestUnusableHostDelaysAreExplained(t *testing.T) {
	const trace = "host_trace: {path: delays.csv}"
	for _, test := range []struct{ keys, content, expected string }{
		{trace, hostTraceHeader, "has no row from first_slot=0 on"},
		{"host_trace: {path: delays.csv, first_slot: 2}", hostTraceHeader + "1,0,1,2\n", "has no row from first_slot=2 on"},
		{trace, hostTraceHeader + "0,0,1,2\n0,0,3,4\n", "line 3: slot=0 host=0 already has a row"},
		{trace, hostTraceHeader + "0,0,5,2\n", "p90_delay_ms"},
		{trace, "slot,host,median_delay_ms\n0,0,1\n", "p90_delay_ms"},
		{"host_trace: {path: absent.csv}", "", "simulator.host_trace.path"},
		{trace + ", host_delay_ms: 5", "", "expected at most one"},
		{"host_stalls: {percent: 101, max_ms: 50}", "", "simulator.host_stalls.percent=101"},
		{"host_stalls: {percent: 1}", "", "max_ms"},
	} {
		if _, err := parseWithHostTrace(t, test.keys, test.content); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("keys=%q content=%q: error=%v, expected %q", test.keys, test.content, err, test.expected)
		}
	}
}
