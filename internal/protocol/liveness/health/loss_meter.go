package health

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

const (
	// minLossyScore is six times the mean score of the reference link.
	minLossyScore = 6
	// minSilenceSpread is in how many rounds, and from how many peers, a relay must miss a datagram to blame its own link.
	// One tolerated pause can touch two rounds.
	minSilenceSpread = 3
)

type silence struct {
	peer     model.NodeID
	anchor   model.Slot
	isParent bool
}

type lossSlot struct {
	// senders holds the arguments of ObserveSender.
	senders    []model.NodeID
	isObserved bool
}

// LossMeter finds out whether the controller's link loses far more datagrams than declared.
type LossMeter struct {
	ctx      *step.Context
	schedule *schedule.Schedule
	// score is a decaying count of the slots whose decision was lost.
	score   float64
	isLossy bool
	slots   step.SlotStates[lossSlot]
	// silences holds the recent decisions of parents and acknowledgements of children that were up, but never reached this controller.
	silences []silence
}

// NewLossMeter returns a meter that has seen no loss.
func NewLossMeter(ctx *step.Context, slotSchedule *schedule.Schedule) *LossMeter {
	return &LossMeter{ctx: ctx, schedule: slotSchedule}
}

// IsLossy reports whether the link loses three times as much as declared.
func (m *LossMeter) IsLossy() bool { return m.isLossy }

// GetLossPercent returns the share of the recent decisions that were lost on the last hop.
func (m *LossMeter) GetLossPercent() float64 { return 100 * m.score / model.SlotsPerAllowedMiss }

// ObserveSender records a decision of an active anchor that was no poll, or an acknowledgement.
func (m *LossMeter) ObserveSender(from model.NodeID, anchor model.Slot) {
	if state := m.slots.Get(anchor); !slices.Contains(state.senders, from) {
		state.senders = append(state.senders, from)
	}
}

// DiscardSilences forgets the recent missing datagrams that have not counted yet, because they have another cause.
func (m *LossMeter) DiscardSilences() { m.silences = nil }

// StartSlot updates the result.
func (m *LossMeter) StartSlot() {
	threshold := max(minLossyScore, 3*model.SlotsPerAllowedMiss*max(m.schedule.GetOwnPath().LossPercent, m.schedule.GetTiming().Core.LossPercent)/100)
	m.score *= 1 - 1.0/model.SlotsPerAllowedMiss
	dueSlot := m.ctx.Slot - m.schedule.Decisions.GetActionDelay()
	// Exhausted budgets drop datagrams on any link. If those counted, the roles would concentrate on ever fewer links.
	isCongested := m.schedule.HasTightBudget() && m.schedule.GetAddedDelay() > timeconst.MinAddedDelay
	if isCongested {
		m.silences = nil
	}
	m.expireSilences(dueSlot)
	// Losses delay the marks too, so a slot can get its mark after later ones.
	for slot := dueSlot - timeconst.ReactionSlots; slot <= dueSlot && !isCongested; slot++ {
		entry := m.schedule.Decisions.FindDecided(slot)
		if entry != nil && entry.Roster != nil && entry.Level > 0 && !entry.IsDerived && m.schedule.IsActive(slot) && !m.slots.Get(slot).isObserved {
			if m.slots.Get(slot).isObserved = true; m.observeMarkedSlot(entry) && m.isLossyRelay(slot) {
				m.score = max(m.score, threshold)
			}
		}
	}
	m.isLossy = m.score >= threshold || m.isLossy && m.score >= threshold/2
	m.slots.Retain(m.schedule.IsActive)
}

// expireSilences drops the silences of peers that have turned out to be weak or down. A lost decision that no such cause explains in time adds to the score.
func (m *LossMeter) expireSilences(dueSlot model.Slot) {
	members, _ := m.schedule.Decisions.GetNewestRoster()
	m.silences = slices.DeleteFunc(m.silences, func(old silence) bool {
		isExplained, isExpired := !members.IsPreferred(old.peer), old.anchor < dueSlot-2*timeconst.ReactionSlots || old.anchor > m.ctx.Slot
		if isExpired && !isExplained && old.isParent {
			m.score++
		}
		return isExplained || isExpired
	})
}

// wasSilent reports whether nothing of a marked slot has come from id. The mark proves that id was up, unless it counts id out.
func (m *LossMeter) wasSilent(entry *decisions.Entry, id model.NodeID) bool {
	return id != m.ctx.ID && !slices.Contains(m.slots.Get(entry.GetSlot()).senders, id) && entry.Roster.IsPreferred(id) && !slices.Contains(entry.Record.Excluded, id)
}

// observeMarkedSlot adds the datagrams of a marked slot that have not arrived, and reports whether there were any.
func (m *LossMeter) observeMarkedSlot(entry *decisions.Entry) bool {
	anchor, layout := entry.GetSlot(), m.schedule.GetLayout(entry.GetSlot())
	position, oldCount := layout.GetPosition(m.ctx.ID), len(m.silences)
	// The decision of a later round does not take the usual tree.
	if parent := m.schedule.GetOccupant(anchor, layout, position.Parent); entry.Record.Round == 2 && entry.Roster.Lists(m.ctx.ID) && m.wasSilent(entry, parent) {
		m.silences = append(m.silences, silence{parent, anchor, true})
	}
	// Some steady slots have no acknowledgement round.
	hasRound := slices.ContainsFunc(position.Children, func(child int) bool { return slices.Contains(m.slots.Get(anchor).senders, layout.GetOccupant(child)) })
	// A hub can be cut off from its whole cell, and should then give way to the standby hub.
	hasRound = hasRound || position.IsHub && !entry.SkipsAckRound()
	for _, child := range position.Children {
		if id := layout.GetOccupant(child); hasRound && m.wasSilent(entry, id) {
			m.silences = append(m.silences, silence{id, anchor, false})
		}
	}
	return len(m.silences) > oldCount
}

// isLossyRelay reports whether the recent silences have no common cause but the own link.
func (m *LossMeter) isLossyRelay(anchor model.Slot) bool {
	silentPeers, anchors := map[model.NodeID]bool{}, map[model.Slot]bool{}
	for _, recent := range m.silences {
		silentPeers[recent.peer], anchors[recent.anchor] = true, true
	}
	childCount := len(m.schedule.GetLayout(anchor).GetPosition(m.ctx.ID).Children)
	return childCount > 0 && len(anchors) >= minSilenceSpread && len(silentPeers) >= min(minSilenceSpread, childCount+1)
}
