package broadcast

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// A short roster shares the decision's datagram. A long one states that many links have just changed, and the link of a relay
// can be among those that it lacks. So a relay sends it only to its first children, and each child passes it on to two siblings.

// describeRoster returns the slot's roster as a change of the previous slot's, or nil if a holder of that needs none.
func (b *Broadcast) describeRoster(entry *decisions.Entry) *wire.Roster {
	source := b.schedule.FindRoundSource(entry.GetSlot())
	switch {
	case entry.Roster == nil || entry.Roster.GetName().IsSelfContained():
		return nil
	case source == nil:
		return decisions.DescribeRoster(entry.Roster, nil)
	case source.Roster.ID == entry.Roster.ID:
		return nil
	default:
		return decisions.DescribeRoster(entry.Roster, source.Roster)
	}
}

// classifyRoster returns the result of describeRoster as long if it would delay the tree too much, and else as short.
func (b *Broadcast) classifyRoster(entry *decisions.Entry, layout *overlay.Layout) (short, long *wire.Roster) {
	members := b.describeRoster(entry)
	if members != nil && layout.Timing.GetSpreadDelay(wire.MeasureBody(b.ctx.Slot, members)) > layout.GetRosterAllowance() {
		return nil, members
	}
	return members, nil
}

// sendLongRoster sends members, unless that is nil, after all datagrams so far.
func (b *Broadcast) sendLongRoster(slot model.Slot, members *wire.Roster, receivers []model.NodeID) {
	if members != nil {
		b.ctx.CloseBundles()
		b.ctx.SendToAll(receivers, b.schedule.GetClass(slot), members)
	}
}

// listChildrenByFitness returns the occupants below a position: first the preferred ones, and last the unlisted.
func listChildrenByFitness(layout *overlay.Layout, parent int) []model.NodeID {
	var preferred, weak, unlisted []model.NodeID
	for _, index := range layout.Positions[parent].Children {
		switch id := layout.GetOccupant(index); {
		case !layout.Roster.Lists(id):
			unlisted = append(unlisted, id)
		case !layout.Roster.IsPreferred(id) || layout.Positions[index].IsSlow || layout.Positions[index].IsNarrow:
			weak = append(weak, id)
		default:
			preferred = append(preferred, id)
		}
	}
	return slices.Concat(preferred, weak, unlisted)
}

// listRosterReceivers returns those to which the controller passes on a long roster: as many children as take one round trip to send to, and two siblings.
func (b *Broadcast) listRosterReceivers(layout *overlay.Layout, state *slotState, members *wire.Roster) (receivers []model.NodeID) {
	sendTime := layout.Timing.Core.GetSerializationTime(wire.MinDatagramBytes + wire.MeasureBody(b.ctx.Slot, members))
	fanOut := max(2, int(layout.Timing.RoundTrip/max(1, sendTime)))
	addRange := func(ids []model.NodeID, first, count int) {
		receivers = append(receivers, ids[min(first, len(ids)):min(first+count, len(ids))]...)
	}
	if layout.IsEdge(b.ctx.ID) {
		return nil
	}
	if state.isHead {
		addRange(listChildrenByFitness(layout, layout.Heads[state.group]), 0, fanOut)
	}
	if children := listChildrenByFitness(layout, layout.GetIndex(b.ctx.ID)); layout.GetPosition(b.ctx.ID).IsHub {
		// Edge sites cannot reach their siblings.
		receivers = append(receivers, children...)
	} else {
		addRange(children, 0, fanOut)
	}
	siblings := listChildrenByFitness(layout, layout.GetPosition(b.ctx.ID).Parent)
	addRange(siblings, fanOut+2*slices.Index(siblings, b.ctx.ID), 2)
	return receivers
}

// scheduleRosterRepair asks for a missing roster: at once if no change of a known one can define it, and else once it is overdue.
func (b *Broadcast) scheduleRosterRepair(entry *decisions.Entry, layout *overlay.Layout) {
	slot, delay := entry.GetSlot(), time.Duration(0)
	if entry.Roster != nil {
		b.finishRepair(b.ctx.ID, slot, wire.ItemRoster)
		b.serveSubscribers(slot, wire.ItemRoster)
		return
	}
	if b.decisions.GetDecidedRoster(slot-1) != nil && b.slots.Get(slot).sender != b.ctx.ID {
		roundTrip := 2 * b.schedule.GetOwnPath().GetHop(layout.Timing.Core)
		// On a long link, an answer after the full delay would no longer renew the lease.
		if delay = 2*layout.Timing.Spread + roundTrip; layout.GetPosition(b.ctx.ID).IsSlow && b.getLeaseEnd() > b.ctx.Now+roundTrip {
			delay = min(delay, b.getLeaseEnd()-roundTrip-b.ctx.Now)
		}
	}
	b.scheduleRepair(slot, wire.ItemRoster, b.ctx.Now+delay)
}

// RequestRoster pulls the roster of a decided slot at once, if it is missing.
func (b *Broadcast) RequestRoster(slot model.Slot) {
	if entry := b.decisions.FindDecided(slot); entry != nil && entry.HasValue() && entry.Roster == nil {
		b.SetTimer(step.TimerKind(wire.ItemRoster), slot, b.ctx.Now)
	}
}
