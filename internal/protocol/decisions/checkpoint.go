package decisions

import (
	"cmp"

	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// recoverableOutput is what a resume would continue from: the newer of the checkpoint and the applied output.
type recoverableOutput struct {
	slot      model.Slot
	kilowatts uint32
	// retainedKilowatts is shedding.State.GetRetainedSetpoint of a checkpoint, and 0 for an applied output.
	retainedKilowatts uint32
}

// updateCheckpoint stores the value of entry if a command, an epoch or a floor of an earlier confirmation count can have changed since the newest known value.
// It also stores what neither the output nor a census shows: a rise during an outage, the start of a wait for a release, the setpoint below an order, and the added sites that have never run.
func (w *Writer) updateCheckpoint(entry *Entry) {
	slot, previous := entry.GetSlot(), &w.newestValue
	if slot <= previous.Slot {
		return
	}
	state := shedding.DecodeState(slot, entry.Value)
	isAwaitingRelease := state.NeedsCommand()
	hasChanged := entry.Value.Epoch != previous.Value.Epoch || isAwaitingRelease && !w.isCheckpointAwaitingRelease ||
		!hasSameTransitions(entry.Value.Roster, previous.Value.Roster) || w.hasUnstoredChangeInOutage(entry, &state)
	// A state names a command for longer than that command's lifetime.
	if commandSlot := state.GetLastCommandSlot(); commandSlot > w.checkpointCommandSlot || slot-previous.Slot > model.CommandLifetimeSlots || hasChanged {
		record := entry.Record
		record.CheckpointValue = new(entry.Value)
		w.ctx.Effects.Records, w.checkpointCommandSlot = append(w.ctx.Effects.Records, record), commandSlot
		w.isCheckpointAwaitingRelease = isAwaitingRelease
		w.recoverable = recoverableOutput{slot, entry.Value.Output.Kilowatts, state.GetSummary().RetainedKilowatts}
	}
}

// hasUnstoredChangeInOutage reports whether no output is being applied, and a resume would lose a rise of entry, or shed a setpoint that has ended in state, its state.
// A rise in an armed cluster is stored when it is applied. A checkpoint of it would compete for the disk with the votes.
func (w *Writer) hasUnstoredChangeInOutage(entry *Entry, state *shedding.State) bool {
	if entry.Value.Output.Kilowatts <= w.recoverable.kilowatts && state.GetSummary().RetainedKilowatts >= w.recoverable.retainedKilowatts {
		return false
	}
	marked := w.FindNewestMarked(entry.GetSlot(), 0)
	return state.IsSuspended() || marked == nil || !w.IsMarkRecent(marked, entry.GetSlot())
}

// GetStoredPredecessor is GetPredecessor with the checkpoint of an earlier process, for acceptors that may have lost every vote.
func (t *Table) GetStoredPredecessor(slot model.Slot) consensus.Predecessor {
	newest := t.GetPredecessor(slot)
	if checkpoint := t.History.GetCheckpoint(); checkpoint.Slot != 0 && checkpoint.Slot < slot {
		// It ranks below every vote of its original slot.
		id := cmp.Or(roster.DetachID(checkpoint.Value.Roster, t.transitions), checkpoint.Value.Roster)
		value := model.Value{Roster: id, Output: shedding.RecoverState(shedding.Base{Slot: checkpoint.Slot, Value: checkpoint.Value}, checkpoint.Slot, checkpoint.Value.Output.Kilowatts), Epoch: checkpoint.Value.Epoch}
		newest.Merge(consensus.Predecessor{Slot: checkpoint.Slot, Ballot: checkpoint.Ballot, Value: value})
	}
	return newest
}
