package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/record"
)

// maxImplicitSlotCount is a year of slots. A longer export needs an explicit --to.
const maxImplicitSlotCount = 366 * 24 * 3600 * 4

// slotRangeFlags holds the text of --from and --to, and the value of --last.
type slotRangeFlags struct {
	from, to  string
	lastCount int64
}

// slotBounds holds the slots that a controller can hold, and the default of --to.
type slotBounds struct{ oldest, defaultLast, newest int64 }

func newSlotsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "slots",
		Short:   "Export the record of a running or stopped controller as a table, CSV or JSON",
		Example: "  gridpact slots --last 40\n  gridpact slots --from 2027-01-06T07:00:00Z --to 2027-01-06T08:00:00Z --format csv > record.csv\n  gridpact slots --data-dir /var/lib/gridpact --from 07:00:00",
		Args:    cobra.NoArgs,
	}
	var rangeFlags slotRangeFlags
	command.Flags().StringVar(&rangeFlags.from, "from", "", "first slot, as a number, an RFC 3339 time or the last local time such as 07:00:00")
	command.Flags().StringVar(&rangeFlags.to, "to", "", "last slot, likewise (default: the slot that ended last, or the last one stored in --data-dir)")
	command.Flags().Int64Var(&rangeFlags.lastCount, "last", 20, "number of slots that end with --to")
	format := command.Flags().String("format", "table", "table, csv or json")
	dataDirectory := command.Flags().String("data-dir", "", "read the data directory of a stopped controller instead of an API")
	configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		if printsJSON {
			*format = "json"
		}
		writeSlots, found := slotWritersByFormat[*format]
		if !found {
			return newUsageError(fmt.Errorf("--format=%q, expected table, csv or json", *format))
		}
		first, last, err := rangeFlags.parseRange()
		if err != nil {
			return err
		}
		exportSlots := func(source client.HistorySource, bounds slotBounds) error {
			first, last, err := rangeFlags.resolveRange(command, first, last, bounds)
			if err != nil {
				return err
			}
			return writeSlots(command.OutOrStdout(), iterateExportedSlots(command, source, first, last))
		}
		if *dataDirectory != "" {
			return exportDirectory(*dataDirectory, exportSlots)
		}
		cluster, err := controller.GetCluster(command.Context())
		if err != nil {
			return err
		}
		return exportSlots(controller, slotBounds{oldest: cluster.Slot - cluster.RetentionSlots, defaultLast: cluster.Slot - 1, newest: cluster.Slot})
	})
	command.MarkFlagsMutuallyExclusive("data-dir", "address", "config")
	command.MarkFlagsMutuallyExclusive("from", "last")
	command.MarkFlagsMutuallyExclusive("format", "json")
	return command
}

// iterateExportedSlots is client.IterateSlots, and says how many slots that has skipped. It fails if all were.
func iterateExportedSlots(command *cobra.Command, source client.HistorySource, first, last int64) slotSequence {
	return func(yield func(client.Slot, error) bool) {
		var slotCount int64
		for slot, err := range client.IterateSlots(command.Context(), source, first, last) {
			if slotCount++; !yield(slot, err) || err != nil {
				return
			}
		}
		if slotCount == 0 {
			yield(client.Slot{}, newPastRetentionError(first, last))
		} else if slotCount <= last-first {
			command.PrintErrf("gridpact: %d of the slots %d to %d are past retention, and were not exported\n", last-first+1-slotCount, first, last)
		}
	}
}

func newPastRetentionError(first, last int64) error {
	return fmt.Errorf("slots %d to %d are past retention, or were deleted under a shorter one", first, last)
}

func exportDirectory(path string, exportSlots func(client.HistorySource, slotBounds) error) error {
	directory, err := record.OpenDirectory(path, nil)
	if err != nil {
		return newUsageError(err)
	}
	defer directory.Close()
	oldest, newest, found := directory.GetSlotRange()
	if !found {
		return errors.Join(fmt.Errorf("data directory %s holds no slot", path), directory.CheckCorruption())
	}
	// The journal can continue past the last decision.
	bounds := slotBounds{oldest: int64(oldest), defaultLast: int64(newest), newest: max(int64(newest), getSlotNumber(time.Now()))}
	return errors.Join(exportSlots(directory, bounds), directory.CheckCorruption())
}

// parseRange returns 0 for a flag that is not set.
func (f slotRangeFlags) parseRange() (first, last int64, err error) {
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
	return first, last, nil
}

// resolveRange applies the defaults, and limits the range to bounds, and says so.
func (f slotRangeFlags) resolveRange(command *cobra.Command, first, last int64, bounds slotBounds) (int64, int64, error) {
	if f.to == "" {
		last = max(first, bounds.defaultLast)
	}
	if f.from == "" {
		first = last - f.lastCount + 1
	}
	if last < bounds.oldest || first > bounds.newest {
		return 0, 0, fmt.Errorf("slots %d to %d are past retention or in the future: the controller holds slots %d to %d", first, last, bounds.oldest, bounds.newest)
	}
	if first < bounds.oldest || last > bounds.newest {
		first, last = max(first, bounds.oldest), min(last, bounds.newest)
		command.PrintErrf("gridpact: exporting slots %d to %d; the others are past retention or in the future\n", first, last)
	}
	if f.from != "" && f.to == "" && last-first > maxImplicitSlotCount {
		return 0, 0, newUsageError(fmt.Errorf("the slots run from %s to %s, which is over a year and can come from a wrong clock; set --to", formatSlotStart(first), formatSlotStart(last)))
	}
	return first, last, nil
}
