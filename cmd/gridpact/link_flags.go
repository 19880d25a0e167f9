package main

import (
	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// linkFlags describe a link. The defaults are the reference link.
type linkFlags struct {
	rateKbitPerSecond, delayMs, jitterMs, lossPercent float64
	budgetPerSlot, overheadBytes                      int
}

func (f *linkFlags) registerFlags(command *cobra.Command) {
	flags, link := command.Flags(), model.GetReferenceLink()
	flags.Float64Var(&f.rateKbitPerSecond, "rate-kbit-s", link.RateKbitPerSecond, "rate of each direction of a controller's link")
	flags.Float64Var(&f.delayMs, "delay-ms", timeutil.ConvertToMilliseconds(link.Delay), "one-way delay between two controllers")
	flags.Float64Var(&f.jitterMs, "jitter-ms", timeutil.ConvertToMilliseconds(link.Jitter), "largest random addition to the delay")
	flags.Float64Var(&f.lossPercent, "loss-percent", link.LossPercent, "datagrams lost")
	flags.IntVar(&f.budgetPerSlot, "budget-per-slot", link.BudgetPerSlot, "datagrams per slot in each direction of a link")
	flags.IntVar(&f.overheadBytes, "overhead-bytes", link.OverheadBytes, "framing and tunnel bytes of each datagram, beyond the IP and UDP headers")
}

func setIfGiven[Value any](command *cobra.Command, flagName string, target *Value, value Value) {
	if command.Flags().Changed(flagName) {
		*target = value
	}
}

// overrideLink returns link with the values of those flags that were given.
func (f *linkFlags) overrideLink(command *cobra.Command, link model.Link) model.Link {
	setIfGiven(command, "rate-kbit-s", &link.RateKbitPerSecond, f.rateKbitPerSecond)
	setIfGiven(command, "delay-ms", &link.Delay, config.ConvertToDuration(f.delayMs))
	setIfGiven(command, "jitter-ms", &link.Jitter, config.ConvertToDuration(f.jitterMs))
	setIfGiven(command, "loss-percent", &link.LossPercent, f.lossPercent)
	setIfGiven(command, "budget-per-slot", &link.BudgetPerSlot, f.budgetPerSlot)
	setIfGiven(command, "overhead-bytes", &link.OverheadBytes, f.overheadBytes)
	return link
}

func addTrunkFlag(command *cobra.Command, rateKbitPerSecond *float64) {
	command.Flags().Float64Var(rateKbitPerSecond, "trunk-kbit-s", 0, "rate of the queues that each zone shares to and from the others (default: no trunks)")
}
