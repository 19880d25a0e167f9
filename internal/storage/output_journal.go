package storage

import (
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// heartbeatInterval is the longest time without a journal entry while the controller runs.
	heartbeatInterval = 30 * time.Second
	// maxEntryGap is the time without an entry beyond which the output counts as unknown.
	maxEntryGap = 2 * heartbeatInterval
	// maxUnsyncedEntries bounds the journal's buffer. Further entries are dropped.
	maxUnsyncedEntries = 1 << 16
)

// outputJournal records what the controller output, and when it ran. Nobody else holds this
// information, so an entry stays in memory until it is synced.
type outputJournal struct {
	fs           FS
	path         string
	segmentSlots model.Slot
	// records collects the reports of corrupt entries.
	records *history

	// journalWriteMutex is held across writes, and guards the fields down to isJournalClosed. It is locked before journalMutex.
	journalWriteMutex sync.Mutex
	handle            File
	handleFile        journalFile
	unwrittenBootID   string
	isJournalClosed   bool

	// journalMutex guards the fields below. It is never held across I/O.
	journalMutex sync.Mutex
	// files is in order of creation. It includes those that only unsynced entries refer to.
	files []journalFile
	// nextIndex is the index of the next entry in the last file.
	nextIndex int
	// unsynced is in order of recording. Its first writtenCount entries are in their files.
	unsynced     []locatedEntry
	writtenCount int
	// hasOverflowed is set while entries are dropped.
	hasOverflowed                      bool
	newest                             outputEntry
	isShadow, isChanging, isSuperseded bool
	// steppedAt is the monotonic time at which the last step of the clock was noticed.
	steppedAt time.Duration
	// reportedEntries holds the corrupt entries that were reported.
	reportedEntries sync.Map
}

type locatedEntry struct {
	outputEntry
	file  journalFile
	index int
}

// DiscardShadowOutput reports whether the last process ran in shadow mode, and then makes
// the 0 kW that equipment saw the last output. A process outside shadow mode calls it before BufferStart.
func (j *outputJournal) DiscardShadowOutput() (wasShadow bool) {
	j.journalMutex.Lock()
	defer j.journalMutex.Unlock()
	if j.newest.isShadow {
		j.newest.output.Kilowatts = 0
	}
	return j.newest.isShadow
}

// GetJournalEnd returns the Unix time of the newest entry, or 0. Before BufferStart, that is the end of the last process's record.
func (j *outputJournal) GetJournalEnd() time.Duration {
	j.journalMutex.Lock()
	defer j.journalMutex.Unlock()
	return j.newest.at
}

// BufferStart records that the process started at the Unix time now, with the last output, neither armed nor valid.
func (j *outputJournal) BufferStart(now time.Duration) {
	j.journalMutex.Lock()
	defer j.journalMutex.Unlock()
	j.bufferRunState(now, model.RunStateRunning)
}

// BufferStop records a clean stop at the Unix time now.
func (j *outputJournal) BufferStop(now time.Duration) {
	j.journalMutex.Lock()
	defer j.journalMutex.Unlock()
	j.bufferRunState(now, model.RunStateStopped)
}

func (j *outputJournal) bufferRunState(now time.Duration, state model.RunState) {
	entry := outputEntry{at: now, state: state, isStart: state == model.RunStateRunning, output: j.newest.output}
	entry.output.Armed, entry.output.Valid = false, false
	j.isChanging = j.isChanging && state == model.RunStateCrashed
	j.bufferEntry(entry)
}

// BufferClockStep records it if the wall clock has stepped between two readings. An entry that verifies the clock on one side of the step says nothing about the other.
func (j *outputJournal) BufferClockStep(previous, now model.Instant) {
	if (now.Wall - previous.Wall - (now.Monotonic - previous.Monotonic)).Abs() <= maxBackwardStep {
		return
	}
	j.journalMutex.Lock()
	defer j.journalMutex.Unlock()
	j.steppedAt = now.Monotonic
	output := j.newest.output
	j.bufferEntry(outputEntry{at: previous.Wall, state: model.RunStateRunning, output: output})
	output.Armed, output.Valid = false, false
	j.bufferEntry(outputEntry{at: now.Wall, state: model.RunStateRunning, isStart: true, output: output})
}

// BufferShadowMode records whether equipment sees 0 kW from the Unix time now on. Until then, the mode of the last process applies.
func (j *outputJournal) BufferShadowMode(now time.Duration, isShadow bool) {
	j.journalMutex.Lock()
	defer j.journalMutex.Unlock()
	if j.isShadow != isShadow {
		j.isShadow = isShadow
		j.bufferEntry(outputEntry{at: now, state: model.RunStateRunning, output: j.newest.output})
	}
}

// BufferSuperseded records whether, from the Unix time now on, the next process must not show the output.
func (j *outputJournal) BufferSuperseded(now time.Duration, isSuperseded bool) {
	j.journalMutex.Lock()
	defer j.journalMutex.Unlock()
	if j.isSuperseded != isSuperseded {
		j.isSuperseded = isSuperseded
		j.bufferEntry(outputEntry{at: now, state: model.RunStateRunning, output: j.newest.output})
	}
}

// BufferChanging records whether, from the Unix time now on, the output can change before the next sync. See CheckBoot.
func (j *outputJournal) BufferChanging(now time.Duration, isChanging bool) {
	j.journalMutex.Lock()
	defer j.journalMutex.Unlock()
	j.isChanging = isChanging
	j.bufferEntry(outputEntry{at: now, state: model.RunStateRunning, output: j.newest.output})
}

// BufferOutputs records each EventOutputChanged of an engine call at now, and returns the last, if there is one.
func (j *outputJournal) BufferOutputs(now model.Instant, events []model.Event) (output model.Actuation, hasChanged bool) {
	for index := range events {
		if event := &events[index]; event.Kind == model.EventOutputChanged {
			entry := outputEntry{at: now.Wall + event.At - now.Monotonic, state: model.RunStateRunning, output: event.Output}
			entry.output.ValidUntil = 0
			j.journalMutex.Lock()
			// The flags of an event from before a step say nothing about the stepped clock.
			if event.At < j.steppedAt {
				entry.at, entry.output.Armed, entry.output.Valid = now.Wall, false, false
			}
			if entry.output.Slot == 0 && j.newest.output.IsOutdated {
				entry.output = j.newest.output
			}
			j.bufferEntry(entry)
			j.journalMutex.Unlock()
			output, hasChanged = event.Output, true
		}
	}
	return output, hasChanged
}

// BufferCurrentFlags takes the last output of an engine call at the Unix time now. Its flags hold at now,
// so they are recorded even if BufferOutputs has cleared them, as it does for an event that is dated before a step.
func (j *outputJournal) BufferCurrentFlags(now time.Duration, current model.Actuation) {
	j.journalMutex.Lock()
	defer j.journalMutex.Unlock()
	if output := j.newest.output; current.Armed && !output.Armed && !output.IsOutdated {
		output.Armed, output.Valid = true, current.Valid
		j.bufferEntry(outputEntry{at: now, state: model.RunStateRunning, output: output})
	}
}

// BufferHeartbeat records that the output is unchanged at the Unix time now, unless the newest entry is within heartbeatInterval.
func (j *outputJournal) BufferHeartbeat(now time.Duration) {
	j.journalMutex.Lock()
	defer j.journalMutex.Unlock()
	if j.newest.state == model.RunStateRunning && (now-j.newest.at).Abs() >= heartbeatInterval {
		j.bufferEntry(outputEntry{at: now, state: model.RunStateRunning, output: j.newest.output})
	}
}

func (j *outputJournal) bufferEntry(entry outputEntry) {
	entry.isShadow, entry.isChanging = j.isShadow, j.isChanging
	// An entry has no room for the levels of groups, and without them the next process would show too low a share.
	entry.isSuperseded = j.isSuperseded || entry.output.Levels != ""
	j.newest = entry
	if len(j.unsynced) >= maxUnsyncedEntries {
		j.hasOverflowed = true
		return
	}
	if j.hasOverflowed {
		// An unwritten index makes the interval of the dropped entries read as unknown.
		j.hasOverflowed = false
		j.nextIndex++
	}
	slot := model.GetSlot(max(entry.at, 0))
	file := journalFile{start: slot - slot%j.segmentSlots}
	if len(j.files) > 0 {
		file.sequence = j.files[len(j.files)-1].sequence
	}
	if len(j.files) == 0 || file != j.files[len(j.files)-1] {
		file.sequence++
		j.files, j.nextIndex = append(j.files, file), 0
	}
	j.unsynced = append(j.unsynced, locatedEntry{entry, file, j.nextIndex})
	j.nextIndex++
}
