package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// NewProgressBar writes to standard error. Unless that is a terminal, it writes a line every 10 s.
func NewProgressBar(command *cobra.Command, slotCount int64) *progressbar.ProgressBar {
	output := command.ErrOrStderr()
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		output = &progressLog{output: output, nextLineAt: time.Now().Add(progressLogInterval)}
	}
	return progressbar.NewOptions64(slotCount, progressbar.OptionSetWriter(output), progressbar.OptionThrottle(200*time.Millisecond),
		progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString("slots"), progressbar.OptionClearOnFinish())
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
