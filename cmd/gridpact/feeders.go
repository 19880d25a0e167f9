package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/fleetview"
)

func newFeedersCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "feeders", Short: "Print the command, load and breaker position of a site's feeders", Args: cobra.NoArgs,
	}
	return configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		list, err := controller.ViewFeeders(command.Context())
		if err != nil {
			return err
		}
		return printReply(command, printsJSON, list, formatFeeders(list))
	})
}

func formatFeeders(list client.FeederList) string {
	return strings.TrimSpace(formatPageTable(fleetview.NewFeederTable(&list)) + list.Problem)
}

func newInhibitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "inhibit on|off",
		Short: "Withdraw all commands from a site's feeders, or permit them again",
		Long: "Withdraw all commands from the feeders of the controller at --address, or permit them again. " +
			"An inhibit moves no breaker, and survives a restart. Other feeders are shed instead. Needs the role admin.",
		Example:   "  gridpact inhibit on --feeder 'Mill Road'\n  gridpact inhibit off",
		ValidArgs: []string{"on", "off"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}
	feederName := command.Flags().String("feeder", "", "`NAME` of one feeder (default: the whole site)")
	confirmsLoss := command.Flags().Bool("confirm-lost", false,
		"with off: the inhibits that the site can have lost are set again, or not needed; it ends no other")
	command.MarkFlagsMutuallyExclusive("feeder", "confirm-lost")
	return configureClientCommand(command, func(controller *client.Client, printsJSON bool) (err error) {
		ctx, isOn := command.Context(), command.Flags().Arg(0) == "on"
		switch {
		case *confirmsLoss && isOn:
			err = newUsageError(errors.New("--confirm-lost is given with on, expected off"))
		case *confirmsLoss:
			err = controller.ConfirmLostInhibits(ctx)
		case *feederName != "":
			err = controller.SetFeederInhibit(ctx, *feederName, isOn)
		case command.Flags().Changed("feeder"):
			err = fmt.Errorf("--feeder=%q, expected a feeder's name; omit the flag for the whole site", *feederName)
		default:
			err = controller.SetSiteInhibit(ctx, isOn)
		}
		if err != nil {
			return err
		}
		list, err := controller.ViewFeeders(ctx)
		if err != nil {
			return fmt.Errorf("the inhibit is stored, but the feeders cannot be listed: %w", err)
		}
		return printReply(command, printsJSON, list, formatFeeders(list))
	})
}
