package main

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/cli"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sweep"
)

// maxDefaultSweepWorkers limits memory: a large simulation takes gigabytes, and uses several cores by itself.
const maxDefaultSweepWorkers = 4

func newSweepCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sweep",
		Short: "Run the simulator over a range of sizes, depths or links",
		Args:  cobra.NoArgs,
		RunE:  cli.RequireSubcommand,
	}
	workerCount := command.PersistentFlags().Int("workers", min(runtime.GOMAXPROCS(0), maxDefaultSweepWorkers), "simulations that run at once")
	command.AddCommand(newScalingCommand(workerCount), newFrontierCommand(workerCount))
	return command
}

// runSweep simulates scenarios, and prints what writeResults returns. A broken promise is an error.
func runSweep(command *cobra.Command, scenarios []*scenario.Scenario, workerCount int, writeResults func([]sweep.Run) (string, error)) error {
	if workerCount < 1 {
		return cli.UsageError{Cause: fmt.Errorf("--workers=%d, expected at least 1", workerCount)}
	}
	progress := cli.NewProgressBar(command, int64(len(scenarios)*scenarios[0].Slots))
	runs, err := sweep.RunAll(command.Context(), scenarios, sweep.Options{Workers: workerCount, OnSlot: func() { _ = progress.Add(1) }})
	_ = progress.Clear()
	if err != nil {
		return err
	}
	text, err := writeResults(runs)
	_, printError := fmt.Fprintln(command.OutOrStdout(), text)
	err = errors.Join(printError, err)
	for _, run := range runs {
		if run.Err == nil && run.Summary.ViolationCount > 0 {
			cluster := run.Scenario.GetCluster()
			err = errors.Join(err, fmt.Errorf("controllers=%d depth=%d link=%+v: %d violations, first: %v",
				cluster.GetSize(), cluster.Depth, cluster.Link, run.Summary.ViolationCount, run.Summary.Violations[0]))
		}
	}
	return err
}
