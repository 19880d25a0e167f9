package api

import (
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

func (s *service) convertRecord(record model.SlotRecord) client.Slot {
	counts := record.Counts
	slot := client.Slot{
		Slot:       int64(record.Slot),
		StartTime:  getStartTime(record.Slot),
		State:      client.StateRefused,
		Round:      int(record.Round),
		KnownDepth: int(record.KnownDepth),
		Excluded:   convertIDs(record.Excluded),
		AppliedAt:  convertOptionalTime(record.AppliedAt),
		Counts: client.Counts{
			Datagrams: int64(counts.Datagrams), Bytes: int64(counts.Bytes), Calls: int64(counts.Calls),
			Rounds: int(counts.Rounds), Hops: int(counts.Hops), Complete: counts.Complete,
		},
	}
	if record.Present {
		slot.State = client.StateDecided
		slot.SetpointKilowatts = new(int64(record.Kilowatts))
		slot.Proposer, slot.ProposerName = new(int(record.Proposer)), s.getName(record.Proposer)
	}
	return slot
}

func (s *service) convertStatus(status model.Status) client.Status {
	reply := client.Status{
		ID:            int(status.ID),
		Name:          s.getName(status.ID),
		Slot:          int64(status.Slot),
		Live:          status.Live,
		Reason:        status.Reason,
		VotingProblem: status.VotingProblem,
		Roles:         []string{},
		Output: client.Output{
			Slot:       int64(status.Output.Slot),
			KnownDepth: int(status.Output.KnownDepth),
			Valid:      status.Output.Valid,
			ValidUntil: convertOptionalTime(status.Output.ValidUntil),
		},
		ClockVerified:           status.ClockVerified,
		ClockOffsetMilliseconds: convertToTruncatedMilliseconds(status.ClockOffset),
		NewestDecidedSlot:       int64(status.NewestDecidedSlot),
		Unlisted:                convertIDs(status.Unlisted),
		Weak:                    convertIDs(status.Weak),
		PeerProblems:            []client.PeerProblem{},
		Counters:                client.Counters(status.Counters),
	}
	if status.Output.Slot != 0 {
		reply.Output.SetpointKilowatts = new(int64(status.Output.Kilowatts))
	}
	for _, role := range status.Roles {
		reply.Roles = append(reply.Roles, string(role))
	}
	for _, problem := range status.PeerProblems {
		reply.PeerProblems = append(reply.PeerProblems, client.PeerProblem{ID: int(problem.ID), Name: s.getName(problem.ID), Reason: problem.Reason})
	}
	return reply
}

// getEventType returns "" for an event that the API does not publish.
func getEventType(event *model.Event) client.EventType {
	switch event.Kind {
	case model.EventDecided:
		if event.Decision.Present {
			return client.EventDecided
		}
		return client.EventRefused
	case model.EventKnown:
		return client.EventKnown
	case model.EventApplied:
		return client.EventApplied
	case model.EventFenced:
		return client.EventFenced
	case model.EventLive:
		return client.EventLive
	default:
		return ""
	}
}

// convertEvent requires event.At to be a Unix time.
func convertEvent(id string, event *model.Event) client.Event {
	reply := client.Event{ID: id, Type: getEventType(event), Time: convertTime(event.At)}
	switch reply.Type {
	case client.EventLive:
		return reply
	case client.EventFenced:
		reply.Reason = event.Reason
		return reply
	case client.EventDecided:
		reply.SetpointKilowatts, reply.Proposer = new(int64(event.Decision.Kilowatts)), new(int(event.Decision.Proposer))
		fallthrough
	case client.EventRefused:
		reply.Round = new(int(event.Decision.Round))
	case client.EventKnown:
		reply.Depth, reply.Excluded = int(event.Depth), convertIDs(event.Excluded)
	case client.EventApplied:
		reply.SetpointKilowatts = new(int64(event.Decision.Kilowatts))
	}
	reply.Slot, reply.LatencyMilliseconds = int64(event.Slot), convertToTruncatedMilliseconds(event.At-event.Slot.GetStart())
	return reply
}

func (s *service) getName(id model.NodeID) string {
	if int(id) < len(s.options.Names) {
		return s.options.Names[id]
	}
	return ""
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
