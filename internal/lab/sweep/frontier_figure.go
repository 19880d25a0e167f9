package sweep

import (
	"fmt"
	"slices"
)

// writeFigure writes frontier-KEY.svg for the runs that finished, unless there are none.
func (f *Frontier) writeFigure(outputDirectory string, runs []Run) error {
	group := runGroup{
		runs: slices.DeleteFunc(slices.Clone(runs), func(run Run) bool { return run.Err != nil }),
		getX: func(run Run) float64 { return f.values[slices.Index(f.Scenarios, run.Scenario)] },
	}
	if len(group.runs) == 0 {
		return nil
	}
	tail := group.newSeries("p99.9", limitColor, true, func(run Run) float64 { return float64(run.Summary.DecisionMs.P999) })
	bytes := []series{
		group.newSeries("mean", measuredColor, true, func(run Run) float64 { return run.Summary.BytesPerSlot.Mean / getSize(run) }),
	}
	charts := []chart{
		{Title: "Decision latency, ms", Series: append(group.listDecisionSeries(), tail)},
		{Title: "Traffic per slot", Series: group.listTrafficSeries()},
		{Title: "Bytes sent per controller and slot", Series: bytes},
	}
	for index := range charts {
		charts[index].XLabel, charts[index].isLogX = f.parameter.Key, f.parameter == parameters["rate"]
	}
	source := f.Scenarios[0]
	return writeFigure(outputDirectory, "frontier-"+f.parameter.Key+".svg", figure{
		Title:  fmt.Sprintf("%d controllers, simulated, %d slots per point", source.Controllers, source.Slots),
		Note:   "Dashed lines are bounds and limits. The roofline is that of a collection, a vote and a broadcast in sequence.",
		Charts: charts,
	})
}
