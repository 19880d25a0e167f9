package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
)

func newBlockCommand() *cobra.Command {
	return newProposerCommand("block", "Ignore a controller's proposals, and end its holds", "Blocked", (*client.Client).BlockProposer)
}

func newUnblockCommand() *cobra.Command {
	return newProposerCommand("unblock", "Accept a blocked controller's proposals again", "Unblocked", (*client.Client).UnblockProposer)
}

func newProposerCommand(name, summary, resultVerb string, execute func(*client.Client, context.Context, string) (client.CommandResult, error)) *cobra.Command {
	command := &cobra.Command{
		Use:   name + " CONTROLLER",
		Short: summary,
		Long:  summary + ". CONTROLLER is an ID or a name; write id:ID or name:NAME if it could be either. Needs the role admin.",
		Args:  cobra.ExactArgs(1),
	}
	return configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		if command.Flags().Arg(0) == "" {
			return newUsageError(errors.New("CONTROLLER is empty, expected an ID or a name"))
		}
		result, err := execute(controller, command.Context(), command.Flags().Arg(0))
		if err != nil {
			return err
		}
		return printCommandResult(command, printsJSON, result, fmt.Sprintf("%s controller %s in slot %d.", resultVerb, formatSite(*result.Controller), result.Slot))
	})
}

func printCommandResult(command *cobra.Command, printsJSON bool, result client.CommandResult, text string) error {
	if result.NotArmedReason != "" {
		text += "\nThe output has not followed, and will when the controller is armed again: " + escapeForTerminal(result.NotArmedReason)
	}
	reply := statusText{[]string{text}}
	reply.addGroups(result.Groups)
	if result.RestoreStepKilowatts > 0 {
		reply.addLine("Restoring", "load returns in steps of at most %d kW, one every %v",
			result.RestoreStepKilowatts, time.Duration(result.RestoreIntervalMilliseconds)*time.Millisecond)
	}
	if result.Balance != nil {
		reply.addBalance(result.Balance)
	}
	return printReply(command, printsJSON, result, strings.Join(reply.lines, "\n"))
}
