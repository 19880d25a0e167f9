package api

import (
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

func convertRecord(current *backend.Configuration, record model.SlotRecord) client.Slot {
	counts := record.Counts
	configuration, epoch := current.GetSlotConfiguration(record.Slot)
	slot := client.Slot{
		Slot:       int64(record.Slot),
		StartTime:  getStartTime(record.Slot),
		Epoch:      int64(epoch),
		State:      client.StateRefused,
		Round:      int(record.Round),
		KnownDepth: int(record.GetMarkedDepth()),
		Excluded:   convertIDs(record.Excluded),
		DecidedAt:  convertOptionalTime(record.DecidedAt),
		AppliedAt:  convertOptionalTime(record.AppliedAt),
		Counts: client.Counts{
			Datagrams: int64(counts.Datagrams), Bytes: int64(counts.Bytes), Calls: int64(counts.Calls),
			Rounds: int(counts.Rounds), Hops: int(counts.Hops), Complete: counts.Complete, Uncounted: convertIDs(record.Uncounted),
		},
	}
	if record.HasOnlyActionMark() {
		slot.MissingCount = new(int(record.ActionMark.MissingCount))
	}
	if record.HasOutput {
		slot.OutputKilowatts = new(int64(record.OutputKilowatts))
	}
	if record.HasOutput && record.HasLevels {
		slot.Levels = append([]client.GroupLevel{}, backend.ConvertLevels(&configuration.Cluster, record.Levels)...)
	}
	if record.Present {
		slot.State = client.StateDecided
		slot.SetpointKilowatts = new(int64(record.Kilowatts))
		slot.Proposer, slot.ProposerName = new(int(record.Proposer)), configuration.GetName(record.Proposer)
	}
	return slot
}

// getEventType returns "" for an event that the API does not publish.
func getEventType(event *model.Event) client.EventType {
	switch event.Kind {
	case model.EventDecided:
		if event.Decision.Present {
			return client.EventDecided
		}
		return client.EventRefused
	case model.EventActionMark:
		return client.EventCertified
	case model.EventKnown:
		return client.EventKnown
	case model.EventApplied:
		return client.EventApplied
	case model.EventFenced:
		return client.EventFenced
	case model.EventLive:
		return client.EventLive
	case model.EventOutputChanged:
		return client.EventOutput
	default:
		return ""
	}
}

// convertEvent requires event.At to be a Unix time.
func convertEvent(configuration *backend.Configuration, id string, event *model.Event) client.Event {
	reply := client.Event{ID: id, Type: getEventType(event), Time: convertTime(event.At)}
	switch reply.Type {
	case client.EventLive:
		return reply
	case client.EventOutput:
		output := event.Output
		if output.Valid {
			output.ValidUntil = event.Until.Round(time.Microsecond)
		}
		reply.Output, reply.Armed = new(convertOutput(configuration, output, model.GetSlot(event.At))), new(output.Armed)
		return reply
	case client.EventFenced:
		reply.Reason = event.Reason
		return reply
	case client.EventDecided:
		reply.SetpointKilowatts, reply.Proposer = new(int64(event.Decision.Kilowatts)), new(int(event.Decision.Proposer))
		fallthrough
	case client.EventRefused:
		reply.Round = new(int(event.Decision.Round))
	case client.EventCertified:
		reply.MissingCount = new(int(event.MissingCount))
	case client.EventKnown:
		reply.Depth, reply.Excluded = int(event.Depth), convertIDs(event.Excluded)
	case client.EventApplied:
		configuration = configuration.GetOutputConfiguration(model.Actuation{Slot: event.Slot, Epoch: event.Epoch})
		reply.SetpointKilowatts = new(int64(shares.GetEquipmentKilowatts(&configuration.Cluster, event.Decision.OutputKilowatts)))
		output := model.Output{Kilowatts: event.Decision.OutputKilowatts, Levels: event.Levels}
		reply.TotalKilowatts, reply.Levels = describeLevels(&configuration.Cluster, output)
		if configuration.Cluster.Policy.IsShadow {
			reply.IntendedKilowatts = new(int64(event.Decision.OutputKilowatts))
		}
	}
	reply.Slot, reply.LatencyMilliseconds = int64(event.Slot), convertToTruncatedMilliseconds(event.At-event.Slot.GetStart())
	return reply
}

// convertIDs never returns nil, which JSON would encode as null.
func convertIDs(ids []model.NodeID) []int {
	converted := make([]int, len(ids))
	for index, id := range ids {
		converted[index] = int(id)
	}
	return converted
}

// getStartTime saturates, because the start of an arbitrary future slot overflows time.Duration.
func getStartTime(slot model.Slot) time.Time {
	return convertTime(min(slot, model.GetSlot(model.Never)).GetStart())
}

func convertTime(unixTime time.Duration) time.Time {
	return time.UnixMicro(unixTime.Microseconds()).UTC()
}

func convertOptionalTime(unixTime time.Duration) *time.Time {
	if unixTime == 0 {
		return nil
	}
	return new(convertTime(unixTime))
}

func convertToTruncatedMilliseconds(duration time.Duration) float64 {
	return timeutil.ConvertToMilliseconds(duration.Truncate(time.Microsecond))
}
