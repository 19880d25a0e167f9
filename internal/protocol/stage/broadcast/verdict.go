package broadcast

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/liveness/lease"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// Each decided slot has one verdict: the newest certificate, or that there is none. So a
// controller that lacks it has lost a datagram, and need not guess whether a certificate exists.

// Totals beyond usualTotalBytes for each slot of the stride, or each two steady slots, may lengthen the broadcast of a verdict by timeconst.MaxTotalsDelay.
const usualTotalBytes = 20

// maxDeferredTotalAge bounds, in slots, for how long the heads pass on a total.
const maxDeferredTotalAge = 32

// awaitVerdict schedules the head's verdict, and the repair of the controller's own.
func (b *Broadcast) awaitVerdict(entry *decisions.Entry, layout *overlay.Layout, state *slotState) {
	slot, timing := entry.GetSlot(), &layout.Timing
	if state.isHead && state.issued == nil {
		deadline := b.getVerdictDeadline(entry, state)
		// The verdict of a steady slot holds the previous slot's certificate, and shares the decision's datagram.
		if b.SetTimer(timerVerdictDeadline, slot, deadline); entry.IsSteady && !b.awaitsSteadyCertificate(slot) || deadline <= b.ctx.Now {
			b.issueVerdict(slot, state)
		}
	}
	// An outdated roster has made a sender take this controller for a head. No certifier offers those totals again.
	if !state.isHead && len(state.candidate.Totals) > 0 && b.knowsPosition(slot) {
		redirected := &wire.Verdict{Slot: slot, ToHead: true, Totals: state.candidate.Totals}
		b.ctx.SendToAll(b.schedule.GetRoles(slot).Heads, b.schedule.GetClass(slot), redirected)
		state.candidate.Totals = nil
	}
	if entry.Roster != nil {
		b.resumeRepairs(layout)
	}
	if state.verdict == nil && b.ctx.Slot <= entry.GetDueSlot() {
		position := b.getMeasuredPosition(layout)
		dueAt := min(timing.GetVerdictOverdueTime(entry.GetDueBoundary(), &position), entry.GetDueBoundary()-timing.GetVerdictRepair(&position))
		// The output does not wait for the verdict of a slot with an action certificate.
		if b.decisions.GetActionNeed(entry) == decisions.NeedsActionForChange {
			dueAt = timing.GetVerdictOverdueTime(entry.GetDueBoundary(), &position) + timeconst.MaxTotalsDelay + 2*position.Hop
		} else if b.isVerdictDeferrable(entry) {
			dueAt = timing.GetVerdictOverdueTime(entry.GetDueBoundary(), &position)
		}
		b.scheduleRepair(slot, wire.ItemVerdict, max(dueAt, b.ctx.Now+timing.Spread))
	}
}

// awaitsSteadyCertificate reports whether the certificate of the steady slot before slot is still under way, because
// an acknowledgement is late. No other verdict can carry it.
func (b *Broadcast) awaitsSteadyCertificate(slot model.Slot) bool {
	previous := b.decisions.FindDecided(slot - 1)
	return previous != nil && previous.IsSteady && !previous.SkipsAckRound() && b.slots.Get(slot).candidate.Certificate.Anchor < slot-1
}

// getMeasuredPosition returns the controller's position, with a slowdown that it has measured and layout can lack.
func (b *Broadcast) getMeasuredPosition(layout *overlay.Layout) overlay.Position {
	position := *layout.GetPosition(b.ctx.ID)
	position.Hop = max(position.Hop, b.schedule.GetOwnPath().GetHop(layout.Timing.Core))
	return position
}

// getDueSlot returns when slot is due under the roster of layout, whose action delay can exceed the scheduled one.
func getDueSlot(slot model.Slot, layout *overlay.Layout) model.Slot {
	return slot + max(layout.Timing.ActionDelay, layout.Roster.GetName().ActionDelay)
}

// isVerdictRetryTooLate reports whether the schedule has one attempt to repair the verdict of slot, and a second would
// make outputs differ for over a third of a slot. That attempt then asks twice as many peers, if the links have room.
func (b *Broadcast) isVerdictRetryTooLate(slot model.Slot, timing *overlay.Timing) bool {
	return timing.VerdictAttempts == 1 && timing.RoundTrip > model.SlotDuration/3 && !timing.HasTightBudget &&
		!b.schedule.GetOwnPath().IsNarrow() && b.schedule.Backoff.GetLevel() == 0 && !b.decisions.Load(slot).IsSteady
}

// getLatestVerdictRetry bounds the backoff of the repair of a verdict, whose last attempt is answered by answerDueAt.
// The scheduled attempts end just before slot is due. If it changes the output, others may have applied it from then
// on, so two attempts per slot follow until the certificate expires. The result is then model.Never.
func (b *Broadcast) getLatestVerdictRetry(slot model.Slot, layout *overlay.Layout, answerDueAt time.Duration) time.Duration {
	entry, position := b.decisions.Load(slot), b.getMeasuredPosition(layout)
	switch {
	case !entry.HasValue() || answerDueAt >= lease.GetExpiry(entry):
		return model.Never
	case b.ctx.Slot < entry.GetDueSlot():
		return max(answerDueAt, entry.GetDueBoundary()-layout.Timing.GetVerdictRepair(&position))
	case !entry.IsMarked() && !entry.IsSteady:
		return max(answerDueAt, b.ctx.Now+model.SlotDuration/2)
	default:
		return model.Never
	}
}

// advanceVerdictRepairs gives one more attempt to each repair of a verdict up to slot that has not
// begun. A parent that has not sent the decision of slot will probably not send these verdicts either.
func (b *Broadcast) advanceVerdictRepairs(slot model.Slot, timing *overlay.Timing) {
	roundTrip := 2 * b.schedule.GetOwnPath().GetHop(timing.Core)
	for earlier := slot; earlier > slot-timing.ActionDelay && b.schedule.IsActive(earlier); earlier-- {
		if state := &b.slots.Get(earlier).repairs[wire.ItemVerdict]; state.attemptCount == 0 && b.HasTimer(step.TimerKind(wire.ItemVerdict), earlier) {
			b.SetTimer(step.TimerKind(wire.ItemVerdict), earlier, max(state.dueAt-roundTrip, min(state.dueAt, b.decisions.Load(earlier).Record.DecidedAt+timing.Spread)))
		}
	}
}

// reopenVerdictRepair repairs the verdict of slot again from dueAt, if the controller holds one.
func (b *Broadcast) reopenVerdictRepair(slot model.Slot, dueAt time.Duration) {
	if state := b.slots.Get(slot); state.verdict != nil {
		state.repairs[wire.ItemVerdict] = repair{subscribers: state.repairs[wire.ItemVerdict].subscribers}
		b.scheduleRepair(slot, wire.ItemVerdict, dueAt)
	}
}

// isMoreComplete compares two totals of one slot. An uncounted controller can have sent no datagram.
func isMoreComplete(total, other *wire.Total) bool {
	return cmp.Or(cmp.Compare(total.Counts.Datagrams, other.Counts.Datagrams), len(other.Toggles)-len(total.Toggles)) > 0
}

// getAnchor returns that of the certificate in the controller's verdict of slot, or 0.
func (b *Broadcast) getAnchor(slot model.Slot) model.Slot {
	if state := b.slots.Find(slot); state != nil && state.verdict != nil {
		return state.verdict.Certificate.Anchor
	}
	return 0
}

// getVerdictDeadline returns until when the head of entry waits for a certificate that supersedes its candidate.
func (b *Broadcast) getVerdictDeadline(entry *decisions.Entry, state *slotState) time.Duration {
	if state.candidate.IsUrgent || state.candidate.Certificate.Anchor == entry.GetSlot() {
		return b.ctx.Now
	}
	timing := &b.schedule.GetLayout(entry.GetSlot()).Timing
	return timing.GetVerdictEnd(entry.GetDueBoundary()) + timing.CertificateHop
}

// hasUnreceivedCertificate reports whether the controller lacks a verdict of slot, but has issued that slot's certificate
// as the head of another group. It then needs no peer for the repair.
func (b *Broadcast) hasUnreceivedCertificate(slot model.Slot) bool {
	state := b.slots.Get(slot)
	return state.verdict == nil && state.issued != nil && state.issued.Certificate.Anchor == slot &&
		state.group != b.schedule.GetLayout(slot).GetPosition(b.ctx.ID).Group
}

// HandleCandidate takes what a certifier offers to this controller as a head of an active slot.
func (b *Broadcast) HandleCandidate(offered *wire.Verdict) {
	state := b.slots.Get(offered.Slot)
	candidate, heldCount, issued := &state.candidate, len(state.candidate.Totals), state.issued
	var missed []wire.Total
	for _, total := range offered.Totals {
		index := slices.IndexFunc(candidate.Totals, func(other wire.Total) bool { return other.Slot == total.Slot })
		if index < 0 && len(candidate.Totals) < wire.MaxTotals {
			candidate.Totals = append(candidate.Totals, total)
		} else if index < 0 {
			missed = append(missed, total)
		} else if isMoreComplete(&total, &candidate.Totals[index]) {
			candidate.Totals[index] = total
		}
	}
	if offered.Certificate.Supersedes(&candidate.Certificate) {
		b.adoptCertificate(offered, state)
	}
	if issued != nil && state.issued == issued {
		missed = append(missed, candidate.Totals[heldCount:]...)
	}
	if len(missed) > 0 {
		b.deferTotals(offered.Slot, missed)
	}
}

// deferTotals offers the totals that came too late for this head's verdict of slot, or exceed
// wire.MaxTotals in it, to the next head of its group. No certifier offers them again.
func (b *Broadcast) deferTotals(slot model.Slot, totals []wire.Total) {
	group := slices.Index(b.schedule.GetRoles(slot).Heads, b.ctx.ID)
	if state := b.slots.Get(slot); state.isHead {
		group = state.group
	}
	// The heads ignore a slot that is more than one ahead.
	verdict := &wire.Verdict{Slot: b.ctx.Slot + 1, ToHead: true}
	verdict.Totals = slices.DeleteFunc(totals, func(total wire.Total) bool { return total.Slot < b.ctx.Slot-maxDeferredTotalAge })
	if group >= 0 && len(verdict.Totals) > 0 && verdict.Slot > slot && b.decisions.GetNextInstance(b.ctx.Slot) == verdict.Slot {
		heads := b.schedule.GetRoles(verdict.Slot).Heads
		b.ctx.Send(heads[group%len(heads)], b.schedule.GetClass(verdict.Slot), verdict)
	}
}

// adoptCertificate takes a certificate that supersedes the candidate's, and issues the verdict if that is due.
func (b *Broadcast) adoptCertificate(offered *wire.Verdict, state *slotState) {
	slot, candidate := offered.Slot, &state.candidate
	previousSlot := b.decisions.GetPreviousInstance(slot)
	candidate.Certificate, candidate.IsUrgent = offered.Certificate, offered.IsUrgent && b.getAnchor(previousSlot) != previousSlot
	entry := b.decisions.FindDecided(slot)
	if !state.isHead || entry == nil {
		return
	}
	// Other groups can have received a certificate that reaches this head late, so it is forwarded even after the boundary.
	// Certifiers that do not take the slot for a steady one offer its certificate for no other verdict.
	deadline := b.getVerdictDeadline(entry, state)
	if state.issued == nil && !entry.IsSteady && deadline > b.ctx.Now {
		b.SetTimer(timerVerdictDeadline, slot, deadline)
	} else if state.issued == nil || !entry.IsSteady || candidate.Certificate.Anchor == slot || b.isNeededForArming(&candidate.Certificate) {
		b.issueVerdict(slot, state)
	}
}

// issueVerdict sends the head's candidate to its group. A second verdict of a slot needs a newer certificate than the first.
func (b *Broadcast) issueVerdict(slot model.Slot, state *slotState) {
	b.CancelTimer(timerVerdictDeadline, slot)
	entry, layout, isSecond := b.decisions.Load(slot), b.schedule.GetLayout(slot), state.issued != nil
	verdict := &wire.Verdict{Slot: slot, Certificate: state.candidate.Certificate, Totals: slices.Clone(state.candidate.Totals)}
	// A certificate that expires when its verdict is due could not be used by those that repair the verdict.
	if anchor := b.decisions.FindDecided(verdict.Certificate.Anchor); anchor != nil && lease.GetVerdictExpiry(anchor, entry) <= entry.GetDueBoundary() {
		verdict.Certificate = wire.Certificate{}
	}
	if isSecond && !verdict.Certificate.Supersedes(&state.issued.Certificate) {
		return
	}
	previousSlot := b.decisions.GetPreviousInstance(slot)
	previous, previousAnchor := b.decisions.FindDecided(previousSlot), b.getAnchor(previousSlot)
	verdict.FollowsCertificate = previousAnchor == previousSlot
	verdict.FollowsLateCertificate = previousAnchor != 0 && previousAnchor < previousSlot && previous != nil && !previous.IsSteady
	LimitTotals(layout, verdict)
	state.issued = verdict
	b.protectAction(layout, verdict)
	b.sendToChildren(layout, layout.Heads[state.group%len(layout.Heads)], verdict, isSecond)
}

// LimitTotals drops the last totals of a verdict whose lists of uncounted controllers would delay its broadcast.
func LimitTotals(layout *overlay.Layout, verdict *wire.Verdict) {
	usualBytes := usualTotalBytes * max(int(layout.Roster.GetName().Stride.CountSlots()), (len(verdict.Totals)+1)/2)
	for len(verdict.Totals) > 0 && layout.Timing.GetSpreadDelay(wire.MeasureBody(verdict.Slot, &wire.Verdict{Slot: verdict.Slot, Totals: verdict.Totals})-usualBytes) > timeconst.MaxTotalsDelay {
		verdict.Totals = verdict.Totals[:len(verdict.Totals)-1]
	}
}

// listChildren returns the occupants of the children of the position sender, in the order in which it sends to them.
func listChildren(layout *overlay.Layout, sender int) (children []model.NodeID) {
	for _, child := range layout.Positions[sender].Receivers {
		if layout.Positions[child].Parent == sender {
			children = append(children, layout.GetOccupant(child))
		}
	}
	return children
}

// sendToChildren forwards a verdict from the position sender. A head sends a second verdict twice.
func (b *Broadcast) sendToChildren(layout *overlay.Layout, sender int, verdict *wire.Verdict, isSecond bool) {
	children, class := listChildren(layout, sender), b.schedule.GetClass(verdict.Slot)
	b.ctx.SendToAll(children, class, verdict)
	for index := 0; isSecond && layout.Positions[sender].IsHead() && index < len(children); index++ {
		b.ctx.SendCopies(children[index], class, verdict, 1)
	}
}

// HandleVerdict forwards the verdict of an active slot, and reports whether it says more than the one held.
func (b *Broadcast) HandleVerdict(from model.NodeID, verdict *wire.Verdict) (isNew bool) {
	slot, state := verdict.Slot, b.slots.Get(verdict.Slot)
	if state.verdict != nil && !verdict.Certificate.Supersedes(&state.verdict.Certificate) {
		return false
	}
	isSecond := state.verdict != nil
	state.verdict = verdict
	b.finishRepair(from, slot, wire.ItemVerdict)
	// A certificate follows its anchor's roster, so a roster that is still missing was lost.
	b.RequestRoster(verdict.Certificate.Anchor)
	layout := b.schedule.GetLayout(slot)
	b.resumeActionRepairs(slot, layout)
	// Nothing else reveals the loss of a second verdict. It can also be a hop behind on another path.
	previous := b.decisions.GetPreviousInstance(slot)
	if anchor := b.getAnchor(previous); b.schedule.IsActive(previous) && (verdict.FollowsCertificate && anchor < previous || verdict.FollowsLateCertificate && anchor == 0) {
		b.reopenVerdictRepair(previous, b.ctx.Now+layout.Timing.Hop)
	}
	if b.knowsPosition(slot) {
		if b.sendToChildren(layout, layout.GetIndex(b.ctx.ID), verdict, isSecond); isSecond {
			b.copySecondVerdict(layout, verdict)
		}
	}
	b.serveSubscribers(slot, wire.ItemVerdict)
	// A head is a leaf too. That repairs a burst of loss that took the copies of all certifiers.
	if state.isHead {
		b.HandleCandidate(verdict)
	}
	return true
}
