package broadcast

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/step"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const (
	maxSubscribers = 8
	// lateAttemptRoundTrips is the wait before the last attempt. By then the item is probably late everywhere.
	lateAttemptRoundTrips = 3
)

// repair is the state of one item of one slot.
type repair struct {
	// dueAt is when the schedule expects the item, or 0 if no repair was scheduled.
	dueAt        time.Duration
	attemptCount int
	// subscribers asked for the item before this controller held it.
	subscribers []model.NodeID
}

// backoff keeps a schedule that is too tight, or a clock that is ahead, from causing a repair in every slot.
type backoff struct {
	// lateness holds how long after they were due the last items arrived.
	lateness [3]time.Duration
	next     int
}

func (b *backoff) observe(lateness time.Duration) {
	b.lateness[b.next], b.next = min(lateness, 2*model.SlotDuration), (b.next+1)%len(b.lateness)
}

// getDelay returns how long after an item is due the first attempt is made. One lost datagram does not change it.
func (b *backoff) getDelay(hop time.Duration) time.Duration {
	sorted := b.lateness
	if slices.Sort(sorted[:]); sorted[1] > 0 {
		return sorted[1] + hop
	}
	return 0
}

func (b *Broadcast) scheduleRepair(slot model.Slot, item wire.Item, dueAt time.Duration) {
	if state := &b.slots.Get(slot).repairs[item]; state.dueAt == 0 {
		state.dueAt = dueAt
		b.SetTimer(step.TimerKind(item), slot, dueAt+b.backoffs[item].getDelay(b.schedule.GetTiming().Hop))
	}
}

// RequestDecision pulls the decision of an active slot that passed while the controller was absent.
func (b *Broadcast) RequestDecision(slot model.Slot) {
	if b.schedule.IsActive(slot) && !b.decisions.Load(slot).HasValue() {
		b.scheduleRepair(slot, wire.ItemDecision, b.ctx.Now)
	}
}

func (b *Broadcast) finishRepair(slot model.Slot, item wire.Item) {
	if state := &b.slots.Get(slot).repairs[item]; state.dueAt != 0 && state.dueAt != model.Never {
		if item != wire.ItemRoster {
			b.backoffs[item].observe(b.ctx.Now - state.dueAt)
		}
		state.dueAt = model.Never
		b.CancelTimer(step.TimerKind(item), slot)
	}
}

// pull asks two leaves, whose links are idle, in other groups and in different zones. Only one of them is asked to
// send the item later, which bounds the cost of an item that is late everywhere.
func (b *Broadcast) pull(slot model.Slot, item wire.Item) {
	layout, state, zones := b.schedule.GetLayout(slot), b.slots.Get(slot), b.schedule.Topology.Cluster.Zones
	own, attempts := layout.GetPosition(b.ctx.ID), &state.repairs[item].attemptCount
	first := b.schedule.ChoosePeer(func(peer model.NodeID) bool {
		return layout.GetPosition(peer).IsLeaf() && layout.GetPosition(peer).Group != own.Group
	})
	second := b.schedule.ChoosePeer(func(peer model.NodeID) bool {
		group := layout.GetPosition(peer).Group
		return layout.GetPosition(peer).IsLeaf() && group != own.Group && group != layout.GetPosition(first).Group && zones[peer] != zones[first]
	})
	class, roundTrip := b.schedule.GetClass(b.ctx.Slot), 2*b.schedule.GetOwnPath().GetHop(layout.Timing.Core)
	if item == wire.ItemRoster && *attempts == 0 {
		// The sender of the decision has the roster, or will get it. An announcer asks the coordinators that proposed it.
		if first, second = state.sender, state.sender; state.sender == b.ctx.ID {
			coordinators := b.schedule.GetRoles(slot).GetCoordinators(max(1, int(b.decisions.Load(slot).Record.Round)-1))
			first, second = coordinators[0], coordinators[2]
		}
	}
	request := wire.Pull{Slot: slot, Item: item}
	if item == wire.ItemRoster {
		base, _ := b.decisions.GetNewestRoster()
		request.Roster, request.Base = b.decisions.Load(slot).Value.Roster, base.ID
	}
	// A later round can decide the one proposal of a coordinator of round 1 that has not passed on its roster.
	if item == wire.ItemRoster && *attempts == 0 && state.sender == b.ctx.ID && b.decisions.Load(slot).Record.Round > 2 {
		b.ctx.SendToAll(b.schedule.GetRoles(slot).Coordinators, class, &request)
	}
	subscription := request
	subscription.Subscribes = *attempts == 0
	scheduledAttempts := layout.Timing.RepairAttempts
	if item == wire.ItemVerdict {
		scheduledAttempts = layout.Timing.VerdictAttempts
	}
	// The first attempt beyond the schedule is for a subscription with a dead peer. It asks only one, because the item may be late everywhere.
	if b.ctx.Send(first, class, &subscription); second != first && *attempts != scheduledAttempts {
		b.ctx.Send(second, class, &request)
	}
	switch *attempts++; {
	case *attempts < scheduledAttempts:
		b.SetTimer(step.TimerKind(item), slot, b.ctx.Now+roundTrip)
	case *attempts == scheduledAttempts:
		b.SetTimer(step.TimerKind(item), slot, b.ctx.Now+roundTrip*3/2+overlay.SkewAllowance)
	case *attempts == scheduledAttempts+1:
		b.SetTimer(step.TimerKind(item), slot, b.ctx.Now+lateAttemptRoundTrips*roundTrip)
	}
}

// HandlePull answers a request for an item of an active slot.
func (b *Broadcast) HandlePull(from model.NodeID, pull *wire.Pull) {
	if members := b.decisions.FindRoster(pull.Roster); pull.Item == wire.ItemRoster && members != nil {
		b.ctx.Reply(from, b.schedule.GetClass(b.ctx.Slot), decisions.DescribeRoster(members, b.decisions.FindRoster(pull.Base)))
		return
	}
	if state := &b.slots.Get(pull.Slot).repairs[pull.Item]; !b.SendItem(from, pull.Slot, pull.Item) && pull.Subscribes && len(state.subscribers) < maxSubscribers {
		state.subscribers = append(state.subscribers, from)
	}
}

func (b *Broadcast) serveSubscribers(slot model.Slot, item wire.Item) {
	state := &b.slots.Get(slot).repairs[item]
	for _, id := range state.subscribers {
		// A child has just been sent the item.
		if layout := b.schedule.GetLayout(slot); item == wire.ItemRoster || layout.GetPosition(id).Parent != layout.GetIndex(b.ctx.ID) {
			b.SendItem(id, slot, item)
		}
	}
	state.subscribers = nil
}

// SendItem replies with an item of an active slot, and reports false if the controller lacks it.
func (b *Broadcast) SendItem(to model.NodeID, slot model.Slot, item wire.Item) bool {
	entry, verdict, class := b.decisions.Load(slot), b.slots.Get(slot).verdict, b.schedule.GetClass(b.ctx.Slot)
	switch {
	case item == wire.ItemDecision && entry.HasValue():
		if members := b.describeRoster(entry); members != nil {
			b.ctx.Reply(to, class, members)
		}
		if b.ctx.Reply(to, class, BuildDecide(entry)); verdict != nil {
			b.ctx.Reply(to, class, verdict)
		}
	case item == wire.ItemVerdict && verdict != nil:
		b.ctx.Reply(to, class, verdict)
	case item == wire.ItemRoster && b.describeRoster(entry) != nil:
		b.ctx.Reply(to, class, b.describeRoster(entry))
	default:
		return false
	}
	return true
}
