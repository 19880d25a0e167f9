package main

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// slotRangeFlags holds the text of --from and --to, and the value of --last.
type slotRangeFlags struct {
	from, to  string
	lastCount int64
}

func newSlotsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "slots",
		Short:   "Export a controller's record of slots as a table, CSV or JSON",
		Example: "  gridpact slots --last 40\n  gridpact slots --from 2027-01-06T07:00:00Z --to 2027-01-06T08:00:00Z --format csv > record.csv",
		Args:    cobra.NoArgs,
	}
	var rangeFlags slotRangeFlags
	command.Flags().StringVar(&rangeFlags.from, "from", "", "first slot, as a number or an RFC 3339 time")
	command.Flags().StringVar(&rangeFlags.to, "to", "", "last slot, likewise (default: the slot that ended last)")
	command.Flags().Int64Var(&rangeFlags.lastCount, "last", 20, "number of slots that end with --to")
	format := command.Flags().String("format", "table", "table, csv or json")
	configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		if printsJSON {
			*format = "json"
		}
		writeSlots, found := slotWritersByFormat[*format]
		if !found {
			return newUsageError(fmt.Errorf("--format=%q, expected table, csv or json", *format))
		}
		first, last, err := rangeFlags.resolveRange(command, controller)
		if err != nil {
			return err
		}
		return writeSlots(command.OutOrStdout(), controller.IterateSlots(command.Context(), first, last))
	})
	command.MarkFlagsMutuallyExclusive("from", "last")
	command.MarkFlagsMutuallyExclusive("format", "json")
	return command
}

// resolveRange limits the requested range to the slots that the controller can hold, and says so.
func (f slotRangeFlags) resolveRange(command *cobra.Command, controller *client.Client) (first, last int64, err error) {
	if first, err = parseSlotFlag("--from", f.from); err != nil {
		return 0, 0, err
	}
	if last, err = parseSlotFlag("--to", f.to); err != nil {
		return 0, 0, err
	}
	if f.lastCount < 1 {
		return 0, 0, newUsageError(fmt.Errorf("--last=%d, expected at least 1", f.lastCount))
	}
	if f.to != "" && first > last {
		return 0, 0, newUsageError(fmt.Errorf("--from=%s is after --to=%s", f.from, f.to))
	}
	cluster, err := controller.GetCluster(command.Context())
	if err != nil {
		return 0, 0, err
	}
	if f.to == "" {
		last = max(first, cluster.Slot-1)
	}
	if f.from == "" {
		first = last - f.lastCount + 1
	}
	oldest := cluster.Slot - cluster.RetentionSlots
	if last < oldest || first > cluster.Slot {
		return 0, 0, fmt.Errorf("slots %d to %d are past retention or in the future: the controller holds slots %d to %d", first, last, oldest, cluster.Slot)
	}
	if first < oldest || last > cluster.Slot {
		first, last = max(first, oldest), min(last, cluster.Slot)
		command.PrintErrf("gridpact: exporting slots %d to %d; the others are past retention or in the future\n", first, last)
	}
	return first, last, nil
}

// parseSlotFlag returns 0 for empty text.
func parseSlotFlag(flag, text string) (int64, error) {
	if instant, err := time.Parse(time.RFC3339, text); err == nil {
		return max(instant.UnixMilli(), 0) / model.SlotDuration.Milliseconds(), nil
	}
	slot, err := strconv.ParseUint(text, 10, 63)
	if err != nil && text != "" {
		return 0, newUsageError(fmt.Errorf("%s=%q, expected a slot number or a time such as 2027-01-06T07:00:00Z", flag, text))
	}
	return int64(slot), nil
}
