package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "Print the requests that a controller received and all decided commands, with their sources",
		Args:  cobra.NoArgs,
	}
	count := command.Flags().Int("last", 100, "number of entries")
	commandsOnly := command.Flags().Bool("commands", false, "omit proposals, withdrawals and the feeders' states")
	return configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		if *count < 1 {
			return newUsageError(fmt.Errorf("--last=%d, expected at least 1", *count))
		}
		entries, err := readAuditEntries(command, controller, client.AuditQuery{Count: *count, CommandsOnly: *commandsOnly})
		if err != nil {
			return err
		}
		var lines []string
		for _, entry := range entries {
			lines = append(lines, formatAuditEntry(entry))
		}
		return printReply(command, printsJSON, entries, cmp.Or(strings.Join(lines, "\n"), "The audit log has no such entries."))
	})
}

// auditSource is a client.Client or a record.Directory.
type auditSource interface {
	ListAuditEntries(ctx context.Context, query client.AuditQuery) (client.AuditPage, error)
}

// visitAuditEntries passes entries to visit from the newest to the oldest, in pages of query.Count, until it returns false.
func visitAuditEntries(ctx context.Context, source auditSource, query client.AuditQuery, visit func(client.AuditEntry) bool) (isDamaged bool, err error) {
	for {
		page, err := source.ListAuditEntries(ctx, query)
		isDamaged = isDamaged || page.DamagedLineCount > 0
		for _, entry := range slices.Backward(page.Entries) {
			if !visit(entry) {
				return isDamaged, err
			}
		}
		if err != nil || len(page.Entries) < query.Count {
			return isDamaged, err
		}
		query.Before = page.Entries[0].Sequence
	}
}

// readAuditEntries takes a query with any count.
func readAuditEntries(command *cobra.Command, controller *client.Client, query client.AuditQuery) ([]client.AuditEntry, error) {
	entries, entryCount := []client.AuditEntry{}, query.Count
	query.Count = min(entryCount, client.MaxAuditEntries)
	isDamaged, err := visitAuditEntries(command.Context(), controller, query, func(entry client.AuditEntry) bool {
		entries = append(entries, entry)
		return len(entries) < entryCount
	})
	if err != nil {
		return nil, err
	}
	if isDamaged {
		command.PrintErrln("gridpact: warning: the audit log has damaged lines, so entries can be missing")
	}
	slices.Reverse(entries)
	return entries, nil
}

// formatAuditAction returns the action with its arguments.
func formatAuditAction(entry client.AuditEntry) string {
	text := string(entry.Action)
	if entry.Controller != nil {
		text += " " + formatSite(*entry.Controller)
	}
	if entry.Feeder != "" {
		text += " " + escapeForTerminal(entry.Feeder)
	}
	if entry.Epoch != 0 {
		text += fmt.Sprint(" epoch ", entry.Epoch)
	}
	if entry.SetpointKilowatts != nil {
		text += fmt.Sprintf(" %d kW", *entry.SetpointKilowatts)
	}
	text += formatGroupTerms(&entry)
	if entry.HoldsUntilLowered {
		text += " until lowered"
	} else if entry.SlotCount != 0 {
		text += fmt.Sprintf(" for %v", time.Duration(entry.SlotCount)*model.SlotDuration)
	}
	return text
}

func formatAuditEntry(entry client.AuditEntry) string {
	timeText := entry.Time.Format(millisecondTimeLayout)
	if entry.IsRewound {
		timeText += " (wrong clock, rewound)"
	}
	if entry.Action.IsFeederState() {
		return escapeForTerminal(fmt.Sprintf("%d %s %s %q, %d kW",
			entry.Sequence, timeText, entry.Action, entry.Feeder, entry.LoadKilowatts))
	}
	if entry.Action == client.AuditGroupLevels {
		return fmt.Sprintf("%d %s %s, slot %d", entry.Sequence, timeText, formatAuditAction(entry), entry.Slot)
	}
	text := fmt.Sprintf("%d %s %s:%s %s: %s", entry.Sequence, timeText, entry.Interface, entry.Source, formatAuditAction(entry), entry.Outcome)
	if entry.Slot != 0 {
		text += fmt.Sprintf(", slot %d", entry.Slot)
	}
	if entry.Origin != nil {
		text += ", received by " + formatSite(*entry.Origin)
	}
	if entry.SupersededCount != 0 {
		text += fmt.Sprintf(", replacing %d earlier requests for that slot", entry.SupersededCount)
	}
	if entry.Error != "" {
		text += ": " + entry.Error
	}
	return escapeForTerminal(text)
}
