// Package rounds runs the consensus of each slot on the schedule: an acceptor's promises and votes,
// and a coordinator's proposals and announcements. Package consensus holds the rules that make them safe.
package rounds

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// participant is what the acceptor and the coordinator both use.
type participant struct {
	step.Timers
	ctx       *step.Context
	decisions *decisions.Table
	schedule  *schedule.Schedule
	log       *votelog.Log
	frame     *clock.Frame
}

// GetHorizon returns the horizon that an acceptor stores with a vote for value in slot. A decision proves that a quorum has.
func GetHorizon(slot model.Slot, value model.Value) model.Slot {
	return slot + roster.ParseID(value.Roster).ActionDelay + 1
}

// mayActIn reports whether the controller may promise, vote or coordinate in slot.
// The check of the committee's time makes the clock a second restart guard.
func (p *participant) mayActIn(slot model.Slot) bool {
	return p.log.Guard.Permits(slot) && p.getClockWait(slot) == 0
}

// getClockWait returns how long it takes until slot is certain to start within clock.MaxVoteLead on the committee's time, or 0.
func (p *participant) getClockWait(slot model.Slot) time.Duration {
	return max(0, slot.GetStart()-p.frame.GetBounds(p.ctx.Instant.Monotonic).Low-clock.MaxVoteLead)
}

// findPreparedCoordinators returns the coordinators that the previous decision fixes for the prepared ballot, or nil.
// That ballot has no promises that could show an earlier output state, so it needs the one of the previous slot.
func (p *participant) findPreparedCoordinators(slot model.Slot) []model.NodeID {
	previous := p.decisions.FindDirectPredecessor(slot)
	if previous == nil || !p.decisions.IsInstance(slot) {
		return nil
	}
	if members := previous.Roster; members != nil && p.decisions.MatchesSchedule(members) && !p.schedule.IsFromEarlierTerm(slot, members) {
		return p.schedule.Topology.GetRoles(slot, members).Coordinators
	}
	return nil
}

// getBurstTime returns how long timeconst.QueuedDatagrams that carry value occupy a link.
func (p *participant) getBurstTime(value model.Value) time.Duration {
	return timeconst.QueuedDatagrams * p.schedule.GetTiming().Core.GetSerializationTime(model.TypicalPayloadBytes+p.decisions.CountStateBytes(value))
}

// getVoteDelay returns how much later than scheduled a quorum of votes for value can arrive, because of its size.
func (p *participant) getVoteDelay(value model.Value) time.Duration {
	return (p.getBurstTime(value) - p.getBurstTime(model.Value{})) * time.Duration(p.schedule.Topology.Quorums.Majority) / timeconst.QueuedDatagrams
}
