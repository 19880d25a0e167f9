// Package clocksync verifies the host clock and, once after each start, reads the horizon. An acceptor asks
// the whole committee. Any other controller asks one acceptor, so that a mass restart fits the committee's budget.
package clocksync

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/step"
	"github.com/mistral-grid/gridpact/internal/protocol/votelog"
)

const timerSynchronize step.TimerKind = 0

const (
	// probeTimeout is the longest round trip of a probe, including the time for which it is held.
	probeTimeout = 3 * time.Second
	// refreshSpread keeps controllers that started together from renewing together.
	refreshSpread = 10 * time.Second
	// dependentSlack is what an acceptor leaves of the clock error bound for a slow round trip to it.
	dependentSlack = 4 * time.Millisecond
	// maxFrameWidth is the widest frame that is of any use.
	maxFrameWidth = 3 * model.SlotDuration
	// maxSearchProbes bounds the acceptors that a controller without a floor tries in a row.
	maxSearchProbes = 4
	// heldProbeTimeout is how long a controller waits for the result after an acceptor has confirmed its probe.
	heldProbeTimeout = 2 * model.SlotDuration
	// oddTimestampLimit is how many implausible timestamps in a row start a synchronization.
	oddTimestampLimit = 3
	// maxBackoffSlots is the longest wait after a result that did not verify the clock.
	maxBackoffSlots = 16
	// maxNarrowingShift lets the backoff of scheduleNarrowing exceed the usual period.
	maxNarrowingShift = 8
	// stalledPeriod is how often a controller asks an acceptor while nothing is decided, to learn why.
	stalledPeriod = 5 * time.Second
)

// reading is what a quorum of the committee holds.
type reading struct {
	frame           clock.Frame
	hasHorizon      bool
	horizon, origin model.Slot
}

// DiskReport is what an acceptor last said about its disk.
type DiskReport struct {
	Acceptor     model.NodeID
	SyncDuration time.Duration
	HasFailed    bool
	// ReceivedAt is a monotonic time.
	ReceivedAt time.Duration
}

// Synchronizer belongs to one controller.
type Synchronizer struct {
	step.Timers
	// HasNews is set when a reading was adopted, and Origin is then the oldest slot of any history, or 0. WrongClocks
	// lists acceptors whose clocks disagree. The caller resets HasNews and WrongClocks.
	HasNews        bool
	Origin         model.Slot
	WrongClocks    []model.NodeID
	LastDiskReport DiskReport

	ctx       *step.Context
	decisions *decisions.Table
	schedule  *schedule.Schedule
	log       *votelog.Log
	frame     clock.Frame
	// frameBound is the clock bound that frame allows, and declaredBound that of the declared link.
	frameBound, declaredBound time.Duration
	// checkedOffset is the wall clock minus the monotonic clock when frame was adopted.
	checkedOffset time.Duration
	// isUnconfirmed is set while all frames since the clock was last verified came from the one acceptor source, whose oscillator can be the faulty one.
	isUnconfirmed bool
	source        model.NodeID
	// startSlot is the last slot in which an earlier process can have acted, or 0 until the committee's time is known.
	startSlot model.Slot
	tokenSalt uint64
	// startedAt is the monotonic time of the start, dueAt that of the next synchronization, and repliedAt that of the last reply.
	startedAt, dueAt, repliedAt time.Duration
	// readAt is when the last synchronization started, and decidingAt shortly before the cluster stalled.
	readAt, decidingAt time.Duration
	// lastRoundTrip is the time within which a quorum answered the last read.
	lastRoundTrip     time.Duration
	unverifiedCount   int
	oddTimestampCount int
	// wideCount counts the last reads that gave a much wider frame than the declared links explain.
	wideCount int
	// searchProbeCount counts the unanswered probes of the search in progress.
	searchProbeCount int
	read             committeeRead
}

// New returns a synchronizer whose first probe is due at once.
func New(ctx *step.Context, slotSchedule *schedule.Schedule, log *votelog.Log) *Synchronizer {
	s := &Synchronizer{ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, log: log, tokenSalt: ctx.Random.Uint64(), startedAt: ctx.Instant.Monotonic, dueAt: ctx.Instant.Monotonic}
	s.declaredBound = s.computeBound(&s.frame)
	s.frameBound = s.declaredBound
	return s
}

func (s *Synchronizer) computeBound(frame *clock.Frame) time.Duration {
	return s.schedule.GetTiming().GetClockBound(s.schedule.Topology.Cluster.GetLink(s.ctx.ID), s.schedule.GetOwnPath(), frame.RoundTrip)
}

// getBoundAt returns the declared bound after a step of the wall clock, because the links may have become faster than they were for the frame.
func (s *Synchronizer) getBoundAt(now model.Instant) time.Duration {
	if s.hasStepped(now) {
		return s.declaredBound
	}
	return s.frameBound
}

func (s *Synchronizer) hasStepped(now model.Instant) bool {
	return (now.Wall - now.Monotonic - s.checkedOffset).Abs() > overlay.SkewAllowance
}

// GetFrame returns the frame, which the synchronizer updates in place.
func (s *Synchronizer) GetFrame() *clock.Frame { return &s.frame }

// GetBound returns how far from the committee's time the host clock may be. It follows the controller's own link.
func (s *Synchronizer) GetBound() time.Duration { return s.getBoundAt(s.ctx.Instant) }

// IsVerifiedAt reports whether the host clock is proven to be within GetBound of a majority of the committee.
func (s *Synchronizer) IsVerifiedAt(now model.Instant) bool {
	return s.frame.Verifies(now, s.getBoundAt(now))
}

// AwaitsFloor reports whether a controller outside the committee has not read the horizon yet.
// It takes no lease meanwhile, so that it can coordinate within a second of becoming live.
func (s *Synchronizer) AwaitsFloor() bool { return s.log.Acceptor == nil && !s.log.Guard.HasFloor() }

// GetStartSlot implements lease.Clock.
func (s *Synchronizer) GetStartSlot() model.Slot {
	if s.AwaitsFloor() {
		return 0
	}
	return s.startSlot
}

// HasRecentReply reports whether an acceptor has answered within the last second.
func (s *Synchronizer) HasRecentReply() bool {
	return s.repliedAt != 0 && s.ctx.Instant.Monotonic-s.repliedAt < time.Second
}

// HasBeenUpFor reports whether the controller started at least duration ago.
func (s *Synchronizer) HasBeenUpFor(duration time.Duration) bool {
	return s.ctx.Instant.Monotonic-s.startedAt >= duration
}

// IsFrameTooWide reports whether repeated round trips were too slow to verify even a perfect clock.
func (s *Synchronizer) IsFrameTooWide() bool {
	return s.unverifiedCount > 1 && s.frame.GetWidth()/2 > s.frameBound-clock.MaxDrift-dependentSlack
}

// GetProtocolTime returns the wall clock, or the committee's time if the wall clock is proven
// wrong. So a controller with a bad clock is fenced, but still learns, relays and votes on schedule.
func (s *Synchronizer) GetProtocolTime(now model.Instant) time.Duration {
	if s.frame.Refutes(now, s.getBoundAt(now)) && (!s.isUnconfirmed || s.hasStepped(now)) {
		return s.frame.EstimateTime(now)
	}
	return now.Wall
}

func (s *Synchronizer) getRoundTrip() time.Duration {
	return 2 * s.schedule.GetOwnPath().GetHop(s.schedule.GetTiming().Core)
}

// StartSlot schedules a synchronization that is due.
func (s *Synchronizer) StartSlot() {
	monotonic := s.ctx.Instant.Monotonic
	// A frame from a slower link keeps its bound until a new one replaces it.
	if bound := s.computeBound(&s.frame); bound >= s.frameBound {
		s.frameBound = bound
	} else {
		s.dueAt = min(s.dueAt, s.frame.UpdatedAt+stalledPeriod)
	}
	isVerified := s.IsVerifiedAt(s.ctx.Instant)
	// Only slow round trips let such an offset pass, and the next ones may be fast.
	if isVerified && (s.ctx.Instant.Wall-s.frame.EstimateTime(s.ctx.Instant)).Abs() > s.declaredBound {
		s.dueAt = min(s.dueAt, s.readAt+time.Second)
	}
	if s.frame.Measured && s.unverifiedCount == 0 && !isVerified {
		s.dueAt = min(s.dueAt, monotonic)
	}
	// While nothing is decided, a read shows how slow the committee is, and what is wrong with its disks.
	period := stalledPeriod + 3*s.ctx.DrawDuration(stalledPeriod)
	if s.log.Acceptor != nil {
		period = probeTimeout + s.ctx.DrawDuration(time.Second)
	}
	if s.frame.Measured && s.schedule.IsStalled() && monotonic-max(s.readAt, s.decidingAt) >= period {
		s.dueAt = min(s.dueAt, monotonic)
	} else if !s.schedule.IsBehind() {
		s.decidingAt = monotonic - probeTimeout/2
	}
	// The probes refute this acceptor's statement at the other acceptors too.
	if s.schedule.HasRefutation && s.log.Acceptor != nil {
		s.dueAt = min(s.dueAt, s.readAt+time.Second)
	}
	s.schedule.HasRefutation = false
	hasWaiters := len(s.read.waiters) > 0
	switch {
	case !hasWaiters && (monotonic < s.dueAt || isVerified && s.schedule.IsBusyRoot(s.ctx.ID)):
	case !hasWaiters && s.log.Guard.HasFloor():
		// A controller that already runs leaves the decision's part of the slot alone.
		s.SetTimer(timerSynchronize, 0, s.schedule.DrawQuietTime())
	default:
		s.SetTimer(timerSynchronize, 0, s.ctx.Now+s.ctx.DrawDuration(s.schedule.GetTiming().RoundTrip))
	}
}

// ObserveTimestamp brings the synchronization forward when decisions keep arriving before they were sent, or long
// after. That exposes an oscillator that drifts far more than assumed, which the local clocks alone cannot show.
func (s *Synchronizer) ObserveTimestamp(sentAt time.Duration) {
	age, tolerance := s.frame.EstimateTime(s.ctx.Instant)-sentAt, s.frameBound/2
	if !s.frame.Measured || age > -tolerance && age < s.getRoundTrip()/2+s.schedule.GetLayout(s.ctx.Slot).GetLastHop(s.ctx.ID)+tolerance {
		s.oddTimestampCount = 0
	} else if s.oddTimestampCount++; s.oddTimestampCount >= oddTimestampLimit {
		s.oddTimestampCount, s.dueAt = 0, min(s.dueAt, s.frame.UpdatedAt+time.Second)
	}
}

// HandleTimer sends the probes that are due.
func (s *Synchronizer) HandleTimer(step.Timer) {
	// The next read is due just when the previous one times out, which must be dropped first.
	s.serveWaiters()
	monotonic := s.ctx.Instant.Monotonic
	isDue := monotonic >= s.dueAt
	if s.log.Acceptor != nil {
		if isDue {
			s.dueAt, s.readAt = monotonic+probeTimeout, monotonic
			s.addWaiter(waiter{id: s.ctx.ID, arrivedAt: monotonic, requestsFloor: !s.log.Guard.HasFloor()})
		}
		s.probeCommittee()
	} else if isDue {
		s.readAt = monotonic
		s.probeAcceptor()
	}
}
