package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

type simFlags struct {
	scenarioFlags
	tracer         sim.TextTracer
	printSlots     bool
	cpuProfilePath string
}

func newSimCommand() *cobra.Command {
	var flags simFlags
	command := &cobra.Command{
		Use:     "sim SCENARIO --out DIR",
		Short:   "Run a scenario in the deterministic simulator, check it and write the results",
		Example: "  gridpact sim scenarios/storm.yaml --out results/storm --slots 400",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, arguments []string) error { return runSim(command, arguments[0], &flags) },
	}
	flags.registerFlags(command)
	command.Flags().BoolVar(&flags.printSlots, "print-slots", false, "print a line for each measured slot")
	command.Flags().IntSliceVar(&flags.tracer.SlotIndexes, "trace-slot", nil, "print the datagrams and events of these measured `slots`")
	command.Flags().BoolVar(&flags.tracer.WarmUp, "trace-warm-up", false, "print the datagrams and events before measured slot 0")
	command.Flags().IntSliceVar(&flags.tracer.Controllers, "trace-controller", nil, "limit the trace to these controller `ids`")
	command.Flags().StringVar(&flags.cpuProfilePath, "cpu-profile", "", "write a pprof CPU profile to this `file`")
	return command
}

func runSim(command *cobra.Command, path string, flags *simFlags) (err error) {
	source, err := flags.loadScenario(command, path)
	if err != nil {
		return err
	}
	if flags.cpuProfilePath != "" {
		profile, createError := os.Create(flags.cpuProfilePath)
		if createError = cmp.Or(createError, pprof.StartCPUProfile(profile)); createError != nil {
			pprof.StopCPUProfile()
			return newUsageError(fmt.Errorf("--cpu-profile: %w", createError))
		}
		defer func() {
			pprof.StopCPUProfile()
			err = errors.Join(err, profile.Close())
		}()
	}
	output := bufio.NewWriter(command.OutOrStdout())
	progress := newProgressBar(command, int64(source.Slots), "slots")
	options := sim.Options{OutputDirectory: flags.outputDirectory, OnSlot: func(result report.SlotResult) {
		if flags.printSlots {
			_, _ = fmt.Fprintln(output, result.String()) // Flush returns the error.
		} else {
			_ = progress.Add(1)
		}
	}}
	if flags.tracer.Output = output; flags.tracer.WarmUp || len(flags.tracer.SlotIndexes) > 0 {
		options.OnDatagram, options.OnEvent = flags.tracer.PrintDatagram, flags.tracer.PrintEvent
	}
	summary, err := sim.Run(command.Context(), source, options)
	_ = progress.Clear()
	if summary != nil {
		err = cmp.Or(err, summary.WriteText(output))
		if err == nil && summary.ViolationCount > 0 {
			err = fmt.Errorf("seed=%d: %d violations", source.Seed, summary.ViolationCount)
		}
	}
	return cmp.Or(output.Flush(), err)
}
