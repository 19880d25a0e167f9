package health

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/step"
)

const (
	// lossMemorySlots is the time constant of the score of lost decisions: the span in which the service target allows one miss.
	lossMemorySlots = model.SlotsPerAllowedMiss
	// minLossyScore is six times the mean score of the reference link.
	minLossyScore = 6
	// minSilenceSpread is in how many rounds, and from how many children, a relay must miss acknowledgements to blame its own link.
	// One tolerated pause can touch two rounds.
	minSilenceSpread = 3
)

type silence struct {
	child  model.NodeID
	anchor model.Slot
}

// LossMeter finds out whether the controller's link loses far more datagrams than declared.
type LossMeter struct {
	ctx      *step.Context
	schedule *schedule.Schedule
	// score is a decaying count of the slots whose decision was lost.
	score   float64
	isLossy bool
	// senders holds the arguments of ObserveSender.
	senders step.SlotStates[[]model.NodeID]
	// silences holds the recent acknowledgements of children that were up, but never reached this relay.
	silences []silence
}

// NewLossMeter returns a meter that has seen no loss.
func NewLossMeter(ctx *step.Context, slotSchedule *schedule.Schedule) *LossMeter {
	return &LossMeter{ctx: ctx, schedule: slotSchedule}
}

// IsLossy reports whether the link loses three times as much as declared.
func (m *LossMeter) IsLossy() bool { return m.isLossy }

// GetLossPercent returns the share of the recent decisions that were lost on the last hop.
func (m *LossMeter) GetLossPercent() float64 { return 100 * m.score / lossMemorySlots }

// ObserveSender records a decision of an active anchor that was no poll, or an acknowledgement.
func (m *LossMeter) ObserveSender(from model.NodeID, anchor model.Slot) {
	senders := m.senders.Get(anchor)
	if !slices.Contains(*senders, from) {
		*senders = append(*senders, from)
	}
}

// StartSlot updates the result.
func (m *LossMeter) StartSlot() {
	threshold := max(minLossyScore, 3*lossMemorySlots*max(m.schedule.GetOwnPath().LossPercent, m.schedule.GetTiming().Core.LossPercent)/100)
	m.score *= 1 - 1.0/lossMemorySlots
	if entry := m.schedule.Decisions.FindDecided(m.ctx.Slot - m.schedule.Decisions.GetActionDelay() - 1); entry != nil && entry.Roster != nil && entry.Level > 0 {
		if m.hasLostDecision(entry) {
			m.score++
		}
		if m.isLossyRelay(entry) {
			m.score = max(m.score, threshold)
		}
	}
	m.isLossy = m.score >= threshold || m.isLossy && m.score >= threshold/2
	m.senders.Retain(m.schedule.IsActive)
}

// wasSilent reports whether nothing of a marked slot has come from id. The mark proves that id was up, unless it counts id out.
func (m *LossMeter) wasSilent(entry *decisions.Entry, id model.NodeID) bool {
	return id != m.ctx.ID && !slices.Contains(*m.senders.Get(entry.GetSlot()), id) && entry.Roster.IsPreferred(id) && !slices.Contains(entry.Record.Excluded, id)
}

// hasLostDecision reports whether the decision of a marked slot has taken the usual tree, and has not come from the parent.
func (m *LossMeter) hasLostDecision(entry *decisions.Entry) bool {
	slot, layout := entry.GetSlot(), m.schedule.GetLayout(entry.GetSlot())
	return entry.Record.Round == 2 && entry.Roster == m.schedule.Decisions.GetDecidedRoster(slot-1) &&
		m.wasSilent(entry, m.schedule.GetOccupant(slot, layout, layout.GetPosition(m.ctx.ID).Parent))
}

// isLossyRelay adds the silences of a marked slot, and reports whether the recent ones have no common cause but the own link.
func (m *LossMeter) isLossyRelay(entry *decisions.Entry) bool {
	anchor, layout := entry.GetSlot(), m.schedule.GetLayout(entry.GetSlot())
	children := layout.GetPosition(m.ctx.ID).Children
	// Some steady slots have no acknowledgement round.
	if !slices.ContainsFunc(children, func(child int) bool { return slices.Contains(*m.senders.Get(anchor), layout.GetOccupant(child)) }) {
		return false
	}
	m.silences = slices.DeleteFunc(m.silences, func(old silence) bool { return old.anchor < anchor-2*schedule.EvidenceSlots || old.anchor >= anchor })
	for _, child := range children {
		if id := layout.GetOccupant(child); m.wasSilent(entry, id) {
			m.silences = append(m.silences, silence{id, anchor})
		}
	}
	silentChildren, anchors := map[model.NodeID]bool{}, map[model.Slot]bool{}
	for _, recent := range m.silences {
		silentChildren[recent.child], anchors[recent.anchor] = true, true
	}
	return len(anchors) >= minSilenceSpread && len(silentChildren) >= min(minSilenceSpread, len(children))
}
