package plan

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
)

const (
	maxRelativeError = 0.15
	// roughFigure is printed as a rough estimate, so its error is logged but not limited.
	roughFigure = "crash_depth_1"
)

var measuresWideSet = flag.Bool("wide", false, "also compare the plan with the simulator on the wide set, which takes minutes")

var quickSet = []testPoint{
	{10, 3, 2, 1000, 5, 2, 0.1, 128, 2000},
	{30, 4, 2, 1000, 5, 2, 0.1, 128, 1000},
	{100, 10, 2, 1000, 5, 2, 0.1, 128, 1000},
	{100, 10, 4, 256, 5, 2, 0.1, 128, 1000},
	{100, 10, 2, 10_000, 20, 5, 0.1, 128, 1000},
	{100, 10, 1, 10_000, 1, 0.5, 0, 256, 1000},
	{100, 10, 2, 1000, 5, 2, 3, 128, 1000},
	{300, 10, 2, 1000, 5, 2, 0.5, 64, 300},
	{300, 20, 2, 512, 10, 2, 1, 128, 300},
	{1000, 30, 2, 1000, 5, 2, 0.1, 128, 100},
}

// wideSet was not used to develop the model.
var wideSet = []testPoint{
	{10, 4, 2, 512, 8, 2, 0.2, 64, 5000},
	{16, 5, 1, 256, 4, 1, 0.1, 128, 5000},
	{40, 7, 3, 3000, 12, 6, 1.5, 96, 5000},
	{75, 20, 6, 640, 7, 3, 0.4, 128, 4000},
	{120, 9, 2, 20_000, 18, 2, 0.05, 48, 3000},
	{250, 15, 8, 1200, 3, 3, 2, 160, 2000},
	{500, 30, 2, 896, 6, 2, 0.25, 112, 1500},
	{800, 12, 1, 50_000, 9, 1, 0.6, 256, 1000},
	{1200, 24, 4, 700, 4, 1, 0.03, 128, 1000},
	{2000, 30, 2, 2500, 7, 4, 0.15, 96, 500},
	{4000, 18, 3, 1600, 6, 1, 0.05, 144, 300},
	{10_000, 36, 2, 2000, 4, 2, 0.1, 128, 150},
}

type figure struct {
	name  string
	value float64
}

func (p *Plan) listFigures() []figure {
	figures := []figure{
		{"storm_p50", p.Storm.DecisionP50Ms}, {"storm_p999", p.Storm.DecisionP999Ms}, {roughFigure, p.Storm.Depth1AfterCrashMs},
		{"calm_p50", p.Calm.DecisionMs}, {"depth_1", p.Calm.Depth1Ms}, {"full_depth", p.Calm.FullDepthMs},
		{"datagrams", p.Calm.DatagramsPerSlot}, {"bytes", p.Calm.BytesPerSlot}, {"busiest_link", float64(p.Calm.BusiestLinkDatagrams)},
	}
	for _, role := range slices.Concat(p.Roles, p.Controllers) {
		figures = append(figures, figure{string(role.Role), role.BytesPerSlot})
	}
	return figures
}

func compareWithSimulator(t *testing.T, points []testPoint) {
	for _, point := range points {
		t.Run(point.getName(), func(t *testing.T) {
			t.Parallel()
			predictions := New(point.newScenario(1).GetCluster()).listFigures()
			var comparisons []string
			for _, measured := range point.measurePlan(t).listFigures() {
				index := slices.IndexFunc(predictions, func(predicted figure) bool { return predicted.name == measured.name })
				if index < 0 {
					t.Fatalf("%s=%.1f in the simulator, but has no prediction", measured.name, measured.value)
				}
				predicted := predictions[index].value
				comparisons = append(comparisons, fmt.Sprintf("%s=%.1f/%.1f", measured.name, predicted, measured.value))
				if relativeError := predicted/measured.value - 1; math.Abs(relativeError) > maxRelativeError && measured.name != roughFigure {
					t.Errorf("%s=%.1f, expected within 15%% of the simulator's %.1f (error %+.0f%%)", measured.name, predicted, measured.value, 100*relativeError)
				}
			}
			t.Log(point.getName(), "predicted/simulated:", strings.Join(comparisons, " "))
		})
	}
}

func TestPlanMatchesSimulator(t *testing.T) { compareWithSimulator(t, quickSet) }

func TestPlanMatchesSimulatorOnWideSet(t *testing.T) {
	if !*measuresWideSet {
		t.Skip("requires -wide")
	}
	compareWithSimulator(t, wideSet)
}
