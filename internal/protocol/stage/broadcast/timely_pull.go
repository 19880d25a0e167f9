package broadcast

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

// getRepairTime returns the time from a pull of the decision of slot to its answer.
func (b *Broadcast) getRepairTime(slot model.Slot) time.Duration {
	// The answer can have a verdict and the whole output state, and is serialized by both links.
	answerBytes := model.TypicalPayloadBytes + len(b.decisions.GetPredecessor(slot).Value.Output.Encoded)
	return 2*b.schedule.GetLayout(slot).GetPosition(b.ctx.ID).Hop + 2*b.schedule.GetOwnPath().GetSerializationTime(answerBytes)
}

// arrivalHistory holds the offsets from the slot's start at which the tree delivered the last decisions, newest first.
type arrivalHistory struct {
	offsets     [8]time.Duration
	sampleCount int
}

func (h *arrivalHistory) addSample(offset time.Duration) {
	copy(h.offsets[1:], h.offsets[:])
	h.offsets[0], h.sampleCount = offset, min(h.sampleCount+1, len(h.offsets))
}

// getOffset returns the sample that skippedCount others exceed, at least the median, or model.Never if there are too few.
func (h *arrivalHistory) getOffset(skippedCount int) time.Duration {
	const minSampleCount = 3
	if h.sampleCount < minSampleCount {
		return model.Never
	}
	sorted := h.offsets
	slices.Sort(sorted[:h.sampleCount])
	return sorted[max(h.sampleCount-1-skippedCount, h.sampleCount/2)]
}

// wasDecisionPulled reports whether the decision of slot has arrived as the answer to a pull.
func (b *Broadcast) wasDecisionPulled(slot model.Slot) bool {
	state := b.slots.Find(slot)
	return state != nil && state.hasForwarded && b.GetOrigin(state.sender, slot) != OriginPush
}

// getLatestFirstPull returns the time past which no margin may delay the first pull of the decision of slot, so that the
// repair meets model.DecisionDeadline. It returns model.Never if a decision that is missing by then is probably late,
// and not lost, or if the links have no room for needless pulls. See journal/steady-repair-deadline.md.
func (b *Broadcast) getLatestFirstPull(slot model.Slot) time.Duration {
	if b.schedule.LacksSpareCapacity() || b.schedule.GetOwnPath().IsNarrow() {
		return model.Never
	}
	layout := b.schedule.GetLayout(slot)
	position, usualOffset, repairTime := layout.GetPosition(b.ctx.ID), b.arrivals.getOffset(1), b.getRepairTime(slot)
	lastTimelyOffset := model.DecisionDeadline - repairTime
	// The schedule assumes full queues there, and can be too late for a decision that usually arrives 50 ms earlier.
	if b.schedule.Topology.HasNarrowTrunks() {
		lastTimelyOffset -= timeconst.SkewAllowance
		// The parent has probably failed, and so have some peers. An earlier subscription leaves time for a retry.
		medianOffset := b.arrivals.getOffset(len(b.arrivals.offsets))
		if b.wasDecisionPulled(slot-1) && medianOffset < lastTimelyOffset-repairTime {
			return slot.GetStart() + medianOffset
		}
		if usualOffset > lastTimelyOffset-repairTime/4 {
			return model.Never
		}
		return slot.GetStart() + min(max(usualOffset+repairTime, lastTimelyOffset-repairTime), lastTimelyOffset)
	}
	// The peers need the decision only once the pull has reached them.
	isProbablyLate := layout.Timing.GetPullOffset(position) > lastTimelyOffset || usualOffset > lastTimelyOffset+position.Hop
	if isProbablyLate || position.HasCopies && position.CopyUrgency == overlay.UrgencySteady {
		return model.Never
	}
	return slot.GetStart() + lastTimelyOffset
}
