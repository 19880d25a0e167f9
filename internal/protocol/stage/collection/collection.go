// Package collection takes the proposals up the relay tree to the coordinators. They go
// up the previous slot's tree, which every holder of the previous decision knows at the cut-off.
package collection

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/requests"
)

// datagramMarginBytes is what a verdict, or a roster beside a decision, can exceed an offer or a vote by.
const datagramMarginBytes = 32

const (
	timerCutOff step.TimerKind = iota
	timerRelay
	timerHead
	timerReoffer
	timerBackup
	timerStandby
)

type slotState struct {
	// layout is nil until the cut-off has passed on this controller's clock.
	layout      *overlay.Layout
	relay, head merger
	// standby merges the backup offers of edge sites.
	standby merger
	// backup is the controller's own backup offer until it is sent.
	backup *wire.Offer
	// group is the index under which the controller collects as a head, or -1.
	group int
	// lastOffer is the head's last offer for round 1, and coordinators have been sent it.
	lastOffer    *wire.Offer
	coordinators []model.NodeID
}

// Epochs is the part of epochs.Transitions that a Collection uses.
type Epochs interface {
	SelectOfferCluster(current *model.Cluster) *model.Cluster
}

// Collection belongs to one controller.
type Collection struct {
	step.Timers
	// IsLeaving is set during a planned absence. While it is still listed, the controller then offers even without a proposal, so that its parent need not wait.
	IsLeaving bool

	ctx       *step.Context
	decisions *decisions.Table
	schedule  *schedule.Schedule
	requests  *requests.Registry
	epochs    Epochs
	slots     step.SlotStates[slotState]
	// offeredSlot is the slot of the last cut-off, and lastProposal what the controller proposed for it.
	offeredSlot   model.Slot
	lastProposal  model.Proposal
	isProposalNew bool
	// namedSlot is the first slot that SetProposal has last returned.
	namedSlot     model.Slot
	offerDeadline time.Duration
}

// New returns a collection that offers the requests of registry.
func New(ctx *step.Context, slotSchedule *schedule.Schedule, registry *requests.Registry, epochs Epochs) *Collection {
	return &Collection{ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, requests: registry, epochs: epochs}
}

// StartSlot passes the cut-off of the new slot, and schedules the next one if it is early.
func (c *Collection) StartSlot() {
	slot := c.ctx.Slot
	c.slots.Retain(c.schedule.IsCollecting)
	c.passCutOff(slot)
	c.updateOfferDeadline()
	c.ScheduleCutOff()
}

// GetOfferDeadline returns until when the controller can have to send an offer as a relay or a head.
func (c *Collection) GetOfferDeadline() time.Duration { return c.offerDeadline }

func (c *Collection) updateOfferDeadline() {
	c.offerDeadline = 0
	state := c.slots.Find(c.ctx.Slot)
	if state == nil || state.layout == nil {
		return
	}
	c.offerDeadline = c.ctx.Slot.GetStart() + state.layout.GetPosition(c.ctx.ID).OfferLimit
	if state.group >= 0 && state.head.finalCount == 0 {
		c.offerDeadline = c.ctx.Slot.GetStart() + state.layout.Timing.CollectLimit
	}
}

// ScheduleCutOff sets the timer of the next cut-off, if that is early. It is called again once the current slot's roster, which fixes it, has arrived.
func (c *Collection) ScheduleCutOff() {
	slot := c.ctx.Slot
	lead := c.schedule.GetLayout(slot).GetPosition(c.ctx.ID).Lead
	// After a rise of the lead, several cut-offs are due.
	for next := c.getFirstSlot(); next.GetStart()-lead < (slot + 1).GetStart(); next++ {
		c.SetTimer(timerCutOff, next, next.GetStart()-lead)
	}
}

// HandleTimer runs a timer that is due.
func (c *Collection) HandleTimer(timer step.Timer) {
	if !c.schedule.IsCollecting(timer.Slot) {
		return
	}
	switch state := c.slots.Get(timer.Slot); timer.Kind {
	case timerCutOff:
		for slot := c.getFirstSlot(); slot <= timer.Slot; slot++ {
			c.passCutOff(slot)
		}
	case timerBackup:
		c.sendBackup(timer.Slot, state)
	case timerRelay:
		c.forwardAsRelay(timer.Slot, state)
	case timerStandby:
		c.forwardAsStandby(timer.Slot, state)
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
	state.layout, state.group = c.schedule.GetLayout(slot-1), -1
	own, needsBackup := c.takeOffer(slot)
	if !c.schedule.RunsRounds(slot) && !c.isEarlyInstance(slot) {
		return
	}
	state.relay.isDirty = state.relay.content.Merge(&own, c.epochs.SelectOfferCluster(&c.schedule.Topology.Cluster)) || state.relay.isDirty || c.IsLeaving && state.layout.Roster.Lists(c.ctx.ID)
	c.forwardAsRelay(slot, state)
	c.forwardAsStandby(slot, state)
	if needsBackup {
		state.backup = &wire.Offer{Slot: slot, Hops: 1, Content: own}
		if delay := state.layout.Timing.BackupDelay; delay > 0 {
			c.SetTimer(timerBackup, slot, c.ctx.Now+delay)
		} else {
			c.sendBackup(slot, state)
		}
	}
	state.group = slices.Index(c.schedule.GetRoles(state.layout.GetCollectorSlot(slot)).Collectors, c.ctx.ID)
	c.forwardAsHead(slot, state)
	c.offerOverdue(slot)
}

// isEarlyInstance reports whether slot will run an instance, and is too far ahead to be active.
func (c *Collection) isEarlyInstance(slot model.Slot) bool {
	return slot > c.ctx.Slot+1 && c.decisions.IsInstance(slot)
}

func (c *Collection) sendBackup(slot model.Slot, state *slotState) {
	_, receiver := state.layout.GetOfferReceivers(state.layout.GetIndex(c.ctx.ID))
	if state.layout.IsEdge(c.ctx.ID) {
		_, standby := state.layout.GetHubs(c.ctx.ID)
		receiver = overlay.OfferReceiver{Index: state.layout.GetIndex(standby)}
	} else if !receiver.IsCollector && c.wasProposalLost(slot, state.layout) {
		// The relays of both paths can have failed, and no roster replaces them before their timeouts.
		receiver = overlay.OfferReceiver{Index: state.layout.Positions[receiver.Index].Group, IsCollector: true}
	}
	c.sendUp(slot, state.layout, receiver, state.backup)
	state.backup = nil
}

// HandleOffer takes an offer to a relay or a head, for a slot that is collecting.
func (c *Collection) HandleOffer(from model.NodeID, offer *wire.Offer) {
	entry, state := c.decisions.Load(offer.Slot), c.slots.Get(offer.Slot)
	// A standing request that has missed the decision still goes up to its head, which offers it for the next instance.
	if _, isOverdue := offer.Content.GetOverdue(c.requests.GetObserved()); entry.IsDecided && !isOverdue {
		return
	}
	target, forward := &state.relay, c.forwardAsRelay
	if offer.Target == wire.ToHead {
		target, forward = &state.head, c.forwardAsHead
	} else if c.isStandbyFor(from, offer.Slot) {
		target, forward = &state.standby, c.forwardAsStandby
	}
	if state.group >= 0 && state.layout != nil && offer.Target == wire.ToHead && target.skipBackup(state.layout, offer, c.ctx.Now-offer.Slot.GetStart()) {
		forward(offer.Slot, state)
		return
	}
	content := offer.Content
	content.RemoveInadmissible(&c.schedule.Topology.Cluster, c.requests.GetObserved())
	target.isDirty = target.content.Merge(&content, c.epochs.SelectOfferCluster(&c.schedule.Topology.Cluster)) || target.isDirty
	target.content.RoundRaises(c.epochs.SelectOfferCluster(&c.schedule.Topology.Cluster), c.requests.GetObserved())
	target.queueTime += c.schedule.GetOwnPath().SerializationDelay
	target.recordOffer(from, offer, c.ctx.Now-offer.Slot.GetStart())
	if state.layout != nil {
		forward(offer.Slot, state)
	}
}

// getIdleTime returns the pause that shows an empty ingress queue. Queued datagrams arrive back to back, so it is the time of the longest likely one.
func (c *Collection) getIdleTime(layout *overlay.Layout) time.Duration {
	voteBytes := model.TypicalPayloadBytes + c.decisions.GetNewestStateBytes()
	return c.schedule.GetOwnPath().GetSerializationTime(max(layout.Timing.MaxOfferBytes, voteBytes) + datagramMarginBytes)
}

// takeMerged returns the next offer of position if that is due, and else sets the timer of kind. hasNewContent states that source has something to pass on.
func (c *Collection) takeMerged(slot model.Slot, layout *overlay.Layout, position *overlay.Position, source *merger, kind step.TimerKind, hasNewContent bool) *wire.Offer {
	if !hasNewContent && !source.isFinalOfferPending() {
		return nil
	}
	start := slot.GetStart()
	next, dueOffset := source.getNextOffer(layout, position, c.ctx.Now-start, min(c.ctx.ReceivedAt, c.ctx.Now)-start, c.getIdleTime(layout))
	if c.ctx.Now < start+dueOffset {
		c.SetTimer(kind, slot, start+dueOffset)
		return nil
	}
	c.CancelTimer(kind, slot)
	source.recordSend(next, c.ctx.Now-start)
	c.updateOfferDeadline()
	return &wire.Offer{Slot: slot, Hops: c.decisions.Load(slot).GetNextHops(), Content: source.sent, Complete: next == stageComplete, IsProvisional: next == stageProvisional}
}

func (c *Collection) forwardAsRelay(slot model.Slot, state *slotState) {
	position := state.layout.GetOfferPosition(c.ctx.ID)
	receiver, _ := state.layout.GetOfferReceivers(state.layout.GetIndex(c.ctx.ID))
	// A provisional offer is followed by the timer of the final one.
	for {
		offer := c.takeMerged(slot, state.layout, &position, &state.relay, timerRelay, state.relay.isDirty)
		if offer == nil {
			return
		}
		c.sendUp(slot, state.layout, receiver, offer)
	}
}

func (c *Collection) sendUp(slot model.Slot, layout *overlay.Layout, receiver overlay.OfferReceiver, offer *wire.Offer) {
	if !receiver.IsCollector {
		c.ctx.Send(layout.GetOccupant(receiver.Index), c.schedule.GetClass(slot), offer)
		return
	}
	offer.Target = wire.ToHead
	c.ctx.Send(c.schedule.GetCollector(slot, layout, receiver.Index), c.schedule.GetClass(slot), offer)
}

// forwardAsHead offers even if it has nothing, so that the coordinators need not wait for their deadline.
func (c *Collection) forwardAsHead(slot model.Slot, state *slotState) {
	head, group := &state.head, state.group
	// A sender with another roster can take this controller for a head. Its offer is passed on under an index of no group.
	if group < 0 {
		group = wire.MaxIndex
	}
	position := &state.layout.Collectors[min(group, len(state.layout.Collectors)-1)]
	for !c.decisions.Load(slot).IsDecided {
		// An offer after the final one can divide the coordinators, so only a higher setpoint is worth it.
		offer := c.takeMerged(slot, state.layout, position, head, timerHead, head.content.CanRaiseSetpoint(&head.sent) || head.sentStage == stageSilent && (state.group >= 0 || head.isDirty))
		if offer == nil {
			return
		}
		offer.Target, offer.Group, offer.Round = wire.ToCoordinator, group, 1
		state.lastOffer, state.coordinators = offer, c.schedule.GetRoles(slot).Coordinators
		c.offerToCoordinators(offer, state.coordinators)
	}
}

// OfferToNewCoordinators is called once the previous slot's roster has arrived. That fixes the coordinators of slot, possibly after the head has offered.
func (c *Collection) OfferToNewCoordinators(slot model.Slot) {
	state := c.slots.Find(slot)
	if state == nil || state.lastOffer == nil || !c.schedule.RunsRounds(slot) {
		return
	}
	previous := state.coordinators
	state.coordinators = c.schedule.GetRoles(slot).Coordinators
	for _, id := range state.coordinators {
		if !slices.Contains(previous, id) {
			c.ctx.Send(id, c.schedule.GetClass(slot), state.lastOffer)
		}
	}
}

// offerOverdue gives the coordinators of slot the standing requests that this controller collected as a head
// for the previous instance, and that exceed the floor. So a request whose offers are always late acts one instance later.
func (c *Collection) offerOverdue(slot model.Slot) {
	previousSlot := c.decisions.GetPreviousInstance(slot)
	previous := c.slots.Find(previousSlot)
	// While that slot is open, it will probably reflect an offer that was sent on schedule.
	if previous == nil || !c.decisions.Load(previousSlot).IsDecided && previous.head.finalCount == 1 && !previous.head.isDirty {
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
	if c.schedule.RunsRounds(slot) && !c.schedule.MayGather(slot) {
		c.SetTimer(timerReoffer, slot, c.ctx.Now+timing.Round)
	} else if c.schedule.RunsRounds(slot) && round > 1 && !state.head.content.IsEmpty() {
		offer := &wire.Offer{Slot: slot, Hops: c.decisions.Load(slot).GetNextHops(), Content: state.head.content, Target: wire.ToCoordinator, Group: max(state.group, 0), Round: round}
		c.offerToCoordinators(offer, c.schedule.GetRoles(slot).GetCoordinators(round))
	}
}

// FinishSlot stops the collection of a slot that is decided.
func (c *Collection) FinishSlot(slot model.Slot) { c.CancelSlotTimers(slot) }
