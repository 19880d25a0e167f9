package certification

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
)

// In the round of a change, a collector reports what it has in time for the deadline of the action certificate.

const (
	// maxPromptReports is how many reports of a collector forward late acknowledgements without growing intervals.
	maxPromptReports = 4
	// maxReportsToHeads is how many reports of a head also go to the other heads.
	maxReportsToHeads = 2
)

// awaitsAction reports whether entry can change the output, and has no mark yet.
func (a *Acknowledger) awaitsAction(entry *decisions.Entry) bool {
	return !entry.IsMarked() && a.decisions.GetActionNeed(entry) == decisions.NeedsActionForChange
}

// limitReportTime returns when source reports, if it would do so at reportAt in a slot without a deadline.
func (a *Acknowledger) limitReportTime(entry *decisions.Entry, layout *overlay.Layout, source *collector, reportAt time.Duration) time.Duration {
	if !a.awaitsAction(entry) {
		return reportAt
	}
	position := layout.Positions[source.position]
	// After a late decision, the children need their usual time.
	deadline := max(entry.GetSlot().GetStart()+layout.GetReportDeadline(position), source.startedAt+position.AckTime)
	switch {
	case a.ctx.Now <= deadline && source.lastAckAt < deadline:
		return min(reportAt, deadline)
	case source.ackCount < maxPromptReports && !a.schedule.LacksSpareCapacity():
		return min(reportAt, max(a.ctx.Now+layout.Timing.Hop/4, source.lastAckAt+layout.Timing.RoundTrip))
	default:
		return reportAt
	}
}

// reportToHeads tells all heads, the controller included, whom the report ack of source lacks.
func (a *Acknowledger) reportToHeads(entry *decisions.Entry, layout *overlay.Layout, source *collector, ack *wire.Ack) {
	slot := entry.GetSlot()
	if !layout.Timing.HeadsCertify || source.ackCount > maxReportsToHeads || a.ctx.Now > entry.GetDueTime() || !a.awaitsAction(entry) {
		return
	}
	// After a mass failure, the heads need their budgets for the bypasses, and only the certifiers hear enough.
	if groupSize := layout.Positions[source.position].End - source.position; len(ack.Missing) > max(groupSize/3, maxLostLeaves) {
		return
	}
	heads, certifiers := a.schedule.GetRoles(slot).Heads, a.schedule.GetRoles(slot+1).GetCertifiers()
	report := &wire.Ack{Anchor: slot, ForGroup: true, ForIssuer: true, Group: ack.Group, Statement: knowledge.Statement{Missing: ack.Missing}}
	// Each head starts with another receiver, so that the reports do not queue on one ingress.
	for rank := range heads {
		if head := heads[(ack.Group+rank)%len(heads)]; !slices.Contains(certifiers, head) {
			a.ctx.Send(head, a.schedule.GetClass(slot), report)
		}
	}
}

// subscribeCertifier lets a certifier whose poll has got the incomplete answer ack also get the relay's next report
// that is nearly complete. That report goes to the relay's head, which can have failed.
func (a *Acknowledger) subscribeCertifier(entry *decisions.Entry, id model.NodeID, ack *wire.Ack) {
	state := a.slots.Get(entry.GetSlot())
	if len(ack.Missing) > maxLostLeaves && !slices.Contains(state.subscribers, id) && a.awaitsAction(entry) &&
		slices.Contains(a.schedule.GetRoles(entry.GetSlot()+1).GetCertifiers(), id) {
		state.subscribers = append(state.subscribers, id)
	}
}

// reportToSubscribers sends the report ack of a relay to the certifiers that subscribeCertifier has recorded.
func (a *Acknowledger) reportToSubscribers(entry *decisions.Entry, ack *wire.Ack) {
	if state := a.slots.Get(entry.GetSlot()); len(ack.Missing) <= maxLostLeaves && !entry.IsMarked() {
		a.ctx.SendToAll(state.subscribers, a.schedule.GetClass(entry.GetSlot()), ack)
		state.subscribers = nil
	}
}
