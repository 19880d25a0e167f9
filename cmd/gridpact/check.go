package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/inputfile"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/migration/labhistory"
)

type checkOptions struct {
	outputDirectory  string
	clockTolerance   time.Duration
	printsJSON, dump bool
}

func newCheckCommand() *cobra.Command {
	var options checkOptions
	command := &cobra.Command{
		Use:   "check DIR...",
		Short: "Check a recorded history against every promise",
		Long: "Check the history in a result directory against every promise, and exit with status 1 if one is broken.\n" +
			"Several directories are merged as the hosts of one run.",
		Example: "  gridpact check results\n  gridpact check host-a host-b --clock-tolerance 2ms --out merged\n  gridpact check results --dump | grep '\"kind\":\"fenced\"'",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			if len(directories) > 1 && !command.Flags().Changed("clock-tolerance") {
				return newUsageError(errors.New("several directories need --clock-tolerance, the largest difference between two hosts' clocks (such as 2ms)"))
			}
			return checkHistories(command.Context(), command.OutOrStdout(), directories, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.outputDirectory, "out", "", "write the merged history and its results to this `directory`")
	flags.DurationVar(&options.clockTolerance, "clock-tolerance", 0, "largest difference between two hosts' clocks")
	flags.BoolVar(&options.printsJSON, "json", false, "print the summary as JSON")
	flags.BoolVar(&options.dump, "dump", false, "print the records as JSON lines, and check nothing")
	command.MarkFlagsMutuallyExclusive("dump", "json")
	command.MarkFlagsMutuallyExclusive("dump", "out")
	return command
}

func checkHistories(ctx context.Context, output io.Writer, directories []string, options checkOptions) error {
	// Closing the files on return or interruption also ends a read in progress.
	ctx, closeFiles := context.WithCancel(ctx)
	defer closeFiles()
	source, err := openHistories(ctx, directories, options)
	if err != nil {
		return newUsageError(err)
	}
	var summary *report.Summary
	if options.dump {
		err = dumpHistory(output, source)
	} else {
		summary, err = report.ReplayHistory(source, options.outputDirectory)
	}
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, history.ErrTruncated):
		return newUsageError(fmt.Errorf("%w; if its host was lost during a run, 'gridpact outage' completes it", err))
	case errors.Is(err, history.ErrCorrupt) || errors.Is(err, history.ErrUnrelated):
		return newUsageError(err)
	case err != nil || options.dump:
		return err
	}
	writeSummary := summary.WriteText
	if options.printsJSON {
		writeSummary = summary.WriteJSON
	}
	return cmp.Or(writeSummary(output), getViolationError(summary))
}

// openHistories closes the files when ctx ends.
func openHistories(ctx context.Context, directories []string, options checkOptions) (*history.Merger, error) {
	if options.clockTolerance < 0 {
		return nil, fmt.Errorf("--clock-tolerance=%v, expected at least 0", options.clockTolerance)
	}
	var readers []*history.Reader
	for _, directory := range directories {
		file, err := inputfile.Open(filepath.Join(directory, history.FileName))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = file.Close() })
		reader, err := labhistory.NewReader(file, file.Name())
		if err != nil {
			return nil, err
		}
		readers = append(readers, reader)
	}
	if path := filepath.Join(options.outputDirectory, history.FileName); options.outputDirectory != "" {
		if _, err := os.Stat(path); err == nil {
			return nil, fmt.Errorf("--out: %s exists, expected a directory without a history", path)
		}
	}
	return history.NewMerger(readers, options.clockTolerance)
}

func dumpHistory(output io.Writer, source *history.Merger) error {
	buffered := bufio.NewWriter(output)
	err := source.VisitRecords(func(record *history.Record) error {
		line, err := record.EncodeJSON()
		if err == nil {
			_, err = buffered.Write(append(line, '\n'))
		}
		return err
	})
	return errors.Join(err, buffered.Flush())
}
