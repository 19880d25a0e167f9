package dashboard

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

const (
	causeAbsence     = "This controller was stopped or cut off, and caught up later"
	causeLateArrival = "No coordinator failed, but the decision arrived late"
)

// convertSlots converts a controller's records of consecutive slots that have ended. A pending slot is a miss only
// after a decision, or if followsDecision, because the slots before a cluster's first start are pending too.
func convertSlots(records []client.Slot, followsDecision bool) []webpage.Slot {
	slots := make([]webpage.Slot, len(records))
	for index := range records {
		record := &records[index]
		if followsDecision = followsDecision || record.State != client.StatePending; followsDecision {
			slots[index] = convertSlot(record)
		}
		// The last slots of an absence are less than a second late.
		if index > 0 && slots[index-1].Cause.Summary == causeAbsence && slots[index].Cause.Summary == causeLateArrival {
			slots[index].Cause.Summary = causeAbsence
		}
	}
	return slots
}

func convertSlot(record *client.Slot) webpage.Slot {
	slot := webpage.Slot{
		SetpointKilowatts: record.SetpointKilowatts, KnownDepth: record.KnownDepth, Rounds: max(record.Round, record.Counts.Rounds),
		Calls: record.Counts.Calls, Datagrams: record.Counts.Datagrams,
	}
	var latency time.Duration
	if record.DecidedAt != nil {
		latency = max(record.DecidedAt.Sub(record.StartTime), 0)
		slot.DecisionMs = new(timeutil.ConvertToMilliseconds(latency))
	}
	slot.Outcome, slot.Cause = classifySlot(record, latency)
	return slot
}

// classifySlot takes a latency of 0 if it is unknown.
func classifySlot(record *client.Slot, latency time.Duration) (webpage.Outcome, webpage.Cause) {
	// roundsWithoutCrash is the round of the decision if the first coordinators succeed.
	const roundsWithoutCrash = 2
	detail := fmt.Sprintf("round %d, known here after %s", record.Round, webpage.FormatDuration(latency))
	switch {
	case record.State == client.StatePending:
		return webpage.OutcomeMiss, webpage.Cause{Summary: "No decision reached this controller"}
	case record.Round == 0:
		return webpage.OutcomeMiss, webpage.Cause{Summary: "Lost in an outage, and closed later by recovery"}
	case latency > model.DecisionDeadline && record.Round > roundsWithoutCrash:
		return webpage.OutcomeMiss, webpage.Cause{Summary: "Coordinators failed or were unreachable", Detail: detail}
	case latency > time.Second:
		return webpage.OutcomeMiss, webpage.Cause{Summary: causeAbsence, Detail: detail}
	case latency > model.DecisionDeadline:
		return webpage.OutcomeMiss, webpage.Cause{Summary: causeLateArrival, Detail: detail}
	case record.State == client.StateRefused:
		return webpage.OutcomeNoProposal, webpage.Cause{Summary: "No proposal reached the coordinators"}
	case record.DecidedAt == nil:
		return webpage.OutcomeUnknown, webpage.Cause{}
	}
	return webpage.OutcomeOnTime, webpage.Cause{}
}

// setOutputs sets the output of each slot from the times at which records were applied.
// Before the first of these, the output is known only if the present one dates from then.
func setOutputs(slots []webpage.Slot, records []client.Slot, present *client.Output) {
	var output *int64
	if len(records) > 0 && present.Slot < records[0].Slot {
		output = present.IntendedKilowatts
	}
	nextIndex := 0
	for index := range slots {
		middle := records[index].StartTime.Add(model.SlotDuration / 2)
		for ; nextIndex < index && (records[nextIndex].AppliedAt == nil || records[nextIndex].AppliedAt.Before(middle)); nextIndex++ {
			if applied := &records[nextIndex]; applied.AppliedAt != nil && applied.OutputKilowatts != nil {
				output = applied.OutputKilowatts
			}
		}
		slots[index].OutputKilowatts = output
		if present.ChangedAt != nil && present.ChangedAt.Before(middle) {
			slots[index].OutputKilowatts = present.IntendedKilowatts
		}
		if present.Shadow {
			slots[index].OutputKilowatts = present.SetpointKilowatts
		}
	}
}
