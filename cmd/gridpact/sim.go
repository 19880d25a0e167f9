package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/pprof"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/cli"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// From largeControllerCount on, a simulation has over 1 GB of live data, which the default GOGC would double.
const largeControllerCount, largeGCPercent = 5000, 60

type simFlags struct {
	cli.ScenarioFlags
	tracer         sim.TextTracer
	output         scenarioOutput
	cpuProfilePath string
}

func newSimCommand() *cobra.Command {
	var flags simFlags
	command := &cobra.Command{
		Use:     "sim SCENARIO --out DIR",
		Short:   "Run a scenario in the deterministic simulator, check it and write the results",
		Example: "  gridpact sim scenarios/storm.yaml --out results/storm --slots 400",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.simulateScenario(command, arguments[0])
		},
	}
	flags.RegisterFlags(command)
	flags.output.registerFlags(command)
	command.Flags().IntSliceVar(&flags.tracer.SlotIndexes, "trace-slot", nil, "print the datagrams and events of these measured `slots`")
	command.Flags().BoolVar(&flags.tracer.WarmUp, "trace-warm-up", false, "print the datagrams and events before measured slot 0")
	command.Flags().IntSliceVar(&flags.tracer.Controllers, "trace-controller", nil, "limit the trace to these controller `ids`")
	command.Flags().StringVar(&flags.cpuProfilePath, "cpu-profile", "", "write a pprof CPU profile to this `file`")
	return command
}

func (f *simFlags) simulateScenario(command *cobra.Command, path string) (err error) {
	source, err := f.LoadScenario(command, path)
	if err != nil {
		return err
	}
	if source.Controllers >= largeControllerCount && os.Getenv("GOGC") == "" {
		defer debug.SetGCPercent(debug.SetGCPercent(largeGCPercent))
	}
	if f.cpuProfilePath != "" {
		stopProfile, startError := startCPUProfile(f.cpuProfilePath)
		if startError != nil {
			return newUsageError(fmt.Errorf("--cpu-profile: %w", startError))
		}
		defer func() { err = errors.Join(err, stopProfile()) }()
	}
	// Flush returns any error of a write.
	output := bufio.NewWriter(command.OutOrStdout())
	options := sim.Options{OutputDirectory: f.OutputDirectory, OnSlot: f.output.startProgress(command, output, source.Slots)}
	if f.tracer.Output = output; f.tracer.WarmUp || len(f.tracer.SlotIndexes) > 0 {
		options.OnDatagram, options.OnEvent = f.tracer.PrintDatagram, f.tracer.PrintEvent
	}
	summary, err := sim.Run(command.Context(), source, options)
	f.output.clearProgress()
	if summary != nil {
		err = cmp.Or(err, summary.WriteText(output), getViolationError(summary))
	}
	return cmp.Or(output.Flush(), err)
}

func startCPUProfile(path string) (stop func() error, err error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() error {
		pprof.StopCPUProfile()
		return file.Close()
	}, nil
}
