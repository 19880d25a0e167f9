// Package clocksync verifies the host clock and, once after each start, reads the horizon. An acceptor reads the whole
// committee. Any other controller, called a dependent, asks one acceptor, so that a mass restart fits the committee's budget.
package clocksync

import (
	"cmp"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/terms"
)

// reading is what a quorum of the committee holds.
type reading struct {
	frame           clock.Frame
	hasHorizon      bool
	horizon, origin model.Slot
	// lastVoteSlot is a slot after which a majority had cast no vote, or 0.
	lastVoteSlot model.Slot
	disks        consensus.DiskTally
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
	// HasUnhandledReading is set when a reading was adopted, and Origin is then the oldest slot of any history, or 0.
	// WrongClocks lists acceptors whose clocks disagree. The caller resets HasUnhandledReading and WrongClocks.
	HasUnhandledReading bool
	Origin              model.Slot
	WrongClocks         []model.NodeID
	LastDiskReport      DiskReport
	// LastRoundTrip is that of the last probe that was answered.
	LastRoundTrip time.Duration

	configurations Configurations
	ctx            *step.Context
	decisions      *decisions.Table
	schedule       *schedule.Schedule
	log            *votelog.Log
	// term is the one whose committee is read. isAcceptor is set if that includes this controller.
	term       *terms.Term
	isAcceptor bool
	// termQuerySlot is the slot of the last probe that only stated the term.
	termQuerySlot model.Slot
	verifier
	attempts
	read       committeeRead
	timestamps timestampWindow
	// termFrames holds one frame of each recent term.
	termFrames []clock.Frame
	// lastReadingWidth is that of the newest frame that was measured, even if an older one is kept.
	lastReadingWidth time.Duration
	// startSlot is the last slot in which an earlier process can have acted, or 0 until the committee's time is known.
	startSlot model.Slot
	// lastDecidableSlot is the result of GetLastDecidableSlot.
	lastDecidableSlot model.Slot
	// reportedHorizon is the highest horizon in any reply.
	reportedHorizon model.Slot
	tokenSalt       uint64
	// startedAt is the monotonic time of the start, and repliedAt that of the last reply.
	startedAt, repliedAt time.Duration
	// These monotonic times end the wait for disks that the own reads, and that other acceptors, have shown.
	observedDiskWaitUntil, reportedDiskWaitUntil time.Duration
}

// Configurations connects the configuration IDs in probe replies to the controller's epochs.
type Configurations interface {
	// GetConfigurationID returns what a reply states.
	GetConfigurationID() wire.ConfigurationID
	// GetConfirmedSlot returns the newest slot in which that configuration is known to have been in force, or 0.
	GetConfirmedSlot() model.Slot
	// IsAheadOfDecisions reports whether that configuration is of a later epoch than the newest timely slot.
	IsAheadOfDecisions() bool
	// ObserveConfigurationID reports false if the reply of acceptor from must not count.
	ObserveConfigurationID(from model.NodeID, stated wire.ConfigurationID) bool
}

// GetFrameOffset returns the distance of the wall clock from the middle of the clock frame.
func (s *Synchronizer) GetFrameOffset() time.Duration {
	return s.GetFrame().GetWallOffset(s.ctx.Instant)
}

// New returns a synchronizer whose first probe is due at once.
func New(ctx *step.Context, slotSchedule *schedule.Schedule, log *votelog.Log, configurations Configurations) *Synchronizer {
	s := &Synchronizer{
		ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, log: log, configurations: configurations,
		tokenSalt: ctx.Random.Uint64(), startedAt: ctx.Instant.Monotonic,
	}
	s.term, s.isAcceptor = log.Terms.GetCurrent(), log.IsAcceptor()
	s.resetRead()
	s.expectWallClock(ctx.Instant)
	s.bound, _ = s.getAgreedBounds()
	s.renewalMargin = s.drawRenewalMargin()
	return s
}

// getAgreedBounds returns the clock bound under the newest roster, and the bound that a frame should meet.
// For an acceptor that is smaller, because its dependents widen the frame by their own round trips.
func (s *Synchronizer) getAgreedBounds() (bound, targetBound time.Duration) {
	topology := s.schedule.Topology
	members, _ := s.decisions.GetNewestRoster()
	slot := model.GetSlot(s.ctx.Now)
	if bound = topology.GetClockBound(slot, members, s.ctx.ID); !s.isAcceptor || len(topology.Committee) == topology.Cluster.CountMembers() {
		return bound, bound
	}
	return bound, bound - topology.GetDependentMargin(slot, members, s.ctx.ID)
}

// GetFrame returns the frame, which the synchronizer updates in place.
func (s *Synchronizer) GetFrame() *clock.Frame { return &s.frame }

// GetBound returns how far from the committee's time a verified clock can be.
func (s *Synchronizer) GetBound() time.Duration { return s.bound }

// IsVerifiedAt reports whether the host clock is proven to be within GetBound of a majority of the committee, and has not stepped.
func (s *Synchronizer) IsVerifiedAt(now model.Instant) bool {
	return now.Monotonic < s.getVerifiedUntil(&s.frame, now, s.bound)
}

// GetStep returns the step that keeps the wall clock from being verified, or 0.
func (s *Synchronizer) GetStep(now model.Instant) time.Duration {
	if !s.hasStepped(now) {
		return 0
	}
	return now.Wall - s.expected.EstimateTime(now)
}

// HasWideReading reports whether the newest measured frame is wider than the declared links explain.
func (s *Synchronizer) HasWideReading() bool {
	return s.lastReadingWidth > 2*s.schedule.Topology.GetDeclaredUncertainty(s.ctx.ID)
}

// GetKnownHorizon returns the highest horizon that this disk holds or an acceptor has reported.
func (s *Synchronizer) GetKnownHorizon() model.Slot { return max(s.reportedHorizon, s.log.Horizon) }

// AwaitsFloor reports whether a controller outside the committee has not read the horizon yet.
// It takes no lease meanwhile, so that it can coordinate within a second of becoming live.
func (s *Synchronizer) AwaitsFloor() bool { return !s.isAcceptor && !s.log.Guard.HasFloor() }

// GetStartSlot implements lease.Clock.
func (s *Synchronizer) GetStartSlot() model.Slot {
	if s.AwaitsFloor() {
		return 0
	}
	return s.startSlot
}

// GetLastDecidableSlot returns the newest slot that can have been decided when this process started, or 0 while that is unknown.
// It follows from the order of messages: a majority has answered this process before it voted in any later slot.
func (s *Synchronizer) GetLastDecidableSlot() model.Slot { return s.lastDecidableSlot }

// HasRecentReply reports whether an acceptor has answered within the last second.
func (s *Synchronizer) HasRecentReply() bool {
	return s.repliedAt != 0 && s.ctx.Instant.Monotonic-s.repliedAt < time.Second
}

// GetProtocolTime returns the wall clock, or the committee's time if the wall clock is proven
// wrong. So a controller with a bad clock is fenced, but still learns, relays and votes on schedule.
func (s *Synchronizer) GetProtocolTime(now model.Instant) time.Duration {
	if s.frame.Refutes(now, timeconst.ClockTolerance) {
		return s.frame.EstimateTime(now)
	}
	return now.Wall
}

// adoptReading takes the frame and the horizon of a result.
func (s *Synchronizer) adoptReading(result *reading) {
	now := s.ctx.Instant
	bound, targetBound := s.getAgreedBounds()
	s.observeFrame(&result.frame, now, bound, targetBound)
	s.recordTermFrame(s.frame)
	s.lastReadingWidth = result.frame.GetWidth()
	uptime := now.Monotonic - s.startedAt
	startSlot := model.GetSlot(result.frame.GetBounds(now.Monotonic).High - uptime + clock.GetDrift(uptime) + clock.MaxVoteLead)
	// Each frame gives an upper bound, unless the committee's clocks have stepped back since.
	if s.startSlot == 0 || startSlot < s.startSlot {
		s.startSlot = startSlot
	}
	if result.hasHorizon {
		s.log.CompleteHorizonRead(result.horizon, startSlot)
		floor := s.log.Guard.GetFloor()
		s.lastDecidableSlot = cmp.Or(s.lastDecidableSlot, min(result.lastVoteSlot, floor), floor)
	}
	s.HasUnhandledReading, s.Origin = true, result.origin
}
