package record

import (
	"math"
	"reflect"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Request is a proposal, a withdrawal or a command that a site received, with its effect.
type Request struct {
	Site client.Site `json:"site"`
	// AuditEntry is the request's first entry. For a command it has the Outcome, Slot and Error of the second.
	client.AuditEntry
	// AppliedAt is when the first site applied a slot, from the request's Slot on, whose output was at least the requested
	// value. OutputKilowatts is that output. Both are nil if that did not happen while the request stood, within the event.
	AppliedAt       *time.Time `json:"applied_at"`
	OutputKilowatts *int64     `json:"output_kw"`

	// endSlot is the first slot in which the request cannot have stood any more.
	endSlot int64
	// refreshedAt is the time of the request's last entry.
	refreshedAt time.Time
}

// IsCommand is false for a proposal or a withdrawal.
func IsCommand(entry *client.AuditEntry) bool {
	return entry.Action != client.AuditPropose && entry.Action != client.AuditWithdraw
}

// getEndSlot allows for the repetitions of a proposal that the audit log omits.
func getEndSlot(entry *client.AuditEntry) int64 {
	switch {
	case entry.SlotCount == 0 || entry.HoldsUntilLowered:
		return math.MaxInt64
	case IsCommand(entry):
		return entry.Slot + entry.SlotCount
	}
	return entry.Slot + entry.SlotCount + int64(auditlog.RefreshInterval/model.SlotDuration)
}

// ListRequests turns a site's ascending audit entries into requests. It merges a command's two entries, and a proposal's repetitions.
func ListRequests(site client.Site, entries []client.AuditEntry) (requests []Request) {
	type sourceKey struct {
		interfaceName, source string
		isCommand             bool
	}
	lastIndexes := map[sourceKey]int{}
	for _, entry := range entries {
		key := sourceKey{entry.Interface, entry.Source, IsCommand(&entry)}
		index, hasEarlier := lastIndexes[key]
		if hasEarlier && requests[index].mergeEntry(&entry) {
			continue
		}
		// A refused proposal leaves the previous one standing.
		if entry.Outcome != client.AuditRefused {
			if lastIndexes[key] = len(requests); hasEarlier && !key.isCommand {
				requests[index].endSlot = min(requests[index].endSlot, entry.Slot)
			}
		}
		requests = append(requests, Request{Site: site, AuditEntry: entry, endSlot: getEndSlot(&entry), refreshedAt: entry.Time})
	}
	return requests
}

// mergeEntry takes a later entry of the same source, and returns false if that is another request.
func (r *Request) mergeEntry(entry *client.AuditEntry) bool {
	isSame := r.Action == entry.Action && reflect.DeepEqual(r.SetpointKilowatts, entry.SetpointKilowatts) && reflect.DeepEqual(r.Controller, entry.Controller)
	switch isAccepted := entry.Outcome == client.AuditAccepted; {
	case !isSame || r.Outcome != client.AuditAccepted:
		return false
	case IsCommand(entry) && !isAccepted:
		r.Outcome, r.Slot, r.Error = entry.Outcome, entry.Slot, entry.Error
	// The log records a repetition once per RefreshInterval. An entry at another time follows a lapse or a command, and so is a new request.
	case IsCommand(entry) || !isAccepted || entry.Time.Sub(r.refreshedAt) < auditlog.RefreshInterval || entry.Time.Sub(r.refreshedAt) >= 2*auditlog.RefreshInterval || entry.Slot > r.endSlot:
		return false
	}
	r.endSlot, r.refreshedAt = getEndSlot(entry), entry.Time
	return true
}

// SetEffect sets request.AppliedAt and request.OutputKilowatts. It requires every site's history.
func (e *Event) SetEffect(request *Request) {
	var requestedKilowatts int64
	if request.SetpointKilowatts != nil {
		requestedKilowatts = *request.SetpointKilowatts
	}
	if request.Slot == 0 || request.Outcome == client.AuditRefused {
		return
	}
	for offset := max(request.Slot-e.FirstSlot, 0); offset < min(int64(len(e.outputs)), request.endSlot-e.FirstSlot); offset++ {
		if output, appliedAt := e.Summaries[offset].OutputKilowatts, e.outputs[offset].firstAppliedAt; output != nil && *output >= requestedKilowatts && appliedAt != 0 {
			request.AppliedAt, request.OutputKilowatts = new(time.UnixMicro(appliedAt).UTC()), output
			return
		}
	}
}
