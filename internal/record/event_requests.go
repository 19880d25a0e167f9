package record

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const refreshSlotCount = int64(auditlog.RefreshInterval / model.SlotDuration)

// Request is a proposal, a withdrawal or a command that a site received, with its effect.
type Request struct {
	Site client.Site `json:"site"`
	// AuditEntry is the request's first entry. For a command it has the Outcome, Slot and Error of the second.
	client.AuditEntry
	// AppliedAt is when the first site applied a slot, from the request's Slot on, whose output contained the requested
	// value. OutputKilowatts is that output: the total for a request for groups, and else the grid-wide one.
	// Both are nil if that did not happen while the request stood, within the event.
	AppliedAt       *time.Time `json:"applied_at"`
	OutputKilowatts *int64     `json:"output_kw"`
	// UnknownReason is set if AppliedAt is nil, but the record cannot rule out that the request was applied.
	UnknownReason string `json:"unknown_reason,omitzero"`

	// The entries show that the request stood until recordedEndSlot. Repetitions that the log omits can have extended it until endSlot. Both are exclusive.
	recordedEndSlot, endSlot int64
	// These are the time and the slot of the request's last entry.
	refreshedAt   time.Time
	refreshedSlot int64
}

// IsCommand is false for a proposal or a withdrawal.
func IsCommand(entry *client.AuditEntry) bool {
	return entry.Action != client.AuditPropose && entry.Action != client.AuditWithdraw
}

func (r *Request) setLastEntry(entry *client.AuditEntry) {
	r.refreshedAt, r.refreshedSlot = entry.Time, entry.Slot
	start := entry.Slot
	if entry.From != nil {
		start = int64(model.GetSlot(time.Duration(entry.From.UnixNano())))
	}
	r.recordedEndSlot, r.endSlot = start+entry.SlotCount, start+entry.SlotCount
	if entry.SlotCount == 0 || entry.HoldsUntilLowered {
		r.recordedEndSlot, r.endSlot = math.MaxInt64, math.MaxInt64
	} else if !IsCommand(entry) {
		r.endSlot += refreshSlotCount
	}
}

// ListRequests turns a site's ascending audit entries into requests. It merges a command's two entries, and a proposal's repetitions.
func ListRequests(site client.Site, entries []client.AuditEntry) (requests []Request) {
	type sourceKey struct {
		interfaceName, source, groups string
		isCommand                     bool
	}
	lastIndexes := map[sourceKey]int{}
	for _, entry := range entries {
		if entry.Outcome == client.AuditUnknown && !IsCommand(&entry) {
			markUnconfirmed(requests, &entry)
			continue
		}
		key := sourceKey{entry.Interface, entry.Source, strings.Join(entry.Groups, ","), IsCommand(&entry)}
		if entry.SourceName != "" {
			key = sourceKey{source: entry.SourceName}
		}
		index, hasEarlier := lastIndexes[key]
		if hasEarlier && requests[index].mergeEntry(&entry) {
			continue
		}
		// A refused proposal leaves the previous one standing.
		if entry.Outcome != client.AuditRefused && entry.Outcome != client.AuditUnknown {
			if lastIndexes[key] = len(requests); hasEarlier && !key.isCommand {
				requests[index].endSlot = min(requests[index].endSlot, entry.Slot)
			}
		}
		requests = append(requests, Request{Site: site, AuditEntry: entry})
		requests[len(requests)-1].setLastEntry(&entry)
	}
	return requests
}

// markUnconfirmed adds the error of entry to its write, which later ones can have replaced. A write acts without its confirmation.
func markUnconfirmed(requests []Request, entry *client.AuditEntry) {
	for index, request := range slices.Backward(requests) {
		if request.Interface == entry.Interface && request.Source == entry.Source && request.isAcceptedAs(entry) {
			requests[index].Error = entry.Error
			return
		}
	}
}

// isAcceptedAs reports whether the request was accepted, and asks for the same as entry.
func (r *Request) isAcceptedAs(entry *client.AuditEntry) bool {
	return r.Outcome == client.AuditAccepted && r.hasArgumentsOf(entry)
}

func (r *Request) hasArgumentsOf(entry *client.AuditEntry) bool {
	return r.Action == entry.Action && r.Feeder == entry.Feeder && slices.Equal(r.Groups, entry.Groups) &&
		reflect.DeepEqual(r.Amount, entry.Amount) &&
		reflect.DeepEqual(r.SetpointKilowatts, entry.SetpointKilowatts) && reflect.DeepEqual(r.Controller, entry.Controller)
}

// mergeEntry takes a later entry of the same source, and returns false if that is another request.
func (r *Request) mergeEntry(entry *client.AuditEntry) bool {
	switch isAccepted := entry.Outcome == client.AuditAccepted; {
	case !r.isAcceptedAs(entry):
		return false
	case IsCommand(entry) && !isAccepted:
		// The deciding slot identifies the command in other sites' logs, and determines which proposals it ends.
		r.Outcome, r.Slot, r.Error = entry.Outcome, cmp.Or(entry.DecidedSlot, entry.Slot), entry.Error
	// The log records a repetition once per RefreshInterval. An entry at another time follows a lapse or a command, and so is a new request.
	case IsCommand(entry) || !isAccepted || entry.Time.Sub(r.refreshedAt) < auditlog.RefreshInterval || entry.Time.Sub(r.refreshedAt) >= 2*auditlog.RefreshInterval || entry.Slot > r.endSlot:
		return false
	}
	r.setLastEntry(entry)
	return true
}

// isEndedBy takes a decided command. That also ends a proposal which arrived after it, for a slot up to its own.
func (r *Request) isEndedBy(command *Request) bool {
	switch {
	case command.Slot < r.refreshedSlot:
		return false
	case r.IsForGroups():
		return r.Action != client.AuditGroupRelease && command.Time.After(r.refreshedAt) && command.endsSchedule(r)
	case r.Action == client.AuditPropose:
		return command.Action == client.AuditRelease || command.Action == client.AuditBlock && command.Controller != nil && command.Controller.ID == r.Site.ID
	}
	return r.Action == client.AuditOrder && command.Time.After(r.refreshedAt) && (command.Action == client.AuditRelease || command.Action == client.AuditOrder)
}

// mayBeEndedBy is true for a later `release --absent`. The logs do not say which sites that found absent.
func (r *Request) mayBeEndedBy(command *Request) bool {
	return r.Action == client.AuditPropose && command.Action == client.AuditReleaseAbsent && command.Slot >= r.refreshedSlot
}

// limitEndSlot ends the request at slot. If mayBeRenewed, the site's log does not show that end, so a proposal that is renewed afterwards counts as a repetition.
func (r *Request) limitEndSlot(slot int64, mayBeRenewed bool) {
	if r.recordedEndSlot = min(r.recordedEndSlot, slot); mayBeRenewed && r.Action == client.AuditPropose {
		slot = max(slot, r.refreshedSlot+refreshSlotCount)
	}
	r.endSlot = min(r.endSlot, slot)
}

// applyEpochs ends a proposal or an order where shadow mode ends, and a proposal where its site or its source is removed.
func (r *Request) applyEpochs(epochs Epochs) {
	for index := 1; index < len(epochs); index++ {
		switch previous, epoch := &epochs[index-1].Cluster, epochs[index]; {
		case epoch.Slot < r.refreshedSlot:
		case r.Action == client.AuditPropose && !isMember(&epoch.Cluster, r.Site.ID):
			// The first slot of an epoch still takes the offers of the previous members.
			r.limitEndSlot(epoch.Slot+1, false)
		case r.Action == client.AuditPropose && r.hasDeclaredSource(previous) && !r.hasDeclaredSource(&epoch.Cluster):
			r.limitEndSlot(epoch.Slot+1, true)
		case (r.Action == client.AuditPropose || r.Action == client.AuditOrder) && previous.Policy.IsShadow && !epoch.Cluster.Policy.IsShadow:
			r.limitEndSlot(epoch.Slot, true)
		}
	}
}

func (r *Request) hasDeclaredSource(cluster *model.Cluster) bool {
	name := strings.TrimSuffix(cmp.Or(r.SourceName, r.Interface), model.LoopbackSourceSuffix)
	return isMember(cluster, r.Site.ID) && cluster.FindSource(name)&cluster.GetSiteSources(model.NodeID(r.Site.ID)) != 0
}

// SetEffects is SetEffect for the requests of all sites, whose commands end each other's requests.
func (e *Event) SetEffects(requests []Request) {
	commands := slices.DeleteFunc(slices.Clone(requests), func(request Request) bool { return request.Outcome != client.AuditDecided })
	for index := range requests {
		request := &requests[index]
		for _, command := range commands {
			if request.isEndedBy(&command) {
				request.limitEndSlot(command.Slot, command.Action == client.AuditRelease && command.Site.ID != request.Site.ID)
			} else if request.mayBeEndedBy(&command) {
				request.recordedEndSlot = min(request.recordedEndSlot, command.Slot)
			}
		}
		request.applyEpochs(e.epochs)
	}
	e.orders = slices.DeleteFunc(slices.Clone(requests), func(request Request) bool {
		return request.Action != client.AuditOrder || request.Outcome != client.AuditDecided || request.SetpointKilowatts == nil
	})
	for index := range requests {
		e.SetEffect(&requests[index])
	}
}

// getRequiredKilowatts returns the lowest output of slot that contains request, whose value is kilowatts.
// An additive order and the proposals must not stand in for each other.
func (e *Event) getRequiredKilowatts(request *Request, kilowatts, slot int64) int64 {
	cluster := e.epochs.getCluster(slot)
	if !cluster.Policy.IsOrderAdditive || kilowatts == 0 {
		return kilowatts
	}
	var addedKilowatts int64
	switch setpoint := e.Summaries[slot-e.FirstSlot].SetpointKilowatts; {
	case request.Action == client.AuditOrder && setpoint != nil:
		addedKilowatts = *setpoint
	case request.Action == client.AuditPropose && (setpoint == nil || *setpoint < kilowatts):
		for index := range e.orders {
			if order := &e.orders[index]; order.Slot <= slot && slot < order.endSlot {
				addedKilowatts = *order.SetpointKilowatts
			}
		}
	}
	return max(kilowatts, min(kilowatts+addedKilowatts, int64(cluster.MaxSetpointKilowatts)))
}

// SetEffect sets request.AppliedAt and request.OutputKilowatts, or request.UnknownReason. It requires every site's history.
func (e *Event) SetEffect(request *Request) {
	var requestedKilowatts int64
	if request.SetpointKilowatts != nil {
		requestedKilowatts = *request.SetpointKilowatts
	}
	if request.Outcome == client.AuditRefused || request.IsLocal() || request.Action == client.AuditTestOrder {
		return
	}
	if request.Slot == 0 {
		request.UnknownReason = "the audit log has no outcome in this range"
		return
	}
	if request.IsForGroups() {
		e.setGroupEffect(request)
		return
	}
	for slot := max(request.Slot, e.FirstSlot); slot < min(e.FirstSlot+int64(len(e.outputs)), request.endSlot); slot++ {
		offset, requiredKilowatts := int(slot-e.FirstSlot), e.getRequiredKilowatts(request, requestedKilowatts, slot)
		switch outputs, summary := &e.outputs[offset], &e.Summaries[offset]; {
		case outputs.firstAppliedAt == 0:
			if !e.isOutputKnown(offset) && (summary.OutputKilowatts == nil || *summary.OutputKilowatts >= requiredKilowatts) {
				request.UnknownReason = "the cluster's output of that time is not in the record"
			}
		case outputs.appliedKilowatts < requiredKilowatts:
		case slot < request.recordedEndSlot || summary.Proposer != nil && *summary.Proposer == request.Site.ID && *summary.SetpointKilowatts == requestedKilowatts:
			request.AppliedAt, request.OutputKilowatts, request.UnknownReason = new(time.UnixMicro(outputs.firstAppliedAt).UTC()), &outputs.appliedKilowatts, ""
			return
		default:
			request.UnknownReason = "it can have ended before the output reached its value"
		}
	}
}

// IsLocal reports whether the request changes maintenance or an inhibit, which needs no slot.
func (r *Request) IsLocal() bool {
	return r.Action == client.AuditEnterMaintenance || r.Action == client.AuditLeaveMaintenance ||
		r.Action == client.AuditSetInhibit || r.Action == client.AuditClearInhibit
}
