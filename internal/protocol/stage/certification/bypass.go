package certification

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/broadcast"
)

// A parent that has not sent the decision has probably failed. Its children therefore also acknowledge to the
// collector above it. The certifiers then need not poll them, and can count their timeouts from the decision.
//
// Leaves do so through the aggregator of their range of siblings. A collector thus receives about as many
// acknowledgements after any number of failures as without one.

// bypassing is what a controller knows about how one slot's decision reached it.
type bypassing struct {
	// senders are the first controllers that sent the decision, and origin describes the first of them.
	senders []model.NodeID
	origin  broadcast.Origin
	// deferredAck waits for timerBypass, as do siblingAcks.
	deferredAck *wire.Ack
	siblingAcks []positionAck
	hasBypassed bool
}

// positionAck is the acknowledgement of the leaf at index.
type positionAck struct {
	index int
	ack   *wire.Ack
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
	if a.hasHeardFromParent(ack.Anchor) {
		return
	}
	state, layout, isSteady := a.slots.Get(ack.Anchor), a.schedule.GetLayout(ack.Anchor), a.decisions.Load(ack.Anchor).IsSteady
	// The parent's datagram can be a hop behind a copy, and behind a pull if the parent had to pull too.
	bypassAt := a.ctx.Now + layout.GetLastHop(a.ctx.ID) + layout.Timing.Hop
	switch {
	case state.group < 0 && a.awaitsAction(a.decisions.Load(ack.Anchor)):
		// The deadline of a change leaves time only until the parent's datagram is overdue.
		position := layout.GetPosition(a.ctx.ID)
		bypassAt = min(bypassAt, max(a.ctx.Now+position.Hop/2, ack.Anchor.GetStart()+layout.Timing.Announce+position.Arrival))
	case state.origin != broadcast.OriginPush && isSteady:
		// All leaves of a group pull a steady decision that the head has not sent, because their relays get no copies.
		bypassAt = max(bypassAt, (ack.Anchor + 1).GetStart())
	case state.origin == broadcast.OriginPush && state.group >= 0 && !isSteady:
		// A head has the decision before its parent and never pulls it, so it bypasses when its siblings would.
		position := layout.GetPosition(a.ctx.ID)
		bypassAt = a.ctx.Now + layout.Timing.GetPullOffset(position) - layout.Timing.Announce + 2*position.Hop
	}
	state.deferredAck = ack
	a.SetTimer(timerBypass, ack.Anchor, bypassAt)
}

// findSiblingRange returns the range of the leaf at index, and the position of its aggregator. The ranges divide a parent's
// consecutive leaves from the last one on, because those have the best links. The aggregator is the last listed leaf.
func findSiblingRange(layout *overlay.Layout, index int) (leaves wire.LeafRange, aggregatorIndex int) {
	end := index + 1
	for areSiblingLeaves(layout, index, end) {
		end++
	}
	for {
		aggregatorIndex = end - 1
		for !layout.Roster.Lists(layout.GetOccupant(aggregatorIndex)) && areSiblingLeaves(layout, index, aggregatorIndex-1) {
			aggregatorIndex--
		}
		first, limit := aggregatorIndex, getAggregatorLimit(layout.Positions[aggregatorIndex])
		for end-first < limit && areSiblingLeaves(layout, index, first-1) {
			first--
		}
		if index >= first {
			return wire.NewLeafRange(first, end), aggregatorIndex
		}
		end = first
	}
}

// hasHeardFromParent reports whether the controller's parent has sent it the decision of slot.
func (a *Acknowledger) hasHeardFromParent(slot model.Slot) bool {
	layout := a.schedule.GetLayout(slot)
	parent := a.schedule.GetOccupant(slot, layout, layout.GetPosition(a.ctx.ID).Parent)
	return slices.Contains(a.slots.Get(slot).senders, parent)
}

// buildBypass returns ack as a bypass, or nil if the parent has sent the decision.
func (a *Acknowledger) buildBypass(ack *wire.Ack) *wire.Ack {
	if a.hasHeardFromParent(ack.Anchor) {
		return nil
	}
	bypass := *ack
	bypass.IsBypass, a.slots.Get(ack.Anchor).hasBypassed = true, true
	return &bypass
}

// listBypassReceivers returns the collector above the controller's parent, or the certifiers.
func (a *Acknowledger) listBypassReceivers(slot model.Slot) []model.NodeID {
	layout := a.schedule.GetLayout(slot)
	if parent := layout.Positions[layout.GetPosition(a.ctx.ID).Parent]; !parent.IsHead() {
		return []model.NodeID{a.schedule.GetOccupant(slot, layout, parent.Parent)}
	}
	return a.schedule.GetRoles(slot + 1).GetCertifiers()
}

func (a *Acknowledger) bypassAsRelay(ack *wire.Ack) {
	if bypass := a.buildBypass(ack); bypass != nil {
		a.ctx.SendToAll(a.listBypassReceivers(ack.Anchor), a.schedule.GetClass(ack.Anchor), bypass)
	}
}

// bypassAsLeaf sends the deferred acknowledgement to the aggregator of the controller's range, or starts that aggregator.
func (a *Acknowledger) bypassAsLeaf(entry *decisions.Entry) {
	slot, state := entry.GetSlot(), a.slots.Get(entry.GetSlot())
	bypass, layout := a.buildBypass(state.deferredAck), a.schedule.GetLayout(slot)
	index := layout.GetIndex(a.ctx.ID)
	if state.deferredAck = nil; bypass == nil || !a.decisions.MatchesSchedule(entry.Roster) {
		return
	}
	if layout.Positions[index].IsEdge {
		a.bypassAsEdge(bypass)
		return
	}
	leaves, aggregatorIndex := findSiblingRange(layout, index)
	if aggregatorIndex != index {
		a.ctx.Send(layout.GetOccupant(aggregatorIndex), a.schedule.GetClass(slot), bypass)
		return
	}
	a.startAggregator(slot, leaves, a.listBypassReceivers(slot))
	for _, received := range append(state.siblingAcks, positionAck{index, bypass}) {
		a.aggregateAck(entry, received.index, received.ack)
	}
	state.siblingAcks = nil
}

// handleLeafAck passes the acknowledgement of the leaf at index to the aggregators. A sibling's bypass waits for the
// controller's own. It is dropped if the parent sends the decision, because that then forwards the original.
func (a *Acknowledger) handleLeafAck(entry *decisions.Entry, index int, ack *wire.Ack) {
	state := a.slots.Get(ack.Anchor)
	if ack.IsBypass && a.schedule.GetLayout(ack.Anchor).Positions[index].IsEdge {
		a.prepareCellAggregator(entry, index)
	} else if ack.IsBypass && a.HasTimer(timerBypass, ack.Anchor) && len(state.siblingAcks) < maxEarlyAcks {
		state.siblingAcks = append(state.siblingAcks, positionAck{index, ack})
	}
	if len(state.aggregators) > 0 {
		a.aggregateAck(entry, index, ack)
	}
}
