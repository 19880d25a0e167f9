package certification

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/broadcast"
)

// A parent that has not sent the decision has probably failed. Its children therefore also acknowledge to the
// collector above it. The certifiers then need not poll them, and can count their timeouts from the decision.

// bypassing is what a controller knows about how one slot's decision reached it.
type bypassing struct {
	// senders are the first controllers that sent the decision, and origin describes the first of them.
	senders []model.NodeID
	origin  broadcast.Origin
	// deferredAck waits for timerBypass.
	deferredAck *wire.Ack
	hasBypassed bool
}

// ObserveSender records a sender of the decision of an active slot.
func (a *Acknowledger) ObserveSender(from model.NodeID, slot model.Slot, origin broadcast.Origin) {
	state := a.slots.Get(slot)
	if len(state.senders) == 0 {
		state.origin = origin
	}
	if len(state.senders) < maxEarlyAcks {
		state.senders = append(state.senders, from)
	}
}

// scheduleBypass bypasses the parent of a leaf that has the decision from a pull, from a copy, or as a head.
func (a *Acknowledger) scheduleBypass(ack *wire.Ack) {
	state, layout, isSteady := a.slots.Get(ack.Anchor), a.schedule.GetLayout(ack.Anchor), a.decisions.Load(ack.Anchor).IsSteady
	switch {
	case state.origin == broadcast.OriginPull && !isSteady:
		// A parent that had to pull the decision too forwards it one hop later.
		a.SetTimer(timerBypass, ack.Anchor, a.ctx.Now+layout.GetLastHop(a.ctx.ID)+layout.Timing.Hop)
	case state.origin != broadcast.OriginPush:
		// A head's budget has room for most of its grandchildren only in the next slot, in which it has no role.
		// All of them pull a steady decision that the head has not sent, because their relays get no copies.
		a.SetTimer(timerBypass, ack.Anchor, (ack.Anchor + 1).GetStart())
	case state.group >= 0 && !isSteady:
		// A head has the decision before its parent and never pulls it, so it bypasses when its siblings would.
		position := layout.GetPosition(a.ctx.ID)
		a.SetTimer(timerBypass, ack.Anchor, a.ctx.Now+layout.Timing.GetPullOffset(position)-layout.Timing.Announce+2*position.Hop)
	case a.hasHeardFromParent(ack.Anchor):
		return
	case !layout.GetPosition(a.ctx.ID).IsSlow && isBesideRelays(layout, a.ctx.ID):
		// The relays of failed heads fill the certifiers' budgets, so those poll the few leaves as far as they have room.
		return
	case !layout.GetPosition(a.ctx.ID).IsSlow && a.showsMassFailure(ack.Anchor, layout):
		firstSlot := ack.Anchor + 1
		// When a partition ends, many leaves get the previous slot's decision at once.
		// If they can exceed a certifier's budget, half of them use that of the next slot.
		if a.ctx.ID%2 != 0 && layout.Timing.ActionDelay == 1 && len(layout.Positions) > 4*layout.Timing.Core.Budget {
			firstSlot = max(firstSlot, a.ctx.Slot+1)
		}
		a.SetTimer(timerBypass, ack.Anchor, max(firstSlot.GetStart(), a.ctx.Now+layout.GetLastHop(a.ctx.ID)+layout.Timing.Hop))
	default:
		// A copy has arrived, so the leaf pulls nothing. The parent's datagram can be a hop behind it.
		a.SetTimer(timerBypass, ack.Anchor, a.ctx.Now+layout.GetLastHop(a.ctx.ID)+layout.Timing.Hop)
	}
	state.deferredAck = ack
}

// isBesideRelays reports whether the parent of id is a head that has relays too. Those are its first children.
func isBesideRelays(layout *overlay.Layout, id model.NodeID) bool {
	parent := layout.Positions[layout.GetPosition(id).Parent]
	return parent.IsHead() && !layout.Positions[parent.Children[0]].IsLeaf()
}

// showsMassFailure is broadcast.OriginMassPull for a leaf that has the decision of slot from a copy:
// that is overdue, or the marks have stopped.
func (a *Acknowledger) showsMassFailure(slot model.Slot, layout *overlay.Layout) bool {
	return a.ctx.Now > slot.GetStart()+layout.Timing.Announce+layout.Timing.Spread || !a.schedule.HasRecentMark()
}

// hasHeardFromParent reports whether the controller's parent has sent it the decision of slot.
func (a *Acknowledger) hasHeardFromParent(slot model.Slot) bool {
	layout := a.schedule.GetLayout(slot)
	parent := a.schedule.GetOccupant(slot, layout, layout.GetPosition(a.ctx.ID).Parent)
	return slices.Contains(a.slots.Get(slot).senders, parent)
}

// bypassParent sends ack to the collector above the controller's parent, unless the parent has sent the decision.
func (a *Acknowledger) bypassParent(ack *wire.Ack) {
	slot, layout, class := ack.Anchor, a.schedule.GetLayout(ack.Anchor), a.schedule.GetClass(ack.Anchor)
	if a.hasHeardFromParent(slot) {
		return
	}
	bypass := *ack
	bypass.IsBypass, a.slots.Get(slot).hasBypassed = true, true
	if parent := layout.GetPosition(a.ctx.ID).Parent; layout.Positions[parent].IsHead() {
		a.ctx.SendToAll(a.schedule.GetRoles(slot+1).GetCertifiers(), class, &bypass)
	} else {
		a.ctx.Send(a.schedule.GetOccupant(slot, layout, layout.Positions[parent].Parent), class, &bypass)
	}
}
