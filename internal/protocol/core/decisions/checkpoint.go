package decisions

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// A resume continues from the newest checkpoint, so every change of what it keeps writes one. A write survives a kill.
// The host decides by its model.CheckpointChange when to sync it.

// checkpointTracker describes the last checkpoint that this process has written.
type checkpointTracker struct {
	isWritten   bool
	summary     shedding.Summary
	commandSlot model.Slot
	written     model.Checkpoint
}

// hasLastingRise reports whether a resume from previous instead of next could restore load that a hold or policy keeps.
func hasLastingRise(previous, next *shedding.Summary, cluster *model.Cluster) bool {
	hasOutputRisen := next.OutputKilowatts > previous.OutputKilowatts || next.LatchKilowatts > previous.LatchKilowatts
	return next.FloorKilowatts > previous.FloorKilowatts || !previous.CoversHolds(next) ||
		hasOutputRisen && (next.NeedsCommand || shares.HasRestorationPolicy(cluster))
}

// updateCheckpoint stores the value of entry, unless the last checkpoint gives a resume the same result.
func (w *Writer) updateCheckpoint(entry *Entry) {
	slot, previous, last := entry.GetSlot(), &w.newestValue, &w.checkpoint
	if slot <= previous.Slot {
		return
	}
	state := w.States.DecodeState(slot, entry.Value)
	summary, commandSlot := state.GetSummary(), state.GetLastCommandSlot()
	var change model.CheckpointChange
	switch {
	case !last.isWritten || commandSlot > last.commandSlot || entry.Value.Epoch != previous.Value.Epoch ||
		!hasSameTransitions(entry.Value.Roster, previous.Value.Roster):
		change = model.ChangeCommand
	case !slices.Equal(summary.GroupOrders, last.summary.GroupOrders):
		change = model.ChangeCommand
	case reflect.DeepEqual(&summary, &last.summary):
		return
	case hasLastingRise(&last.summary, &summary, &w.Topology.Cluster):
		change = model.ChangeHold
	default:
		change = model.ChangeTransient
	}
	last.isWritten, last.summary, last.commandSlot = true, summary, commandSlot
	record, value := entry.Record, entry.Value
	// The history gets the last checkpoint only once the caller has applied the effects.
	stored := w.History.GetCheckpoint()
	value.Output = state.EncodeCheckpoint(w.ctx.ID, stored, cmp.Or(last.written, stored))
	last.written = model.Checkpoint{Slot: slot, Value: value}
	record.CheckpointValue, record.CheckpointChange = &value, change
	w.ctx.Effects.Records = append(w.ctx.Effects.Records, record)
}

// GetStoredPredecessor is GetPredecessor with the checkpoint of an earlier process, for acceptors that may have lost every vote.
func (t *Table) GetStoredPredecessor(slot model.Slot) consensus.Predecessor {
	newest := t.GetPredecessor(slot)
	if checkpoint := t.History.GetCheckpoint(); checkpoint.Slot != 0 && checkpoint.Slot < slot {
		// It ranks below every vote of its original slot.
		id := cmp.Or(roster.DetachID(checkpoint.Value.Roster, t.transitions), checkpoint.Value.Roster)
		base := shedding.Base{Slot: checkpoint.Slot, Value: checkpoint.Value}
		value := model.Value{Roster: id, Output: shedding.RecoverState(base, base.Slot, base.Value.Output.Kilowatts), Epoch: base.Value.Epoch}
		newest.Merge(consensus.Predecessor{Slot: checkpoint.Slot, Ballot: checkpoint.Ballot, Value: value})
	}
	return newest
}
