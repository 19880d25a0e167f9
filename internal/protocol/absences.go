package protocol

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/liveness/absence"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// This file holds the driver's calls for maintenance and for a clean shutdown.

// CheckMaintenance returns why the controller must not be taken out now. An error wraps model.ErrRefused or model.ErrUndeliverable.
func (e *Engine) CheckMaintenance() error {
	if e.schedule.IsStalled() || e.explainConfiguration() != "" {
		return fmt.Errorf("%w: without a current roster, it cannot tell whether the cluster needs it: %s", model.ErrUndeliverable, e.explainFence(e.ctx.Instant))
	}
	if err := e.absence.CheckLimits(roster.DefectMaintenance); err != nil {
		return fmt.Errorf("%w: without controller %d, %w", model.ErrRefused, e.ctx.ID, err)
	}
	// A controller that lacks the pending configuration has not confirmed it, and in maintenance it will not.
	if pending := e.epochs.GetPending(); pending != nil {
		members, _ := e.decisions.GetNewestRoster()
		if err := members.CheckAbsence(e.ctx.ID, roster.DefectMaintenance, &pending.Cluster, pending.Cluster.Committee); err != nil {
			return fmt.Errorf("%w: without controller %d in the pending epoch %d, %w", model.ErrRefused, e.ctx.ID, pending.Epoch, err)
		}
	}
	return nil
}

// SetMaintenance takes the controller out of service, or puts it back. Status.Maintenance shows the progress. The driver stores the state.
func (e *Engine) SetMaintenance(now model.Instant, isOn bool, effects *Effects) {
	defer e.beginCall(now, effects).endCall()
	e.absence.IsInMaintenance, e.absence.IsMaintenanceUnknown = isOn, false
	e.adoptAbsence()
}

// MarkMaintenanceUnknown follows NewEngine. Until SetMaintenance, a current roster determines whether the controller is in maintenance.
func (e *Engine) MarkMaintenanceUnknown() { e.absence.IsMaintenanceUnknown = true }

// GetMaintenanceState returns Status.Maintenance.
func (e *Engine) GetMaintenanceState() model.MaintenanceState { return e.absence.GetMaintenanceState() }

// ListPlannedAbsences returns the controllers that the newest roster has in maintenance or shut down.
func (e *Engine) ListPlannedAbsences() roster.Set {
	members, _ := e.decisions.GetNewestRoster()
	return members.ListAbsent(roster.PlannedAbsences)
}

// BeginShutdown fences the controller, and has the roster unlist it. The driver keeps running the engine until CanStop.
func (e *Engine) BeginShutdown(now model.Instant, effects *Effects) {
	defer e.beginCall(now, effects).endCall()
	e.absence.BeginShutdown()
	e.adoptAbsence()
}

// CanStop reports whether a shutdown is complete, cannot complete, or has timed out.
func (e *Engine) CanStop() bool { return e.absence.CanStop() }

func (e *Engine) isAbsent() bool {
	return e.absence.HasLeft() || e.absence.IsCatchingUp(e.log.Guard, e.marker.NewestAnchor)
}

func (e *Engine) adoptAbsence() {
	isRequested := e.absence.GetRequested() != 0
	e.lease.SetSuspended(isRequested)
	e.collection.IsLeaving, e.isOutputDirty = isRequested, true
}

// explainAbsence says why a planned absence keeps the controller from being live, or returns "".
func (e *Engine) explainAbsence() string {
	switch e.absence.GetRequested() {
	case roster.DefectMaintenance:
		return "this controller is in maintenance; put it back with gridpact maintenance off"
	case roster.DefectShutdown:
		return "this controller is shutting down"
	default:
		return ""
	}
}

// handleHeadOffer keeps a returning or joining controller from ending the collection of a group, ahead of its true head. Until its first decision, such a
// controller takes its roles from the initial roster. A sender that was listed recently can be the true head by an earlier roster.
func (e *Engine) handleHeadOffer(from model.NodeID, offer *wire.Offer) {
	slot := offer.Slot
	if offer.Round == 1 && !absence.IsListedIn(e.decisions.Table, from, slot-e.decisions.GetActionDelay()-1, slot-1) &&
		from != e.schedule.GetCollector(slot, e.schedule.GetLayout(slot-1), offer.Group) {
		offer = new(*offer)
		offer.Group = wire.MaxIndex
	}
	e.coordinator.HandleOffer(offer)
}
