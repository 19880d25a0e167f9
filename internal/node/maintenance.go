package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/replytimeout"
	"github.com/mistral-grid/gridpact/internal/node/lastcontact"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// SetMaintenance implements backend.Backend.
func (n *Node) SetMaintenance(ctx context.Context, isOn bool, source model.Source) error {
	err := fmt.Errorf("%w: the maintenance of this controller is being changed", model.ErrCommandSuperseded)
	previous := model.MaintenanceOff
	if n.maintenanceMutex.TryLock() {
		defer n.maintenanceMutex.Unlock()
		if isOn {
			n.waitForConstantOutput(ctx)
		}
		if previous, err = n.checkMaintenance(isOn); err == nil {
			if isOn && previous == model.MaintenanceOff {
				n.maintenanceRequester.Store(&source)
			} else if previous == model.MaintenanceOn {
				n.maintenanceRequester.Store(nil)
			}
			err = n.storeMaintenance(isOn)
		}
	}
	n.auditLog.RecordMaintenance(n.readProtocolTime(), source, isOn, err)
	defer n.waitForAuditSync(ctx)
	if err != nil {
		return err
	}
	if !isOn {
		n.waitForOutput(ctx, replytimeout.GetMaintenance(n.getActionDelay()), func(output backend.Output) bool { return output.Armed })
	} else if previous == model.MaintenanceOn {
		// A later refusal must not end a maintenance that an earlier reply has confirmed.
		return nil
	} else if err = n.awaitMaintenance(context.WithoutCancel(ctx)); errors.Is(err, model.ErrRefused) {
		n.auditLog.RecordMaintenance(n.readProtocolTime(), source, isOn, err)
	} else if err == nil && n.maintenanceRequester.Swap(nil) != nil {
		// No refusal after a restart may end a maintenance that this reply confirms.
		if err = waitForSave(n.queueMaintenanceSave(true)); err != nil {
			return fmt.Errorf("%w: cannot store that the cluster has admitted the maintenance; repeat the command: %w", backend.ErrOutcomeUnknown, err)
		}
	}
	return err
}

// waitForConstantOutput delays the start of a maintenance after a change of the output. The peers could otherwise not tell
// which share the site keeps, and would show a shortfall throughout. The wait ends even if the output goes on changing.
func (n *Node) waitForConstantOutput(ctx context.Context) {
	lookbackSlots := model.Slot(lastcontact.GetPlannedLookbackSlots(n.getActionDelay()))
	n.waitForEngine(ctx, lookbackSlots.GetStart(), func(now model.Instant) bool {
		// The peers know the load of feeders from the site's reports.
		if n.engine.GetMaintenanceState() != model.MaintenanceOff || n.engine.GetFleet() != nil {
			return true
		}
		output := n.engine.GetOutput(now)
		for slot := output.Slot; slot > output.Slot-lookbackSlots; slot-- {
			record, isKnown := n.engine.GetRecentRecord(slot)
			isChanged := record.OutputKilowatts != output.Kilowatts || record.HasLevels && record.Levels != output.Levels
			if isKnown && record.HasOutput && isChanged {
				return false
			}
		}
		return true
	})
}

func (n *Node) checkMaintenance(isOn bool) (state model.MaintenanceState, err error) {
	stopError := n.callEngine(func(model.Instant) {
		if isOn {
			state, err = n.engine.GetMaintenanceState(), n.engine.CheckMaintenance()
		}
	})
	return state, cmp.Or(stopError, err)
}

// storeMaintenance changes the disk first, so that no restart reverts what the cluster has seen.
func (n *Node) storeMaintenance(isOn bool) error {
	if !isOn {
		_ = n.callEngine(func(now model.Instant) { n.outputChanges.leaveMaintenance(n.store, now) })
	}
	if err := waitForSave(n.queueMaintenanceSave(isOn)); err != nil {
		// The file can have changed before the sync of its directory failed, or change when the stall ends.
		_ = n.callEngine(func(model.Instant) { n.queueMaintenanceSave(n.trackMaintenance()) })
		return fmt.Errorf("%w: cannot store the maintenance state, which can still change at the next start; repeat the command: %w", backend.ErrOutcomeUnknown, err)
	}
	n.logger.Info("maintenance changed", "on", isOn)
	// If the controller has stopped meanwhile, the stored state applies at its next start.
	_ = n.callEngine(func(now model.Instant) { n.applyMaintenance(now, isOn) })
	return nil
}

func (n *Node) applyMaintenance(now model.Instant, isOn bool) {
	n.isMaintenanceUnknown, n.isLeavingMaintenance = false, !isOn
	n.engine.SetMaintenance(now, isOn, &n.output)
	n.trackMaintenance()
}

// trackMaintenance tells n.outputChanges if the engine is in maintenance, and reports that.
func (n *Node) trackMaintenance() (isOn bool) {
	if isOn = n.engine.GetMaintenanceState() != model.MaintenanceOff; isOn {
		n.outputChanges.enterMaintenance()
	}
	return isOn
}

// loadMaintenance follows NewEngine. A copy can be outdated, and a directory without a file for maintenance can be new.
func (n *Node) loadMaintenance(isCopied bool) {
	n.trackMaintenance()
	n.isLeavingMaintenance = n.store.WasLeavingMaintenance()
	if n.isMaintenanceUnknown = isCopied || !n.store.WasInMaintenance() && !n.isLeavingMaintenance; n.isMaintenanceUnknown {
		n.engine.MarkMaintenanceUnknown()
	} else {
		n.maintenanceRequester.Store(n.store.LoadMaintenanceRequester())
	}
}

// followMaintenance stores the roster's state while that of the directory is unknown, and its end of a maintenance. It yields to a command.
func (n *Node) followMaintenance(now model.Instant) {
	if !n.isMaintenanceUnknown && !n.isLeavingMaintenance || !n.maintenanceMutex.TryLock() {
		return
	}
	defer n.maintenanceMutex.Unlock()
	state := n.engine.GetMaintenanceState()
	switch isOn := state != model.MaintenanceOff; {
	case n.isMaintenanceUnknown && isOn != n.store.WasInMaintenance():
		n.logger.Warn("maintenance changed to the state that the cluster records, because the data directory is new or a copy", "on", isOn)
		n.outputChanges.leaveMaintenance(n.store, now)
		n.applyMaintenance(now, isOn)
		n.queueMaintenanceSave(isOn) // After a failure, the next start takes it from the roster again.
	case n.isMaintenanceUnknown && state == model.MaintenanceOn:
		n.applyMaintenance(now, true)
	case n.engine.GetOutput(now).Armed:
		if n.isLeavingMaintenance {
			n.maintenanceSaves.queueSave(n.store.CompleteMaintenanceEnd)
		}
		n.applyMaintenance(now, false)
		n.isLeavingMaintenance = false
	}
}

// endRefusedMaintenance continues awaitMaintenance after its timeout, or after a restart. A controller that the roster does not spare would
// otherwise keep acknowledging slots that it never applies. It yields to a command.
func (n *Node) endRefusedMaintenance(now model.Instant) {
	source := n.maintenanceRequester.Load()
	if source == nil || !n.maintenanceMutex.TryLock() {
		return
	}
	defer n.maintenanceMutex.Unlock()
	if state := n.engine.GetMaintenanceState(); state != model.MaintenanceEntering {
		if n.maintenanceRequester.Store(nil); state == model.MaintenanceOn {
			n.queueMaintenanceSave(true)
		}
	} else if refusal := n.engine.CheckMaintenance(); errors.Is(refusal, model.ErrRefused) {
		n.maintenanceRequester.Store(nil)
		n.logger.Warn("the request for maintenance has ended", "error", refusal)
		n.auditLog.RecordMaintenance(n.engine.GetProtocolTime(now), *source, true, refusal)
		n.outputChanges.leaveMaintenance(n.store, now)
		n.applyMaintenance(now, false)
		n.queueMaintenanceSave(false) // After a failure, the next start repeats the request.
	}
}

// queueMaintenanceSave requires maintenanceMutex.
func (n *Node) queueMaintenanceSave(isOn bool) <-chan error {
	requester := n.maintenanceRequester.Load()
	return n.maintenanceSaves.queueSave(func() error {
		// A start in maintenance trusts the journal's flag alone. The store keeps a failure, and runHistorySyncs reports it.
		_ = n.store.SyncOutputs()
		if isOn && requester != nil {
			return n.store.SaveMaintenanceRequest(*requester)
		}
		return n.store.SaveMaintenance(isOn)
	})
}

// awaitMaintenance waits until no slot needs the controller. It ends the maintenance if other controllers have reached a limit first.
func (n *Node) awaitMaintenance(ctx context.Context) error {
	var refusal error
	hasResult := n.waitForEngine(ctx, replytimeout.GetMaintenance(n.getActionDelay()), func(model.Instant) bool {
		refusal = n.engine.CheckMaintenance()
		return errors.Is(refusal, model.ErrRefused) || n.engine.GetMaintenanceState() == model.MaintenanceOn
	})
	switch {
	case errors.Is(refusal, model.ErrRefused):
		return cmp.Or(n.storeMaintenance(false), refusal)
	case !hasResult:
		return fmt.Errorf("%w: the controller is fenced and keeps asking to leave, but no roster has recorded that yet; check the status", backend.ErrOutcomeUnknown)
	default:
		return nil
	}
}

// LeaveCluster fences the controller, and returns once stopping it delays no slot, or once waiting would not help. Run must still be running.
func (n *Node) LeaveCluster(ctx context.Context) {
	if n.callEngine(func(now model.Instant) { n.engine.BeginShutdown(now, &n.output) }) == nil {
		n.waitForEngine(ctx, model.Never, func(model.Instant) bool { return n.engine.CanStop() })
	}
}
