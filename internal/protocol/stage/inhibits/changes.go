package inhibits

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
)

// This file holds what the register requires of a change of the configuration:
//
//   - A table drops no feeder that is inhibited or unknown, unless the change says so.
//     The feeder could return under another ID.
//   - A change ends only once the acceptors hold the snapshot, converted to the new table. The operator then switches
//     the former acceptors off.

// maxDelaySlots bounds the time by which one acceptor without the snapshot delays a stage of a change.
const maxDelaySlots = 240

// droppedRows caches the rows that the pending configuration with hash drops.
type droppedRows struct {
	hash model.ConfigurationHash
	rows model.FeederTable
}

// listGuardedRows returns the rows that the change in preparation drops, and that must therefore be clear.
// isKnown is false if the controller lacks its configuration.
func (i *Inhibits) listGuardedRows() (rows model.FeederTable, isKnown bool) {
	if i.decided.epoch.Stage != model.StagePreparing {
		return nil, true
	}
	pending := i.configurations.GetPendingConfiguration()
	if pending == nil || pending.DropsInhibits {
		return nil, pending != nil
	}
	if i.dropped.hash != pending.Hash {
		rows := register.ListDroppedRows(i.getCurrentTable().Rows, pending.Cluster.Policy.Feeders)
		i.dropped = droppedRows{pending.Hash, rows}
	}
	return i.dropped.rows, true
}

// isWithheld reports whether write must wait for the end of the change in preparation,
// which the acceptors have checked without it.
func (i *Inhibits) isWithheld(write register.Write) bool {
	rows, isKnown := i.listGuardedRows()
	return !isKnown || write.ProtectsAny(i.getCurrentTable(), rows)
}

// GetReadiness returns an acceptor's statement on the stage of the change that the newest decision names.
func (i *Inhibits) GetReadiness(state model.EpochState) (isUnready, hasRefusal bool) {
	if state.Stage == model.StageStable || !i.isAcceptor() ||
		len(i.configurations.GetConfiguration().Cluster.Policy.Feeders) == 0 {
		return false, false
	}
	snapshot := i.findReadable()
	if state != i.decided.epoch || snapshot == nil {
		return i.ctx.Slot < state.Since+maxDelaySlots, false
	}
	if state.Stage == model.StageStarting {
		return !i.isSynced(i.decided.reference) && i.ctx.Slot < state.Since+maxDelaySlots, false
	}
	rows, _ := i.listGuardedRows()
	hasRefusal = slices.ContainsFunc(rows, snapshot.IsProtected)
	return hasRefusal, hasRefusal
}

// ListProtectedRows returns those of rows, which are of the table in force, that are inhibited or unknown.
// If isKnown is false, the controller fetches the register, and the caller asks again.
func (i *Inhibits) ListProtectedRows(rows model.FeederTable) (protected model.FeederTable, isKnown bool) {
	if i.decided.reference.IsAllClear() {
		return nil, true
	}
	i.fetcher.inspectionEnd = i.ctx.Slot + inspectionSlots
	i.continueFetch()
	snapshot := i.findReadable()
	if snapshot == nil {
		return nil, false
	}
	isUnprotected := func(row model.Feeder) bool { return !snapshot.IsProtected(row) }
	return slices.DeleteFunc(slices.Clone(rows), isUnprotected), true
}
