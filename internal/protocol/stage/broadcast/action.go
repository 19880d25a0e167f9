package broadcast

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/liveness/lease"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// An action certificate takes the tree of its slot. Several issuers can name different instants, so a
// controller passes on each certificate that acts earlier than the one that it holds.

// actionState holds the action certificates of one slot, without ToHead.
type actionState struct {
	// action is the earliest one so far. issuedAction is what the controller has sent to its group as a head.
	action, issuedAction *wire.ActionCertificate
}

// getLastChance returns the latest time at which the repair of entry's action certificate can start without making the outputs differ.
func (b *Broadcast) getLastChance(entry *decisions.Entry, layout *overlay.Layout) time.Duration {
	position := b.getMeasuredPosition(layout)
	return entry.GetDueTime() - layout.Timing.GetActionRepair(&position)
}

// awaitAction issues a certificate that has preceded the decision of entry, or schedules its repair.
func (b *Broadcast) awaitAction(entry *decisions.Entry, layout *overlay.Layout, state *slotState) {
	slot, timing := entry.GetSlot(), &layout.Timing
	b.issueAction(slot, state)
	if state.action != nil || b.ctx.Slot > entry.GetDueSlot() || !b.needsAction(slot) {
		return
	}
	position := b.getMeasuredPosition(layout)
	dueAt := slot.GetStart() + timing.GetActionRepairOffset(entry.GetDueTime()-slot.GetStart(), &position)
	// After a late decision, the round needs its usual time. That must not delay the repair of a certificate that can keep the due time.
	dueAt = max(dueAt, b.ctx.Now+timing.ActionDeadline-timing.Announce)
	if b.ctx.Now+timing.AckTime < entry.GetDueTime() || b.GetOrigin(state.sender, slot) == OriginPull {
		dueAt = min(dueAt, b.getLastChance(entry, layout))
	}
	b.scheduleRepair(slot, wire.ItemAction, dueAt)
}

// needsAction reports whether slot can change the output, and no mark lets the controller apply it yet.
func (b *Broadcast) needsAction(slot model.Slot) bool {
	entry := b.decisions.Load(slot)
	isApplicable := entry.IsMarked() && entry.GetApplyTime() <= b.ctx.Now
	return !isApplicable && b.decisions.GetActionNeed(entry) == decisions.NeedsActionForChange
}

// HandleAction forwards an action certificate of an active slot, and reports whether the controller now uses it.
func (b *Broadcast) HandleAction(from model.NodeID, received *wire.ActionCertificate) (isAdopted bool) {
	slot, state := received.Slot, b.slots.Get(received.Slot)
	if !received.Supersedes(state.action) {
		return false
	}
	certificate, layout := new(*received), b.schedule.GetLayout(slot)
	certificate.ToHead, state.action = false, certificate
	b.issueAction(slot, state)
	if from == b.ctx.ID && state.isHead && layout.Timing.HeadsCertify && (b.isLate(certificate) || b.hasAwaitedCell(slot, layout)) {
		// Another head can lack an acknowledgement for longer, and would then name a later instant.
		b.ctx.SendToAll(b.schedule.GetRoles(slot).Heads, b.schedule.GetClass(slot), received)
	}
	b.finishRepair(from, slot, wire.ItemAction)
	if b.knowsPosition(slot) {
		b.sendAction(layout, layout.GetIndex(b.ctx.ID), certificate)
		b.ctx.SendToAll(b.listStandbyEdges(slot, layout), b.schedule.GetClass(slot), certificate)
	}
	b.serveSubscribers(slot, wire.ItemAction)
	return true
}

// isLate reports whether certificate is known to name a later instant than the due time.
func (b *Broadcast) isLate(certificate *wire.ActionCertificate) bool {
	entry := b.decisions.Load(certificate.Slot)
	return entry.HasValue() && certificate.Slot.GetStart()+certificate.ActAt > entry.GetDueTime()
}

// issueAction sends the earliest certificate of slot to the group of which the controller is the head, unless it has.
func (b *Broadcast) issueAction(slot model.Slot, state *slotState) {
	if state.isHead && state.action != nil && state.action.Supersedes(state.issuedAction) {
		layout := b.schedule.GetLayout(slot)
		state.issuedAction = state.action
		b.sendAction(layout, layout.Heads[state.group%len(layout.Heads)], state.issuedAction)
	}
}

// sendAction sends certificate from the position sender to its children. After a mass failure, a controller's
// parent and its peers can all be dead. So a late certificate then also takes the paths of the decision's copies.
func (b *Broadcast) sendAction(layout *overlay.Layout, sender int, certificate *wire.ActionCertificate) {
	entry, class := b.decisions.Load(certificate.Slot), b.schedule.GetClass(certificate.Slot)
	receivers, silentCount := listChildren(layout, sender), certificate.MissingCount-len(layout.Roster.Unlisted)
	if b.isLate(certificate) && silentCount > 2*b.schedule.Topology.Cluster.MaxFaults && b.schedule.Backoff.GetLevel() == 0 {
		receivers = b.listReceivers(entry, layout, sender)
	}
	b.ctx.SendToAll(receivers, class, certificate)
}

// getActionRetry returns the time of the next attempt to repair an action certificate, for which the backoff suggests retryAt.
// One attempt comes as late as can meet the due time, because the own link can be down. At least two per slot follow
// until the expiry, and no more if others lack the certificate too: it is then late, and the subscription stands.
func (b *Broadcast) getActionRetry(slot model.Slot, layout *overlay.Layout, retryAt time.Duration) time.Duration {
	entry, state := b.decisions.Load(slot), &b.slots.Get(slot).repairs[wire.ItemAction]
	latest := max(state.answerDueAt, b.ctx.Now+model.SlotDuration/2)
	if lastChance := b.getLastChance(entry, layout); b.ctx.Now+layout.Timing.Hop < lastChance {
		latest = min(latest, lastChance)
	}
	switch {
	case state.answerDueAt >= lease.GetExpiry(entry):
		return model.Never
	case state.requestCount > 0:
		return latest
	default:
		return min(retryAt, latest)
	}
}

// isActionProbablyLate reports whether the decision of slot was long or late, so that most controllers pull its action certificate.
func (b *Broadcast) isActionProbablyLate(slot model.Slot, layout *overlay.Layout) bool {
	entry, timing := b.decisions.Load(slot), &layout.Timing
	if b.GetOrigin(b.slots.Get(slot).sender, slot) == OriginPull {
		return false
	}
	lateness := entry.Record.DecidedAt - slot.GetStart() - timing.Announce - layout.GetPosition(b.ctx.ID).Arrival
	return max(lateness, GetExtraDelay(b.schedule, entry)) > timing.Hop+timing.GetSpareTime(entry.GetDueTime()-slot.GetStart())/2
}

// protectAction keeps verdict out of the datagrams of an action certificate of this call, if it would make that overdue.
func (b *Broadcast) protectAction(layout *overlay.Layout, verdict *wire.Verdict) {
	timing, entry := &layout.Timing, b.decisions.Load(verdict.Slot)
	if b.slots.Get(verdict.Slot).issuedAction == nil {
		return
	}
	sizeDelay := timing.GetSpreadDelay(wire.MeasureBody(verdict.Slot, verdict))
	if b.ctx.Now+timing.ActionSpread+sizeDelay > entry.GetDueTime()-timing.RoundTrip {
		b.ctx.CloseBundles()
	}
}

// replyWithAction subscribes the receiver to an earlier certificate too.
func (b *Broadcast) replyWithAction(to model.NodeID, certificate *wire.ActionCertificate) {
	b.ctx.Reply(to, b.schedule.GetClass(b.ctx.Slot), certificate)
	b.addSubscriber(certificate.Slot, wire.ItemAction, to)
}

// An outage takes a certificate and the attempts of its repair alike. On links that can have outages, the next decision
// therefore repeats the certificate, and any later item ends the wait for the next attempt. See journal/outages-and-the-action.md.

// repeatAction adds the certificate of the slot before slot to the datagram for id, which has the decision of slot.
func (b *Broadcast) repeatAction(id model.NodeID, slot model.Slot) {
	previous, layout := b.slots.Find(slot-1), b.schedule.GetLayout(slot)
	if previous == nil || previous.action == nil || b.ctx.Now > slot.GetStart()+previous.action.ActAt {
		return
	}
	// A removed controller is given the last position. In a small cluster that can be a head, which has no parent.
	position := layout.GetPosition(id)
	if position.CanHaveOutages && !position.IsNarrow && !position.IsHead() &&
		b.schedule.GetOccupant(slot, layout, position.Parent) == b.ctx.ID {
		b.ctx.Send(id, b.schedule.GetClass(slot), previous.action)
	}
}

// resumeActionRepairs follows an item that shows that the link is up, and that the certificates up to newest are overdue.
func (b *Broadcast) resumeActionRepairs(newest model.Slot, layout *overlay.Layout) {
	if position := layout.GetPosition(b.ctx.ID); !position.CanHaveOutages || position.IsNarrow {
		return
	}
	for slot := newest; slot >= newest-layout.Timing.ActionDelay && b.schedule.IsActive(slot); slot-- {
		// A request from another controller shows that the certificate is late there too.
		state := b.slots.Find(slot)
		if state == nil || !b.HasTimer(step.TimerKind(wire.ItemAction), slot) || state.repairs[wire.ItemAction].requestCount > 0 {
			continue
		}
		if entry := b.decisions.Load(slot); b.ctx.Now >= max(state.repairs[wire.ItemAction].answerDueAt, b.getLastChance(entry, layout)) {
			b.SetTimer(step.TimerKind(wire.ItemAction), slot, b.ctx.Now)
		}
	}
}
