package broadcast

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

// limitPullDelay returns dueAt plus margin, or the last time at which a pull of the decision of slot still meets
// model.DecisionDeadline, if that lies between the two. A controller that gets copies in every slot keeps the whole
// margin, because its decision is then late rather than lost. See journal/steady-repair-deadline.md.
func (b *Broadcast) limitPullDelay(slot model.Slot, dueAt, margin time.Duration) time.Duration {
	position := b.schedule.GetLayout(slot).GetPosition(b.ctx.ID)
	lastTimelyAt := slot.GetStart() + model.DecisionDeadline - b.getRepairTime(slot)
	if dueAt > lastTimelyAt || position.HasCopies && position.CopyUrgency == overlay.UrgencySteady {
		return dueAt + margin
	}
	return min(dueAt+margin, lastTimelyAt)
}

// getRepairTime returns the time from a pull of the decision of slot to its answer.
func (b *Broadcast) getRepairTime(slot model.Slot) time.Duration {
	// The answer can have a verdict and the whole output state, and is serialized by both links.
	answerBytes := model.TypicalPayloadBytes + len(b.decisions.GetPredecessor(slot).Value.Output.Encoded)
	return 2*b.schedule.GetLayout(slot).GetPosition(b.ctx.ID).Hop + 2*b.schedule.GetOwnPath().GetSerializationTime(answerBytes)
}

// arrivalHistory holds the offsets from the slot's start at which the tree delivered the last decisions that were not
// steady, newest first.
type arrivalHistory struct {
	offsets     [8]time.Duration
	sampleCount int
}

func (h *arrivalHistory) addSample(offset time.Duration) {
	copy(h.offsets[1:], h.offsets[:])
	h.offsets[0], h.sampleCount = offset, min(h.sampleCount+1, len(h.offsets))
}

// getUsualOffset returns the second highest sample, or model.Never if there are too few.
func (h *arrivalHistory) getUsualOffset() time.Duration {
	const minSampleCount = 3
	if h.sampleCount < minSampleCount {
		return model.Never
	}
	sorted := h.offsets
	slices.Sort(sorted[:h.sampleCount])
	return sorted[h.sampleCount-2]
}

// getMeasuredPullTime returns a time for the first pull of the decision of slot that follows its usual arrival, and
// lets two attempts, or else one, meet model.DecisionDeadline. It returns model.Never unless the trunks are narrow:
// there the schedule assumes full queues, and can be too late for a decision that usually arrives 50 ms earlier.
func (b *Broadcast) getMeasuredPullTime(slot model.Slot) time.Duration {
	if !b.schedule.Topology.HasNarrowTrunks() || b.schedule.LacksSpareCapacity() || b.schedule.GetOwnPath().IsNarrow() {
		return model.Never
	}
	usualOffset, repairTime := b.arrivals.getUsualOffset(), b.getRepairTime(slot)
	lastTimelyOffset := model.DecisionDeadline - timeconst.SkewAllowance - repairTime
	if usualOffset > lastTimelyOffset-repairTime/4 {
		return model.Never
	}
	return slot.GetStart() + min(max(usualOffset+repairTime, lastTimelyOffset-repairTime), lastTimelyOffset)
}
