package record

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func listLoggedEntries(t *testing.T, write func(*auditlog.Log)) []client.AuditEntry {
	log, err := auditlog.Open(storage.OSFS{}, t.TempDir(), slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	write(log)
	page, err := log.ListEntries(client.AuditQuery{Count: client.MaxAuditEntries})
	testutil.RequireNoError(t, err)
	return page.Entries
}

func TestCopiesReplaceWhatTheOriginHasNotLogged(t *testing.T) {
	const origin = 4
	order := model.Command{Kind: model.CommandOrder, Kilowatts: 70_000, Source: model.Source{Name: "alice"}}
	entries := listLoggedEntries(t, func(log *auditlog.Log) {
		for slot := riseSlot; slot < riseSlot+3; slot++ {
			applied := model.AppliedCommand{Command: order, Origin: origin, AppliedSlot: riseSlot}
			log.RecordCopy(slot.GetStart(), applied, func(id model.NodeID) string { return fmt.Sprint("Site", id) })
		}
	})
	testutil.RequireEqual(t, "entry count", len(entries), 1)
	testutil.RequireEqual(t, "user and origin", []string{entries[0].Source, entries[0].Origin.Name}, []string{"alice", "Site4"})
	copies, submittedAt := CommandCopies{}, (riseSlot - 2).GetStart()
	copies.AddEntry(entries[0])
	testutil.RequireEqual(t, "missing commands after a lost disk", copies.CompleteRequests(nil), entries)

	for name, outcomes := range map[string][]error{"crash": nil, "timeout": {errors.New("timeout")}, "decided": {nil}} {
		requests := ListRequests(client.Site{ID: origin}, listLoggedEntries(t, func(log *auditlog.Log) {
			log.RecordSubmission(submittedAt, auditlog.Command{Command: order}, nil)
			for _, err := range outcomes {
				log.RecordCompletion(riseSlot.GetStart(), auditlog.Command{Command: order}, riseSlot, err)
			}
		}))
		testutil.RequireEqual(t, name+": missing commands", copies.CompleteRequests(requests), nil)
		testutil.RequireEqual(t, name, []any{requests[0].Outcome, requests[0].Slot}, []any{client.AuditDecided, int64(riseSlot)})
	}

	requests := ListRequests(client.Site{ID: origin}, listLoggedEntries(t, func(log *auditlog.Log) {
		log.RecordSubmission(submittedAt, auditlog.Command{Command: order}, nil)
		log.RecordCompletion(riseSlot.GetStart(), auditlog.Command{Command: order, DecidedSlot: riseSlot}, riseSlot+4, nil)
	}))
	testutil.RequireEqual(t, "missing commands with a later output slot", copies.CompleteRequests(requests), nil)
	testutil.RequireEqual(t, "deciding slot", requests[0].Slot, int64(riseSlot))
}
