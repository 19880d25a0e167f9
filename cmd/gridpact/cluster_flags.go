package main

import (
	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// clusterFlags describe a cluster and its link. The defaults are the reference cluster.
type clusterFlags struct {
	controllerCount, maxFaults, depth, budgetPerSlot  int
	rateKbitPerSecond, delayMs, jitterMs, lossPercent float64
}

func (f *clusterFlags) registerFlags(command *cobra.Command) {
	flags, link := command.Flags(), model.GetReferenceLink()
	flags.IntVar(&f.controllerCount, "controllers", scenario.ReferenceControllers, "number of controllers")
	flags.IntVar(&f.maxFaults, "max-faults", scenario.ReferenceMaxFaults, "most controllers that may be down at once (t); the default shrinks to fit a small cluster")
	flags.IntVar(&f.depth, "depth", 2, "knowledge depth, 1 to 8")
	flags.Float64Var(&f.rateKbitPerSecond, "rate-kbit-s", link.RateKbitPerSecond, "rate of each direction of a controller's link")
	flags.Float64Var(&f.delayMs, "delay-ms", timeutil.ConvertToMilliseconds(link.Delay), "one-way delay between two controllers")
	flags.Float64Var(&f.jitterMs, "jitter-ms", timeutil.ConvertToMilliseconds(link.Jitter), "largest random addition to the delay")
	flags.Float64Var(&f.lossPercent, "loss-percent", link.LossPercent, "datagrams lost")
	flags.IntVar(&f.budgetPerSlot, "budget-per-slot", link.BudgetPerSlot, "datagrams per slot in each direction of a link")
}

func setUnlessGiven[Value any](command *cobra.Command, flagName string, target *Value, value Value) {
	if !command.Flags().Changed(flagName) {
		*target = value
	}
}

// buildScenario returns a validated scenario without faults. If base is not nil, it replaces the defaults.
func (f *clusterFlags) buildScenario(command *cobra.Command, base *model.Cluster) (*scenario.Scenario, error) {
	source := scenario.New(0, 0, 1)
	if base == nil {
		setUnlessGiven(command, "max-faults", &f.maxFaults, min(f.maxFaults, (f.controllerCount-1)/2))
	} else {
		setUnlessGiven(command, "controllers", &f.controllerCount, base.GetSize())
		setUnlessGiven(command, "max-faults", &f.maxFaults, base.MaxFaults)
		setUnlessGiven(command, "depth", &f.depth, base.Depth)
		setUnlessGiven(command, "rate-kbit-s", &f.rateKbitPerSecond, base.Link.RateKbitPerSecond)
		setUnlessGiven(command, "delay-ms", &f.delayMs, timeutil.ConvertToMilliseconds(base.Link.Delay))
		setUnlessGiven(command, "jitter-ms", &f.jitterMs, timeutil.ConvertToMilliseconds(base.Link.Jitter))
		setUnlessGiven(command, "loss-percent", &f.lossPercent, base.Link.LossPercent)
		setUnlessGiven(command, "budget-per-slot", &f.budgetPerSlot, base.Link.BudgetPerSlot)
	}
	source.Controllers, source.MaxFaults, source.Depth, source.Zones = f.controllerCount, f.maxFaults, f.depth, min(scenario.ReferenceZones, f.controllerCount)
	source.Link = scenario.Link{
		RateKbitPerSecond: &f.rateKbitPerSecond, DelayMs: &f.delayMs, JitterMs: &f.jitterMs, LossPercent: &f.lossPercent, BudgetPerSlot: &f.budgetPerSlot,
	}
	return source, source.Validate()
}
