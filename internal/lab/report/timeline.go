package report

import (
	"github.com/mistral-grid/gridpact/internal/plan/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

// outputSample is the output of most running members in the middle of a slot, away from the boundaries at which it changes.
type outputSample struct {
	slot model.Slot
	// kilowatts is nil if no running controller has a known output.
	kilowatts *int64
}

// sampleOutput must be called before each record from the middle of the present slot on, and at the slot's end.
func (m *meter) sampleOutput() {
	if m.outputSample.slot == m.presentSlot {
		return
	}
	m.outputSample = outputSample{slot: m.presentSlot}
	countsByOutput, mostCommon := map[uint32]int{}, uint32(0)
	for id := range m.epochs.GetEpoch(m.presentSlot).Members.EachSet() {
		if kilowatts := m.outputs.outputs[id].Kilowatts; m.controllers[id].isRunning && !m.controllers[id].isOutputUnknown {
			if countsByOutput[kilowatts]++; countsByOutput[kilowatts] > countsByOutput[mostCommon] {
				mostCommon = kilowatts
			}
		}
	}
	if len(countsByOutput) > 0 {
		m.outputSample.kilowatts = new(int64(mostCommon))
	}
}

// convertToPageSlot follows summary.json, in which every refused slot with a proposal is a miss. If isLive,
// a slot that a command refused on time does not count, as on a controller's own page.
func (r *SlotResult) convertToPageSlot(isLive bool) webpage.Slot {
	slot := webpage.Slot{
		Outcome: webpage.OutcomeOnTime, OutputKilowatts: r.sampledKilowatts, KnownDepth: r.KnownDepth, Rounds: r.Rounds,
		Calls: r.Calls, Datagrams: r.Datagrams, LinkDatagrams: r.fullestLink.datagrams, LinkBudget: r.fullestLink.budget,
	}
	switch {
	case isLive && r.isRefusedByCommand():
		slot.Outcome, slot.Cause = webpage.OutcomeNoProposal, r.getCause()
	case r.isMiss():
		slot.Outcome, slot.Cause = webpage.OutcomeMiss, r.getCause()
	case r.isLate():
		slot.Outcome, slot.Cause = webpage.OutcomeLateWithoutProposal, r.getCause()
	case !r.isCounted():
		slot.Outcome, slot.Cause = webpage.OutcomeNoProposal, webpage.Cause{Summary: "No healthy controller proposed"}
	}
	if r.Decision.Present {
		slot.SetpointKilowatts = new(int64(r.Decision.Kilowatts))
	}
	if r.DecisionMs.IsFinite() {
		slot.DecisionMs = new(float64(r.DecisionMs))
	}
	if r.faultCounts != (faultCounts{}) {
		slot.FaultCounts = new(r.faultCounts)[:]
	}
	return slot
}

// newTimeline requires consecutive rows.
func (m *meter) newTimeline(rows []SlotResult, isLive bool) webpage.Timeline {
	timeline := webpage.Timeline{Slots: make([]webpage.Slot, len(rows)), ClusterWide: true, FaultNames: faultNames[:]}
	if len(rows) > 0 {
		timeline.FirstSlot = rows[0].Slot
	}
	timeline.Limits = m.getLimits(timeline.FirstSlot)
	for index := range rows {
		timeline.Slots[index] = rows[index].convertToPageSlot(isLive)
		if limits := m.getLimits(rows[index].Slot); limits != timeline.Limits {
			timeline.EarlierLimits, timeline.Limits = append(timeline.EarlierLimits, webpage.EarlierLimits{Limits: timeline.Limits, EndIndex: index}), limits
		}
	}
	return timeline
}

func (m *meter) getLimits(slot model.Slot) webpage.Limits {
	epoch := m.epochs.GetEpoch(slot)
	return webpage.Limits{Depth: epoch.Depth, MaxFaults: epoch.MaxFaults, CallBound: bounds.GetGossipCalls(epoch.CountMembers(), epoch.Depth)}
}
