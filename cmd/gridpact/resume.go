package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
)

func newResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume",
		Short: "Start a new cluster, or one that has lost its disks",
		Long: "End the wait for a first start or for acceptors with current disks, which `gridpact status` reports. The cluster continues from the newest output " +
			"that the running controllers hold, or from 0 kW if they hold none. An output that only the missing ones have stored is lost, which can restore load. " +
			"Needs a running majority of the acceptors, and the role admin.",
		Args: cobra.NoArgs,
	}
	return configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		result, err := controller.ResumeCluster(command.Context())
		if err != nil {
			return err
		}
		return printReply(command, printsJSON, result, fmt.Sprintf("The cluster decides again from slot %d. Check the output with `gridpact status`.", result.Slot))
	})
}
