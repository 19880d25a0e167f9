package cli

import (
	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// LinkFlags describe a link. The defaults are the reference link.
type LinkFlags struct {
	rateKbitPerSecond, delayMs, jitterMs, lossPercent, cpuFactor float64
	budgetPerSlot, overheadBytes                                 int
	isMetered                                                    bool
}

// RegisterFlags adds the flags to command.
func (f *LinkFlags) RegisterFlags(command *cobra.Command) {
	flags, link := command.Flags(), model.GetReferenceLink()
	flags.Float64Var(&f.rateKbitPerSecond, "rate-kbit-s", link.RateKbitPerSecond, "rate of each direction of a controller's link")
	flags.Float64Var(&f.delayMs, "delay-ms", timeutil.ConvertToMilliseconds(link.Delay), "one-way delay between two controllers")
	flags.Float64Var(&f.jitterMs, "jitter-ms", timeutil.ConvertToMilliseconds(link.Jitter), "largest random addition to the delay")
	flags.Float64Var(&f.lossPercent, "loss-percent", link.LossPercent, "datagrams lost")
	flags.IntVar(&f.budgetPerSlot, "budget-per-slot", link.BudgetPerSlot, "datagrams per slot in each direction of a link")
	flags.IntVar(&f.overheadBytes, "overhead-bytes", link.OverheadBytes, "framing and tunnel bytes of each datagram, beyond the IP and UDP headers")
	flags.BoolVar(&f.isMetered, "metered", false, "the link is billed by volume, so slots that change nothing save its bytes")
	flags.Float64Var(&f.cpuFactor, "cpu-factor", 0, "how many times slower than a server core the site's processor is")
}

// SetIfGiven sets *target to value if the command line has the flag flagName.
func SetIfGiven[Value any](command *cobra.Command, flagName string, target *Value, value Value) {
	if command.Flags().Changed(flagName) {
		*target = value
	}
}

// OverrideLink returns link with the values of those flags that were given.
func (f *LinkFlags) OverrideLink(command *cobra.Command, link model.Link) model.Link {
	SetIfGiven(command, "rate-kbit-s", &link.RateKbitPerSecond, f.rateKbitPerSecond)
	SetIfGiven(command, "delay-ms", &link.Delay, config.ConvertToDuration(f.delayMs))
	SetIfGiven(command, "jitter-ms", &link.Jitter, config.ConvertToDuration(f.jitterMs))
	SetIfGiven(command, "loss-percent", &link.LossPercent, f.lossPercent)
	SetIfGiven(command, "budget-per-slot", &link.BudgetPerSlot, f.budgetPerSlot)
	SetIfGiven(command, "overhead-bytes", &link.OverheadBytes, f.overheadBytes)
	SetIfGiven(command, "metered", &link.IsMetered, f.isMetered)
	SetIfGiven(command, "cpu-factor", &link.CPUFactor, f.cpuFactor)
	return link
}

// AddTrunkFlag adds --trunk-kbit-s to command.
func AddTrunkFlag(command *cobra.Command, rateKbitPerSecond *float64) {
	command.Flags().Float64Var(rateKbitPerSecond, "trunk-kbit-s", 0, "rate of the queues that each zone shares to and from the others (default: no trunks)")
}
