package storage

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// MaxVotesPerAppend is the largest append for which space is always preallocated.
const MaxVotesPerAppend = 1024

const minVoteFileEntries = 2 * MaxVotesPerAppend

// Generation g is in voteFileNames[g%2].
var voteFileNames = [2]string{"votes-0", "votes-1"}

// voteLog alternates between two preallocated files. The append that does not
// fit starts the next generation in the other file with all unreleased votes,
// so compaction is also one write and one sync. A generation is overwritten
// only after its successor was synced.
type voteLog struct {
	fs        FS
	directory string

	// appendMutex is held across syncs and guards the fields down to failure.
	appendMutex sync.Mutex
	files       [2]File
	capacities  [2]int
	generation  uint32
	nextIndex   int
	horizon     model.Slot
	buffer      []byte
	failure     error

	// votesMutex is never held across I/O.
	votesMutex sync.Mutex
	votes      map[model.Slot]model.Vote
}

func (l *voteLog) getPath(generation uint32) string {
	return filepath.Join(l.directory, voteFileNames[generation%2])
}

func (l *voteLog) appendVotes(horizon model.Slot, votes []model.Vote) error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if l.failure != nil {
		return l.failure
	}
	l.horizon = max(l.horizon, horizon)
	l.votesMutex.Lock()
	for _, vote := range votes {
		l.votes[vote.Slot] = vote
	}
	l.votesMutex.Unlock()
	switch {
	case l.files[0] == nil:
		return l.recordFailure(l.replaceFiles())
	case l.nextIndex+countEntries(votes) > l.capacities[l.generation%2]:
		return l.recordFailure(l.compactLog())
	default:
		return l.recordFailure(l.writeBatch(votes, 0))
	}
}

// recordFailure makes err permanent: after a failed sync the contents of the file are unknown.
func (l *voteLog) recordFailure(err error) error {
	if err != nil {
		l.failure = fmt.Errorf("write vote log in %s: %w", l.directory, err)
	}
	return l.failure
}

// countEntries returns the size of a batch. A batch without votes has one entry, for the horizon.
func countEntries(votes []model.Vote) int { return max(len(votes), 1) }

// computeCapacity leaves at least as many entries free as the snapshot takes,
// which keeps the amortized cost of compaction constant.
func computeCapacity(snapshot []model.Vote) int { return max(minVoteFileEntries, 2*len(snapshot)) }

// encodeBatch encodes votes at nextIndex and advances it. The result is
// zero-padded to at least paddedEntries, and is valid until the next call.
func (l *voteLog) encodeBatch(votes []model.Vote, paddedEntries int) []byte {
	entryCount := countEntries(votes)
	var batch []byte
	if paddedEntries > 0 {
		batch = make([]byte, paddedEntries*entrySizeBytes)
	} else {
		l.buffer = slices.Grow(l.buffer[:0], entryCount*entrySizeBytes)
		batch = l.buffer[:entryCount*entrySizeBytes]
	}
	entry := voteEntry{generation: l.generation, batchStart: uint32(l.nextIndex), batchEnd: uint32(l.nextIndex + entryCount), horizon: l.horizon, hasVote: len(votes) > 0}
	for index := range entryCount {
		if entry.hasVote {
			entry.vote = votes[index]
		}
		encodeVoteEntry(batch[index*entrySizeBytes:], uint32(l.nextIndex+index), entry)
	}
	l.nextIndex += entryCount
	return batch
}

func (l *voteLog) writeBatch(votes []model.Vote, paddedEntries int) error {
	offset := int64(l.nextIndex) * entrySizeBytes
	return writeAndSync(l.files[l.generation%2], l.encodeBatch(votes, paddedEntries), offset)
}

// startGeneration returns the snapshot with which the new generation must begin.
func (l *voteLog) startGeneration() []model.Vote {
	l.generation++
	l.nextIndex = 0
	return l.listVotes()
}

func (l *voteLog) compactLog() error {
	snapshot := l.startGeneration()
	if capacity := computeCapacity(snapshot); capacity > l.capacities[l.generation%2] {
		l.capacities[l.generation%2] = capacity
		return l.writeBatch(snapshot, capacity)
	}
	return l.writeBatch(snapshot, 0)
}

// replaceFiles starts a generation in new files. Unlike compactLog it is safe
// while the current generation is torn or unsynced, because it overwrites nothing in place.
func (l *voteLog) replaceFiles() error {
	snapshot := l.startGeneration()
	capacity := computeCapacity(snapshot)
	for offset, contents := range [][]byte{l.encodeBatch(snapshot, capacity), make([]byte, capacity*entrySizeBytes)} {
		generation := l.generation + uint32(offset)
		if err := replaceFile(l.fs, l.getPath(generation), contents); err != nil {
			return err
		}
		file, err := l.fs.OpenFile(l.getPath(generation), false)
		if err != nil {
			return err
		}
		l.files[generation%2], l.capacities[generation%2] = file, capacity
	}
	return nil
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

// releaseVotes omits decidedSlots and the slots below retentionStart from later generations.
func (l *voteLog) releaseVotes(decidedSlots []model.Slot, retentionStart model.Slot) {
	l.votesMutex.Lock()
	defer l.votesMutex.Unlock()
	for _, slot := range decidedSlots {
		delete(l.votes, slot)
	}
	if retentionStart > 0 {
		maps.DeleteFunc(l.votes, func(slot model.Slot, _ model.Vote) bool { return slot < retentionStart })
	}
}

func (l *voteLog) closeFiles() error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.failure = fmt.Errorf("write vote log in %s: %w", l.directory, os.ErrClosed)
	var err error
	for _, file := range l.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
