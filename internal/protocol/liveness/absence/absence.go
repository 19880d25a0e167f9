// Package absence takes a controller out of the roster on purpose, for maintenance or a shutdown, so that no slot waits for it.
//
// The controller gives up its lease, and requests the absence in its acknowledgements. A roster unlists it. It keeps
// acknowledging until the roles and the leases that earlier rosters gave it have ended. So certificates need no further rule.
package absence

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// Absence belongs to one controller.
type Absence struct {
	// IsInMaintenance is what the operator has set.
	IsInMaintenance bool
	// IsMaintenanceUnknown is set while IsInMaintenance stems from a new disk or a backup. A current roster then stands for it.
	IsMaintenanceUnknown bool

	ctx       *step.Context
	schedule  *schedule.Schedule
	decisions *decisions.Table
	// Both times are monotonic. shutdownDeadline is model.Never before BeginShutdown.
	startedAt, shutdownDeadline time.Duration
}

// New returns the state of a controller that has just started.
func New(ctx *step.Context, slotSchedule *schedule.Schedule, isInMaintenance bool) *Absence {
	return &Absence{IsInMaintenance: isInMaintenance, ctx: ctx, schedule: slotSchedule, decisions: slotSchedule.Decisions, startedAt: ctx.Instant.Monotonic, shutdownDeadline: model.Never}
}

// getTimeout returns how long it can take to leave the roster. The request and the last roles take one action delay each.
func getTimeout(actionDelay model.Slot) time.Duration {
	return (timeconst.AbsenceRequestSlots + 2*actionDelay).GetStart()
}

// BeginShutdown requests the absence of a shutdown. Further calls have no effect.
func (a *Absence) BeginShutdown() {
	a.shutdownDeadline = min(a.shutdownDeadline, a.ctx.Instant.Monotonic+getTimeout(a.decisions.GetActionDelay()))
}

// RequestsMaintenance reports whether an operator has set maintenance.
func (a *Absence) RequestsMaintenance() bool {
	members, slot := a.decisions.GetNewestRoster()
	if !a.IsMaintenanceUnknown || a.decisions.NewestTimely == 0 || slot < a.decisions.NewestTimely-model.MaxStrideSlots {
		return a.IsInMaintenance
	}
	return members.GetAbsence(a.ctx.ID) == roster.DefectMaintenance
}

// GetRequested returns the planned absence that the roster should record, or 0.
func (a *Absence) GetRequested() roster.Defects {
	switch {
	case a.RequestsMaintenance():
		return roster.DefectMaintenance
	case a.shutdownDeadline != model.Never:
		return roster.DefectShutdown
	default:
		return 0
	}
}

// CheckLimits returns an error if the cluster cannot afford a planned absence of this controller, by the newest roster.
func (a *Absence) CheckLimits(absence roster.Defects) error {
	members, _ := a.decisions.GetNewestRoster()
	return members.CheckAbsence(a.ctx.ID, absence, &a.schedule.Topology.Cluster, a.schedule.Topology.Committee)
}

// HasLeft reports whether the newest roster records the requested absence, and no duty from an earlier one remains.
func (a *Absence) HasLeft() bool {
	members, newestSlot := a.decisions.GetNewestRoster()
	if requested := a.GetRequested(); requested == 0 || members.GetAbsence(a.ctx.ID) != requested {
		return false
	}
	// The last roster that lists the controller chooses the roles of the next slot. Those end with the slot in which that one is due.
	slot := min(newestSlot, a.ctx.Slot-1)
	return !IsListedIn(a.decisions, a.ctx.ID, slot-members.GetName().Lookback, slot+1)
}

// IsListedIn reports whether a known roster of the slots from first to last lists id as a member of its epoch.
func IsListedIn(table *decisions.Table, id model.NodeID, first, last model.Slot) bool {
	for slot := first; slot <= last; slot++ {
		if members := table.GetDecidedRoster(slot); members != nil && members.Lists(id) && table.Topology.GetTopologyOf(members).Cluster.IsMember(id) {
			return true
		}
	}
	return false
}

// IsCatchingUp reports whether a controller that has just started should not end its absence yet. It would get
// roles that its restart guard forbids, or lower the levels of a certificate. markedAnchor is that of the newest certificate used.
func (a *Absence) IsCatchingUp(guard votelog.GuardReader, markedAnchor model.Slot) bool {
	// An acknowledgement in this slot gives roles from the one after the next.
	isReady := guard.IsAboveFloor(a.ctx.Slot+2) && markedAnchor > model.GetSlot(a.ctx.ConvertToProtocolTime(a.startedAt))
	return !isReady && a.ctx.Instant.Monotonic < a.startedAt+getTimeout(a.decisions.GetActionDelay())
}

// CanStop reports whether a shutdown has begun, and has nothing to gain from waiting any longer.
func (a *Absence) CanStop() bool {
	return a.shutdownDeadline != model.Never && (a.ctx.Instant.Monotonic >= a.shutdownDeadline || a.schedule.IsStalled() || a.HasLeft() || a.CheckLimits(a.GetRequested()) != nil)
}

// GetMaintenanceState returns how far the roster has followed IsInMaintenance.
func (a *Absence) GetMaintenanceState() model.MaintenanceState {
	switch {
	case !a.RequestsMaintenance():
		return model.MaintenanceOff
	case a.HasLeft():
		return model.MaintenanceOn
	default:
		return model.MaintenanceEntering
	}
}
