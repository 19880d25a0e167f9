package protocol

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/liveness/health"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// Each call appends its results to effects.

// undeliveredSlots is for how many slots in a row a controller is unlisted before it refuses proposals.
const undeliveredSlots = 4

// Packet is a datagram that has arrived.
type Packet struct {
	Payload []byte
	Source  netip.AddrPort
	// SocketWait is how long before the call it arrived at the host.
	SocketWait time.Duration
}

// Receipt describes a Packet. Unless IsAuthentic, the other fields are only what it claims.
type Receipt struct {
	Sender model.NodeID
	// IsAuthentic is set if the tag is valid, and the replay filter has passed the datagram.
	IsAuthentic bool
	// SentAt, IsFresh and HasFullTimestamp are those of wire.Received.
	SentAt                    time.Duration
	IsFresh, HasFullTimestamp bool
	// PreviousSource is zero unless the datagram has moved the address of an edge site.
	PreviousSource netip.AddrPort
}

// HandleDatagram processes packet, and does not retain its payload.
func (e *Engine) HandleDatagram(now model.Instant, packet Packet, effects *Effects) Receipt {
	defer e.beginBackloggedCall(now, packet.SocketWait >= model.SlotDuration, effects).endCall()
	received, isAuthentic := e.transport.Receive(&e.ctx, packet.Payload, e.clock.GetFrame().IsCurrent(now))
	e.ctx.ReceivedAt = e.ctx.Now
	receipt := Receipt{
		Sender: received.Sender, IsAuthentic: isAuthentic,
		SentAt: received.SentAt, IsFresh: received.IsFresh, HasFullTimestamp: received.HasFullTimestamp,
	}
	if isAuthentic {
		receipt.PreviousSource = e.observeSource(&received, packet.Source)
	}
	if isAuthentic && !e.isRevoked(received.Sender) {
		e.linkMeter.ObserveDatagram(&received, len(packet.Payload), packet.SocketWait)
		e.clock.ObserveDatagram(received.SentAt, packet.SocketWait)
	} else {
		e.linkMeter.ObserveRejected(packet.SocketWait)
		e.handleUnreadable(&received)
	}
	if forward := received.FindForward(); forward == nil {
		e.dispatchReceived(&received)
	} else if !e.isRevoked(received.Sender) {
		e.handleForward(forward)
	}
	return receipt
}

// handleUnreadable takes a datagram that is not authentic, or whose sender is revoked.
func (e *Engine) handleUnreadable(received *wire.Received) {
	e.handleRejected(received)
	e.observeUnreadPeer(received.Sender, received.Unverified, false)
}

func (e *Engine) dispatchReceived(received *wire.Received) {
	for _, message := range received.Messages {
		if e.observeUnreadPeer(received.Sender, message, true); !e.acceptsMessage(received.Sender, message) || !e.checkStatedEpoch(received.Sender, message) {
			continue
		}
		switch m := message.(type) {
		case *wire.Decide:
			e.clock.ObserveTimestamp(received.SentAt)
		case *wire.ProbeReply:
			e.clock.ObserveReplyTimestamp(m, received.SentAt)
			e.observeNewerData(received.Sender, m)
		}
		e.dispatchMessage(received.Sender, message)
	}
}

// HandleTimer runs the timers that are due. It may be called at any time. After a pause, the caller hands over the queued datagrams first.
func (e *Engine) HandleTimer(now model.Instant, effects *Effects) {
	defer e.beginCall(now, effects).endCall()
	for due, at := e.findEarliestTimer(); at <= e.ctx.Now; due, at = e.findEarliestTimer() {
		due.handle(due.PopTimer())
		e.isOutputDirty = e.isOutputDirty || due.Timers == &e.marker.Timers || due.Timers == &e.lease.Timers
		e.drainPendingWork()
	}
}

// ObserveClock crosses a slot boundary or a due time that has passed, and runs no other timer.
// It precedes each read, so that the output changes at the due time itself.
func (e *Engine) ObserveClock(now model.Instant, effects *Effects) {
	e.beginCall(now, effects).endCall()
}

// HandleSync confirms the writes up to an Effects.SyncSequence.
func (e *Engine) HandleSync(now model.Instant, sequence uint64, effects *Effects) {
	defer e.beginCall(now, effects).endCall()
	e.log.HandleSync(sequence)
}

// HandleTask applies the result of one of Effects.Tasks, whose Run has returned.
func (e *Engine) HandleTask(now model.Instant, task Task, effects *Effects) {
	defer e.beginCall(now, effects).endCall()
	task.Finish()
}

// HandleDiskFailure stops voting until HandleDiskRecovery.
func (e *Engine) HandleDiskFailure(now model.Instant, cause error, effects *Effects) {
	defer e.beginCall(now, effects).endCall()
	e.log.HandleFailure(cause)
}

// HandleDiskRecovery resumes voting, once the vote log can be written again.
func (e *Engine) HandleDiskRecovery(now model.Instant, effects *Effects) {
	defer e.beginCall(now, effects).endCall()
	e.log.HandleRecovery()
	e.catchUp.Rescan()
}

// HandleCorruption reports that synced history was found corrupt. The engine refills it from peers.
func (e *Engine) HandleCorruption() {
	e.catchUp.Rescan()
}

// checkDeliverable returns an error that wraps model.ErrUndeliverable unless the controller knows the time and reaches the others.
func (e *Engine) checkDeliverable() error {
	// Without a state, the controller cannot tell whether it is blocked.
	if e.explainConfiguration() != "" || e.explainAbsence() != "" || !e.clock.GetFrame().IsCurrent(e.ctx.Instant) || e.schedule.IsStalled() || e.requests.GetObserved().GetSlot() == 0 {
		return fmt.Errorf("%w: %s", model.ErrUndeliverable, e.explainFence(e.ctx.Instant))
	}
	if err := e.clock.CheckTimeUncertainty(e.ctx.Instant); err != nil {
		return fmt.Errorf("%w: %w", model.ErrUndeliverable, err)
	}
	newestSlot := e.decisions.NewestDecided
	for slot := newestSlot; slot > newestSlot-undeliveredSlots-e.decisions.GetActionDelay(); slot-- {
		// A controller without an uplink gets the decisions, but cannot ask for their roster.
		if members := e.decisions.GetDecidedRoster(slot); members == nil && e.clock.HasRecentReply() || members != nil && members.Lists(e.ctx.ID) {
			return nil
		}
	}
	return fmt.Errorf("%w: %s", model.ErrUndeliverable, reasonUnlisted)
}

// SetProposal replaces a source's proposal from the next cut-off.
func (e *Engine) SetProposal(now model.Instant, request model.ProposalRequest, effects *Effects) (first, last model.Slot, err error) {
	defer e.beginCall(now, effects).endCall()
	if err := e.checkDeliverable(); err != nil {
		if e.explainAbsence() == "" {
			e.ctx.Emit(model.Event{Kind: model.EventProposalUndeliverable, Slot: e.ctx.Slot, Request: new(request)})
		}
		return 0, 0, err
	}
	// A release waits only for the cut-offs of clocks that are within their bounds.
	request.Delay += max(0, e.clock.GetMaxLead(e.ctx.Instant)-e.collection.GetClockBound())
	return e.collection.SetProposal(request)
}

// WithdrawProposal ends a source's proposal and holds from the next cut-off, and returns the last slot for which one can stand.
func (e *Engine) WithdrawProposal(now model.Instant, source model.Source, effects *Effects) (last model.Slot, err error) {
	defer e.beginCall(now, effects).endCall()
	if err := e.checkDeliverable(); err != nil {
		e.ctx.Emit(model.Event{Kind: model.EventProposalUndeliverable, Slot: e.ctx.Slot, Request: &model.ProposalRequest{Source: source}})
		return 0, err
	}
	return e.collection.WithdrawProposal(source)
}

// SubmitCommand starts an operator's command. EventCommandDone or EventCommandFailed reports its end under the returned ID.
func (e *Engine) SubmitCommand(now model.Instant, command model.Command, effects *Effects) (uint64, error) {
	defer e.beginCall(now, effects).endCall()
	if command.Kind == model.CommandResume {
		return e.submitResume()
	}
	if err := e.checkDeliverable(); err != nil {
		return 0, err
	}
	if err := e.checkGroupPresence(&command); err != nil {
		return 0, err
	}
	id, err := e.requests.SubmitCommand(command, e.ctx.Slot)
	if err == nil && (command.Kind == model.CommandRelease || command.Kind == model.CommandReleaseAbsent || command.Kind == model.CommandOrder) {
		// A site that has passed a cut-off accepts proposals for the slot after it, which a release or an order in that slot would spare.
		e.requests.DeferCommand(id, e.ctx.Slot, e.collection.GetNewestCutOffSlot())
	}
	return id, err
}

// GetNextWake returns the monotonic time of the next HandleTimer call. Any call can change it.
func (e *Engine) GetNextWake() time.Duration {
	if e.ctx.Slot == 0 || e.hasBacklog {
		return e.ctx.Instant.Monotonic
	}
	return e.ctx.ConvertToMonotonic(max(min(e.nextDue, (e.ctx.Slot+1).GetStart()), e.ctx.Now))
}

// GetNextSlotStart returns the monotonic time at which the next slot starts. GetNextWake is not later.
func (e *Engine) GetNextSlotStart() time.Duration {
	return e.ctx.ConvertToMonotonic((e.ctx.Slot + 1).GetStart())
}

func (e *Engine) findEarliestTimer() (earliest *timed, at time.Duration) {
	at = model.Never
	for index := range e.timed {
		if due := e.timed[index].GetNextDue(); due < at {
			earliest, at = &e.timed[index], due
		}
	}
	return earliest, at
}

func (e *Engine) beginCall(now model.Instant, effects *Effects) *Engine {
	return e.beginBackloggedCall(now, false, effects)
}

// beginBackloggedCall sets actuation.Standing.HasBacklog until the next call.
func (e *Engine) beginBackloggedCall(now model.Instant, hasBacklog bool, effects *Effects) *Engine {
	if e.ctx.Slot != 0 {
		e.linkMeter.ObserveWake(now.Monotonic - e.GetNextWake())
	}
	e.isOutputDirty = e.isOutputDirty || e.hasBacklog && !hasBacklog
	e.ctx.Effects, e.hasBacklog = effects, hasBacklog
	e.observeTime(now)
	return e
}

// observeTime advances the protocol's time, and starts the slot that it has entered.
func (e *Engine) observeTime(now model.Instant) {
	ctx := &e.ctx
	previous, elapsed, wasLive := ctx.Now, now.Monotonic-ctx.Instant.Monotonic, e.lease.IsLiveAt(ctx.Instant)
	e.isOutputDirty = e.isOutputDirty || e.lease.IsOutlastedAt(ctx.Instant) != e.lease.IsOutlastedAt(now)
	ctx.Instant, ctx.Now = now, e.clock.GetProtocolTime(now)
	e.clock.UpdateLeaseFrame()
	slot, step := model.GetSlot(ctx.Now), (ctx.Now - previous - elapsed).Abs()
	// A small step back across a boundary leaves the slot as it is.
	hasGoneBack := slot < ctx.Slot-1
	if hasGoneBack {
		e.log.ExcludeThrough(ctx.Slot + 1)
	}
	if ctx.Slot == 0 || hasGoneBack || step > model.SlotDuration {
		for _, component := range e.timed {
			component.ClearTimers()
		}
		e.transport.InvalidateCounts(ctx.Slot, slot)
	}
	e.lease.Update()
	e.isOutputDirty = e.isOutputDirty || wasLive != e.lease.IsLiveAt(now) || step >= time.Millisecond || previous < ctx.Slot.GetStart()
	// After a step, the instant at which the clock passed a due time is unknown. A wall clock that is behind the
	// protocol time has passed it later, and a slot must be due by both.
	canBackdate := step < time.Millisecond && ctx.Now <= now.Wall
	e.passDueTimes(canBackdate)
	if slot > ctx.Slot || hasGoneBack {
		enteredAt := ctx.Now
		if canBackdate {
			enteredAt = max(slot.GetStart(), ctx.Now-elapsed)
		}
		e.startSlot(slot, enteredAt)
		e.passDueTimes(canBackdate)
		e.drainPendingWork()
	}
}

// passDueTimes updates the output as of each due time within the entered slot that has passed. Without canBackdate
// or after a long pause, it updates the output only as of the present time.
func (e *Engine) passDueTimes(canBackdate bool) {
	for dueAt := e.actuation.GetNextDue(); dueAt <= e.ctx.Now; dueAt = e.actuation.GetNextDue() {
		if !canBackdate || e.ctx.Now-dueAt >= model.SlotDuration {
			e.isOutputDirty = true
			return
		}
		e.updateOutput(dueAt)
	}
}

// drainPendingWork does the work that the last input has left: messages to the controller itself, and what waits for the end of a datagram.
func (e *Engine) drainPendingWork() {
	for {
		switch {
		case len(e.coordinator.Announcements) > 0:
			e.announceDecisions()
		case len(e.ctx.Loopback) > 0:
			message := e.ctx.Loopback[0]
			e.ctx.Loopback = e.ctx.Loopback[1:]
			e.dispatchMessage(e.ctx.ID, message)
		case e.epochs.HasUnhandledChange:
			e.handleConfigurationChange()
		case len(e.unacknowledged)+len(e.polls) > 0:
			e.acknowledgeDecisions()
		case e.clock.HasUnhandledReading:
			e.adoptClockReading()
		default:
			return
		}
	}
}

func (e *Engine) endCall() {
	e.drainPendingWork()
	for _, id := range e.clock.WrongClocks {
		e.peers.Report(id, health.ProblemClock)
	}
	if e.clock.WrongClocks = nil; e.isOutputDirty {
		e.isOutputDirty = false
		e.updateOutput(e.ctx.Now)
	}
	for index := range e.ctx.Effects.Records {
		record := &e.ctx.Effects.Records[index]
		e.log.DiscardOverruledVote(record.Slot, record.Proposal)
	}
	e.confirmWrites()
	e.dropUndeliverable()
	e.dropObsolete()
	e.transport.Flush(&e.ctx, e.linkMeter, e.collection.GetOfferDeadline())
	_, e.nextDue = e.findEarliestTimer()
	e.nextDue = min(e.nextDue, e.transport.GetNextRelease())
}
