package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// bootFileName holds the kernel's boot ID at the last start. It is never synced, because a power loss changes that ID anyway.
const bootFileName = "boot"

// unknownBootID is stored for an empty boot ID, because a missing file has another meaning.
const unknownBootID = "unknown"

// CheckBoot reports whether the last output is outdated. It makes it so if the output was changing, and the host has
// rebooted since, because the entry of the change can then be lost, or if the disk takes no write. An empty bootID counts as a reboot. It precedes BufferStart.
func (j *outputJournal) CheckBoot(bootID string) (isOutdated bool) {
	stored, err := ReadFile(j.fs, filepath.Join(j.path, bootFileName))
	if err != nil || bootID == "" || string(stored) != bootID {
		j.unwrittenBootID = cmp.Or(bootID, unknownBootID)
		// The entry that sets isChanging can have waited behind the same stall as the change.
		wasInvalidated := errors.Is(err, fs.ErrNotExist) && j.newest.state == model.RunStateCrashed
		j.newest.output.IsOutdated = j.newest.output.IsOutdated || j.isChanging || wasInvalidated
	}
	j.newest.output.IsOutdated = j.newest.output.IsOutdated || j.mayHaveMissedWrites()
	return j.newest.output.IsOutdated
}

// OutdateOutput precedes CheckBoot if equipment can have seen another output, as after a restore. The journal
// keeps that until an output is shown, because the evidence can end earlier.
func (j *outputJournal) OutdateOutput() { j.newest.output.IsOutdated = true }

// InvalidateBootID outdates the output of a start until the buffered entries are written, because a kill would lose them too. The
// removal is one system call, which the kernel completes after a stall of the disk even if the process has been killed meanwhile.
func (j *outputJournal) InvalidateBootID(bootID string) {
	if j.isWritten() {
		return
	}
	_ = removeIfPresent(j.fs, filepath.Join(j.path, bootFileName)) // Without a write, supersedeLastEntry or mayHaveMissedWrites applies.
	j.journalWriteMutex.Lock()
	defer j.journalWriteMutex.Unlock()
	if j.unwrittenBootID = cmp.Or(bootID, unknownBootID); j.isWritten() {
		j.writeBootID()
	}
}

func (j *outputJournal) isWritten() bool {
	j.journalMutex.Lock()
	defer j.journalMutex.Unlock()
	return j.writtenCount == len(j.unsynced)
}

// writeBootID follows the write of the entry that holds the result of CheckBoot. It requires
// journalWriteMutex. It ignores errors, which only make the next start count as a reboot.
func (j *outputJournal) writeBootID() {
	if j.unwrittenBootID == "" {
		return
	}
	if file, err := j.fs.OpenFile(filepath.Join(j.path, bootFileName), true); err == nil {
		_, _ = file.WriteAt([]byte(j.unwrittenBootID), 0)
		_ = file.Close()
	}
	j.unwrittenBootID = ""
}

// hasTraceOfChange reports whether a process that did not stop cleanly has stored a later slot with another output.
// The journal's flag for that change can be lost: an acceptor syncs its vote before the decision that sets the flag.
func (s *Store) hasTraceOfChange(votes []model.Vote) bool {
	isChange := func(slot model.Slot, hasOutput bool, output model.Output) bool {
		return s.newest.state == model.RunStateCrashed && hasOutput && slot > s.newest.output.Slot && output != s.newest.output.GetOutput()
	}
	for record := range s.ListRecords(s.endSlot-model.Slot(maxEntryGap/model.SlotDuration), noSlot-1) {
		if isChange(record.Slot, record.HasOutput, model.Output{Kilowatts: record.OutputKilowatts, Levels: record.Levels}) {
			return true
		}
	}
	values := append(slices.Clip(votes), model.Vote{Slot: s.checkpoint.Slot, Value: s.checkpoint.Value})
	return slices.ContainsFunc(values, func(v model.Vote) bool {
		// A stored output that can be shown has no levels of groups.
		state := shedding.DecodeState(v.Slot, v.Value)
		return isChange(v.Slot, v.Value.Output.Present, state.GetOutput())
	})
}

// AdvanceToLastApplied returns the journaled output with the slot and the depth of its last application. The journal has only those of its last change.
// It searches the newest slots, because the journal also has the slot at which the controller was disarmed.
func (s *Store) AdvanceToLastApplied(output model.Actuation) model.Actuation {
	if output.Slot == 0 {
		return output
	}
	for record := range s.ListRecords(max(output.Slot+1, s.endSlot-knowledge.WindowSlots), noSlot-1) {
		if record.AppliedAt != 0 && record.OutputKilowatts == output.Kilowatts {
			output.Slot, output.KnownDepth = record.Slot, record.GetMarkedDepth()
		}
	}
	return output
}
