package main

import (
	"bufio"
	"cmp"
	"fmt"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/cli"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/lab/launcher"
)

type runFlags struct {
	cli.ScenarioFlags
	options launcher.Options
	hosts   []string
	startAt string
	output  scenarioOutput
}

func newRunCommand() *cobra.Command {
	var flags runFlags
	command := &cobra.Command{
		Use:     "run SCENARIO --out DIR",
		Short:   "Run a scenario on real processes, check it and write the results",
		Example: "  gridpact run scenarios/storm.yaml --out results/storm --slots 400",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runScenario(command, arguments[0])
		},
	}
	flags.RegisterFlags(command)
	flags.output.registerFlags(command)
	set, options := command.Flags(), &flags.options
	set.DurationVar(&options.StartTimeout, "start-timeout", launcher.DefaultStartTimeout, "how long the controllers may take to become live")
	set.IntVar(&options.BasePort, "base-port", 0, "`port` of controller 0 (default: a free range; with --hosts, 12000)")
	set.StringVar(&options.DataDirectory, "data-dir", "", "`directory` for the controllers' data, kept after the run (default: temporary)")
	set.BoolVar(&options.DisableLinkEmulation, "no-link-emulation", false, "use the real network's rate, delay and loss instead of the scenario's")
	set.StringSliceVar(&flags.hosts, "hosts", nil, "IP `addresses` of all hosts of a run on several hosts, in the same order on each")
	set.IntVar(&options.HostIndex, "host-index", 0, "`index` of this host in --hosts, from 0")
	set.IntSliceVar(&options.HostSizes, "host-sizes", nil, "controller `counts` of the first hosts; the others share the rest evenly")
	set.StringVar(&flags.startAt, "start-at", "", "start of the measured slots on every host, as an RFC 3339 `time` or Unix seconds")
	set.StringVar(&options.KeyFile, "key-file", "", "copy of one key `file` from gridpact init, the same on every host")
	command.MarkFlagsRequiredTogether("hosts", "host-index", "start-at")
	command.MarkFlagsMutuallyExclusive("hosts", "print-slots")
	return command
}

func (f *runFlags) parseHostFlags() (err error) {
	if len(f.hosts) == 0 {
		return nil
	}
	for _, host := range f.hosts {
		address, err := netip.ParseAddr(host)
		if err != nil {
			return fmt.Errorf("--hosts has %q, expected IP addresses separated by commas", host)
		}
		f.options.Hosts = append(f.options.Hosts, address.Unmap())
	}
	f.options.BasePort = cmp.Or(f.options.BasePort, config.DefaultBasePort)
	f.options.StartAt, err = parseInstant("--start-at", f.startAt)
	return err
}

func (f *runFlags) runScenario(command *cobra.Command, path string) error {
	if err := f.parseHostFlags(); err != nil {
		return newUsageError(err)
	}
	source, err := f.LoadScenario(command, path)
	if err != nil {
		return err
	}
	ctx, stop := prepareLauncher(command.Context())
	defer stop()
	f.options.OutputDirectory, f.options.Messages = f.OutputDirectory, command.ErrOrStderr()
	f.options.OnSlot = f.output.startProgress(command, command.OutOrStdout(), source.Slots)
	result, err := launcher.Run(ctx, source, f.options)
	f.output.clearProgress()
	if err != nil {
		return classifyLauncherError(err)
	}
	return f.printResult(command, &result)
}

func (f *runFlags) printResult(command *cobra.Command, result *launcher.Result) error {
	// Flush returns any error of a write.
	output := bufio.NewWriter(command.OutOrStdout())
	_, _ = fmt.Fprintf(output, "Launcher: %d of %d proposals confirmed before their cut-off, %d refused as undeliverable; faults at most %v late.\n",
		result.ConfirmedProposals, result.SubmittedProposals, result.RefusedProposals, result.LongestFaultDelay.Round(10*time.Microsecond))
	if result.Summary == nil {
		_, _ = fmt.Fprintf(output, "Wrote this host's history to %s. Pass the directories of all hosts to gridpact check.\n", f.OutputDirectory)
		return output.Flush()
	}
	return cmp.Or(result.Summary.WriteText(output), output.Flush(), getViolationError(result.Summary))
}
