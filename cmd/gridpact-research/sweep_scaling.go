package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/cli"
	"github.com/mistral-grid/gridpact/internal/lab/sweep"
)

func newScalingCommand(workerCount *int) *cobra.Command {
	var outputDirectory string
	var sizes, depths []int
	var slotCount int
	var seed int64
	command := &cobra.Command{
		Use:     "scaling --out DIR",
		Short:   "Measure datagrams, latency and the busiest link by size and depth; write scaling.csv and scaling.svg",
		Example: "  gridpact-research sweep scaling --out results/scaling --sizes 10,100,1000 --depths 1,2,8",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			scenarios, err := sweep.ListScalingScenarios(sizes, depths, slotCount, seed)
			if err != nil {
				return cli.UsageError{Cause: err}
			}
			if err := os.MkdirAll(outputDirectory, 0o750); err != nil {
				return cli.UsageError{Cause: fmt.Errorf("--out: %w", err)}
			}
			return runSweep(command, scenarios, *workerCount, func(runs []sweep.Run) (string, error) {
				text, err := sweep.WriteScaling(outputDirectory, runs)
				for _, run := range runs {
					if run.Err != nil {
						err = errors.Join(err, fmt.Errorf("controllers=%d depth=%d: %w", run.Scenario.Controllers, run.Scenario.Depth, run.Err))
					}
				}
				return text, err
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&outputDirectory, "out", "", "`directory` for the results")
	flags.IntSliceVar(&sizes, "sizes", []int{10, 30, 100, 300, 1000, 3000, 10_000}, "numbers of controllers")
	flags.IntSliceVar(&depths, "depths", []int{1, 2, 3, 4, 5, 6, 7, 8}, "knowledge depths")
	flags.IntVar(&slotCount, "slots", 40, "measured slots of each run")
	flags.Int64Var(&seed, "seed", 1, "seed of each run")
	cobra.CheckErr(command.MarkFlagRequired("out"))
	return command
}
