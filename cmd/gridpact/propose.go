package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
)

func newProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "propose {SETPOINT_KW | --withdraw}",
		Short:   "Replace or withdraw a controller's proposal",
		Long:    "Replace or withdraw the proposal of this token on a controller, from the next cut-off. The highest proposal of a slot wins.",
		Example: "  gridpact propose 120000 --slot-count 40\n  gridpact propose --withdraw --config cluster.yaml --id 2",
		Args:    cobra.MaximumNArgs(1),
	}
	slotCount := command.Flags().Int64("slot-count", 1, "number of 250 ms slots for which the proposal stands")
	withdraws := command.Flags().Bool("withdraw", false, "withdraw the standing proposal")
	command.MarkFlagsMutuallyExclusive("slot-count", "withdraw")
	return configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		if *withdraws == (command.Flags().NArg() == 1) {
			return newUsageError(errors.New("expected either SETPOINT_KW or --withdraw"))
		}
		if *withdraws {
			reply, err := controller.WithdrawProposal(command.Context())
			if err != nil {
				return err
			}
			return printReply(command, printsJSON, reply, fmt.Sprintf("Withdrawn: the proposal does not stand after slot %d.", reply.LastSlot))
		}
		kilowatts, err := parseSetpointArgument(command)
		if err != nil {
			return err
		}
		reply, err := controller.SetProposal(command.Context(), kilowatts, *slotCount)
		if err != nil {
			return err
		}
		text := statusText{[]string{fmt.Sprintf("Proposed %d kW for slots %d to %d.", kilowatts, reply.FirstSlot, reply.LastSlot)}}
		text.addBalance(&client.Balance{ShortfallKilowatts: reply.ShortfallKilowatts})
		return printReply(command, printsJSON, reply, strings.Join(text.lines, "\n"))
	})
}

func parseSetpointArgument(command *cobra.Command) (int64, error) {
	kilowatts, err := strconv.ParseInt(command.Flags().Arg(0), 10, 64)
	if err != nil {
		return 0, newUsageError(fmt.Errorf("SETPOINT_KW=%q, expected an integer without separators or a unit", command.Flags().Arg(0)))
	}
	return kilowatts, nil
}
