package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

// scenarioFlags are the flags of a command that runs a scenario file.
type scenarioFlags struct {
	outputDirectory string
	seed            int64
	slotCount       int
}

func (f *scenarioFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.outputDirectory, "out", "", "`directory` for the history and the results")
	command.Flags().Int64Var(&f.seed, "seed", 0, "replace the scenario's seed")
	command.Flags().IntVar(&f.slotCount, "slots", 0, "replace the scenario's number of measured slots")
	cobra.CheckErr(command.MarkFlagRequired("out"))
}

// loadScenario applies the flags and creates the output directory. Its errors are usage errors.
func (f *scenarioFlags) loadScenario(command *cobra.Command, path string) (*scenario.Scenario, error) {
	source, err := scenario.Load(path)
	if err != nil {
		return nil, newUsageError(err)
	}
	if command.Flags().Changed("seed") {
		source.Seed = f.seed
	}
	if command.Flags().Changed("slots") {
		source.Slots = f.slotCount
	}
	if err := source.Validate(); err != nil {
		return nil, newUsageError(fmt.Errorf("--slots: %w", err))
	}
	if err := os.MkdirAll(f.outputDirectory, 0o750); err != nil {
		return nil, newUsageError(fmt.Errorf("--out: %w", err))
	}
	return source, nil
}
