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
	verdictTime := 2 * b.schedule.GetOwnPath().GetSerializationTime(model.TypicalPayloadBytes)
	return 2*b.schedule.GetLayout(slot).GetPosition(b.ctx.ID).Hop + verdictTime + b.getStateTransferTime(slot)
}

// getStateTransferTime returns the serialization time, on both links, that the output state adds to the answer to a
// pull of the decision of slot. It assumes that the state is as long as that of the preceding decision.
func (b *Broadcast) getStateTransferTime(slot model.Slot) time.Duration {
	path, stateBytes := b.schedule.GetOwnPath(), len(b.decisions.GetPredecessor(slot).Value.Output.Encoded)
	typicalTime := path.GetSerializationTime(model.TypicalPayloadBytes)
	return 2 * (path.GetSerializationTime(model.TypicalPayloadBytes+stateBytes) - typicalTime)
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
		return b.getFirstPullBehindTrunk(slot, position.IsLeaf())
	}
	// The peers need the decision only once the pull has reached them.
	isProbablyLate := layout.Timing.GetPullOffset(position) > lastTimelyOffset || usualOffset > lastTimelyOffset+position.Hop
	if isProbablyLate || position.HasCopies && position.CopyUrgency == overlay.UrgencySteady {
		return model.Never
	}
	return slot.GetStart() + lastTimelyOffset
}

// getFirstPullBehindTrunk is getLatestFirstPull for narrow trunks. The result follows the usual arrival, and leaves
// time for two attempts if that permits.
func (b *Broadcast) getFirstPullBehindTrunk(slot model.Slot, isLeaf bool) time.Duration {
	usualOffset, medianOffset := b.arrivals.getOffset(1), b.arrivals.getOffset(len(b.arrivals.offsets))
	repairTime := b.getRepairTime(slot)
	lastTimelyOffset, margin := model.DecisionDeadline-timeconst.SkewAllowance-repairTime, repairTime/4
	switch {
	case medianOffset > lastTimelyOffset-margin:
		// A mass failure makes a few slots late, but not the median. The repairs of the next slots must still be in time.
		return model.Never
	case isLeaf:
		return slot.GetStart() + min(max(usualOffset+repairTime, lastTimelyOffset-repairTime), lastTimelyOffset)
	default:
		// A relay's children need about another repairTime. Relays are few, so their needless pulls cost little.
		return slot.GetStart() + min(usualOffset+margin, max(medianOffset+margin, lastTimelyOffset-repairTime))
	}
}
