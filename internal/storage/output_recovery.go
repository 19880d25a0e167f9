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
	j := &outputJournal{fs: directory.fs, path: directory.path, segmentSlots: model.Slot(directory.header.segmentSlots), records: records, files: directory.listJournalFiles()}
	isLast, err := j.loadNewestEntry()
	j.isShadow, j.isChanging = j.newest.isShadow, j.newest.isChanging
	if j.newest.state == 0 {
		j.newest.output = records.findNewestAppliedOutput()
	}
	// Only a change makes an entry, so the history can have a later slot. If that has another output, the journal has lost its end.
	output := &j.newest.output
	applied := records.findAppliedOutput(max(output.Slot+1, records.endSlot-model.Slot(maxEntryGap/model.SlotDuration)), records.endSlot-1)
	hasLostEnd := output.Armed && applied.Slot != 0 && applied.GetOutput() != output.GetOutput()
	// A process never starts with the levels of groups, so it shows no output that had any.
	if !isLast || j.newest.isSuperseded || hasLostEnd || output.Levels != "" || applied.Levels != "" {
		output.IsOutdated = true
	}
	if output.Slot != 0 && applied.Slot != 0 && applied.GetOutput() == output.GetOutput() {
		output.Slot, output.KnownDepth = applied.Slot, applied.KnownDepth
	}
	if j.newest.state == model.RunStateRunning {
		// The last output has a span even without later evidence.
		j.bufferRunState(max(records.findLastActivity(j.newest.at), j.newest.at+model.SlotDuration), model.RunStateCrashed)
	}
	return j, err
}

// listJournalFiles returns the files in order of creation.
func (d *dataDirectory) listJournalFiles() (files []journalFile) {
	for _, name := range d.names {
		if file, isJournal := parseJournalFileName(name); isJournal {
			files = append(files, file)
		}
	}
	slices.SortFunc(files, func(a, b journalFile) int { return cmp.Compare(a.sequence, b.sequence) })
	return files
}

// loadNewestEntry loads the newest intact entry. isLast is false if a corrupt or unreadable one follows it.
func (j *outputJournal) loadNewestEntry() (isLast bool, err error) {
	isLast = true
	for position, file := range slices.Backward(j.files) {
		entries, readErr := j.readEntries(file, nil)
		if position == len(j.files)-1 {
			if j.nextIndex = entries.countEntries(); readErr != nil {
				// The size is unknown, so later entries go to a new file.
				j.files = append(j.files, journalFile{file.sequence + 1, file.start})
			}
		}
		if readErr != nil {
			isLast, err = false, errors.Join(err, fmt.Errorf("read output journal: %w", readErr))
		}
		for index := entries.countEntries() - 1; index >= 0; index-- {
			if entry := j.decodeEntry(file, entries, index); entry.state != 0 {
				j.newest = entry
				return isLast, err
			}
			isLast = false
		}
	}
	return isLast, err
}

// findAppliedOutput returns the output of the last applied slot from first to last, or zero.
func (h *history) findAppliedOutput(first, last model.Slot) (output model.Actuation) {
	for record := range h.ListRecords(first, last) {
		if record.AppliedAt != 0 && record.HasOutput {
			output = model.Actuation{Slot: record.Slot, Kilowatts: record.OutputKilowatts, KnownDepth: record.GetMarkedDepth()}
			output.Levels = record.Levels
		}
	}
	return output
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
		if output := h.findAppliedOutput(start, start+h.segments.segmentSlots-1); output.Slot != 0 {
			return output
		}
	}
	return model.Actuation{}
}
