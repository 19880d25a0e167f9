package storage

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// RewindReport says what Rewind did.
type RewindReport struct {
	// WasRewound is set if the directory had been rewound before the call, which then did nothing.
	WasRewound bool
	// FirstSlot is the first slot that was set aside.
	FirstSlot model.Slot
	// ArchivePath is a data directory with the original of each file that was changed or removed.
	ArchivePath     string
	PreviousHorizon model.Slot
	// RecordCount and VoteCount count what was set aside.
	RecordCount, VoteCount int
	// Output is the output state that was carried over from a vote that was set aside, or zero.
	Output model.OutputState
	// Corruption describes damage to the vote log or the overflow file, or is nil.
	Corruption error
}

// Rewind sets aside the horizon, votes and history from a slot on, so that the slots can be decided anew. That is safe only
// if every controller does the same before it communicates again, which Identity.RewindSlot and a new key enforce.
//
// rewindSlots lists the rewinds of the cluster in order of preparation, and ends with identity.RewindSlot. The directory
// is rewound to the lowest one that it has not had, unless that is after currentSlot. An interrupted call leaves a directory that
// Open refuses, and can be repeated. Unless isTimeConfirmed, the history must show that the clocks jumped over that slot.
//
// extraSteps rewind the files of other packages. They run before the rewind is complete, so a repeated call runs them again.
func Rewind(
	fs FS, directory string, identity Identity, rewindSlots []model.Slot, currentSlot model.Slot, isTimeConfirmed bool, extraSteps ...func(*RewindReport) error,
) (RewindReport, error) {
	var report RewindReport
	err := useLockedDirectory(fs, directory, func(d *dataDirectory) (err error) {
		report, err = d.rewindDirectory(identity, rewindSlots, currentSlot, isTimeConfirmed, extraSteps)
		return err
	})
	return report, err
}

func (d *dataDirectory) rewindDirectory(
	identity Identity, rewindSlots []model.Slot, currentSlot model.Slot, isTimeConfirmed bool, extraSteps []func(*RewindReport) error,
) (report RewindReport, err error) {
	if err := d.checkOwner(identity); err != nil {
		return report, err
	}
	if d.header.rewindSlot == identity.RewindSlot {
		return RewindReport{WasRewound: true}, nil
	}
	position := slices.Index(rewindSlots, d.header.rewindSlot)
	if position < 0 && d.header.rewindSlot != 0 {
		return report, d.checkRewind(identity)
	}
	report.FirstSlot = slices.Min(rewindSlots[position+1:])
	if report.FirstSlot > currentSlot {
		return report, fmt.Errorf("the rewind starts at slot %d, but this host's clock is in slot %d; correct the clocks of this host "+
			"and of the one that prepared the rewind, and prepare it again if that one was ahead", report.FirstSlot, currentSlot)
	}
	if !isTimeConfirmed && !d.header.isRewinding {
		if err := d.checkClockJump(report.FirstSlot, currentSlot); err != nil {
			return report, err
		}
	}
	report.ArchivePath = filepath.Join(d.path, fmt.Sprint("rewound-", report.FirstSlot))
	configurations, err := d.listRewoundConfigurations(identity, report.FirstSlot)
	if err != nil {
		return report, err
	}
	if err := d.prepareWrites(); err != nil {
		return report, err
	}
	if !d.header.isRewinding {
		if err := d.archiveFiles(report.ArchivePath, report.FirstSlot); err != nil {
			return report, err
		}
		d.header.isRewinding = true
		if err := d.writeHeader(); err != nil {
			return report, err
		}
	}
	if err := d.rewindCheckpoint(report.FirstSlot, identity.RewindSlot); err != nil {
		return report, err
	}
	// These steps read the archive, so that a repeated call has the same result.
	for _, step := range append([]func(*RewindReport) error{
		d.rewindBirthMarker, d.rewindJournal, d.rewindVotes, d.rewindEmptyLog,
		d.rewindTransitions, d.rewindOverflow, d.rewindHistory,
	}, extraSteps...) {
		if err := step(&report); err != nil {
			return report, err
		}
	}
	for _, record := range configurations {
		if err := d.writeCheckedFile(formatConfigurationName(record.Epoch), record.Encoded); err != nil {
			return report, err
		}
	}
	d.header.deletedEnd = min(d.header.deletedEnd, report.FirstSlot)
	d.header.isRewinding, d.header.rewindSlot, d.header.prunedEnd = false, identity.RewindSlot, min(d.header.prunedEnd, report.FirstSlot)
	d.header.creationSlot = min(d.header.creationSlot, report.FirstSlot)
	return report, d.writeHeader()
}

// reachesSlot reports whether name is a segment with slots from first on.
func (d *dataDirectory) reachesSlot(name string, first model.Slot) bool {
	start, isSegment := parseSegmentName(name)
	return isSegment && start+model.Slot(d.header.segmentSlots) > first
}

// archiveFiles copies the identity last, so an archive that has one is complete.
func (d *dataDirectory) archiveFiles(archivePath string, first model.Slot) error {
	if err := d.fs.MakeDirectory(archivePath); err != nil {
		return err
	}
	names := slices.DeleteFunc(slices.Clone(d.names), func(name string) bool {
		return !isVoteFile(name) && name != overflowFileName && !d.reachesSlot(name, first)
	})
	for _, name := range append(names, identityFileName) {
		contents, err := ReadFile(d.fs, filepath.Join(d.path, name))
		if err == nil {
			err = ReplaceFile(d.fs, filepath.Join(archivePath, name), contents)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// getRewoundBallot keeps the order of states that move to one slot, because controllers can have stopped at different slots.
// The distance of earlier rewinds orders a state that has had them after an older one that has not.
func getRewoundBallot(slot model.Slot, value model.Value, accepted model.Ballot) model.Ballot {
	state := shedding.DecodeState(slot, value)
	return model.Ballot(slot+state.GetRewoundSlots())<<8 | min(accepted, 255)
}

// rewindEpochState moves the start of an epoch like listRewoundConfigurations, because a controller that holds only the pending record commits it with Since.
func rewindEpochState(state model.EpochState, first model.Slot) model.EpochState {
	if state.Stage == model.StageStarting {
		state.Since = min(state.Since, first)
	}
	return state
}

// rewindCheckpoint advances the checkpoint to the directory's newest output, and moves it to first unless that output is earlier.
// It must precede the steps that change the journal and the history. A repeated call reads no checkpoint, and does nothing.
func (d *dataDirectory) rewindCheckpoint(first, rewindSlot model.Slot) error {
	records := openHistory(d, 0)
	journal, err := openOutputJournal(d, records)
	checkpoint, newest := records.GetCheckpoint(), journal.newest.output
	// Slots are also decided while none is applied.
	for record := range records.ListRecords(max(newest.Slot, records.endSlot-model.Slot(maxEntryGap/model.SlotDuration)), records.endSlot-1) {
		if record.HasOutput {
			newest.Slot, newest.Kilowatts = record.Slot, record.OutputKilowatts
		}
	}
	if err := errors.Join(err, journal.closeJournal(), records.closeSegments()); err != nil || checkpoint.Slot == 0 {
		return err
	}
	if last := max(newest.Slot, checkpoint.Slot); last >= first {
		value := checkpoint.Value
		if last > checkpoint.Slot {
			value = model.Value{Output: shedding.RecoverState(shedding.Base{Slot: checkpoint.Slot, Value: value}, last, newest.Kilowatts)}
		}
		ballot := getRewoundBallot(last, value, 0)
		value = model.Value{Output: shedding.DetachState(last, value, first), Epoch: rewindEpochState(checkpoint.Value.Epoch, first)}
		value.Roster = roster.DetachID(checkpoint.Value.Roster, d.readTransitions())
		checkpoint = model.Checkpoint{Slot: first, Ballot: ballot, Value: value}
	}
	return ReplaceFile(d.fs, filepath.Join(d.path, checkpointFileName), encodeCheckpointFile(rewindSlot, checkpoint))
}

// rewindJournal keeps every entry, because the outputs did occur. It makes the last output belong to the first slot.
func (d *dataDirectory) rewindJournal(report *RewindReport) error {
	records := openHistory(d, 0)
	journal, err := openOutputJournal(d, records)
	if slot := journal.newest.output.Slot; err == nil && slot >= report.FirstSlot {
		err = d.rewindOutputEpoch(slot, report.FirstSlot)
	}
	if entry := journal.newest; err == nil && entry.output.Slot > report.FirstSlot {
		if entry.state == 0 {
			entry.at, entry.state = entry.output.Slot.GetStart(), model.RunStateStopped
		}
		entry.output.Slot, entry.output.ChangedAt = report.FirstSlot, 0
		journal.bufferEntry(entry)
	}
	return errors.Join(err, journal.flushJournal(), journal.syncJournal(), journal.closeJournal(), records.closeSegments())
}

// rewindVotes moves the newest output state to a vote that refuses the first slot.
func (d *dataDirectory) rewindVotes(report *RewindReport) error {
	archive, err := readExistingDirectory(d.fs, report.ArchivePath)
	if err != nil {
		return err
	}
	log, original, err := readVoteLog(d.fs, archive.path)
	if err != nil || !log.hasFiles {
		return err
	}
	current, _, err := readVoteLog(d.fs, d.path)
	if err != nil {
		return err
	}
	first, transitions := report.FirstSlot, d.readTransitions()
	log.directory, log.generation, log.horizon, log.isCorrupt = d.path, max(current.generation, 1), min(log.horizon, first), false
	maps.DeleteFunc(log.votes, func(slot model.Slot, _ model.Vote) bool { return slot >= first })
	maps.DeleteFunc(log.decisions, func(slot model.Slot, _ model.Decision) bool { return slot >= first })
	// An accepted change of the committee must still be chosen, so its start moves with the slots.
	log.seal.Successor.StartSlot = min(log.seal.Successor.StartSlot, first)
	state := &log.recoveryState
	log.syncedSlots, state.Promise.Through, state.LostThrough = log.syncedSlots.intersectRange(0, first-1), min(state.Promise.Through, first-1), min(state.LostThrough, first-1)
	report.PreviousHorizon, report.VoteCount = original.Horizon, len(original.Votes)-len(log.votes)
	for _, vote := range original.Votes {
		if vote.Slot >= first && hasOutputState(vote) {
			ballot := getRewoundBallot(vote.Slot, vote.Value, vote.Accepted)
			report.Output = shedding.DetachState(vote.Slot, vote.Value, first)
			value := model.Value{Roster: roster.DetachID(vote.Value.Roster, transitions), Output: report.Output, Epoch: rewindEpochState(vote.Value.Epoch, first)}
			log.votes[first] = model.Vote{Slot: first, Promised: ballot, Accepted: ballot, Value: value}
		}
	}
	report.Corruption = original.Corruption
	if err := errors.Join(log.rewriteLog(), log.closeLog()); err != nil || original.Disk != model.DiskLost {
		return err
	}
	// The snapshot lacks the lost votes. A truncated previous generation keeps the log from counting as complete.
	return ReplaceFile(d.fs, log.getPath(log.generation-1), nil)
}

// rewindHistory stores the first slot as refused on every controller, so that recovery has no reason to decide it.
func (d *dataDirectory) rewindHistory(report *RewindReport) error {
	archive, err := readExistingDirectory(d.fs, report.ArchivePath)
	if err != nil {
		return err
	}
	records, first := openHistory(archive, 0), report.FirstSlot
	defer func() { _ = records.closeSegments() }() // Nothing is written to them.
	for _, start := range records.segments.starts {
		for range records.ListRecords(max(start, first), start+records.segments.segmentSlots-1) {
			report.RecordCount++
		}
		if start > first {
			if err := removeIfPresent(d.fs, filepath.Join(d.path, formatSegmentName(start))); err != nil {
				return err
			}
		}
	}
	contents, err := ReadFile(d.fs, records.segments.getPath(first))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	start, cellsEnd := records.segments.getStart(first), int(records.segments.segmentSlots)*cellSizeBytes
	contents = append(contents, make([]byte, max(cellsEnd-len(contents), 0))...)
	cells := contents[(first-start)*cellSizeBytes : cellsEnd]
	clear(cells)
	encodeDecision(cells, first, model.Decision{})
	encodeDetails(cells, &model.SlotRecord{Slot: first}, listReference{})
	return ReplaceFile(d.fs, filepath.Join(d.path, formatSegmentName(start)), contents)
}
