package health

import (
	"slices"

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
	// ackSenders holds the controllers from which an acknowledgement of each anchor has arrived.
	ackSenders step.SlotStates[[]model.NodeID]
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

// ObserveLostDecision records that a poll from the controller's parent was the first to bring a decision.
func (m *LossMeter) ObserveLostDecision() { m.score++ }

// ObserveAck records an acknowledgement for an active anchor.
func (m *LossMeter) ObserveAck(from model.NodeID, anchor model.Slot) {
	senders := m.ackSenders.Get(anchor)
	if !slices.Contains(*senders, from) {
		*senders = append(*senders, from)
	}
}

// StartSlot updates the result.
func (m *LossMeter) StartSlot() {
	threshold := max(minLossyScore, 3*lossMemorySlots*max(m.schedule.GetOwnPath().LossPercent, m.schedule.GetTiming().Core.LossPercent)/100)
	if m.score *= 1 - 1.0/lossMemorySlots; m.isLossyRelay(m.ctx.Slot - m.schedule.Decisions.GetActionDelay() - 1) {
		m.score = max(m.score, threshold)
	}
	m.isLossy = m.score >= threshold || m.isLossy && m.score >= threshold/2
	m.ackSenders.Retain(m.schedule.IsActive)
}

// isLossyRelay adds the silences of the round of anchor, and reports whether the recent ones have no common cause but the own link.
func (m *LossMeter) isLossyRelay(anchor model.Slot) bool {
	senders, entry := m.ackSenders.Find(anchor), m.schedule.Decisions.FindDecided(anchor)
	if senders == nil || entry == nil || entry.Roster == nil || entry.Level == 0 {
		return false
	}
	m.silences = slices.DeleteFunc(m.silences, func(old silence) bool { return old.anchor < anchor-2*schedule.EvidenceSlots || old.anchor >= anchor })
	layout := m.schedule.GetLayout(anchor)
	children := layout.GetPosition(m.ctx.ID).Children
	for _, child := range children {
		// The mark proves that a child that it does not count out has reached a certifier.
		if id := layout.GetOccupant(child); !slices.Contains(*senders, id) && layout.Roster.IsPreferred(id) && !slices.Contains(entry.Record.Excluded, id) {
			m.silences = append(m.silences, silence{id, anchor})
		}
	}
	silentChildren, anchors := map[model.NodeID]bool{}, map[model.Slot]bool{}
	for _, recent := range m.silences {
		silentChildren[recent.child], anchors[recent.anchor] = true, true
	}
	return len(anchors) >= minSilenceSpread && len(silentChildren) >= min(minSilenceSpread, len(children))
}
