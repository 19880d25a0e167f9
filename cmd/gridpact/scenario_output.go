package main

import (
	"fmt"
	"io"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/cli"
	"github.com/mistral-grid/gridpact/internal/lab/report"
)

// scenarioOutput is the terminal output of run and sim.
type scenarioOutput struct {
	printsSlots bool
	progress    *progressbar.ProgressBar
}

func (o *scenarioOutput) registerFlags(command *cobra.Command) {
	command.Flags().BoolVar(&o.printsSlots, "print-slots", false, "print a line for each measured slot")
}

// startProgress returns the handler of each measured slot. It ignores write errors, so that the run continues.
func (o *scenarioOutput) startProgress(command *cobra.Command, output io.Writer, slotCount int) func(report.SlotResult) {
	o.progress = cli.NewProgressBar(command, int64(slotCount))
	return func(result report.SlotResult) {
		if o.printsSlots {
			_, _ = fmt.Fprintln(output, result.String())
		} else {
			_ = o.progress.Add(1)
		}
	}
}

func (o *scenarioOutput) clearProgress() { _ = o.progress.Clear() }

// getViolationError returns nil if summary has no violation.
func getViolationError(summary *report.Summary) error {
	if summary.ViolationCount == 0 {
		return nil
	}
	return fmt.Errorf("seed=%d: %d violations", summary.Seed, summary.ViolationCount)
}
