package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/cli"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/inputfile"
	"github.com/mistral-grid/gridpact/internal/migration"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/record"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const offlineProcedure = `A cluster that cannot decide, as after a change of all addresses, cannot take config apply.
An offline change writes the next epoch to its disks. It keeps the members, the committee and max_faults.

  1. Stop every controller.
  2. Find the highest epoch among the acceptors, and edit it: gridpact config show --data-dir PATH
  3. Once, on that acceptor: gridpact config offline prepare FILE --data-dir PATH --out RECORD
  4. On every controller, the acceptors first: gridpact config offline install RECORD --data-dir PATH
  5. Start the controllers. One that was missed fetches the epoch if it can reach the others.`

func newConfigOfflineCommand() *cobra.Command {
	command := &cobra.Command{Use: "offline", Short: "Change the configuration of a cluster that cannot decide", Long: offlineProcedure, Args: cobra.NoArgs, RunE: cli.RequireSubcommand}
	command.AddCommand(newOfflinePrepareCommand(), newOfflineInstallCommand())
	return command
}

func newOfflinePrepareCommand() *cobra.Command {
	command := &cobra.Command{Use: "prepare FILE --data-dir PATH --out RECORD", Short: "Step 3: write an edited cluster file as the record of the next epoch", Args: cobra.ExactArgs(1)}
	dataDirectory := command.Flags().String("data-dir", "", "data directory with the highest epoch")
	recordPath := command.Flags().String("out", "", "file to write")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("data-dir"), command.MarkFlagRequired("out")))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		stored, err := readStoredConfiguration(*dataDirectory)
		if err != nil {
			return err
		}
		edited, err := config.LoadEdited(arguments[0])
		if err != nil {
			return newUsageError(err)
		}
		var earlierPolicies []model.Policy
		for _, epoch := range stored.Epochs {
			earlierPolicies = append(earlierPolicies, epoch.Cluster.Policy)
		}
		next, changes, err := config.BuildOfflineSuccessor(stored.Record, edited, earlierPolicies...)
		if err != nil {
			return newUsageError(fmt.Errorf("%s: %w", arguments[0], err))
		}
		next.Author = record.FormatAuthor("offline", describeSource(arguments[0]))
		currentSlot := model.GetSlot(timeutil.GetUnixTime())
		item := catalog.NewItem(next).BuildCommitted(max(stored.Record.StartSlot, currentSlot) + 1)
		fs := migration.NewReadOnlyFS(storage.OSFS{IsReadOnly: true})
		if err := explainLock(storage.CheckInstallation(fs, *dataDirectory, stored.Content.ClusterID, item, currentSlot)); err != nil {
			return err
		}
		if err := os.WriteFile(*recordPath, item.Record, 0o644); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Changes to epoch %d:\n%s\nWrote epoch %d, hash %016x. Copy %s to every controller, and run `gridpact config offline install` there.\n",
			stored.Record.Epoch, strings.Join(formatChanges(changes), "\n"), item.Epoch, item.Hash, *recordPath)
		return err
	}
	return command
}

func explainLock(err error) error {
	if errors.Is(err, storage.ErrLocked) {
		return fmt.Errorf("%w; stop every controller first", err)
	}
	return err
}

func readOfflineRecord(path string) (item *catalog.Item, clusterID string, err error) {
	item = &catalog.Item{}
	if item.Record, err = inputfile.Read(path, model.MaxConfigurationBytes); err != nil {
		return nil, "", err
	}
	var content *config.Config
	if item.Configuration, err = catalog.ParseRecord(item.Record); err == nil {
		content, err = config.Decode(item.Configuration)
	}
	if err != nil {
		return nil, "", fmt.Errorf("%s: expected the output of `gridpact config offline prepare`: %w", path, err)
	}
	return item, content.ClusterID, content.Validate()
}

func newOfflineInstallCommand() *cobra.Command {
	command := &cobra.Command{Use: "install RECORD --data-dir PATH", Short: "Step 4: store the record in a stopped controller's data directory", Args: cobra.ExactArgs(1)}
	dataDirectory := command.Flags().String("data-dir", "", "the controller's data directory")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		item, clusterID, err := readOfflineRecord(arguments[0])
		if err := errors.Join(err, checkDirectoryOwner(*dataDirectory)); err != nil {
			return newUsageError(err)
		}
		fs := migration.NewFS(storage.OSFS{}, nil)
		if err := explainLock(storage.InstallConfiguration(fs, *dataDirectory, clusterID, item, model.GetSlot(timeutil.GetUnixTime()))); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Installed epoch %d, hash %016x.\n", item.Epoch, item.Hash)
		return err
	}
	return command
}
