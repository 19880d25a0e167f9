package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/record"
)

// maxRequestsPerSite bounds the memory of a report in which every site changes its proposal in every slot. Commands are never omitted.
const maxRequestsPerSite = 1000

var auditColumns = []string{"time", "sequence", "interface", "source", "action", "outcome", "setpoint_kw", "slot", "description"}

// siteCommand is an operator's command that a site received.
type siteCommand struct {
	Site client.Site `json:"site"`
	client.AuditEntry
}

// gatherAudit adds the site's requests in the range to the report and, unless outputDirectory is empty, writes their entries.
func (r *rangeReport) gatherAudit(ctx context.Context, source auditSource, site client.Site, outputDirectory string) error {
	var entries []client.AuditEntry
	query := client.AuditQuery{Count: client.MaxAuditEntries, FirstSlot: r.FirstSlot, LastSlot: r.LastSlot}
	isDamaged, err := visitAuditEntries(ctx, source, query, func(entry client.AuditEntry) bool {
		entries = append(entries, entry)
		return true
	})
	if isDamaged {
		err = errors.Join(err, errors.New("the audit log has damaged lines, so entries can be missing"))
	}
	slices.Reverse(entries)
	r.mutex.Lock()
	var received, feederStates []client.AuditEntry
	for _, entry := range entries {
		if entry.Action.IsFeederState() {
			feederStates = append(feederStates, entry)
		} else if entry.IsRewound || entry.Action == client.AuditGroupLevels {
			continue // It is no request that has arrived in the range.
		} else if entry.Origin != nil {
			r.copies.AddEntry(entry)
		} else if received = append(received, entry); record.IsCommand(&entry) {
			r.Commands = append(r.Commands, siteCommand{site, entry})
		}
	}
	for index, request := range record.ListRequests(site, received) {
		if index < maxRequestsPerSite || record.IsCommand(&request.AuditEntry) {
			r.Requests = append(r.Requests, request)
		} else {
			r.OmittedRequestCount++
		}
	}
	r.mutex.Unlock()
	if outputDirectory != "" && len(entries) > 0 {
		err = errors.Join(err, writeAuditFile(outputDirectory, site.ID, entries))
	}
	return errors.Join(err, r.gatherFeeders(ctx, source, site, feederStates))
}

// addCopiedCommands adds the commands that only other sites than their origins have logged.
func (r *rangeReport) addCopiedCommands() {
	for _, entry := range r.copies.CompleteRequests(r.Requests) {
		r.Commands = append(r.Commands, siteCommand{*entry.Origin, entry})
		r.Requests = append(r.Requests, record.ListRequests(*entry.Origin, []client.AuditEntry{entry})...)
	}
}

func writeAuditFile(directory string, id int, entries []client.AuditEntry) error {
	file, err := createCSVFile(directory, fmt.Sprintf("site-%d-audit.csv", id), auditColumns)
	if err != nil {
		return err
	}
	formatter := slotFormatter{escapeText: escapeForSpreadsheet}
	for _, entry := range entries {
		slot := ""
		if entry.Slot != 0 {
			slot = formatInteger(entry.Slot)
		}
		file.writeRow([]string{
			formatOptionalTime(&entry.Time), formatInteger(entry.Sequence), formatter.formatText(entry.Interface), formatter.formatText(entry.Source),
			formatter.formatText(string(entry.Action)), formatter.formatText(string(entry.Outcome)), formatOptionalInteger(entry.SetpointKilowatts), slot,
			escapeForSpreadsheet(formatAuditEntry(entry)),
		})
	}
	return file.closeFile()
}
