package certification

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

// Direct answers presume that an overdue acknowledgement is lost. Where links or hosts add more jitter than
// scheduled, most are only late. Their direct answers would use up the budgets that the certifiers need for polls.

const (
	// jitterDecayDivisor halves the measured jitter in about 90 slots.
	jitterDecayDivisor = 128
	// maxIdleHostDelay is the timer lateness that timeconst.HostAllowance covers.
	maxIdleHostDelay = timeconst.HostAllowance / 2
)

// mayAskForDirectAnswers reports whether the collector that starts now at position does so. It does not in
// a steady slot, in one that is too late for its action time, or on a busy host.
func (a *Acknowledger) mayAskForDirectAnswers(entry *decisions.Entry, timing *overlay.Timing, position *overlay.Position) bool {
	lateness := a.ctx.Now - entry.GetSlot().GetStart() - timing.Announce - position.Arrival
	return timing.HasDirectAnswers && !entry.IsSteady && lateness <= timing.RoundTrip &&
		a.schedule.GetHostDelay() <= maxIdleHostDelay && a.haveCertifiersSpareBudget(entry.GetSlot())
}

// mayPollRelays reports whether the collector that starts now at position polls its relays. A busy host does so without direct
// answers, because the action time has no room for the certifiers' poll of a relay whose acknowledgement is lost.
func (a *Acknowledger) mayPollRelays(entry *decisions.Entry, timing *overlay.Timing, position *overlay.Position) bool {
	return a.mayAskForDirectAnswers(entry, timing, position) || timing.HasDirectAnswers && !entry.IsSteady && a.schedule.GetHostDelay() > maxIdleHostDelay
}

// haveCertifiersSpareBudget reports whether each certifier of slot has room for the direct answers of all collectors.
// The schedule allows for that, but not for a certifier that is also a head, as after the loss of many fast links.
func (a *Acknowledger) haveCertifiersSpareBudget(slot model.Slot) bool {
	roles := a.schedule.GetRoles(slot)
	answerCount := maxLostLeaves * (roles.Source.CountRelays() + len(roles.Heads))
	return !slices.ContainsFunc(a.schedule.GetRoles(slot+1).GetCertifiers(), func(id model.NodeID) bool {
		return slices.Contains(roles.Heads, id) && roles.GetSpareBudget(id, a.schedule.GetRoles(slot-1)) < answerCount
	})
}

// measureJitter takes the first acknowledgement of the child at index. Later rounds poll twice its lateness later,
// unless it is late enough to be the answer to a poll.
func (a *Acknowledger) measureJitter(layout *overlay.Layout, source *collector, index int) {
	if !source.hasDirectAnswers || layout.Positions[index].Parent != source.position || !layout.Roster.Lists(layout.GetOccupant(index)) {
		return
	}
	if lateness := a.ctx.Now - source.getAckDueTime(layout, index); lateness < 2*layout.Timing.Core.Delay {
		a.jitter = max(a.jitter, min(2*lateness, layout.Timing.RoundTrip))
	}
}
