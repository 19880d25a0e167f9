package sweep

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/texttable"
	"github.com/mistral-grid/gridpact/internal/plan/bounds"
)

// ListScalingScenarios returns a fault-free scenario on the lossless reference
// link for each size and depth, in ascending order of size and then of depth.
func ListScalingScenarios(sizes, depths []int, slotCount int, seed int64) (scenarios []*scenario.Scenario, err error) {
	for _, size := range slices.Compact(slices.Sorted(slices.Values(sizes))) {
		for _, depth := range slices.Compact(slices.Sorted(slices.Values(depths))) {
			source := scenario.New(size, scenario.GetScaledMaxFaults(size), slotCount)
			source.Name, source.Zones, source.Depth, source.Seed = "scaling", min(scenario.ReferenceZones, size), depth, seed
			source.Link.LossPercent = new(0.0)
			if err := source.Validate(); err != nil {
				return nil, err
			}
			scenarios = append(scenarios, source)
		}
	}
	return scenarios, nil
}

// WriteScaling writes scaling.csv and scaling.svg, and returns the results as text. It leaves out the runs that did not finish.
func WriteScaling(outputDirectory string, runs []Run) (string, error) {
	runs = slices.DeleteFunc(slices.Clone(runs), func(run Run) bool { return run.Err != nil })
	if len(runs) == 0 {
		return "No run finished.", nil
	}
	header := []string{
		"controllers", "max_faults", "depth", "datagrams", "datagram_bound", "calls", "call_bound", "bytes",
		"decision_p50_ms", "roofline_ms", "floor_ms", "known_p50_ms", "busiest_link", "hops", "violations",
	}
	var rows [][]string
	for _, run := range runs {
		source, summary := run.Scenario, run.Summary
		counts, roofline := bounds.GetCounts(source.Controllers, source.MaxFaults, source.Depth), getRoofline(source)
		rows = append(rows, []string{
			fmt.Sprint(source.Controllers), fmt.Sprint(source.MaxFaults), fmt.Sprint(source.Depth),
			formatDecimal(summary.DatagramsPerSlot.Mean, 0), fmt.Sprint(counts.GossipDatagrams),
			formatDecimal(summary.CallsPerSlot.Mean, 0), fmt.Sprint(counts.GossipCalls), formatDecimal(summary.BytesPerSlot.Mean, 0),
			formatLatency(summary.DecisionMs.P50), formatDecimal(roofline.SequentialMs, 1), formatDecimal(roofline.FloorMs, 1),
			formatLatency(summary.KnownMs[strconv.Itoa(source.Depth)].P50),
			fmt.Sprint(summary.BusiestLinkDatagrams), fmt.Sprint(summary.HopsMax), fmt.Sprint(summary.ViolationCount),
		})
	}
	return texttable.FormatMarkdown(header, rows),
		cmp.Or(writeCSV(outputDirectory, "scaling.csv", header, rows), writeFigure(outputDirectory, "scaling.svg", buildScalingFigure(runs)))
}
