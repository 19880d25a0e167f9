package storage

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

var (
	errSyncFailed     = errors.New("sync history")
	errRecoveryFailed = errors.New("recover from a disk failure")
)

// IsOutOfSpace reports whether err, from FlushRecords, SyncOutputs, SyncHistory or Recover, only means that data waits in memory for free space. Votes can continue.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) && !errors.Is(err, errSyncFailed) && !errors.Is(err, errRecoveryFailed)
}

// FlushRecords writes the checkpoint, the records and the journal entries buffered before the call, without
// syncing. No read and no Buffer method waits for it. What a failed write
// contained stays in the buffer, and the next call writes it again.
func (s *Store) FlushRecords() error {
	if !s.isWritable.Load() {
		s.journalWriteMutex.Lock()
		defer s.journalWriteMutex.Unlock()
		s.supersedeLastEntry()
		return s.prepareFailure
	}
	// After a kill, the checkpoint must account for the output in the journal.
	s.flushCheckpoint()
	return errors.Join(s.flushJournal(), s.flushRecords())
}

// WriteRecords is BufferRecords followed by FlushRecords, for a caller that may wait for the disk.
func (s *Store) WriteRecords(records []model.SlotRecord) error {
	return errors.Join(s.BufferRecords(records), s.FlushRecords())
}

// SyncHistory makes the records and journal entries buffered before the call durable,
// releases the votes of their slots, and deletes files past retention. The caller runs
// it periodically; it makes no system call if nothing changed and no vote is open.
// After one failed sync every call fails, and no vote is released, until Recover succeeds.
func (s *Store) SyncHistory() error {
	err := s.flushAndSync(s.syncAndRelease)
	if !IsOutOfSpace(err) {
		return err
	}
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	return cmp.Or(s.saveOverflow(), err)
}

// SyncOutputs is the part of SyncHistory that makes the journal entries, the checkpoint,
// the transitions, the open feeders and an empty vote log durable. It syncs nothing if there are no new ones.
func (s *Store) SyncOutputs() error { return s.flushAndSync(s.syncJournal) }

// SyncCheckpoint makes only the checkpoint durable, with one sync. It syncs nothing if there is no new one.
func (s *Store) SyncCheckpoint() error {
	s.flushCheckpoint()
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if s.syncFailure != nil || !s.isWritable.Load() {
		return cmp.Or(s.syncFailure, s.prepareFailure)
	}
	return s.syncCheckpoint()
}

func (s *Store) flushAndSync(sync func() error) error {
	flushErr := s.FlushRecords()
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if s.syncFailure == nil && s.isWritable.Load() {
		if err := sync(); err != nil {
			s.syncFailure = fmt.Errorf("%w: %w", errSyncFailed, err)
		} else {
			flushErr = errors.Join(flushErr, s.syncCheckpoint(), s.saveTransitions(), s.saveOpenFeeders(), s.votes.saveEmptyLog())
		}
	}
	return errors.Join(flushErr, s.syncFailure)
}

func (s *Store) syncAndRelease() error {
	if err := s.syncJournal(); err != nil {
		return err
	}
	var decidedSlots []model.Slot
	for _, slot := range s.votes.listOpenSlots() {
		if s.scheduleSyncIfWritten(slot) {
			decidedSlots = append(decidedSlots, slot)
		}
	}
	flushed, isOverflowFlushed := s.listFlushedSlots(), s.scheduleOverflowSync()
	newestSlot, err := s.syncSegments()
	if err == nil && isOverflowFlushed {
		err = s.overflow.clearEntries()
	}
	if err != nil {
		return err
	}
	s.synced.addSlots(flushed)
	s.saveSyncedSlots(maxUnlistedSlots)
	retentionStart, err := s.pruneHistory(newestSlot)
	s.votes.releaseVotes(decidedSlots, flushed, retentionStart)
	if retentionStart > 0 {
		// The search reads a cold segment, so it must not be left to the event loop.
		s.GetOldestSlot()
		err = errors.Join(err, s.deleteExpiredJournalFiles(retentionStart))
	}
	return err
}

// Recover tries to end a failure of any write or sync, and can be repeated until it succeeds. It
// never trusts data whose sync has failed, but writes it again. After it returns nil, every vote
// ever passed to AppendVotes and every buffered record is durable. Records that were
// written but not synced before a failed sync can be missing, as after a power loss.
// If its error IsOutOfSpace, the votes are durable too, and the write buffer has room.
func (s *Store) Recover() error {
	err := s.rewriteFailedFiles()
	if s.releaseReserve(err) {
		err = s.rewriteFailedFiles()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errRecoveryFailed, err)
	}
	restoreErr := s.restoreDecisions()
	err = errors.Join(restoreErr, s.SyncHistory())
	if restoreErr != nil || err != nil && s.isBufferFull() {
		return fmt.Errorf("%w: %w", errRecoveryFailed, err)
	}
	return err
}

func (s *Store) rewriteFailedFiles() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if err := s.prepareWrites(); err != nil {
		return fmt.Errorf("write data directory %s: %w", s.directory.path, err)
	}
	if err := s.files.checkDirectory(); err != nil {
		return s.recordFileLoss(err)
	}
	if err := s.restoreLostFiles(); err != nil {
		return fmt.Errorf("restore lost files: %w", err)
	}
	if s.syncFailure != nil {
		if err := s.rewriteUnsyncedSegments(); err != nil {
			return fmt.Errorf("rewrite history: %w", err)
		}
		s.syncFailure = nil
	}
	return s.votes.recoverLog()
}
