package main

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/cli"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/record"
	"github.com/mistral-grid/gridpact/internal/storage"
)

const dataDirectoryUsage = "read this data directory, which also has the oldest epochs, instead of calling a controller"

func newConfigCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "config", Short: "Show or change the configuration of a running cluster", Args: cobra.NoArgs, RunE: cli.RequireSubcommand,
		Example: "  gridpact config show > edited.yaml\n  gridpact config apply edited.yaml --dry-run\n  gridpact config apply edited.yaml",
	}
	command.AddCommand(newConfigShowCommand(), newConfigApplyCommand(), newConfigLogCommand(), newConfigOfflineCommand(), newConfigMassLossCommand())
	return command
}

func newConfigShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "show", Short: "Print the configuration in force as a cluster file", Args: cobra.NoArgs,
		Long: "Print the configuration in force as a cluster file, which can be edited, applied, and given to a new site.",
	}
	epoch := command.Flags().Uint32("epoch", 0, "print this earlier epoch")
	dataDirectory := command.Flags().String("data-dir", "", dataDirectoryUsage)
	configureClientCommand(command, func(controller *client.Client, printsJSON bool) (err error) {
		var shown client.Configuration
		var stored *backend.Configuration
		if !command.Flags().Changed("data-dir") {
			shown, err = controller.GetConfiguration(command.Context(), int64(*epoch))
		} else if stored, err = readStoredConfiguration(*dataDirectory); err == nil {
			shown, err = record.NewConfiguration(stored, *epoch, config.HostSettings{})
		}
		if err != nil {
			return err
		}
		return printReply(command, printsJSON, shown, strings.TrimSuffix(shown.ClusterFile, "\n"))
	})
	command.MarkFlagsMutuallyExclusive("data-dir", "address", "config")
	return command
}

func readStoredConfiguration(dataDirectory string) (*backend.Configuration, error) {
	stored, err := record.ReadStoredConfiguration(dataDirectory, 0, storage.AllEpochs)
	if err == nil && stored == nil {
		err = errors.New("--data-dir=" + dataDirectory + " holds no configuration, expected the directory of a controller that has seen a decision")
	}
	if err != nil {
		return nil, newUsageError(err)
	}
	return stored, nil
}

func newConfigLogCommand() *cobra.Command {
	command := &cobra.Command{Use: "log", Short: "List the changes of the configuration, and who made them", Args: cobra.NoArgs}
	after := command.Flags().Uint32("after", 0, "list only the epochs after this one")
	dataDirectory := command.Flags().String("data-dir", "", dataDirectoryUsage)
	configureClientCommand(command, func(controller *client.Client, printsJSON bool) (err error) {
		var epochs []client.Epoch
		var stored *backend.Configuration
		if !command.Flags().Changed("data-dir") {
			epochs, err = controller.ListEpochs(command.Context(), int64(*after))
		} else if stored, err = readStoredConfiguration(*dataDirectory); err == nil {
			epochs = record.ListEpochs(stored, *after, math.MaxInt64).Epochs
		}
		if err != nil {
			return err
		}
		var entries []string
		for _, epoch := range epochs {
			entries = append(entries, strings.Join(append([]string{describeEpoch(epoch)}, formatChanges(epoch.Changes)...), "\n"))
		}
		return printReply(command, printsJSON, client.EpochList{Epochs: epochs}, strings.Join(entries, "\n"))
	})
	command.MarkFlagsMutuallyExclusive("data-dir", "address", "config")
	return command
}

func describeEpoch(epoch client.Epoch) string {
	if epoch.Origin == nil {
		return fmt.Sprint("epoch ", epoch.Number, ": the initial cluster file")
	}
	author := epoch.Author
	if epoch.Source != "" {
		author += " (" + epoch.Source + ")"
	}
	return fmt.Sprintf("epoch %d: from slot %d (%s), by %s at controller %s", epoch.Number, epoch.StartSlot, formatOptionalTime(epoch.StartTime), escapeForTerminal(author), formatSite(*epoch.Origin))
}

// formatChanges returns indented lines. The acceptors that leave share one, and so do those that join.
func formatChanges(changes []client.ConfigurationChange) (lines []string) {
	var leaving, joining []string
	for _, change := range changes {
		switch {
		case change.Key != config.CommitteeKey:
			lines = append(lines, change.String())
		case change.New == "":
			leaving = append(leaving, change.Old+" ("+change.Site+")")
		default:
			joining = append(joining, change.New+" ("+change.Site+")")
		}
	}
	for _, change := range []client.ConfigurationChange{{Old: strings.Join(leaving, ", ")}, {New: strings.Join(joining, ", ")}} {
		if change.Key = config.CommitteeKey; change.Old != change.New {
			lines = append(lines, change.String())
		}
	}
	for index, line := range lines {
		lines[index] = "  " + escapeForTerminal(line)
	}
	return lines
}
