package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/cli"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/migration"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const rewindProcedure = `After a majority's clocks ran ahead and were corrected, nobody votes until the stored horizon has passed.
A rewind ends that wait. It sets aside the future slots, deletes nothing, and keeps the output and the holds.
Clocks that are behind cause the same wait, and need no rewind: set them.

  1. Correct the clocks, and stop every controller.
  2. Once, on a host with a correct clock: gridpact rewind prepare --config FILE
  3. Copy the key file to every controller.
  4. On every controller: gridpact rewind apply --config FILE --id I --data-dir PATH
  5. Start the controllers.

A controller that was missed cannot interfere: the others reject its old key, and with the new key file it
does not start before step 4.`

func newRewindCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rewind", Short: "Resume voting after the clocks ran ahead and were corrected", Long: rewindProcedure, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, arguments []string) error {
			return fmt.Errorf("%w\n\n%s", cli.RequireSubcommand(command, arguments), rewindProcedure)
		},
	}
	command.AddCommand(newRewindPrepareCommand(), newRewindApplyCommand())
	return command
}

func newRewindPrepareCommand() *cobra.Command {
	command := &cobra.Command{Use: "prepare --config FILE", Short: "Step 2: write a fresh key, and the present as the start of the rewind, to the key file", Args: cobra.NoArgs}
	configPath := addClusterFileFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		clusterConfig, keys, err := loadClusterKeys(*configPath)
		if err != nil {
			return err
		}
		first := model.GetSlot(timeutil.GetUnixTime())
		if first.GetStart() < clock.EarliestSetTime {
			return fmt.Errorf("this host's clock reads %s; set it first, and note that controllers whose clocks are behind need no rewind", formatSlotStart(int64(first)))
		}
		if keys, err = keys.AddRewind(first); err != nil {
			return fmt.Errorf("%s: %w", clusterConfig.KeyFile, err)
		}
		if err := config.ReplaceKeys(clusterConfig.KeyFile, keys); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s: %s\nThe rewind sets aside the slots from %d (%s). If that is not the present, delete the key file's last rewind line, correct this host's clock, and prepare it again.\n"+
			"Copy the key file to every controller, and run `gridpact rewind apply` there.\n", clusterConfig.KeyFile, keys, first, formatSlotStart(int64(first)))
		return err
	}
	return command
}

func newRewindApplyCommand() *cobra.Command {
	command := &cobra.Command{Use: "apply --config FILE --id I --data-dir PATH", Short: "Step 4: rewind a stopped controller's data directory", Args: cobra.NoArgs}
	configPath := addClusterFileFlag(command)
	idFlag := command.Flags().Int("id", 0, "controller ID")
	dataDirectory := command.Flags().String("data-dir", "", "the controller's data directory")
	isTimeConfirmed := command.Flags().Bool("confirm-time", false, "rewind although the history shows no jump of the clocks; check the start of the rewind first")
	command.MarkFlagsOneRequired("data-dir")
	command.MarkFlagsRequiredTogether("id", "data-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		clusterConfig, keys, err := loadClusterKeys(*configPath)
		if err != nil {
			return err
		}
		id, err := parseControllerID(*idFlag, clusterConfig)
		if err != nil {
			return newUsageError(err)
		}
		if keys.GetRewindSlot() == 0 {
			return newUsageError(fmt.Errorf("key file %s names no rewind; copy the one that `gridpact rewind prepare` wrote", clusterConfig.KeyFile))
		}
		if err := checkDirectoryOwner(*dataDirectory); err != nil {
			return newUsageError(err)
		}
		identity := storage.Identity{ClusterID: clusterConfig.ClusterID, ControllerID: id, Committee: storage.NewCommittee(&clusterConfig.Cluster), RewindSlot: keys.GetRewindSlot()}
		fs := migration.NewFS(storage.OSFS{}, identity.Committee.Members)
		markAuditEntries := func(report *storage.RewindReport) error {
			if err := auditlog.RecordRewind(fs, *dataDirectory, report.FirstSlot); err != nil {
				return fmt.Errorf("mark the audit entries from slot %d: %w", report.FirstSlot, err)
			}
			return nil
		}
		report, err := storage.Rewind(fs, *dataDirectory, identity, keys.ListRewindSlots(), model.GetSlot(timeutil.GetUnixTime()), *isTimeConfirmed,
			markAuditEntries)
		switch {
		case errors.Is(err, storage.ErrLocked):
			return fmt.Errorf("%w; stop the controller first", err)
		case errors.Is(err, storage.ErrUnprovenRewind):
			return fmt.Errorf("%w; if that was the true time of `rewind prepare`, add --confirm-time; "+
				"otherwise its clock was behind: set the clocks, and delete the last rewind line of the key file on every controller", err)
		case err != nil:
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), formatRewindReport(report))
		return err
	}
	return command
}

// checkDirectoryOwner refuses another user, root included, whose private files the controller could not read.
func checkDirectoryOwner(path string) error {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return fmt.Errorf("--data-dir=%s: %w", path, err)
	}
	if user := uint32(os.Geteuid()); status.Uid != user {
		return fmt.Errorf("--data-dir=%s belongs to user %d, but this command runs as user %d; run it as the owner", path, status.Uid, user)
	}
	return nil
}

func formatRewindReport(report storage.RewindReport) string {
	if report.WasRewound {
		return "The directory is rewound already."
	}
	text := fmt.Sprintf("Set aside %d slots and %d votes from slot %d (%s) in %s.",
		report.RecordCount, report.VoteCount, report.FirstSlot, formatSlotStart(int64(report.FirstSlot)), report.ArchivePath)
	if report.PreviousHorizon > report.FirstSlot {
		text += fmt.Sprintf("\nThe horizon was %s.", formatSlotStart(int64(report.PreviousHorizon)))
	}
	if report.Output.Present {
		text += fmt.Sprintf("\nKept the output of %d kW and its holds. Any orders of load groups are kept besides.", report.Output.Kilowatts)
	}
	if report.Corruption != nil {
		text += fmt.Sprintf("\nVotes may be missing; check the disk: %v", report.Corruption)
	}
	return text
}
