// Package storage keeps a controller's vote log and decision history in one
// data directory. It starts no goroutines and reads no clock.
// docs/storage.md describes the formats and the failure model.
package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Errors that Open wraps.
var (
	ErrLocked            = errors.New("locked by another process")
	ErrWrongOwner        = errors.New("belongs to another controller")
	ErrUnknownOwner      = errors.New("owner unknown")
	ErrUnsupportedFormat = errors.New("unsupported format")
)

// Errors that a history write wraps.
var (
	// ErrConflictingDecision reports a record whose proposal differs from the stored one.
	ErrConflictingDecision = errors.New("conflicting decision")
	// ErrBufferFull reports a record beyond MaxBufferedRecords.
	ErrBufferFull = errors.New("write buffer is full")
)

// Recovered is the state that Open read from the vote log.
type Recovered struct {
	// Horizon is the highest horizon appended, or 0.
	Horizon model.Slot
	// Votes holds the last vote of each slot, in ascending slot order. It can
	// include slots that are decided.
	Votes []model.Vote
	// TornTail reports an append that was interrupted before its sync completed.
	// No synced vote was lost to it.
	TornTail bool
	// Corruption describes damage to synced data, or is nil. Votes may then be
	// incomplete or outdated, as on an old disk.
	Corruption error
	// WriteFailure is set if the vote log could not be rewritten, for example
	// on a full disk. The controller must not vote; AppendVotes returns this error.
	WriteFailure error
}

// Store is an open data directory. It is safe for concurrent use. BufferRecords
// does no I/O, and a read waits for no I/O but its own.
type Store struct {
	*history
	votes *voteLog
	lock  io.Closer

	syncMutex   sync.Mutex
	syncFailure error
	isClosed    bool
}

var _ model.History = (*Store)(nil)

// Open locks and recovers directory, and creates it if needed. It refuses a
// directory that is locked, has another owner or has another format version.
func Open(fs FS, directory string, identity Identity, retentionSlots int64) (*Store, Recovered, error) {
	store, recovered, err := openStore(fs, directory, identity, retentionSlots)
	if err != nil {
		return nil, Recovered{}, fmt.Errorf("data directory %s: %w", directory, err)
	}
	return store, recovered, nil
}

func openStore(fs FS, directory string, identity Identity, retentionSlots int64) (_ *Store, recovered Recovered, err error) {
	if retentionSlots < 1 {
		return nil, recovered, fmt.Errorf("retention_slots=%d, expected at least 1", retentionSlots)
	}
	if len(identity.ClusterID) > MaxClusterIDBytes {
		return nil, recovered, fmt.Errorf("cluster ID length=%d, expected at most %d", len(identity.ClusterID), MaxClusterIDBytes)
	}
	if err := fs.MakeDirectory(directory); err != nil {
		return nil, recovered, err
	}
	lock, err := fs.LockDirectory(directory)
	if err != nil {
		return nil, recovered, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, lock.Close())
		}
	}()
	names, err := fs.ListDirectory(directory)
	if err != nil {
		return nil, recovered, err
	}
	header, needsRepair, err := loadIdentityFile(fs, directory, names, identity, retentionSlots)
	if err != nil {
		return nil, recovered, err
	}
	// A killed process can have left directory entries unsynced. Later writes depend on them.
	syncFailure := fs.SyncDirectory(directory)
	votes, recovered, err := openVoteLog(fs, directory, syncFailure)
	if err != nil {
		return nil, recovered, err
	}
	if needsRepair {
		recovered.Corruption = errors.Join(recovered.Corruption,
			fmt.Errorf("data directory %s: one copy in file %q is corrupt", directory, identityFileName),
			writeIdentityFile(fs, directory, header))
	}
	records := openHistory(fs, directory, names, model.Slot(header.segmentSlots), model.Slot(retentionSlots))
	return &Store{history: records, votes: votes, lock: lock, syncFailure: syncFailure}, recovered, nil
}

// AppendVotes makes horizon and votes durable with one write and one fdatasync.
// The first append of a directory also creates the log. The stored horizon
// never decreases. After one failure every later call fails. A merged batch
// may exceed MaxVotesPerAppend, at the cost of extending the file.
func (s *Store) AppendVotes(horizon model.Slot, votes []model.Vote) error {
	return s.votes.appendVotes(horizon, votes)
}

// SyncHistory makes the records buffered before the call durable, releases the
// votes of their slots, and deletes segments past retention. The caller runs
// it periodically; it makes no system call if nothing changed and no vote is
// open. After one failed sync every later call fails, and no vote is released.
func (s *Store) SyncHistory() error {
	flushErr := s.FlushRecords()
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if s.syncFailure == nil {
		if err := s.syncAndRelease(); err != nil {
			s.syncFailure = fmt.Errorf("sync history: %w", err)
		}
	}
	return errors.Join(flushErr, s.syncFailure)
}

func (s *Store) syncAndRelease() error {
	var decidedSlots []model.Slot
	for _, vote := range s.votes.listVotes() {
		if s.scheduleSyncIfWritten(vote.Slot) {
			decidedSlots = append(decidedSlots, vote.Slot)
		}
	}
	newestSlot, err := s.syncSegments()
	if err != nil {
		return err
	}
	retentionStart, err := s.deleteExpiredSegments(newestSlot)
	s.votes.releaseVotes(decidedSlots, retentionStart)
	if retentionStart > 0 {
		// The search reads a cold segment, so it must not be left to the event loop.
		s.GetOldestSlot()
	}
	return err
}

// Close releases the files and the lock. It neither flushes nor syncs the history.
func (s *Store) Close() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if s.isClosed {
		return nil
	}
	s.isClosed = true
	s.syncFailure = fmt.Errorf("sync history: %w", os.ErrClosed)
	return errors.Join(s.votes.closeFiles(), s.closeSegments(), s.lock.Close())
}
