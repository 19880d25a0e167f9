// Command gridpact runs, operates and tests a cluster of substation controllers.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/node/logqueue"
)

const (
	exitFailure = 1
	exitUsage   = 2
)

// version is set by the linker in release builds.
var version string

func listCommands() []*cobra.Command {
	return []*cobra.Command{
		newUpCommand(),
		newRunCommand(),
		newOutageCommand(),
		newInitCommand(),
		newCheckCommand(),
		newNodeCommand(),
		newKeyCommand(),
		newRewindCommand(),
		newProposeCommand(),
		newReleaseCommand(),
		newOrderCommand(),
		newBlockCommand(),
		newUnblockCommand(),
		newStatusCommand(),
		newWatchCommand(),
		newAuditCommand(),
		newSlotsCommand(),
		newRecordCommand(),
		newSimCommand(),
		newCampaignCommand(),
		newPlanCommand(),
		newBaselineCommand(),
		newSweepCommand(),
	}
}

// usageError marks bad usage or input, which exits with status 2.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

func newUsageError(err error) error { return usageError{err} }

// requireSubcommand is the RunE of a command that only groups others.
func requireSubcommand(command *cobra.Command, _ []string) error {
	var names []string
	for _, child := range command.Commands() {
		names = append(names, child.Name())
	}
	return newUsageError(fmt.Errorf("expected a subcommand: %s", strings.Join(names, ", ")))
}

func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "gridpact",
		Short:         "Agree on one load-shedding setpoint every 250 ms, and prove that every controller has it",
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(listCommands()...)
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

// executeCommand runs root and returns the exit status.
func executeCommand(ctx context.Context, root *cobra.Command) int {
	var started bool
	observeRunStart(root, &started)
	command, err := root.ExecuteContextC(ctx)
	if queue, isQueued := root.ErrOrStderr().(*logqueue.Writer); isQueued {
		defer queue.Flush()
	}
	if err == nil {
		return 0
	}
	root.PrintErrln("gridpact:", err)
	if !started {
		root.PrintErrf("Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	if errors.As(err, new(usageError)) {
		return exitUsage
	}
	return exitFailure
}

// main cancels the command's context at the first SIGINT or SIGTERM. A second signal ends the process.
func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	os.Exit(executeCommand(ctx, newRootCommand()))
}
