package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/cli"
	"github.com/mistral-grid/gridpact/internal/lab/sweep"
)

func newFrontierCommand(workerCount *int) *cobra.Command {
	var flags cli.ScenarioFlags
	var parameterName string
	var values []float64
	command := &cobra.Command{
		Use:     "frontier SCENARIO --out DIR",
		Short:   "Find the hardest value of one link parameter at which 99.9% of slots are on time",
		Example: "  gridpact-research sweep frontier scenarios/storm.yaml --out results/frontier --parameter rate --values 1000,768,512 --slots 10000",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			parameter, err := sweep.GetParameter(parameterName)
			if err != nil {
				return cli.UsageError{Cause: err}
			}
			source, err := flags.LoadScenario(command, arguments[0])
			if err != nil {
				return err
			}
			frontier, err := sweep.NewFrontier(source, parameter, values)
			if err != nil {
				return cli.UsageError{Cause: fmt.Errorf("--values: %w", err)}
			}
			return runSweep(command, frontier.Scenarios, *workerCount, func(runs []sweep.Run) (string, error) {
				return frontier.WriteResults(flags.OutputDirectory, runs)
			})
		},
	}
	flags.RegisterFlags(command)
	command.Flags().Lookup("out").Usage = "`directory` for the results"
	command.Flags().StringVar(&parameterName, "parameter", "rate", "what to vary: rate (kbit/s), budget (datagrams per slot), delay (ms) or loss (%)")
	command.Flags().Float64SliceVar(&values, "values", nil, "`values` to run (default: six, from the reference link's on)")
	command.Flags().Lookup("values").DefValue = ""
	return command
}
