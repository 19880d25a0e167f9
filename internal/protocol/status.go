package protocol

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/actuation"
)

func (e *Engine) getStanding(now model.Instant) actuation.Standing {
	standing := actuation.Standing{IsLive: e.lease.IsLiveAt(now), LeaseEnd: e.lease.GetEnd(), LeaseSlot: e.lease.GetSlot(), NewestAnchor: e.decisions.GetArmingOrigin(e.marker.NewestAnchor), Now: e.clock.GetProtocolTime(now)}
	standing.OutlastsLease = e.lease.IsOutlastedAt(now)
	standing.IsSlotAhead = standing.Now < e.ctx.Slot.GetStart()-timeconst.SkewAllowance
	standing.IsInMaintenance, standing.HasBacklog = e.absence.RequestsMaintenance(), e.hasBacklog
	standing.Lag, standing.Lead = e.clock.GetStepUncertainty(now)
	return standing
}

// GetProtocolTime returns the Unix time that determines the slot: now.Wall, or the committee's time if that refutes it.
func (e *Engine) GetProtocolTime(now model.Instant) time.Duration {
	return e.clock.GetProtocolTime(now)
}

// GetOutput computes the output and its flags at now. It changes no state, so the caller first calls ObserveClock.
func (e *Engine) GetOutput(now model.Instant) model.Actuation {
	standing := e.getStanding(now)
	// A small step back across a boundary leaves the slot as it is.
	output := e.actuation.Read(max(e.ctx.Slot, model.GetSlot(standing.Now)), standing)
	// No step of the wall clock extends the monotonic time.
	if until := e.actuation.GetValidUntil(standing); output.Valid && now.Monotonic < until {
		output.ValidUntil = (now.Wall + until - now.Monotonic).Round(time.Microsecond)
	} else {
		output.Valid = false
	}
	return output
}

// GetStatus computes the controller's state at now. It changes no state, so the caller first calls ObserveClock.
func (e *Engine) GetStatus(now model.Instant) model.Status {
	members, _ := e.decisions.GetNewestRoster()
	status := model.Status{
		ID: e.ctx.ID, Epoch: e.GetConfiguration().Epoch, Configuration: e.getConfigurationStatus(), Slot: model.GetSlot(e.clock.GetProtocolTime(now)),
		Live: e.lease.IsLiveAt(now), ClockVerified: e.clock.IsVerifiedAt(now),
		Output: e.GetOutput(now), Shedding: e.describeShedding(), ActionDelay: int(e.decisions.GetActionDelay()), Link: e.linkMeter.GetStatus(e.clock.LastRoundTrip),
		NewestDecidedSlot: e.decisions.NewestDecided, Unlisted: members.Unlisted, Weak: members.ListWeak(),
		Maintenance: e.absence.GetMaintenanceState(), InMaintenance: members.ListAbsent(roster.DefectMaintenance),
		PeerProblems: e.peers.ListProblems(now.Monotonic), Counters: e.transport.GetCounters(),
	}
	status.ActionTime, status.Feeders = members.GetName().GetActionTime(), e.GetFeederTotals()
	groupState := e.requests.GetObserved().GetGroups()
	status.GroupOrders = groupState.GetOrders()
	status.Fenced = members.ListAbsent(roster.DefectClock | roster.DefectNoLease)
	status.Counters.ThrottledDatagrams += e.ctx.Governor.GetRefusedCount()
	status.Counters.ConflictingDecisions = e.decisions.ConflictCount
	if !status.Live {
		status.Reason = e.explainFence(now) + e.explainUnreachableHubs()
	} else if !status.Output.Armed {
		status.Reason = e.explainDisarming()
	}
	if frame := e.clock.GetFrame(); frame.Measured {
		status.ClockOffset = now.Wall - frame.EstimateTime(now)
	}
	status.Stride = e.decisions.GetStride(status.Slot + 1)
	status.StrideReason, status.OverloadState = e.explainStride(status.Stride), e.schedule.Overload.GetState().String()
	status.PrunedEnd = e.decisions.History.GetPrunedEnd()
	status.Link.MeasuredLossPercent = e.lossMeter.GetLossPercent()
	status.VotingProblem = e.explainAbstention(now, status.Slot)
	// The schedule of a removed controller is that of an earlier epoch.
	if status.Configuration.IsRemoved {
		return status
	}
	status.PendingReason = e.explainPendingSlots()
	roles := e.schedule.GetRoles(status.Slot)
	status.Coordinators = slices.Concat(roles.Coordinators, roles.GetCoordinators(2))
	if slices.Contains(status.Coordinators, e.ctx.ID) {
		status.Roles = append(status.Roles, model.RoleCoordinator)
	}
	if e.log.Terms.Find(status.Slot).IsAcceptor(e.ctx.ID) {
		status.Roles = append(status.Roles, model.RoleAcceptor)
	}
	if !e.schedule.GetLayout(status.Slot).GetPosition(e.ctx.ID).IsLeaf() || slices.Contains(roles.Heads, e.ctx.ID) ||
		slices.Contains(e.schedule.GetRoles(status.Slot+1).GetCertifiers(), e.ctx.ID) {
		status.Roles = append(status.Roles, model.RoleRelay)
	}
	return status
}

// GetActionDelay returns Status.ActionDelay.
func (e *Engine) GetActionDelay() int { return int(e.decisions.GetActionDelay()) }

// ListDuties returns the duties of a current or coming slot, by what this controller knows.
func (e *Engine) ListDuties(slot model.Slot) []model.Duty {
	return e.schedule.GetRoles(slot).ListDuties(e.schedule.GetLayout(slot), e.schedule.GetRoles(slot+1))
}

// GetRecentRecord returns a decided slot of about the last 30 s. It can be newer than the history's record, so the caller asks it first.
func (e *Engine) GetRecentRecord(slot model.Slot) (model.SlotRecord, bool) {
	if entry := e.decisions.FindDecided(slot); entry != nil {
		return entry.Record, true
	}
	return model.SlotRecord{}, false
}
