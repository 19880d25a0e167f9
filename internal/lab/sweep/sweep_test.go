package sweep

import (
	"encoding/csv"
	"encoding/xml"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

func mustGetValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func readText(directory, name string) string {
	return string(mustGetValue(os.ReadFile(filepath.Join(directory, name))))
}

func readRows(directory, name string) [][]string {
	return mustGetValue(csv.NewReader(strings.NewReader(readText(directory, name))).ReadAll())
}

var testOptions = Options{Workers: 2, OnSlot: func() {}}

func TestScalingWritesOneRowPerPointAndValidSVG(t *testing.T) {
	for _, test := range []struct{ sizes, depths []int }{{[]int{30, 10}, []int{1, 8}}, {[]int{3}, []int{1}}} {
		directory := t.TempDir()
		runs := mustGetValue(RunAll(t.Context(), mustGetValue(ListScalingScenarios(test.sizes, test.depths, 8, 1)), testOptions))
		mustGetValue(WriteScaling(directory, runs))
		rows := readRows(directory, "scaling.csv")
		if len(rows) != 1+len(test.sizes)*len(test.depths) || slices.Contains(slices.Concat(rows...), "") {
			t.Errorf("rows=%v, expected one complete row for each of sizes=%v and depths=%v", rows, test.sizes, test.depths)
		}
		text := readText(directory, "scaling.svg")
		var document struct {
			Charts []struct{} `xml:"g"`
		}
		if err := xml.Unmarshal([]byte(text), &document); err != nil || len(document.Charts) != 6 || strings.Contains(text, "NaN") || strings.Contains(text, "href") {
			t.Errorf("error=%v, expected 6 self-contained charts with finite coordinates in:\n%s", err, text)
		}
	}
}

func TestAxisCoversItsValues(t *testing.T) {
	if axis := newAxis([]float64{20, 150}, false, 160); len(axis.tickValues) != 9 || axis.getOffset(150) != 150 {
		t.Errorf("linear ticks=%v, expected 0 to 160 in steps of 20", axis.tickValues)
	}
	if axis := newAxis([]float64{24, 1000}, true, 200); !slices.Equal(axis.tickValues, []float64{10, 100, 1000}) || axis.getOffset(100) != 100 {
		t.Errorf("logarithmic ticks=%v, expected 10, 100 and 1000", axis.tickValues)
	}
}

func TestFrontierFindsLastDelayThatHolds(t *testing.T) {
	source, directory := scenario.New(20, 3, 20), t.TempDir()
	frontier := mustGetValue(NewFrontier(source, mustGetValue(GetParameter("delay")), []float64{45, 2, 5}))
	text := mustGetValue(frontier.WriteResults(directory, mustGetValue(RunAll(t.Context(), frontier.Scenarios, testOptions))))
	for _, expected := range []string{"holds through delay_ms=5, and fails at 45.", "The roofline reaches 150 ms at delay_ms=3", "20 slots cannot establish"} {
		if !strings.Contains(text, expected) {
			t.Errorf("expected %q in:\n%s", expected, text)
		}
	}
	if rows := readRows(directory, "frontier-delay_ms.csv"); len(rows) != 4 || rows[1][2] != "1.00000" || rows[3][2] != "0.00000" {
		t.Errorf("rows=%v, expected all slots on time at 2 ms, and none at 45 ms", rows)
	}
	if image := string(mustGetValue(os.ReadFile(filepath.Join(directory, "frontier-delay_ms.svg")))); !strings.Contains(image, "p99.9") ||
		!strings.Contains(image, "delay_ms") || strings.Contains(image, "NaN") {
		t.Errorf("image=%s, expected the p99.9 by delay_ms, without NaN", image)
	}
	if source.Link.DelayMs != nil {
		t.Errorf("delay_ms=%v in the source scenario, expected it to stay unset", *source.Link.DelayMs)
	}
}

func TestFrontierStopsAtFirstFailure(t *testing.T) {
	frontier := mustGetValue(NewFrontier(scenario.New(20, 3, 1000), mustGetValue(GetParameter("rate_kbit_s")), []float64{256, 1000, 512}))
	passing, violating := Run{Summary: &report.Summary{OnTimeFraction: 0.999}}, Run{Summary: &report.Summary{OnTimeFraction: 1}}
	violating.Summary.ViolationCount = 1
	for _, failing := range []Run{{Summary: &report.Summary{OnTimeFraction: 0.998}}, {Err: errors.New("never live")}, violating} {
		if text, expected := frontier.describeLastValue([]Run{passing, failing, passing}), "through rate_kbit_s=1000, and fails at 512"; !strings.Contains(text, expected) {
			t.Errorf("text=%q, expected %q", text, expected)
		}
	}
}
