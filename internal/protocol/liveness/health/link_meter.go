// Package health measures a controller's own link, and keeps what it knows to be wrong with its peers.
package health

import (
	"maps"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const (
	timerRateCheck step.TimerKind = iota
	timerDelayCheck
)

// peerRecord is what the last datagrams to and from one peer have shown.
type peerRecord struct {
	// sentSlot and receivedSlot are the slots of the last datagram in each direction, or 0.
	sentSlot, receivedSlot model.Slot
	// delay is the one-way delay of the peer's last datagram, including the offset between the two clocks.
	delay time.Duration
	// isEchoed is set while each datagram to the peer carries delay.
	isEchoed bool
}

// LinkMeter derives the slowdown of the controller's link from the datagrams that it exchanges anyway.
//
// The delay comes from their timestamps. A controller echoes a delay that the declared links do not explain, and the
// mean of both directions is free of clock offsets. The rate comes from the spacing of datagrams that arrive back to back.
// Queues count toward neither: a timestamp is the time of leaving the sender's queue, and a wait in the receiver's is deducted.
//
// The roster is the only lasting record. Without evidence the meter agrees with it, so a restart changes nothing.
type LinkMeter struct {
	step.Timers
	overloadDetector
	clock    Clock
	ctx      *step.Context
	schedule *schedule.Schedule

	// measured is the result, and agreed the slowdown in the newest roster.
	measured, agreed roster.Slowdown
	// delay takes the samples of all peers, and remoteDelay those of other zones. Either raises the slowdown. Unless isSlowInZone, only remoteDelay lowers it, because the paths within a zone stay fast when its trunk is slow.
	delay, remoteDelay delayEstimator
	rate               rateEstimator
	trunkFilter        trunkFilter
	stalls             stallHistory
	peers              map[model.NodeID]peerRecord
	// egressFreeAt is the monotonic time at which the link will have transmitted all that was sent.
	egressFreeAt time.Duration
	// lastArrival is the monotonic arrival time of the last datagram, lastSentAt its timestamp and lastDelay its one-way delay.
	lastArrival, lastSentAt, lastDelay time.Duration
	roundTrip                          time.Duration
	// hostDelay is the moving mean of how late the process has woken for a slot. It can send datagrams as late.
	hostDelay time.Duration
	// lastSender sent the last datagram.
	lastSender model.NodeID
	// peakHostWait is the longest wait of a datagram for the process, in either direction. It halves in each slot.
	peakHostWait time.Duration
	// remoteSampleSlot is the slot of the last round trip that remoteDelay has taken.
	remoteSampleSlot model.Slot
	// recoverySlot is the slot of the last gap that was too short for the measured rate.
	recoverySlot   model.Slot
	separatesZones bool
	// isSlowInZone is set while the measured delay stems from a peer of the own zone.
	isSlowInZone bool
}

// Clock is the part of clocksync.Synchronizer that a LinkMeter uses.
type Clock interface {
	GetFrameOffset() time.Duration
	HasWideReading() bool
}

// NewLinkMeter returns a meter without evidence.
func NewLinkMeter(ctx *step.Context, slotSchedule *schedule.Schedule, clock Clock) *LinkMeter {
	return &LinkMeter{ctx: ctx, schedule: slotSchedule, clock: clock, peers: map[model.NodeID]peerRecord{}}
}

// GetSlowdown returns how much slower than declared the link is.
func (m *LinkMeter) GetSlowdown() roster.Slowdown { return m.measured }

// GetStatus returns the declared, scheduled and measured figures, without the loss.
// Nobody echoes delays on a link that is as declared, so its round trip is probeRoundTrip, that of the last clock probe.
func (m *LinkMeter) GetStatus(probeRoundTrip time.Duration) model.LinkStatus {
	topology := m.schedule.Topology
	status := model.LinkStatus{Declared: topology.Cluster.GetLink(m.ctx.ID), Scheduled: topology.GetScheduledLink(m.ctx.ID, m.agreed), MeasuredRoundTrip: probeRoundTrip}
	if m.measured.Delay > 0 && m.roundTrip > 0 {
		status.MeasuredRoundTrip = m.roundTrip
	}
	if spacing := m.rate.confirmed; spacing > 0 {
		status.MeasuredRateKbitPerSecond = status.Declared.RateKbitPerSecond * float64(status.Declared.GetSerializationTime(model.TypicalPayloadBytes)) / float64(spacing)
	}
	return status
}

func (m *LinkMeter) setSlowdown(measured roster.Slowdown) {
	m.measured = measured
	m.schedule.SetMeasuredSlowdown(measured)
}

func (m *LinkMeter) setDelay(delay uint16) {
	m.setSlowdown(roster.Slowdown{Delay: delay, Serialization: m.measured.Serialization})
}

// AdoptRoster takes the newest roster. A slowdown that it adds is taken over. One that it removes stays only while the evidence for it is fresh.
func (m *LinkMeter) AdoptRoster(members *roster.Roster) {
	agreed, measured := members.GetSlowdown(m.ctx.ID), m.measured
	if agreed.Delay > m.agreed.Delay {
		measured.Delay, m.delay.declaredCount, m.remoteDelay.declaredCount = agreed.Delay, 0, 0
	} else if agreed.Delay < m.agreed.Delay {
		measured.Delay = max(agreed.Delay, min(measured.Delay, m.quantizeDelay(m.remoteDelay.latest)))
	}
	isRateStale := m.ctx.Slot-m.rate.confirmedSlot > timeconst.ReactionSlots
	if agreed.Serialization > m.agreed.Serialization || agreed.Serialization < m.agreed.Serialization && isRateStale {
		measured.Serialization = agreed.Serialization
	}
	m.agreed = agreed
	m.setSlowdown(measured)
}

// StartSlot ends the measurements of the last slot.
func (m *LinkMeter) StartSlot() {
	// The limit keeps a single pause from hiding a slow link.
	m.hostDelay += (min(m.ctx.Now-m.ctx.Slot.GetStart(), 2*m.hostDelay+2*timeconst.SkewAllowance) - m.hostDelay) / timeconst.ReactionSlots
	m.schedule.SetHostDelay(max(m.hostDelay, m.peakHostWait))
	m.peakHostWait /= 2
	m.stalls.startSlot()
	m.overloadDetector = overloadDetector{wasOverloaded: m.IsOverloaded()}
	m.separatesZones = m.needsSeparateZones()
	maps.DeleteFunc(m.peers, func(_ model.NodeID, peer peerRecord) bool {
		age := m.ctx.Slot - max(peer.sentSlot, peer.receivedSlot)
		return age < 0 || age > timeconst.ReactionSlots
	})
	for _, estimator := range []*delayEstimator{&m.remoteDelay, &m.delay} {
		mean, isComplete := estimator.finishSlot()
		next := roster.Slowdown{Delay: m.quantizeDelay(mean - 2*m.hostDelay), Serialization: m.measured.Serialization}
		// Only a steady run shows a delay that no queue explains.
		next.Delay = min(next.Delay, max(m.measured.Delay, uint16(timeconst.MaxQueueDelay/roster.DelayUnit)))
		if isComplete && (next.Exceeds(m.measured) && !m.stalls.areFrequent() || (estimator == &m.remoteDelay || m.isSlowInZone) && m.measured.Exceeds(next)) {
			m.setSlowdown(next)
		}
	}
	members, _ := m.schedule.Decisions.GetNewestRoster()
	switch {
	case m.schedule.Backoff.GetLevel() > 0 || m.schedule.IsStalled():
	case members.Conditions.Find(m.ctx.ID).Slowdown.Serialization > 0 && m.isRateCheckDue():
		m.SetTimer(timerRateCheck, 0, m.schedule.DrawQuietTime())
	case (!members.Lists(m.ctx.ID) || m.needsRemoteSample() && m.schedule.HasRecentMark()) && m.schedule.MayCrossTrunk():
		m.SetTimer(timerDelayCheck, 0, m.schedule.DrawQuietTime())
	}
}

// isRateCheckDue holds once per period, and in every second slot while the last check has shown a recovery that is not proven yet.
func (m *LinkMeter) isRateCheckDue() bool {
	return (m.ctx.Slot+model.Slot(m.ctx.ID))%timeconst.ConditionPeriod == 0 || m.measured.Serialization > 0 && m.ctx.Slot == m.recoverySlot+2
}

// needsRemoteSample reports whether a measured delay lacks the round trips that could end it. They are requested in each slot while the last one shows a recovery.
func (m *LinkMeter) needsRemoteSample() bool {
	maxAge := model.Slot(timeconst.ReactionSlots)
	if m.measured.Exceeds(roster.Slowdown{Delay: m.quantizeDelay(m.remoteDelay.latest), Serialization: m.measured.Serialization}) {
		maxAge = 0
	}
	return m.measured.Delay > 0 && (m.ctx.Slot-m.remoteSampleSlot > maxAge || m.ctx.Slot < m.remoteSampleSlot)
}

// needsSeparateZones reports whether a slow trunk can be what delays the rounds or the clock probes. Otherwise, the queues of other zones' peers would count against the own link.
func (m *LinkMeter) needsSeparateZones() bool {
	members, _ := m.schedule.Decisions.GetNewestRoster()
	return (members.Network.Delay > 0 || m.schedule.Overload.AreRolesFailing() || m.clock.HasWideReading()) && !m.schedule.Topology.HasQuorumInZoneOf(m.ctx.ID)
}

// isRemote reports whether peer is in another zone. Any peer counts unless needsSeparateZones held at the slot's start.
func (m *LinkMeter) isRemote(peer model.NodeID) bool {
	return !m.separatesZones || !m.schedule.Topology.Cluster.AreInSameZone(m.ctx.ID, peer)
}

// HandleTimer pulls an item, if no traffic is left to measure. Nobody answers a controller that
// is unlisted, and one that has lost its roles has few round trips and receives no bursts.
func (m *LinkMeter) HandleTimer(timer step.Timer) {
	// No peer answers for a slot that a stride has refused.
	table := m.schedule.Decisions
	peer, pull := m.schedule.ChoosePeer(m.schedule.IsIdle), &wire.Pull{Slot: table.GetPreviousInstance(table.NewestDecided + 1), Item: wire.ItemDecision}
	if timer.Kind == timerDelayCheck && !m.isRemote(peer) {
		peer = m.schedule.ChoosePeer(m.isRemote)
	}
	if timer.Kind == timerRateCheck && m.schedule.GetOwnPath().IsNarrow() {
		// The answer to a pull of the decision holds the verdict too, and a burst of those could fill a narrow link for most of a slot.
		pull.Slot, pull.Item = table.GetPreviousInstance(m.ctx.Slot+1-table.GetActionDelay()), wire.ItemVerdict
	}
	if m.ctx.Send(peer, budget.Probe, pull); timer.Kind == timerRateCheck {
		m.ctx.SendCopies(peer, budget.Probe, pull, min(minQueuedGaps-1, m.ctx.Governor.GetRemaining(budget.Probe)))
	}
}

// Stamp gives a datagram that is about to be sealed its time in the egress queue, and the echo that its receiver needs.
func (m *LinkMeter) Stamp(bundle *step.Bundle) {
	bundle.QueueTime = max(0, m.egressFreeAt-m.ctx.Instant.Monotonic)
	peer := m.peers[bundle.To]
	if peer.isEchoed && m.ctx.Slot-peer.receivedSlot <= timeconst.ReactionSlots {
		bundle.AppendEcho(&wire.Echo{Delay: peer.delay})
	}
	peer.sentSlot = m.ctx.Slot
	m.peers[bundle.To] = peer
}

// GetEgressTimes implements transport.Meter.
func (m *LinkMeter) GetEgressTimes() (queueTime, serializationTime time.Duration) {
	return max(0, m.egressFreeAt-m.ctx.Instant.Monotonic), m.schedule.GetOwnPath().SerializationDelay
}

// ObserveSent appends a sealed datagram to the egress queue.
func (m *LinkMeter) ObserveSent(payloadBytes int) {
	m.egressFreeAt = max(m.egressFreeAt, m.ctx.Instant.Monotonic) + m.schedule.Topology.GetScheduledLink(m.ctx.ID, m.measured).GetSerializationTime(payloadBytes)
}

// ObserveRejected takes a datagram that was dropped on arrival. The next one can have waited behind it.
func (m *LinkMeter) ObserveRejected(socketWait time.Duration) {
	m.lastArrival = m.ctx.Instant.Monotonic - socketWait
}

// ObserveDatagram takes each authentic datagram, before its messages are handled.
// socketWait is the time since its arrival, which is due to the host and not to the link.
func (m *LinkMeter) ObserveDatagram(received *wire.Received, payloadBytes int, socketWait time.Duration) {
	topology := m.schedule.Topology
	members, _ := m.schedule.Decisions.GetNewestRoster()
	own, sender := topology.GetPath(m.ctx.ID, m.measured), topology.GetPath(received.Sender, members.GetSlowdown(received.Sender))
	arrivedAt, transit := m.ctx.Instant.Monotonic-socketWait, m.ctx.Now-socketWait-received.SentAt
	if transit.Abs() > timeconst.MaxRetryDelay {
		// Only a probe to or from a wrong clock has such a timestamp.
		return
	}
	m.observeHostWait(socketWait)
	overhead := own.GetOverhead(sender, payloadBytes) + wire.TimestampUnit/2
	delay := transit - overhead
	isQueued := m.observeGap(received, arrivedAt, payloadBytes, own)
	if isQueued {
		// It has waited for an unknown time, so the datagram ahead of it is the better sample.
		delay = min(delay, m.lastDelay)
	}
	m.lastDelay = delay
	if wire.IsLastTimestampOfSlot(received.SentAt) && delay > max(own.Delay, sender.Delay)+max(own.Jitter, sender.Jitter)+toleratedExcess {
		// The sender's host can have caused the lateness.
		return
	}

	peer, mean := m.peers[received.Sender], delay
	echo, hasEcho := received.Messages[len(received.Messages)-1].(*wire.Echo)
	if hasEcho {
		mean = (delay + echo.Delay) / 2
		m.roundTrip = 2 * (mean + overhead)
	}
	ownLink, senderLink := topology.Cluster.GetLink(m.ctx.ID), topology.Cluster.GetLink(received.Sender)
	declared := max(ownLink.Delay, senderLink.Delay) + max(ownLink.Jitter, senderLink.Jitter)
	// The peer must not get a late round trip that this host's own delays explain.
	peer.isEchoed = max(delay, mean) > declared+wire.TimestampUnit+2*m.peakHostWait || sender.Delay > senderLink.Delay
	peer.delay, peer.receivedSlot = delay, m.ctx.Slot
	m.peers[received.Sender] = peer

	sample := delaySample{
		peer: received.Sender, delay: mean + getAsymmetryMargin(min((delay-mean).Abs(), m.clock.GetFrameOffset().Abs()), mean-declared), arrivedAt: arrivedAt,
		declaredLimit: declared + wire.TimestampUnit, ownLimit: own.Delay + own.Jitter, pathLimit: max(own.Delay, sender.Delay) + max(own.Jitter, sender.Jitter),
		hostDelay:   max(m.hostDelay, m.peakHostWait),
		minRunSlots: max(model.Slot(topology.Cluster.CountMembers()/membersPerEvidenceSlot), m.stalls.getMinRunSlots()),
	}
	// A slowdown of the whole network explains nothing, or a controller that had once retracted it would never measure it again.
	if agreed := topology.GetPath(m.ctx.ID, m.agreed); sample.pathLimit <= agreed.Delay+agreed.Jitter {
		sample.pathLimit = sample.ownLimit
	}
	// A peer that was sent a datagram and echoes nothing has found that one on time. If this controller is unlisted, it may not have arrived.
	sample.isRoundTrip = hasEcho || members.Lists(m.ctx.ID) && m.ctx.Slot-peer.sentSlot < timeconst.ReactionSlots && delay <= sample.declaredLimit
	if hasEcho {
		sample.fasterDelay = min(delay, echo.Delay)
		excess := transit - overhead + echo.Delay - 2*declared
		if !own.HasTightRate() {
			// On a fast link, a measured delay is more probably propagation than a queue.
			excess -= 2 * (own.Delay - ownLink.Delay)
		}
		m.observeRoundTrip(excess)
	} else if sample.isRoundTrip {
		m.observeRoundTrip(0)
	}
	if isQueued && mean > sample.ownLimit {
		return
	}
	if topology.CrossesNarrowTrunk(m.ctx.ID, received.Sender) && !m.trunkFilter.admitSample(&sample) {
		return
	}
	m.observeDelay(&sample)
}

func (m *LinkMeter) observeDelay(sample *delaySample) {
	shortest, isSlower := m.delay.observeSample(sample)
	if m.isRemote(sample.peer) && !isSlower {
		if shortest, isSlower = m.remoteDelay.observeSample(sample); sample.isRoundTrip {
			m.remoteSampleSlot = m.ctx.Slot
		}
		// While the own zone is on time, one late peer shows only that peer's link.
		isSlower = isSlower && m.remoteDelay.run.peerChanges > 1
	}
	if isSlower {
		m.isSlowInZone = !m.isRemote(sample.peer) && (m.isSlowInZone || m.measured.Delay == 0)
		m.delay, m.remoteDelay = delayEstimator{latest: shortest}, delayEstimator{latest: shortest}
		m.setDelay(m.quantizeDelay(shortest))
	} else if m.delay.isAsDeclared() && (m.isSlowInZone || m.remoteDelay.isAsDeclared()) {
		m.isSlowInZone = false
		m.setDelay(0)
	}
}

// getAsymmetryMargin returns what the slower direction of a round trip needs beyond the mean, because the clock bound follows the slowdown.
// A queue looks the same, so the clock frame must show the asymmetry too. So does a clock offset, so the margin is at most the lateness of the mean.
func getAsymmetryMargin(asymmetry, lateness time.Duration) time.Duration {
	return max(0, min(asymmetry, lateness)-timeconst.ClockTolerance)
}

// quantizeDelay returns the slowdown that allows for a one-way delay, with a margin of a quarter for the jitter that comes with it.
func (m *LinkMeter) quantizeDelay(delay time.Duration) uint16 {
	link := m.schedule.Topology.Cluster.GetLink(m.ctx.ID)
	if delay <= link.Delay+link.Jitter {
		return 0
	}
	limit := roster.MaxDelay
	if m.schedule.GetOwnPath().HasTightRate() {
		limit = timeconst.MaxQueueDelay
	}
	return roster.Quantize(delay+min(delay/4, timeconst.MaxJitterMargin)-link.Delay-link.Jitter, roster.DelayUnit, limit)
}

// repeatsDecision reports whether received holds a decision that the controller already has, other than in a poll.
func (m *LinkMeter) repeatsDecision(received *wire.Received) bool {
	return slices.ContainsFunc(received.Messages, func(message wire.Message) bool {
		decide, isDecide := message.(*wire.Decide)
		return isDecide && !decide.IsPoll && m.schedule.Decisions.FindDecided(decide.Slot) != nil
	})
}

// observeGap passes the time since the last datagram to the rate estimator, and reports whether this one has waited behind that.
func (m *LinkMeter) observeGap(received *wire.Received, arrivedAt time.Duration, payloadBytes int, own overlay.Path) (isQueued bool) {
	link := m.schedule.Topology.Cluster.GetLink(m.ctx.ID)
	gap, sendGap := max(0, arrivedAt-m.lastArrival), received.SentAt-m.lastSentAt
	isCopy := received.Sender != m.lastSender && m.repeatsDecision(received)
	m.lastArrival, m.lastSentAt, m.lastSender = arrivedAt, received.SentAt, received.Sender
	if gap > model.SlotDuration {
		return false
	}
	headerBytes, declared := model.HeaderOverheadBytes+link.OverheadBytes, link.GetSerializationTime(model.TypicalPayloadBytes)
	spacing := gap * time.Duration(model.TypicalPayloadBytes+headerBytes) / time.Duration(payloadBytes+headerBytes)
	if spacing > declared+roster.MaxSerialization {
		return false
	}
	// The copies of a decision arrive at random gaps, which would outnumber those of a rate check in each batch.
	if isCopy && !own.IsNarrow() {
		return spacing <= own.SerializationDelay*5/4
	}
	showsRecovery := m.measured.Serialization > 0 && spacing < max(own.SerializationDelay/2, declared+roster.SerializationUnit/2)
	if showsRecovery {
		m.recoverySlot = m.ctx.Slot
	}
	if low, high, isComplete := m.rate.observeGap(gapSample{spacing, 2*sendGap <= gap || m.wasOverloaded, showsRecovery}, m.ctx.Slot); isComplete {
		quantize := func(spacing time.Duration) roster.Slowdown {
			return roster.Slowdown{Delay: m.measured.Delay, Serialization: roster.Quantize(spacing-declared-roster.SerializationUnit/2, roster.SerializationUnit, roster.MaxSerialization)}
		}
		// The few gaps that prove a recovery cannot tell the declared rate from half of it.
		if high < 2*declared && 2*high < own.SerializationDelay {
			high = declared
		}
		if low > own.SerializationDelay*9/8 {
			m.setSlowdown(quantize(low))
		} else if m.measured.Exceeds(quantize(high)) {
			m.setSlowdown(quantize(high))
		}
	}
	return spacing <= own.SerializationDelay*5/4
}
