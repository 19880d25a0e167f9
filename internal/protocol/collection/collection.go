// Package collection takes the proposals up the relay tree to the coordinators. They go
// up the previous slot's tree, which every holder of the previous decision knows at the cut-off.
package collection

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/requests"
	"github.com/mistral-grid/gridpact/internal/protocol/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/step"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// maxOffers bounds a position's offers in one slot: one on schedule, and later ones that raise it.
const maxOffers = 4

const (
	timerCutOff step.TimerKind = iota
	timerRelay
	timerHead
	timerReoffer
)

// merger merges the offers that one position receives.
type merger struct {
	content shedding.Offer
	// isDirty is set while content holds something that was not forwarded.
	isDirty   bool
	sentCount int
	// sent is the content of the last offer.
	sent shedding.Offer
	// transmittedAt is when a head's last offer will have left its egress for the last coordinator.
	transmittedAt time.Duration
	// queueTime is for how long the received offers have occupied the ingress.
	queueTime       time.Duration
	completeSenders []model.NodeID
}

type slotState struct {
	// layout is nil until the cut-off has passed on this controller's clock.
	layout      *overlay.Layout
	relay, head merger
	// group is the index under which the controller was a head of the previous slot, or -1.
	group int
}

// Collection belongs to one controller.
type Collection struct {
	step.Timers
	ctx       *step.Context
	decisions *decisions.Table
	schedule  *schedule.Schedule
	requests  *requests.Registry
	slots     step.SlotStates[slotState]
	// offeredSlot is the slot of the last cut-off, and lastProposal what the controller proposed for it.
	offeredSlot  model.Slot
	lastProposal model.Proposal
}

// New returns a collection that offers the requests of registry.
func New(ctx *step.Context, slotSchedule *schedule.Schedule, registry *requests.Registry) *Collection {
	return &Collection{ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, requests: registry}
}

// StartSlot passes the cut-off of the new slot, and schedules the next one if it is early.
func (c *Collection) StartSlot() {
	slot := c.ctx.Slot
	c.slots.Retain(c.schedule.IsActive)
	c.passCutOff(slot)
	c.ScheduleCutOff()
}

// ScheduleCutOff sets the timer of the next cut-off, if that is early. It is called again once the current slot's roster, which fixes it, has arrived.
func (c *Collection) ScheduleCutOff() {
	slot := c.ctx.Slot
	if lead := c.schedule.GetLayout(slot).GetPosition(c.ctx.ID).Lead; lead > 0 {
		c.SetTimer(timerCutOff, slot+1, (slot+1).GetStart()-lead)
	}
}

// HandleTimer runs a timer that is due.
func (c *Collection) HandleTimer(timer step.Timer) {
	if !c.schedule.IsActive(timer.Slot) {
		return
	}
	switch state := c.slots.Get(timer.Slot); timer.Kind {
	case timerCutOff:
		c.passCutOff(timer.Slot)
	case timerRelay:
		c.forwardAsRelay(timer.Slot, state)
	case timerHead:
		c.forwardAsHead(timer.Slot, state)
	case timerReoffer:
		c.repeatOffer(timer.Slot, state)
	}
}

func (c *Collection) passCutOff(slot model.Slot) {
	state := c.slots.Get(slot)
	if state.layout != nil {
		return
	}
	state.layout = c.schedule.GetLayout(slot - 1)
	own, needsBackup := c.takeOffer(slot)
	if !c.schedule.RunsRounds(slot) {
		return
	}
	state.relay.isDirty = state.relay.content.Merge(&own, &c.schedule.Topology.Cluster) || state.relay.isDirty
	c.forwardAsRelay(slot, state)
	if needsBackup {
		c.sendUp(slot, state.layout, state.layout.GetBackupParent(state.layout.GetIndex(c.ctx.ID)), &wire.Offer{Slot: slot, Hops: 1, Content: own})
	}
	state.group = slices.Index(c.schedule.GetRoles(slot-1).Heads, c.ctx.ID)
	c.forwardAsHead(slot, state)
	c.offerOverdue(slot)
}

// HandleOffer takes an offer to a relay or a head, for an active slot.
func (c *Collection) HandleOffer(from model.NodeID, offer *wire.Offer) {
	entry, state := c.decisions.Load(offer.Slot), c.slots.Get(offer.Slot)
	// A standing request that has missed the decision still goes up to its head, which offers it for the next slot.
	if _, isOverdue := offer.Content.GetOverdue(c.requests.GetObserved()); entry.IsDecided && !isOverdue {
		return
	}
	entry.ObserveHops(offer.Hops)
	target, forward := &state.relay, c.forwardAsRelay
	if offer.Target == wire.ToHead {
		target, forward = &state.head, c.forwardAsHead
	}
	content := offer.Content
	content.RemoveInadmissible(&c.schedule.Topology.Cluster, c.requests.GetObserved())
	target.isDirty = target.content.Merge(&content, &c.schedule.Topology.Cluster) || target.isDirty
	target.queueTime += c.getSerializationTime(offer)
	if offer.Complete && !slices.Contains(target.completeSenders, from) {
		target.completeSenders = append(target.completeSenders, from)
	}
	if state.layout != nil {
		forward(offer.Slot, state)
	}
}

// getSerializationTime returns for how long offer occupies this controller's link.
func (c *Collection) getSerializationTime(offer *wire.Offer) time.Duration {
	return c.schedule.GetOwnPath().GetSerializationTime(wire.MinDatagramBytes + wire.MeasureBody(offer.Slot, offer))
}

// isComplete reports whether every listed child of position has sent a complete offer.
func (m *merger) isComplete(layout *overlay.Layout, position *overlay.Position) bool {
	return !slices.ContainsFunc(position.Children, func(child int) bool {
		id := layout.GetOccupant(child)
		return !slices.Contains(m.completeSenders, id) && layout.Roster.Lists(id)
	})
}

// getDeadline returns the offset at which position stops waiting. Each offer that has arrived can have delayed the next on the ingress.
func (m *merger) getDeadline(timing *overlay.Timing, position *overlay.Position) time.Duration {
	if !position.IsHead() {
		return position.OfferDeadline + m.queueTime
	}
	// A head allows for clock offsets too. But the coordinators' deadline does not move, and they refuse the slot if no offer meets it.
	latest := max(timing.Collect-timing.Hop, position.OfferDeadline+overlay.SkewAllowance)
	return min(latest, position.OfferDeadline+max(m.queueTime, m.queueTime/3+overlay.SkewAllowance))
}

// takeMerged returns the offer of position once its subtree is complete or its deadline has come, and else sets the timer.
func (c *Collection) takeMerged(slot model.Slot, layout *overlay.Layout, position *overlay.Position, source *merger, kind step.TimerKind) *wire.Offer {
	isComplete := source.isComplete(layout, position)
	deadline, isLast := slot.GetStart()+source.getDeadline(&layout.Timing, position), source.sentCount == maxOffers-1
	// On a clock that is ahead, the children's offers arrive after the deadline. The last offer waits for all of them.
	if isLast {
		deadline += overlay.SkewAllowance
	}
	if !isComplete && (source.sentCount == 0 || isLast) && c.ctx.Now < deadline {
		c.SetTimer(kind, slot, deadline)
		return nil
	}
	c.CancelTimer(kind, slot)
	source.isDirty, source.sent = false, source.content
	source.sentCount++
	return &wire.Offer{Slot: slot, Hops: c.decisions.Load(slot).GetNextHops(), Content: source.content, Complete: isComplete}
}

func (c *Collection) forwardAsRelay(slot model.Slot, state *slotState) {
	if !state.relay.isDirty || state.relay.sentCount == maxOffers {
		return
	}
	position := state.layout.GetPosition(c.ctx.ID)
	if offer := c.takeMerged(slot, state.layout, position, &state.relay, timerRelay); offer != nil {
		c.sendUp(slot, state.layout, position.Parent, offer)
	}
}

func (c *Collection) sendUp(slot model.Slot, layout *overlay.Layout, receiver int, offer *wire.Offer) {
	if layout.Positions[receiver].IsHead() {
		offer.Target = wire.ToHead
	}
	c.ctx.Send(c.schedule.GetOccupant(slot-1, layout, receiver), c.schedule.GetClass(slot), offer)
}

// forwardAsHead offers even if it has nothing, so that the coordinators need not wait for their deadline.
func (c *Collection) forwardAsHead(slot model.Slot, state *slotState) {
	head, group := &state.head, state.group
	// A sender with another roster can take this controller for a head. Its offer is passed on under an index of no group.
	if group < 0 {
		group = wire.MaxIndex
	}
	// A second offer can divide the coordinators, so only a higher setpoint is worth it.
	isRaised := head.content.CanRaiseSetpoint(&head.sent)
	if !isRaised && (head.sentCount > 0 || state.group < 0 && !head.isDirty) || head.sentCount == maxOffers || c.decisions.Load(slot).IsDecided {
		return
	}
	// An offer that is sent earlier would only queue, ahead of those that supersede it.
	if c.ctx.Now < head.transmittedAt {
		c.SetTimer(timerHead, slot, head.transmittedAt)
		return
	}
	position := &state.layout.Positions[state.layout.Heads[min(group, len(state.layout.Heads)-1)]]
	if offer := c.takeMerged(slot, state.layout, position, head, timerHead); offer != nil {
		offer.Target, offer.Group, offer.Round = wire.ToCoordinator, group, 1
		coordinators := c.schedule.GetRoles(slot).Coordinators
		head.transmittedAt = c.ctx.Now + time.Duration(len(coordinators))*c.getSerializationTime(offer)
		c.offerToCoordinators(offer, coordinators)
	}
}

// offerOverdue gives the coordinators of slot the standing requests that this controller collected as a head
// for the slot before, and that exceed the floor. So a request whose offers are always late acts one slot later.
func (c *Collection) offerOverdue(slot model.Slot) {
	previous := c.slots.Find(slot - 1)
	// While that slot is open, it will probably reflect an offer that was sent on schedule.
	if previous == nil || !c.decisions.Load(slot-1).IsDecided && previous.head.sentCount == 1 && !previous.head.isDirty {
		return
	}
	if overdue, hasRequests := previous.head.content.GetOverdue(c.requests.GetObserved()); hasRequests {
		offer := &wire.Offer{Slot: slot, Hops: 1, Content: overdue, Target: wire.ToCoordinator, Group: wire.MaxIndex, Round: 1}
		c.ctx.SendToAll(c.schedule.GetRoles(slot).Coordinators, c.schedule.GetClass(slot), offer)
	}
}

func (c *Collection) offerToCoordinators(offer *wire.Offer, coordinators []model.NodeID) {
	timing := c.schedule.GetTiming()
	c.ctx.SendToAll(coordinators, c.schedule.GetClass(offer.Slot), offer)
	// The next round's offer arrives ahead of the acceptors' reports, or it would queue behind them.
	c.SetTimer(timerReoffer, offer.Slot, c.schedule.GetRoundEnd(offer.Slot, offer.Round)-timing.Hop/2)
}

// repeatOffer gives a head's result to the coordinators of a later round.
func (c *Collection) repeatOffer(slot model.Slot, state *slotState) {
	timing := c.schedule.GetTiming()
	round := c.schedule.GetRound(slot, c.ctx.Now+timing.Hop)
	if c.schedule.RunsRounds(slot) && round > 1 && !state.head.content.IsEmpty() {
		offer := &wire.Offer{Slot: slot, Hops: c.decisions.Load(slot).GetNextHops(), Content: state.head.content, Target: wire.ToCoordinator, Group: max(state.group, 0), Round: round}
		c.offerToCoordinators(offer, c.schedule.GetRoles(slot).GetCoordinators(round))
	}
}

// FinishSlot stops the collection of a slot that is decided.
func (c *Collection) FinishSlot(slot model.Slot) { c.CancelSlotTimers(slot) }
