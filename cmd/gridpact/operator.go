package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
)

func newReleaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "release",
		Short: "End every hold, standing proposal and order",
		Long: "End every hold, standing proposal and order, also those of controllers that are down. " +
			"Blocks stay, and a source that proposes again sheds load again. Needs the role admin.",
		Args: cobra.NoArgs,
	}
	isAbsentOnly := command.Flags().Bool("absent", false,
		"end only the holds of absent sites, and those that restarted sites have inherited; keep the order")
	return configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		release, scope := controller.ReleaseHolds, "every hold, standing proposal and order"
		if *isAbsentOnly {
			release, scope = controller.ReleaseAbsentHolds, "the holds of absent sites, and inherited ones,"
		}
		result, err := release(command.Context())
		if err != nil {
			return err
		}
		return printCommandResult(command, printsJSON, result, fmt.Sprintf("Released %s in slot %d.", scope, result.Slot))
	})
}

func newOrderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "order SETPOINT_KW",
		Short:   "Order a setpoint for the whole cluster",
		Long:    "Order a setpoint for the whole cluster, until a release or for --slot-count slots. It succeeds once the controller has applied the order. Needs the role admin.",
		Example: "  gridpact order 60000 --slot-count 2400",
		Args:    cobra.ExactArgs(1),
	}
	slotCount := command.Flags().Int64("slot-count", 0, "number of 250 ms slots for which the order stands (default: until a release)")
	isTest := command.Flags().Bool("test", false, "shed nothing, and report which sites the order reaches; fails unless all would act")
	command.MarkFlagsMutuallyExclusive("test", "slot-count")
	return configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		kilowatts, err := parseSetpointArgument(command)
		if err != nil {
			return err
		}
		if *isTest {
			return runTestOrder(command, controller, kilowatts, printsJSON)
		}
		duration := "until a release"
		if command.Flags().Changed("slot-count") {
			if *slotCount == 0 {
				return newUsageError(errors.New("--slot-count=0, expected at least 1; omit it for an order that stands until a release"))
			}
			duration = fmt.Sprintf("for %d slots", *slotCount)
		}
		result, err := controller.OrderSetpoint(command.Context(), kilowatts, *slotCount)
		if err != nil {
			return err
		}
		return printCommandResult(command, printsJSON, result, fmt.Sprintf("Ordered %d kW in slot %d, %s.", kilowatts, result.Slot, duration))
	})
}

func runTestOrder(command *cobra.Command, controller *client.Client, kilowatts int64, printsJSON bool) error {
	result, err := controller.RunTestOrder(command.Context(), kilowatts)
	if err != nil {
		return err
	}
	lines := []string{fmt.Sprintf("Test order of %d kW in slot %d: %d of %d sites answered. Nothing was shed.",
		kilowatts, result.Slot, result.AnsweredCount, result.SiteCount)}
	if result.FeederCount != nil && result.EstimatedKilowatts != nil {
		lines = append(lines, fmt.Sprintf("From 0 kW, the order would select about %d kW. Feeders: %d.",
			*result.EstimatedKilowatts, *result.FeederCount))
	}
	for _, site := range result.Unanswered {
		lines = append(lines, "No answer: controller "+formatSite(site))
	}
	for _, site := range result.Fenced {
		lines = append(lines, "Wrong clock: controller "+formatSite(site))
	}
	for _, site := range result.Inoperable {
		lines = append(lines, fmt.Sprintf("No commands: controller %s: %s", formatSite(site.Site), inoperableCauses[site.Reason]))
	}
	if count := result.InoperableCount; count != nil && *count > len(result.Inoperable) {
		lines = append(lines, fmt.Sprintf("No commands: %d further sites", *count-len(result.Inoperable)))
	}
	return cmp.Or(printReply(command, printsJSON, result, strings.Join(lines, "\n")), checkTestOrder(&result))
}

var inoperableCauses = map[client.InoperableReason]string{
	client.InoperableInhibited: "all of its feeders are inhibited",
	client.InoperableNoGateway: "no gateway reads its commands",
	client.InoperableWaiting:   "it waits for its peers; its status names the cause",
	client.InoperableDisarmed:  "it is not armed",
}

// checkTestOrder returns an error unless result shows that every site would follow an order.
func checkTestOrder(result *client.TestOrderResult) error {
	switch failedCount := len(result.Unanswered) + len(result.Fenced); {
	case failedCount > 0:
		return fmt.Errorf("%d of %d sites would not follow an order", failedCount, result.SiteCount)
	case result.FeederCount == nil:
	case result.InoperableCount == nil:
		return errors.New("the sites' feeder reports are incomplete, so the test has not checked their commands; repeat it")
	case *result.InoperableCount > 0:
		return fmt.Errorf("%d of %d sites would move no breaker", *result.InoperableCount, result.SiteCount)
	}
	return nil
}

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
	if result.RestoreStepKilowatts > 0 {
		reply.addLine("Restoring", "load returns in steps of at most %d kW, one every %v",
			result.RestoreStepKilowatts, time.Duration(result.RestoreIntervalMilliseconds)*time.Millisecond)
	}
	if result.Balance != nil {
		reply.addBalance(result.Balance)
	}
	return printReply(command, printsJSON, result, strings.Join(reply.lines, "\n"))
}
