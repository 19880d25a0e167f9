package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
)

func newMaintenanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "maintenance on|off",
		Short: "Take a controller out of service, or put it back",
		Long: "Take the controller at --address out of service, or put it back, without delaying a slot. In maintenance it is fenced, " +
			"also after a restart, and can be switched off. Its holds still stand. Needs the role admin.",
		ValidArgs: []string{"on", "off"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}
	return configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		isOn := command.Flags().Arg(0) == "on"
		execute, state := controller.LeaveMaintenance, "back in service"
		if isOn {
			execute, state = controller.EnterMaintenance, "in maintenance, and can be switched off. Its output is invalid, and its holds still stand"
		}
		result, err := execute(command.Context())
		if err != nil {
			return err
		}
		if !isOn && result.NotArmedReason != "" {
			state = "out of maintenance, but not armed: " + escapeForTerminal(result.NotArmedReason)
		}
		return printReply(command, printsJSON, result, fmt.Sprintf("Controller %s is %s.", formatSite(*result.Controller), state))
	})
}
