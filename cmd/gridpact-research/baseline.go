package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/cli"
	"github.com/mistral-grid/gridpact/internal/lab/baseline"
)

func newBaselineCommand() *cobra.Command {
	var flags cli.ClusterFlags
	var seed int64
	command := &cobra.Command{
		Use:     "baseline [all-to-all | chain | pause | flooding]...",
		Short:   "Compare the engine with three textbook protocols, simulated on the same link",
		Example: "  gridpact-research baseline\n  gridpact-research baseline chain pause --controllers 200 --max-faults 12",
		Args:    cobra.OnlyValidArgs,
		RunE: func(command *cobra.Command, names []string) error {
			source, err := flags.BuildScenario(command)
			if err = cmp.Or(err, baseline.Validate(source)); err != nil {
				return cli.UsageError{Cause: err}
			}
			source.Seed = seed
			for _, experiment := range baseline.ListExperiments() {
				if len(names) > 0 && !slices.Contains(names, experiment.Name) {
					continue
				}
				table, err := experiment.Run(command.Context(), source)
				if err == nil {
					_, err = fmt.Fprintln(command.OutOrStdout(), table.FormatMarkdown())
				}
				if err != nil {
					return fmt.Errorf("%s: %w", experiment.Name, err)
				}
			}
			return nil
		},
	}
	for _, experiment := range baseline.ListExperiments() {
		command.ValidArgs = append(command.ValidArgs, experiment.Name)
	}
	flags.RegisterFlags(command)
	command.Flags().Int64Var(&seed, "seed", 1, "seed of all random choices")
	return command
}
