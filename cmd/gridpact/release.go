package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
)

func newReleaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "release",
		Short: "End every hold, standing proposal and grid-wide order, or the orders of groups",
		Long: "End every hold and standing proposal and the grid-wide order, also those of controllers that are " +
			"down. Blocks and the orders of groups stay, and a source that proposes again sheds load again. " +
			"With --group, end or lower only the orders of those groups. Needs the role admin.",
		Example: "  gridpact release\n  gridpact release --group North\n  gridpact release --group North --to 20MW",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	isAbsentOnly := flags.Bool("absent", false,
		"end only the holds of absent sites, and those that restarted sites have inherited; keep the order")
	groupLists := flags.StringArray("group", nil, "end the started and the scheduled orders of the groups `A,B`")
	remaining := flags.String("to", "", "lower the level of each group to `AMOUNT`: kW, 20MW or 10%")
	keepsSchedule := flags.Bool("keep-schedule", false, "keep the groups' orders that have not started")
	command.MarkFlagsMutuallyExclusive("absent", "group")
	return configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		names, err := parseGroupNames(*groupLists)
		if err != nil {
			return newUsageError(err)
		}
		if len(names) > 0 {
			return releaseGroups(command, controller, names, *remaining, *keepsSchedule, printsJSON)
		}
		if flags.Changed("to") || *keepsSchedule {
			return newUsageError(errors.New("--to and --keep-schedule need --group; `gridpact order` replaces the " +
				"grid-wide order"))
		}
		release, scope := controller.ReleaseHolds, "every hold, standing proposal and order"
		if *isAbsentOnly {
			release, scope = controller.ReleaseAbsentHolds, "the holds of absent sites, and inherited ones,"
		}
		result, err := release(command.Context())
		if err != nil {
			return err
		}
		if len(result.Groups) > 0 {
			scope = "every hold and standing proposal and the grid-wide order"
		}
		text := fmt.Sprintf("Released %s in slot %d.", scope, result.Slot)
		return printCommandResult(command, printsJSON, result, text+describeRemainingGroups(result.Groups))
	})
}

func releaseGroups(
	command *cobra.Command, controller *client.Client, names []string, remaining string, keepsSchedule, printsJSON bool,
) (err error) {
	release, scope := client.GroupRelease{KeepsSchedule: keepsSchedule}, describeGroupNames(names)
	if command.Flags().Changed("to") {
		release.Amount, err = parseAmount("--to", remaining)
		if err == nil && release.IsAll {
			err = errors.New("--to=all would restore nothing, expected the level that remains; omit --to to restore " +
				"all load")
		}
		if err != nil {
			return newUsageError(err)
		}
		scope += fmt.Sprint(" to at most ", release.Amount)
	}
	result, err := controller.ReleaseGroups(command.Context(), names, release)
	if err != nil {
		return err
	}
	return printCommandResult(command, printsJSON, result, fmt.Sprintf("Released %s in slot %d.", scope, result.Slot))
}
