package main

import (
	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

// clusterFlags describe a cluster of equal links. The defaults are the reference cluster.
type clusterFlags struct {
	controllerCount, maxFaults, depth int
	link                              linkFlags
}

func (f *clusterFlags) registerFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.IntVar(&f.controllerCount, "controllers", scenario.ReferenceControllers, "number of controllers")
	flags.IntVar(&f.maxFaults, "max-faults", scenario.ReferenceMaxFaults, "most controllers that may be down at once (t); the default shrinks to fit a small cluster")
	flags.IntVar(&f.depth, "depth", 2, "knowledge depth, 1 to 8")
	f.link.registerFlags(command)
}

// buildScenario returns a validated scenario without faults.
func (f *clusterFlags) buildScenario(command *cobra.Command) (*scenario.Scenario, error) {
	source, link := scenario.New(f.controllerCount, min(f.maxFaults, (f.controllerCount-1)/2), 1), &f.link
	setIfGiven(command, "max-faults", &source.MaxFaults, f.maxFaults)
	source.Depth, source.Zones = f.depth, min(scenario.ReferenceZones, f.controllerCount)
	source.Link = scenario.Link{
		RateKbitPerSecond: &link.rateKbitPerSecond, DelayMs: &link.delayMs, JitterMs: &link.jitterMs, LossPercent: &link.lossPercent,
		BudgetPerSlot: &link.budgetPerSlot, OverheadBytes: &link.overheadBytes,
	}
	return source, source.Validate()
}
