package sweep

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/mistral-grid/gridpact/internal/plan/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// The figure shows the depth and the size that are nearest to these.
	plottedDepth = 2
	plottedSize  = 1000

	measuredColor = "#1f6fb2"
	secondColor   = "#2e8b57"
	boundColor    = "#555555"
	limitColor    = "#c0392b"
)

// runGroup is the runs along one horizontal axis.
type runGroup struct {
	runs []Run
	getX func(Run) float64
}

func getSize(run Run) float64  { return float64(run.Scenario.Controllers) }
func getDepth(run Run) float64 { return float64(run.Scenario.Depth) }

// selectRuns returns the runs whose getFixed is nearest to preferred, and that value.
func selectRuns(runs []Run, getX, getFixed func(Run) float64, preferred float64) (runGroup, float64) {
	fixed := getFixed(runs[0])
	for _, run := range runs {
		if math.Abs(getFixed(run)-preferred) < math.Abs(fixed-preferred) {
			fixed = getFixed(run)
		}
	}
	return runGroup{slices.DeleteFunc(slices.Clone(runs), func(run Run) bool { return getFixed(run) != fixed }), getX}, fixed
}

// newSeries leaves out infinite values.
func (g runGroup) newSeries(label, color string, isMeasured bool, getY func(Run) float64) series {
	line := series{Label: label, Color: color, IsMeasured: isMeasured}
	for _, run := range g.runs {
		if y := getY(run); !math.IsInf(y, 0) {
			line.Points = append(line.Points, point{g.getX(run), y})
		}
	}
	return line
}

func (g runGroup) listTrafficSeries() []series {
	return []series{
		g.newSeries("datagrams", measuredColor, true, func(run Run) float64 { return run.Summary.DatagramsPerSlot.Mean }),
		g.newSeries("calls", secondColor, true, func(run Run) float64 { return run.Summary.CallsPerSlot.Mean }),
		g.newSeries("(d+1)(n-2), a slot on its own", boundColor, false, func(run Run) float64 {
			return float64(bounds.GetGossipCalls(run.Scenario.Controllers, run.Scenario.Depth))
		}),
	}
}

func (g runGroup) listDecisionSeries() []series {
	return []series{
		g.newSeries("p50", measuredColor, true, func(run Run) float64 { return float64(run.Summary.DecisionMs.P50) }),
		g.newSeries("roofline", boundColor, false, func(run Run) float64 { return getRoofline(run.Scenario).SequentialMs }),
		g.newSeries("floor", secondColor, false, func(run Run) float64 { return getRoofline(run.Scenario).FloorMs }),
		g.newSeries("limit", limitColor, false, func(Run) float64 { return float64(model.DecisionDeadline.Milliseconds()) }),
	}
}

func (g runGroup) listKnownSeries() []series {
	return []series{
		g.newSeries("p50", measuredColor, true, func(run Run) float64 { return float64(run.Summary.KnownMs[strconv.Itoa(run.Scenario.Depth)].P50) }),
		g.newSeries("roofline + a gather and a spread per depth", boundColor, false, func(run Run) float64 {
			roofline := getRoofline(run.Scenario)
			return roofline.SequentialMs + 2*getDepth(run)*roofline.BroadcastMs
		}),
	}
}

func (g runGroup) listLinkSeries() []series {
	return []series{
		g.newSeries("maximum", measuredColor, true, func(run Run) float64 { return float64(run.Summary.BusiestLinkDatagrams) }),
		g.newSeries("mean link", secondColor, true, func(run Run) float64 { return run.Summary.DatagramsPerSlot.Mean / getSize(run) }),
		g.newSeries("budget", limitColor, false, func(run Run) float64 { return float64(run.Scenario.GetCluster().Link.BudgetPerSlot) }),
	}
}

// buildScalingFigure requires at least one run.
func buildScalingFigure(runs []Run) figure {
	bySize, depth := selectRuns(runs, getSize, getDepth, plottedDepth)
	byDepth, size := selectRuns(runs, getDepth, getSize, plottedSize)
	sizeLabel, depthLabel := fmt.Sprintf("controllers n (depth %.0f)", depth), fmt.Sprintf("depth d (%.0f controllers)", size)
	return figure{
		Title: fmt.Sprintf("Scaling on the reference link, simulated without faults or loss, %d slots per point", runs[0].Scenario.Slots),
		Note:  "Dashed lines are bounds and limits. One wave of calls raises the depth of many slots at once, so the mean per slot can be below the bound for a slot on its own.",
		Charts: []chart{
			{Title: "Traffic per slot", XLabel: sizeLabel, isLogX: true, isLogY: true, Series: bySize.listTrafficSeries()},
			{Title: "Decision latency, ms", XLabel: sizeLabel, isLogX: true, Series: bySize.listDecisionSeries()},
			{Title: "Busiest link, datagrams per slot", XLabel: sizeLabel, isLogX: true, Series: bySize.listLinkSeries()},
			{Title: "Traffic per slot", XLabel: depthLabel, Series: byDepth.listTrafficSeries()},
			{Title: "Latency of depth d, ms", XLabel: depthLabel, Series: byDepth.listKnownSeries()},
			{Title: "Busiest link, datagrams per slot", XLabel: depthLabel, Series: byDepth.listLinkSeries()},
		},
	}
}
