// Command gridpact runs, operates and tests a cluster of substation controllers.
package main

import (
	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/cli"
)

func listCommands() []*cobra.Command {
	return []*cobra.Command{
		newUpCommand(),
		newRunCommand(),
		newOutageCommand(),
		newInitCommand(),
		newCheckCommand(),
		newNodeCommand(),
		newConfigCommand(),
		newMaintenanceCommand(), newFeedersCommand(), newInhibitCommand(),
		newKeyCommand(),
		newHashTokensCommand(),
		newRewindCommand(),
		newProposeCommand(),
		newReleaseCommand(),
		newOrderCommand(),
		newBlockCommand(),
		newUnblockCommand(),
		newResumeCommand(),
		newStatusCommand(),
		newFleetCommand(),
		newWatchCommand(),
		newAuditCommand(),
		newSlotsCommand(),
		newRecordCommand(),
		newSimCommand(),
		newCampaignCommand(),
		newPlanCommand(),
		newFirewallCommand(),
		newICDCommand(),
		newVersionCommand(),
	}
}

func newUsageError(err error) error { return cli.UsageError{Cause: err} }

func newRootCommand() *cobra.Command {
	root := cli.NewRootCommand("gridpact", "Agree on one load-shedding setpoint every 250 ms, and prove that every controller has it", listCommands()...)
	root.Version = getVersion()
	return root
}

func main() { cli.RunProgram(newRootCommand()) }
