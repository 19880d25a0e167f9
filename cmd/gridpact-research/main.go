// Command gridpact-research runs simulated comparisons and parameter sweeps. A substation does not need it.
package main

import (
	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/cli"
)

func newRootCommand() *cobra.Command {
	return cli.NewRootCommand("gridpact-research", "Compare gridpact with textbook protocols, and sweep its parameters, in the simulator", newBaselineCommand(), newSweepCommand())
}

func main() { cli.RunProgram(newRootCommand()) }
