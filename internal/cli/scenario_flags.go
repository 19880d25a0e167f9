package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

// ScenarioFlags are the flags of a command that runs a scenario file.
type ScenarioFlags struct {
	OutputDirectory string
	seed            int64
	slotCount       int
}

// RegisterFlags adds the flags to command.
func (f *ScenarioFlags) RegisterFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.OutputDirectory, "out", "", "`directory` for the history and the results")
	command.Flags().Int64Var(&f.seed, "seed", 0, "replace the scenario's seed")
	command.Flags().IntVar(&f.slotCount, "slots", 0, "replace the scenario's number of measured slots")
	cobra.CheckErr(command.MarkFlagRequired("out"))
}

// LoadScenario applies the flags and creates the output directory. Its errors are usage errors.
func (f *ScenarioFlags) LoadScenario(command *cobra.Command, path string) (*scenario.Scenario, error) {
	source, err := scenario.Load(path)
	if err != nil {
		return nil, UsageError{err}
	}
	if command.Flags().Changed("seed") {
		source.Seed = f.seed
	}
	if command.Flags().Changed("slots") {
		source.Slots = f.slotCount
	}
	if err := source.Validate(); err != nil {
		return nil, UsageError{fmt.Errorf("--slots: %w", err)}
	}
	if err := os.MkdirAll(f.OutputDirectory, 0o750); err != nil {
		return nil, UsageError{fmt.Errorf("--out: %w", err)}
	}
	return source, nil
}
