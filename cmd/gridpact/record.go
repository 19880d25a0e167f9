package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// maxRecordSlots bounds the memory of the slot summaries: 7 days.
const maxRecordSlots = int64(7 * 24 * time.Hour / model.SlotDuration)

func newRecordCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "record (--at TIME | --from TIME [--to TIME] [--out DIR]) [DATA_DIRECTORY...]",
		Short: "Report an event: who asked for what, what each site took, and why a slot was late",
		Long: "Gather the record of the controllers of --config, of each --address, and of the data directories of stopped controllers.\n" +
			"A directory replaces the API of its controller. TIME is a slot number, an RFC 3339 time, or the last local time such as 16:52:33.\n" +
			"If a controller cannot be read, the others are still reported, and the exit status is 1.",
		Example: "  gridpact record --config cluster.yaml --at 16:52:33\n  gridpact record --config cluster.yaml --from 16:50:00 --to 17:00:00 --out incident",
	}
	var flags recordSourceFlags
	flags.addFlags(command)
	set := command.Flags()
	at := set.String("at", "", "show each site's output at TIME, and explain that slot")
	from := set.String("from", "", "first slot of a range of at most 7 days to report on")
	to := set.String("to", "", "last slot of the range (default: the slot that ended last)")
	outputDirectory := set.String("out", "", "new or empty directory for the range's CSV files")
	command.MarkFlagsOneRequired("at", "from")
	for _, name := range []string{"from", "to", "out"} {
		command.MarkFlagsMutuallyExclusive("at", name)
	}
	command.RunE = func(command *cobra.Command, directories []string) error {
		var first, last int64
		var report func(*recordSources) error
		if command.Flags().Changed("at") {
			instant, err := parseSlotTime("--at", *at)
			if err != nil {
				return err
			}
			first, last = getSlotNumber(instant), getSlotNumber(instant)
			report = func(sources *recordSources) error { return reportInstant(command, sources, instant, flags.printsJSON) }
		} else {
			var err error
			if first, last, err = parseRecordRange(*from, *to); err != nil {
				return err
			}
			report = func(sources *recordSources) error {
				return reportRange(command, sources, first, last, *outputDirectory, flags.printsJSON)
			}
		}
		sources, err := flags.openSources(command.Context(), directories, first, last)
		if err != nil {
			return newUsageError(err)
		}
		defer sources.closeSources()
		if err := report(sources); err != nil {
			return err
		}
		return sources.reportFailures(command)
	}
	return command
}

func parseRecordRange(from, to string) (first, last int64, err error) {
	if first, err = parseSlotFlag("--from", from); err != nil {
		return 0, 0, err
	}
	last = int64(model.GetSlot(timeutil.GetUnixTime())) - 1
	if to != "" {
		if last, err = parseSlotFlag("--to", to); err != nil {
			return 0, 0, err
		}
	}
	if first > last || last-first >= maxRecordSlots {
		return 0, 0, newUsageError(fmt.Errorf("--from=%s and --to=%s span %d slots, expected 1 to %d", from, to, last-first+1, maxRecordSlots))
	}
	return first, last, nil
}
