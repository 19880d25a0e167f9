package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

// scenarioFlags are the flags of a command that runs a scenario file.
type scenarioFlags struct {
	outputDirectory string
	seed            int64
	slotCount       int
}

func (f *scenarioFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.outputDirectory, "out", "", "`directory` for the history and the results")
	command.Flags().Int64Var(&f.seed, "seed", 0, "replace the scenario's seed")
	command.Flags().IntVar(&f.slotCount, "slots", 0, "replace the scenario's number of measured slots")
	cobra.CheckErr(command.MarkFlagRequired("out"))
}

// loadScenario applies the flags and creates the output directory. Its errors are usage errors.
func (f *scenarioFlags) loadScenario(command *cobra.Command, path string) (*scenario.Scenario, error) {
	source, err := scenario.Load(path)
	if err != nil {
		return nil, newUsageError(err)
	}
	if command.Flags().Changed("seed") {
		source.Seed = f.seed
	}
	if command.Flags().Changed("slots") {
		source.Slots = f.slotCount
	}
	if err := source.Validate(); err != nil {
		return nil, newUsageError(fmt.Errorf("--slots: %w", err))
	}
	if err := os.MkdirAll(f.outputDirectory, 0o750); err != nil {
		return nil, newUsageError(fmt.Errorf("--out: %w", err))
	}
	return source, nil
}

// newProgressBar writes to standard error. Unless that is a terminal, it writes a line every 10 s.
func newProgressBar(command *cobra.Command, total int64, unit string) *progressbar.ProgressBar {
	output := command.ErrOrStderr()
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		output = &progressLog{output: output, nextLineAt: time.Now().Add(progressLogInterval)}
	}
	return progressbar.NewOptions64(total, progressbar.OptionSetWriter(output), progressbar.OptionThrottle(200*time.Millisecond),
		progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString(unit), progressbar.OptionClearOnFinish())
}

const progressLogInterval = 10 * time.Second

// progressLog turns the redraws of a progress bar into occasional lines.
type progressLog struct {
	output     io.Writer
	nextLineAt time.Time
}

func (l *progressLog) Write(text []byte) (int, error) {
	line := bytes.TrimSpace(text)
	if len(line) == 0 || time.Now().Before(l.nextLineAt) {
		return len(text), nil
	}
	l.nextLineAt = time.Now().Add(progressLogInterval)
	_, err := fmt.Fprintf(l.output, "%s\n", line)
	return len(text), err
}
