package clocksync

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
)

// probeAcceptor sends one probe to a random acceptor. A dependent asks for the committee's result, and an acceptor for that member's clock.
func (s *Synchronizer) probeAcceptor() {
	if s.probedAt, s.isCheckPending = s.ctx.Instant.Monotonic, false; !s.isAcceptor {
		s.attemptedAt = s.probedAt
	}
	s.unansweredCount++
	probe := s.createProbe()
	probe.ForCommittee = !s.isAcceptor
	s.ctx.Send(s.chooseAcceptor(), budget.Probe, probe)
}

func (s *Synchronizer) createProbe() *wire.Probe {
	return &wire.Probe{Term: s.term.ID, Token: s.createToken(), RequestsFloor: !s.log.Guard.HasFloor(), RequestsPreviousFrame: s.lacksPreviousFrame(), Origin: s.findEarlierOrigin()}
}

// measureFrame converts what the reply to a probe of the monotonic time sentAt states, after the acceptor has held it for hold.
func (s *Synchronizer) measureFrame(stated wire.TermFrame, sentAt, hold time.Duration) clock.Frame {
	// The wire rounds Time and Width down to microseconds.
	interval := clock.Measure(clock.Interval{Low: stated.Time, High: stated.Time + stated.Width + 2*time.Microsecond}, sentAt+hold, s.ctx.Instant.Monotonic)
	return clock.Frame{Interval: interval, Measured: true, UpdatedAt: sentAt, ExpiresAt: sentAt + hold + min(stated.Validity, clock.Validity), Term: stated.Term}
}

// chooseAcceptor takes the acceptors in turn, so that a dead or faulty one is not asked twice before the others.
// It skips those that are unlisted, weak or busy, until a whole pass has had no answer.
func (s *Synchronizer) chooseAcceptor() (id model.NodeID) {
	if s.targets == nil {
		s.targets = slices.DeleteFunc(slices.Clone(s.term.Committee), func(id model.NodeID) bool { return id == s.ctx.ID })
		s.ctx.Random.Shuffle(len(s.targets), func(a, b int) { s.targets[a], s.targets[b] = s.targets[b], s.targets[a] })
	}
	members, _ := s.decisions.GetNewestRoster()
	staysInZone := s.canStayInZone()
	// If all are skipped, the last iteration advances by one.
	for range len(s.targets) + 1 {
		s.targetIndex = (s.targetIndex + 1) % len(s.targets)
		id = s.targets[s.targetIndex]
		isNear := !staysInZone || !s.schedule.Topology.CrossesNarrowTrunk(s.ctx.ID, id)
		if isNear && members.IsPreferred(id) && !s.schedule.IsBusyRoot(id) || s.unansweredCount > len(s.targets) {
			break
		}
	}
	return id
}

// canStayInZone reports whether a dependent behind a narrow trunk asks only acceptors of its zone. These must be at least half of
// the zone's share of the committee. It asks all again once as many attempts as there are local acceptors have failed.
func (s *Synchronizer) canStayInZone() bool {
	topology := s.schedule.Topology
	members, localCount := topology.ListTrunkMembers(s.ctx.ID), 0
	for _, id := range members {
		if s.term.IsAcceptor(id) {
			localCount++
		}
	}
	hasShare := 2*localCount*topology.Cluster.CountMembers() >= len(members)*len(s.term.Committee)
	return !s.isAcceptor && hasShare && s.unansweredCount+s.retryCount <= localCount && localCount > 0
}

// createToken encodes the send time, so that a reply proves a round trip within this run.
func (s *Synchronizer) createToken() uint64 { return s.tokenSalt + uint64(s.ctx.Instant.Monotonic) }

// decodeToken returns the monotonic send time in token, and whether a probe of this run that was held for hold can have it.
func (s *Synchronizer) decodeToken(token uint64, hold time.Duration) (sentAt time.Duration, isRecent bool) {
	monotonic, sentAt := s.ctx.Instant.Monotonic, time.Duration(token-s.tokenSalt)
	return sentAt, sentAt >= max(monotonic-timeconst.ProbeTimeout, s.startedAt) && sentAt <= monotonic-hold
}

func (s *Synchronizer) sendReply(to model.NodeID, reply *wire.ProbeReply) {
	reply.SyncDuration, reply.HasDiskFailed = s.log.GetSlowSync(s.ctx.Instant.Monotonic), s.log.Failure != nil
	reply.Disk, reply.IsWaitingForDisks = s.log.GetDiskStatus(), s.IsWaitingForDisks()
	reply.Configuration, reply.Term = s.configurations.GetConfigurationID(), s.term.ID
	// Otherwise the decisions show the receiver which epoch is in force.
	if reply.Token == 0 || s.schedule.IsStalled() || s.configurations.IsAheadOfDecisions() {
		reply.ConfirmedSlot = s.configurations.GetConfirmedSlot()
	}
	s.ctx.Reply(to, budget.Reply, reply)
}

// HandleProbeReply takes an acceptor's reply. It ignores one that answers no recent probe of this run.
func (s *Synchronizer) HandleProbeReply(from model.NodeID, reply *wire.ProbeReply) {
	if !s.matchTerm(reply.Term) || reply.Token == 0 {
		s.configurations.ObserveConfigurationID(from, reply.Configuration)
		return
	}
	if sentAt, isDirect := s.decodeToken(reply.Token^directTokenFlag, reply.Hold); isDirect {
		s.handleDirectReply(from, reply, sentAt)
		return
	}
	monotonic := s.ctx.Instant.Monotonic
	sentAt, isRecent := s.decodeToken(reply.Token, reply.Hold)
	if sentAt >= s.startedAt && sentAt <= monotonic-reply.Hold {
		s.observeRoundTrip(monotonic - sentAt - reply.Hold)
	}
	if !isRecent || !s.term.IsAcceptor(from) || !s.configurations.ObserveConfigurationID(from, reply.Configuration) {
		return
	}
	s.log.RestoreSeal(reply.Seal)
	if s.repliedAt = monotonic; reply.SyncDuration > 0 || reply.HasDiskFailed {
		s.LastDiskReport = DiskReport{from, reply.SyncDuration, reply.HasDiskFailed, monotonic}
	}
	s.LastRoundTrip = monotonic - sentAt - reply.Hold
	if reply.PreviousFrame.Validity > 0 && s.lacksPreviousFrame() {
		s.recordTermFrame(s.measureFrame(reply.PreviousFrame, sentAt, reply.Hold))
	}
	frame := s.measureFrame(wire.TermFrame{Term: reply.Term - reply.FrameTermAge, Time: reply.Time, Width: reply.Width, Validity: reply.Validity}, sentAt, reply.Hold)
	s.unansweredCount, s.reportedHorizon = 0, max(s.reportedHorizon, reply.Horizon)
	if s.isAcceptor {
		s.recordSample(from, sample{sentAt: sentAt, hasClock: reply.HasClock, hasFrame: reply.Validity > 0, interval: frame.Interval,
			horizon: reply.Horizon, origin: reply.Origin, lastVoteSlot: reply.LastVoteSlot, disk: reply.Disk})
		return
	}
	// A probe after probedAt is from continueFloorConfirmation, and is no attempt.
	if s.adoptDiskWait(reply.IsWaitingForDisks); reply.HasClock && sentAt <= s.probedAt {
		frame.Insets = clock.Insets{Low: reply.LowInset, High: reply.HighInset}
		if !s.disputeFrame(&frame) {
			s.adoptReading(&reading{frame: frame, hasHorizon: reply.HasHorizon, horizon: reply.Horizon, origin: reply.Origin,
				lastVoteSlot: reply.LastVoteSlot})
		}
		s.finishAttempt()
	}
	if !slices.Contains(s.read.repliers, from) {
		s.read.repliers = append(s.read.repliers, from)
	}
	s.continueFloorConfirmation()
}
