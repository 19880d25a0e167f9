package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// MaxVotesPerAppend is the largest append for which space is always preallocated. A vote
// with an output state counts as 2 votes, and as 1 more for each 47 encoded bytes beyond 40.
const MaxVotesPerAppend = 1024

const minVoteFileEntries = 2 * MaxVotesPerAppend

// paddingEntry fills the unused part of a file, so that zeros are corruption.
const paddingEntry = "gridpact vote log: this entry is preallocated and not yet used.\n"

// errSnapshotTooLarge is the only failure that leaves both files intact.
var errSnapshotTooLarge = errors.New("the open votes exceed the preallocated space")

// Generation g is in voteFileNames[g%2].
var voteFileNames = [2]string{"votes-0", "votes-1"}

// voteLog alternates between two preallocated files. The append that does not
// fit starts the next generation in the other file with all unreleased votes,
// so compaction is also one write and one sync. A generation is overwritten
// only after its successor was synced.
type voteLog struct {
	fs        FS
	directory string
	// bufferedEmptyLog is the argument of BufferEmptyVoteLog until that is stored, or 0.
	bufferedEmptyLog atomic.Int64

	// appendMutex is held across syncs and guards the fields down to failure.
	appendMutex sync.Mutex
	files       [2]File
	fileIDs     [2]FileID
	capacities  [2]int
	generation  uint32
	nextIndex   int
	horizon     model.Slot
	entries     []voteEntry
	buffer      []byte
	// hasFiles is set once the log exists, or was to be created.
	hasFiles bool
	// hasEmptyLogFile is set while emptyLogFileName can exist.
	hasEmptyLogFile bool
	// isCorrupt is set until the first append to a corrupt log. Its files stay as they are, so that a restart does not make them look complete.
	isCorrupt bool
	failure   error

	// votesMutex is never held across I/O.
	votesMutex sync.Mutex
	votes      map[model.Slot]model.Vote
	// retainedSlot is the slot whose vote is kept only for its output state, or 0.
	retainedSlot model.Slot
	// isSealBuffered is set until an append has taken seal.
	seal           model.Seal
	isSealBuffered bool
	// isRecoveryStateBuffered is set until an append has taken recoveryState.
	recoveryState           model.RecoveryState
	isRecoveryStateBuffered bool
	// decisions holds those of voted slots until the history has synced them. No append has taken those of bufferedDecisionSlots yet.
	decisions             map[model.Slot]model.Decision
	bufferedDecisionSlots []model.Slot
	// syncedSlots holds the slots that the history has synced, and so all whose votes are released.
	syncedSlots slotSet
}

func newVoteLog(fs FS, directory string) *voteLog {
	return &voteLog{fs: fs, directory: directory, votes: map[model.Slot]model.Vote{}, decisions: map[model.Slot]model.Decision{}}
}

func (l *voteLog) getPath(generation uint32) string {
	return filepath.Join(l.directory, voteFileNames[generation%2])
}

func (l *voteLog) appendVotes(horizon model.Slot, votes []model.Vote) error {
	for _, vote := range votes {
		if length := len(vote.Value.Output.Encoded); length > model.MaxOutputStateBytes {
			return fmt.Errorf("vote for slot=%d has an output state of %d bytes, expected at most %d", vote.Slot, length, model.MaxOutputStateBytes)
		}
	}
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	// The state of a failed log is kept too, for recoverLog.
	l.horizon, l.hasFiles, l.isCorrupt = max(l.horizon, horizon), true, false
	l.votesMutex.Lock()
	for _, vote := range votes {
		l.votes[vote.Slot] = vote
	}
	l.votesMutex.Unlock()
	l.entries = l.appendStateEntries(appendVoteEntries(l.entries[:0], l.horizon, votes), false)
	switch {
	case l.failure != nil:
		return l.failure
	case l.files[0] == nil:
		return l.recordFailure(l.replaceFiles())
	case l.nextIndex+len(l.entries) >= l.capacities[l.generation%2]:
		// The last entry stays padding, and so marks the format and the end of the file.
		return l.recordFailure(l.compactLog())
	default:
		return l.recordFailure(l.writeBatch(l.entries))
	}
}

// appendStateEntries appends what a batch or a snapshot holds besides its votes.
func (l *voteLog) appendStateEntries(entries []voteEntry, isSnapshot bool) []voteEntry {
	return l.appendDecisionEntries(l.appendRecoveryStateEntry(l.appendSealEntry(entries, isSnapshot), isSnapshot), isSnapshot)
}

// recordFailure keeps err until recoverLog: after a failed sync the contents of the file are unknown.
func (l *voteLog) recordFailure(err error) error {
	if err != nil {
		l.failure = fmt.Errorf("write vote log in %s: %w", l.directory, err)
	}
	return l.failure
}

// recoverLog ends a failure by writing the state in memory to new files, or in place if the old ones are intact.
func (l *voteLog) recoverLog() error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if l.failure == nil {
		return nil
	}
	if errors.Is(l.failure, errSnapshotTooLarge) {
		l.failure = nil
		return l.recordFailure(l.compactLog())
	}
	return l.rewriteLog()
}

// rewriteLog makes the state in memory durable, and removes torn entries. It requires appendMutex, or exclusive access.
func (l *voteLog) rewriteLog() error {
	if l.failure = nil; !l.hasFiles || l.isCorrupt {
		return nil
	}
	return l.recordFailure(l.replaceFiles())
}

// computeCapacity leaves at least as many entries free as the snapshot takes,
// which keeps the amortized cost of compaction constant.
func computeCapacity(snapshot []voteEntry) int { return max(minVoteFileEntries, 2*len(snapshot)) }

// encodeBatch encodes entries at nextIndex and advances it. The result is
// padded to at least paddedEntries, and is valid until the next call.
func (l *voteLog) encodeBatch(entries []voteEntry, paddedEntries int) []byte {
	var batch []byte
	if paddedEntries > 0 {
		batch = bytes.Repeat([]byte(paddingEntry), paddedEntries)
	} else {
		l.buffer = slices.Grow(l.buffer[:0], len(entries)*entrySizeBytes)
		batch = l.buffer[:len(entries)*entrySizeBytes]
	}
	for offset := range entries {
		entry := &entries[offset]
		entry.index, entry.generation = uint32(l.nextIndex+offset), l.generation
		entry.batchStart, entry.batchEnd = uint32(l.nextIndex), uint32(l.nextIndex+len(entries))
		encodeVoteEntry(batch[offset*entrySizeBytes:], entry)
	}
	l.nextIndex += len(entries)
	return batch
}

func (l *voteLog) writeBatch(entries []voteEntry) error {
	offset := int64(l.nextIndex) * entrySizeBytes
	if err := writeAndSync(l.files[l.generation%2], l.encodeBatch(entries, 0), offset); err != nil {
		return err
	}
	// The sync of an unlinked file succeeds too, but no restart would read the batch.
	return CheckFileID(l.fs, l.getPath(l.generation), l.fileIDs[l.generation%2])
}

// openFile opens the existing file of generation for appends.
func (l *voteLog) openFile(generation uint32) (err error) {
	if l.fileIDs[generation%2], err = l.fs.GetFileID(l.getPath(generation)); err == nil {
		l.files[generation%2], err = l.fs.OpenFile(l.getPath(generation), false)
	}
	return err
}

// startGeneration returns the snapshot with which the new generation must begin.
func (l *voteLog) startGeneration() []voteEntry {
	l.generation++
	l.nextIndex = 0
	l.replaceVotesByDecisions()
	return l.appendStateEntries(appendVoteEntries(nil, l.horizon, l.listVotes()), true)
}

// compactLog needs free space only for a snapshot that does not fit the file.
func (l *voteLog) compactLog() error {
	snapshot := l.startGeneration()
	err := l.extendFile(computeCapacity(snapshot))
	if err != nil && !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	if len(snapshot) >= l.capacities[l.generation%2] {
		l.generation--
		return fmt.Errorf("%w: %w", errSnapshotTooLarge, err)
	}
	return l.writeBatch(snapshot)
}

// extendFile pads the current generation's file to at least capacity entries, without syncing it.
func (l *voteLog) extendFile(capacity int) error {
	parity := l.generation % 2
	if capacity <= l.capacities[parity] {
		return nil
	}
	_, err := l.files[parity].WriteAt(bytes.Repeat([]byte(paddingEntry), capacity-l.capacities[parity]), int64(l.capacities[parity])*entrySizeBytes)
	if err == nil {
		l.capacities[parity] = capacity
	}
	return err
}

// replaceFiles starts a generation in new files. Unlike compactLog it is safe
// while the current generation is torn or unsynced, because it overwrites nothing in place.
func (l *voteLog) replaceFiles() (err error) {
	// The old files are replaced, so an error in closing them loses nothing.
	_ = l.closeFiles()
	snapshot := l.startGeneration()
	defer func() {
		if err != nil {
			// The next attempt repeats this generation, so that a log always begins with generation 1.
			l.generation--
		}
	}()
	capacity := computeCapacity(snapshot)
	for offset, contents := range [][]byte{l.encodeBatch(snapshot, capacity), bytes.Repeat([]byte(paddingEntry), capacity)} {
		generation := l.generation + uint32(offset)
		if err := ReplaceFile(l.fs, l.getPath(generation), contents); err != nil {
			return err
		}
		if err := l.openFile(generation); err != nil {
			return err
		}
		l.capacities[generation%2] = capacity
	}
	return l.removeEmptyLog()
}

// listVotes returns the unreleased votes in ascending slot order.
func (l *voteLog) listVotes() []model.Vote {
	l.votesMutex.Lock()
	defer l.votesMutex.Unlock()
	if len(l.votes) == 0 {
		return nil
	}
	return slices.SortedFunc(maps.Values(l.votes), func(a, b model.Vote) int { return cmp.Compare(a.Slot, b.Slot) })
}

// listOpenSlots returns, in ascending order, the slots whose votes or decisions wait for a sync of the history.
func (l *voteLog) listOpenSlots() []model.Slot {
	l.votesMutex.Lock()
	defer l.votesMutex.Unlock()
	slots := slices.DeleteFunc(slices.Collect(maps.Keys(l.votes)), func(slot model.Slot) bool { return slot == l.retainedSlot })
	slots = slices.AppendSeq(slots, maps.Keys(l.decisions))
	slices.Sort(slots)
	return slices.Compact(slots)
}

func hasOutputState(vote model.Vote) bool { return vote.Accepted != 0 && vote.Value.Output.Present }

// releaseVotes omits decidedSlots and the slots below retentionStart from later generations, except the
// newest of them that has an output state. That vote carries the holds through a restart of the whole
// cluster. A newer open vote is no substitute, because one without an output state can replace it.
func (l *voteLog) releaseVotes(decidedSlots []model.Slot, synced slotSet, retentionStart model.Slot) {
	l.votesMutex.Lock()
	defer l.votesMutex.Unlock()
	for _, added := range synced {
		l.syncedSlots.addRange(added.first, added.last)
	}
	for _, slot := range decidedSlots {
		l.syncedSlots.addRange(slot, slot)
	}
	l.syncedSlots = l.syncedSlots.intersectRange(retentionStart, noSlot)
	for _, slot := range decidedSlots {
		delete(l.decisions, slot)
	}
	maps.DeleteFunc(l.decisions, func(slot model.Slot, _ model.Decision) bool { return slot < retentionStart })
	l.dropVotes(decidedSlots, retentionStart)
}

// dropVotes requires votesMutex.
func (l *voteLog) dropVotes(decidedSlots []model.Slot, retentionStart model.Slot) {
	released := append(slices.Clip(decidedSlots), l.retainedSlot)
	for slot := range l.votes {
		if slot < retentionStart {
			released = append(released, slot)
		}
	}
	var retained model.Vote
	for _, slot := range released {
		if vote := l.votes[slot]; hasOutputState(vote) && slot > retained.Slot {
			retained = vote
		}
		delete(l.votes, slot)
	}
	if l.retainedSlot = retained.Slot; retained.Slot != 0 {
		l.votes[retained.Slot] = retained
	}
}

func (l *voteLog) closeLog() error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.failure = fmt.Errorf("write vote log in %s: %w", l.directory, os.ErrClosed)
	return l.closeFiles()
}

func (l *voteLog) closeFiles() error {
	var err error
	for _, file := range l.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	clear(l.files[:])
	return err
}
