// Package storage keeps a controller's vote log, decision history and output
// journal in one data directory. It starts no goroutines and reads no clock.
// docs/storage.md describes the formats and the failure model.
package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Errors that Open wraps.
var (
	ErrLocked            = errors.New("locked by another process")
	ErrWrongOwner        = errors.New("belongs to another controller")
	ErrWrongCommittee    = errors.New("belongs to another committee")
	ErrWrongRewind       = errors.New("does not match the key file")
	ErrUnknownOwner      = errors.New("owner unknown")
	ErrUnsupportedFormat = errors.New("unsupported format")
)

var (
	// ErrConflictingDecision is wrapped by the error of TakeConflicts, and by no other.
	ErrConflictingDecision = errors.New("conflicting decision")
	// ErrBufferFull reports a record beyond MaxBufferedRecords.
	ErrBufferFull = errors.New("write buffer is full")
)

// Recovered is the state that Open read.
type Recovered struct {
	// Horizon is the highest horizon appended, or 0.
	Horizon model.Slot
	// Votes holds the last vote of each slot, in ascending slot order. It can include slots that are
	// decided or past retention, and always includes the newest accepted vote that has an output state.
	Votes []model.Vote
	// Seal is the last one appended, or zero.
	Seal model.Seal
	// RecoveryState is the last one appended, or zero.
	RecoveryState model.RecoveryState
	// Disk is model.DiskEmpty without a vote log, model.DiskLost with one that is corrupt before its last append, and otherwise
	// model.DiskUnconfirmed. Every Open reports the first two until a vote log has been stored.
	Disk model.DiskState
	// LastOutput is the output before the start, neither armed nor valid, or zero.
	LastOutput model.Actuation
	// Configurations holds the readable records of RecentEpochs, in ascending order of epoch.
	Configurations []model.ConfigurationRecord
	// Transitions is the last one stored, or zero.
	Transitions model.Transitions
	// OpenFeeders is the last list stored.
	OpenFeeders []model.OpenFeeder
	// TornTail reports an append that was interrupted before its sync completed.
	// No synced vote was lost to it.
	TornTail bool
	// Corruption describes damage to synced data, or is nil. Votes may then be
	// incomplete or outdated, as on an old disk.
	Corruption error
	// WriteFailure is set if the directory could not be written, for example on a
	// full disk. The controller must not vote; AppendVotes fails until Recover succeeds.
	WriteFailure error
}

// Store is an open data directory. It is safe for concurrent use. The Buffer
// methods do no I/O, and a read waits for no I/O but its own.
type Store struct {
	*history
	*outputJournal
	votes          *voteLog
	lock           io.Closer
	files          *watchedFS
	checkpointFile checkpointFile
	// fileLoss is the next result of TakeFileLoss.
	fileLoss atomic.Pointer[error]
	// bufferedTransitions and bufferedOpenFeeders are nil once they are stored.
	bufferedTransitions atomic.Pointer[model.Transitions]
	bufferedOpenFeeders atomic.Pointer[[]model.OpenFeeder]

	// isWritable is set once directory.prepareWrites has succeeded. Until then, writes return prepareFailure.
	isWritable     atomic.Bool
	prepareFailure error
	isCopyOnWrite  bool
	lacksReserve   atomic.Bool

	rewoundOutputEpoch uint32

	// syncMutex is held across syncs, and guards the fields below.
	syncMutex   sync.Mutex
	directory   *dataDirectory
	overflow    *overflowFile
	synced      syncedSlots
	syncFailure error
	isClosed    bool
}

var _ model.History = (*Store)(nil)

// Open locks and recovers directory, and creates it if needed. It refuses a
// directory that is locked, has another owner or committee, or has another format version.
// A stored, committed configuration replaces identity.Committee and retentionSlots.
func Open(fs FS, directory string, identity Identity, retentionSlots int64) (*Store, Recovered, error) {
	store, recovered, err := lockAndOpenStore(fs, directory, identity, retentionSlots)
	if err != nil {
		return nil, Recovered{}, fmt.Errorf("data directory %s: %w", directory, err)
	}
	return store, recovered, nil
}

func lockAndOpenStore(fs FS, path string, identity Identity, retentionSlots int64) (*Store, Recovered, error) {
	if retentionSlots < 1 {
		return nil, Recovered{}, fmt.Errorf("retention_slots=%d, expected at least 1", retentionSlots)
	}
	if len(identity.ClusterID) > MaxClusterIDBytes {
		return nil, Recovered{}, fmt.Errorf("cluster ID length=%d, expected at most %d", len(identity.ClusterID), MaxClusterIDBytes)
	}
	if err := fs.MakeDirectory(path); err != nil {
		return nil, Recovered{}, err
	}
	lock, err := fs.LockDirectory(path)
	if err != nil {
		return nil, Recovered{}, err
	}
	store := &Store{lock: lock, isCopyOnWrite: fs.IsCopyOnWrite(path)}
	if store.files, err = newWatchedFS(fs, path); err != nil {
		return nil, Recovered{}, errors.Join(err, lock.Close())
	}
	recovered, err := store.loadFiles(store.files, path, identity, retentionSlots)
	if err != nil {
		return nil, Recovered{}, errors.Join(err, lock.Close())
	}
	if err := store.syncUnlistedSegments(store.synced.slots); err != nil {
		store.syncFailure = fmt.Errorf("%w: %w", errSyncFailed, err)
	}
	if err := store.prepareWrites(); err != nil {
		store.prepareFailure = fmt.Errorf("write data directory %s: %w", path, err)
		recovered.WriteFailure = store.votes.recordFailure(err)
	} else {
		recovered.WriteFailure = store.votes.startLog(!recovered.TornTail && recovered.Corruption == nil)
	}
	// This damage must not keep a full disk from reusing its vote files.
	recovered.Corruption = errors.Join(recovered.Corruption, store.overflow.corruption)
	store.cacheNewestRecords()
	return store, recovered, nil
}

// loadFiles writes nothing to a directory that has data, so a refused one stays as it was.
func (s *Store) loadFiles(fs FS, path string, identity Identity, retentionSlots int64) (recovered Recovered, err error) {
	if s.directory, err = readDirectory(fs, path); err != nil {
		return recovered, err
	}
	for _, name := range s.directory.names {
		s.files.watchFile(filepath.Join(path, name))
	}
	if err = s.directory.claimOwnership(identity, retentionSlots); err != nil {
		return recovered, err
	}
	if s.votes, recovered, err = readVoteLog(fs, path); err != nil {
		return recovered, err
	}
	if recovered.Configurations, err = s.directory.readConfigurations(RecentEpochs); err != nil {
		return recovered, err
	}
	if committed := FindNewestCommitted(recovered.Configurations); committed != nil {
		retentionSlots = committed.Cluster.RetentionSlots
	} else if err = s.directory.bindCommittee(identity); err != nil {
		return recovered, err
	} else {
		// The cluster file can be outdated.
		retentionSlots = max(retentionSlots, int64(s.directory.header.retentionSlots))
	}
	if s.votes.readEmptyLog(s.directory, &recovered); s.directory.isCommitteeUnknown {
		recovered.Disk = model.DiskLost
	}
	recovered.Transitions, recovered.OpenFeeders = s.directory.readTransitions(), s.directory.readOpenFeeders()
	s.history = openHistory(s.directory, s.directory.header.retentionSlots)
	s.SetRetention(model.Slot(retentionSlots))
	s.checkpointFile.syncedSlot, s.checkpointFile.rewindSlot = s.checkpoint.Slot, s.directory.header.rewindSlot
	s.synced.slots = s.directory.readSyncedSlots()
	s.written = s.votes.syncedSlots.intersectRange(s.GetPrunedEnd(), noSlot)
	var journalErr, overflowErr error
	s.overflow, overflowErr = readOverflowFile(fs, path)
	s.outputJournal, journalErr = openOutputJournal(s.directory, s.history)
	recovered.LastOutput = s.newest.output
	s.rewoundOutputEpoch = s.directory.readOutputEpoch(recovered.LastOutput.Slot)
	recovered.LastOutput.Armed, recovered.LastOutput.Valid = false, false
	recovered.Corruption = errors.Join(recovered.Corruption, s.directory.corruption, journalErr, overflowErr, s.restoreDecisions())
	s.isChanging = s.isChanging || !s.WasInMaintenance() && s.hasTraceOfChange(recovered.Votes)
	return recovered, nil
}

// prepareWrites requires syncMutex, or exclusive access.
func (s *Store) prepareWrites() error {
	if s.isClosed {
		return os.ErrClosed
	}
	if s.isWritable.Load() {
		return nil
	}
	err := s.directory.prepareWrites()
	s.isWritable.Store(err == nil)
	return err
}

// AppendVotes makes horizon and votes durable with one write and one fdatasync.
// The first append of a directory also creates the log. The stored horizon
// never decreases. After one failure every call fails until Recover succeeds. A
// merged batch may exceed MaxVotesPerAppend, at the cost of extending the file.
func (s *Store) AppendVotes(horizon model.Slot, votes []model.Vote) error {
	return s.votes.appendVotes(horizon, votes)
}

func (s *Store) replaceCheckedFile(name string, payload []byte) error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if err := s.prepareWrites(); err != nil {
		return err
	}
	return s.directory.writeCheckedFile(name, payload)
}

// Close releases the files and the lock. It neither flushes nor syncs.
func (s *Store) Close() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if s.isClosed {
		return nil
	}
	s.isClosed = true
	s.saveSyncedSlots(1)
	s.checkpointFile.closeFile()
	s.files.closeHandles()
	s.syncFailure = fmt.Errorf("sync history: %w", os.ErrClosed)
	return errors.Join(s.votes.closeLog(), s.closeSegments(), s.closeJournal(), s.lock.Close())
}
