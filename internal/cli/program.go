// Package cli holds what the command-line programs share: exit statuses, flags and progress output.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/node/logqueue"
)

// Exit statuses other than 0.
const (
	ExitFailure = 1
	ExitUsage   = 2
)

// UsageError marks bad usage or input, which exits with ExitUsage.
type UsageError struct{ Cause error }

func (e UsageError) Error() string { return e.Cause.Error() }

func (e UsageError) Unwrap() error { return e.Cause }

// RequireSubcommand is the RunE of a command that only groups others.
func RequireSubcommand(command *cobra.Command, _ []string) error {
	var names []string
	for _, child := range command.Commands() {
		names = append(names, child.Name())
	}
	return UsageError{fmt.Errorf("expected a subcommand: %s", strings.Join(names, ", "))}
}

// NewRootCommand returns the command of the program name.
func NewRootCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	root := &cobra.Command{Use: name, Short: summary, SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(subcommands...)
	wrapNumberFlags(root)
	return root
}

// observeRunStart sets *started when the RunE of command or of a descendant is
// called. An error before that comes from flag or argument validation.
func observeRunStart(command *cobra.Command, started *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*started = true
			return run(command, arguments)
		}
	}
	for _, child := range command.Commands() {
		observeRunStart(child, started)
	}
}

// ExecuteCommand runs root and returns the exit status.
func ExecuteCommand(ctx context.Context, root *cobra.Command) int {
	var started bool
	observeRunStart(root, &started)
	command, err := root.ExecuteContextC(ctx)
	if queue, isQueued := root.ErrOrStderr().(*logqueue.Writer); isQueued {
		defer queue.Flush()
	}
	if err == nil {
		return 0
	}
	root.PrintErrln(root.Name()+":", err)
	if !started {
		root.PrintErrf("Run '%s --help' for usage.\n", command.CommandPath())
		return ExitUsage
	}
	if errors.As(err, new(UsageError)) {
		return ExitUsage
	}
	return ExitFailure
}

// RunProgram runs root and exits. The first SIGINT or SIGTERM cancels the command's context, and a second one ends the process.
func RunProgram(root *cobra.Command) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	os.Exit(ExecuteCommand(ctx, root))
}
