package cli

import (
	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

// ClusterFlags describe a cluster of equal links. The defaults are the reference cluster.
type ClusterFlags struct {
	ControllerCount, MaxFaults, Depth int
	Link                              LinkFlags
}

// RegisterFlags adds the flags to command.
func (f *ClusterFlags) RegisterFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.IntVar(&f.ControllerCount, "controllers", scenario.ReferenceControllers, "number of controllers")
	flags.IntVar(&f.MaxFaults, "max-faults", scenario.ReferenceMaxFaults, "most controllers that may be down at once (t); the default shrinks to fit a small cluster")
	flags.IntVar(&f.Depth, "depth", 2, "knowledge depth, 1 to 8")
	f.Link.RegisterFlags(command)
}

// BuildScenario returns a validated scenario without faults.
func (f *ClusterFlags) BuildScenario(command *cobra.Command) (*scenario.Scenario, error) {
	source, link := scenario.New(f.ControllerCount, min(f.MaxFaults, (f.ControllerCount-1)/2), 1), &f.Link
	SetIfGiven(command, "max-faults", &source.MaxFaults, f.MaxFaults)
	source.Depth, source.Zones = f.Depth, min(scenario.ReferenceZones, f.ControllerCount)
	source.Link = scenario.Link{
		RateKbitPerSecond: &link.rateKbitPerSecond, DelayMs: &link.delayMs, JitterMs: &link.jitterMs, LossPercent: &link.lossPercent,
		BudgetPerSlot: &link.budgetPerSlot, OverheadBytes: &link.overheadBytes, IsMetered: &link.isMetered,
		CPUFactor: &link.cpuFactor,
	}
	return source, source.Validate()
}
