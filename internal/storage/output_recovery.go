package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// openOutputJournal finds the newest entry, and buffers the end of a process that did not stop
// cleanly. An unreadable file gives an error along with a usable journal.
func openOutputJournal(directory *dataDirectory, records *history) (*outputJournal, error) {
	j := &outputJournal{fs: directory.fs, path: directory.path, segmentSlots: model.Slot(directory.header.segmentSlots)}
	for _, name := range directory.names {
		if file, isJournal := parseJournalFileName(name); isJournal {
			j.files = append(j.files, file)
		}
	}
	slices.SortFunc(j.files, func(a, b journalFile) int { return cmp.Compare(a.sequence, b.sequence) })
	err := j.loadNewestEntry()
	j.isShadow = j.newest.isShadow
	switch j.newest.state {
	case 0:
		j.newest.output = records.findNewestAppliedOutput()
	case model.RunStateRunning:
		j.bufferRunState(records.findLastActivity(j.newest.at), model.RunStateCrashed)
	case model.RunStateStopped, model.RunStateCrashed:
	}
	return j, err
}

func (j *outputJournal) loadNewestEntry() (err error) {
	for position, file := range slices.Backward(j.files) {
		entries, readErr := j.readEntries(file, nil)
		if position == len(j.files)-1 {
			if j.nextIndex = entries.countEntries(); readErr != nil {
				// The size is unknown, so later entries go to a new file.
				j.files = append(j.files, journalFile{file.sequence + 1, file.start})
			}
		}
		if readErr != nil {
			err = errors.Join(err, fmt.Errorf("read output journal: %w", readErr))
		}
		for index := entries.countEntries() - 1; index >= 0; index-- {
			if entry := entries.getEntry(index); entry.state != 0 {
				j.newest = entry
				return err
			}
		}
	}
	return err
}

// findLastActivity returns the last Unix time within maxEntryGap after since at which the controller learned a decision, or since.
func (h *history) findLastActivity(since time.Duration) time.Duration {
	last := since
	for record := range h.ListRecords(model.GetSlot(since), model.GetSlot(since+maxEntryGap)) {
		if record.DecidedAt <= since+maxEntryGap {
			last = max(last, record.DecidedAt)
		}
	}
	return last
}

// findNewestAppliedOutput returns the output of a directory without a journal, or zero. It searches
// a day of slots at most, because a start must not read the whole history.
func (h *history) findNewestAppliedOutput() model.Actuation {
	const searchSlots = model.Slot(24 * time.Hour / model.SlotDuration)
	starts := h.segments.starts
	for _, start := range slices.Backward(starts[max(len(starts)-int(searchSlots/h.segments.segmentSlots)-1, 0):]) {
		var output model.Actuation
		for record := range h.ListRecords(start, start+h.segments.segmentSlots-1) {
			if record.AppliedAt != 0 && record.HasOutput {
				output = model.Actuation{Slot: record.Slot, Kilowatts: record.OutputKilowatts, KnownDepth: record.KnownDepth}
			}
		}
		if output.Slot != 0 {
			return output
		}
	}
	return model.Actuation{}
}
