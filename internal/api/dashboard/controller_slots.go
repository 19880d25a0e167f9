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
	causeAbsence     = "This controller was paused or cut off, and caught up later"
	causeStartup     = "This controller was stopped or starting"
	causeOutage      = "Lost in an outage, and closed later by recovery"
	causeLateArrival = "No coordinator failed, but the decision arrived late"
)

// startupSlots is the number of slots after a start in which a controller is not yet expected to be on time, as in the lab's definition of health.
const startupSlots = 5

// isInService is false while the controller did not run, and before it has ever applied a slot.
func isInService(output *client.SiteOutput) bool {
	return output != nil && output.State == client.RunStateRunning && output.AppliedSlot != 0
}

// convertSlots converts a controller's records of consecutive slots that have ended. A slot in which the controller
// was out of service is a miss only if the whole cluster lost it after the controller's first start.
func convertSlots(records []client.Slot) []webpage.Slot {
	slots, serviceIndex := make([]webpage.Slot, len(records)), 0
	for index := range records {
		record, output := &records[index], records[index].SiteOutput
		if slots[index] = convertSlot(record); !isInService(output) {
			serviceIndex = index + 1 + startupSlots
		}
		wasCommissioned := output != nil && (output.State != client.RunStateRunning || output.AppliedSlot != 0)
		if slot := &slots[index]; index < serviceIndex && slot.Outcome.IsLate() && (slot.Cause.Summary != causeOutage || !wasCommissioned) {
			slot.Outcome, slot.DecisionMs, slot.Cause = webpage.OutcomeUnknown, nil, webpage.Cause{Summary: causeStartup}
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
	if output := record.SiteOutput; isInService(output) && !output.AreLevelsUnknown {
		if slot.OutputKilowatts = new(output.Kilowatts + output.GroupKilowatts); output.IsShadow {
			slot.OutputKilowatts = new(int64(0))
		}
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
	case record.Round == model.ImpliedRound:
		return webpage.OutcomeMiss, webpage.Cause{Summary: webpage.CauseStride}
	case record.Round == 0:
		return webpage.OutcomeMiss, webpage.Cause{Summary: causeOutage}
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
