package broadcast

import (
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// allCertifiers is slotState.postponingCertifiers once the slot is postponed.
const allCertifiers = 1<<overlay.CertifierCount - 1

// HandlePostponement takes a postponement of an active slot, and reports whether it is new and holds for all certifiers.
// A postponement is not repaired. A controller that lacks it only asks for the verdict, and is invalid, until the boundary.
func (b *Broadcast) HandlePostponement(postponement *wire.Postponement) (isPostponed bool) {
	slot, state := postponement.Slot, b.slots.Get(postponement.Slot)
	layout := b.schedule.GetLayout(slot)
	if postponement.ToHead {
		wasComplete := state.postponingCertifiers == allCertifiers
		if state.postponingCertifiers |= 1 << postponement.Index; !wasComplete && state.postponingCertifiers == allCertifiers && state.isHead {
			b.sendPostponement(slot, layout, layout.Heads[state.group%len(layout.Heads)])
		}
		return false
	}
	if b.decisions.Load(slot).IsPostponed {
		return false
	}
	b.sendPostponement(slot, layout, layout.GetIndex(b.ctx.ID))
	if b.HasTimer(timerBoundaryRepair, slot) && state.verdict == nil {
		b.CancelTimer(step.TimerKind(wire.ItemVerdict), slot)
	}
	return true
}

// restartVerdictRepair gives the repair before the boundary all its attempts, whatever the repair before the due time has used.
func (b *Broadcast) restartVerdictRepair(slot model.Slot) {
	if state := b.slots.Get(slot); state.verdict == nil {
		early := &state.repairs[wire.ItemVerdict]
		*early = repair{subscribers: early.subscribers, peers: early.peers}
		b.scheduleRepair(slot, wire.ItemVerdict, b.ctx.Now)
	}
}

// sendPostponement sends nothing unless that leaves the budget for two verdicts. One that waited for the budget would divide the outputs.
func (b *Broadcast) sendPostponement(slot model.Slot, layout *overlay.Layout, sender int) {
	if children, class := listChildren(layout, sender), b.schedule.GetClass(slot); b.ctx.Governor.GetRemaining(class) >= 3*len(children) {
		b.ctx.SendToAll(children, class, &wire.Postponement{Slot: slot})
	}
}

// addPostponement precedes a verdict of slot to children. It shares the verdict's datagrams, so it needs no budget.
func (b *Broadcast) addPostponement(slot model.Slot, children []model.NodeID) {
	entry := b.decisions.Load(slot)
	if (entry.IsPostponed || b.slots.Get(slot).postponingCertifiers == allCertifiers) && b.ctx.Now < entry.GetDueBoundary() {
		b.ctx.SendToAll(children, b.schedule.GetClass(slot), &wire.Postponement{Slot: slot})
	}
}

// subscribeBeforeDuty asks for each missing verdict that can act early within the new slot, if the controller has a rotating
// role in that. The scheduled pull could wait behind the role's burst of datagrams until after the due time.
func (b *Broadcast) subscribeBeforeDuty() {
	for slot := b.ctx.Slot - 1; slot > b.ctx.Slot-b.decisions.GetActionDelay() && b.schedule.IsActive(slot); slot-- {
		if !b.HasTimer(timerBoundaryRepair, slot) || b.slots.Get(slot).verdict != nil {
			continue
		}
		entry := b.decisions.Load(slot)
		if !entry.IsPostponed && entry.GetDueSlot() == b.ctx.Slot+1 && b.schedule.GetRoles(b.ctx.Slot).HasRootDuty(b.ctx.ID) {
			for _, peer := range b.choosePeers(b.schedule.GetLayout(slot), peersPerAttempt, nil) {
				b.sendPull(peer, slot, wire.ItemVerdict, true)
			}
		}
	}
}
