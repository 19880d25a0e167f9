package storage

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The checkpoint file has two blocks, each with two copies of one record. A flush overwrites one block until that is
// synced, and then the other. So a new checkpoint costs one write and no free space, and a torn one leaves an earlier one.
//
//	0 sequence (8) | 8 rewind slot (8) | 16 the payloads of the entries of one vote, zero padding | checksum (4)
const (
	checkpointFileName        = "checkpoint"
	checkpointRecordSizeBytes = (model.MaxOutputStateBytes + 256 + 2047) / 2048 * 2048
	checkpointBlockSizeBytes  = 2 * checkpointRecordSizeBytes
)

// checkpointFile writes history.checkpoint. Only the holder of Store.syncMutex creates or syncs it.
type checkpointFile struct {
	// mutex guards the fields below. It is held across writes, but not across syncs.
	mutex sync.Mutex
	// handle is nil until this process has replaced the file, and after a failure.
	handle   File
	sequence uint64
	// blockIndex is the block that the next write overwrites.
	blockIndex int64
	// writtenSlot and syncedSlot identify the newest checkpoints that survive a kill and a power loss.
	writtenSlot, syncedSlot model.Slot
	// rewindSlot is that of the directory.
	rewindSlot model.Slot
	encoder    checkpointEncoder
}

// GetCheckpoint implements model.History.
func (h *history) GetCheckpoint() model.Checkpoint {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.checkpoint
}

// checkpointEncoder reuses its buffers, because an output that keeps changing has a checkpoint in every slot.
type checkpointEncoder struct {
	entries []voteEntry
	block   [checkpointBlockSizeBytes]byte
}

// encodeBlock names the directory's last rewind, so that a repeated Rewind does not move the checkpoint twice.
// The result is valid until the next call.
func (e *checkpointEncoder) encodeBlock(sequence uint64, rewindSlot model.Slot, checkpoint model.Checkpoint) []byte {
	record := byteOrder.AppendUint64(e.block[:0], sequence)
	record = byteOrder.AppendUint64(record, uint64(rewindSlot))
	vote := model.Vote{Slot: checkpoint.Slot, Promised: checkpoint.Ballot, Accepted: checkpoint.Ballot, Value: checkpoint.Value}
	e.entries = appendVoteEntries(e.entries[:0], 0, []model.Vote{vote})
	for index := range e.entries {
		record = append(record, e.entries[index].payload[:]...)
	}
	clear(record[len(record):checkpointRecordSizeBytes])
	record = record[:checkpointRecordSizeBytes]
	putChecksum(record, 0)
	return append(record, record...)
}

func encodeCheckpointFile(rewindSlot model.Slot, checkpoint model.Checkpoint) []byte {
	return bytes.Repeat(new(checkpointEncoder).encodeBlock(0, rewindSlot, checkpoint), 2)
}

// decodeCheckpoint takes a record from its rewind slot on. It returns no checkpoint if that is truncated.
func decodeCheckpoint(payload []byte) (rewindSlot model.Slot, checkpoint model.Checkpoint) {
	if len(payload) < 8+payloadSizeBytes {
		return 0, model.Checkpoint{}
	}
	var entries []voteEntry
	for chunk := range slices.Chunk(payload[8:], payloadSizeBytes) {
		entries = append(entries, voteEntry{index: uint32(len(entries)), kind: kindOutput})
		copy(entries[len(entries)-1].payload[:], chunk)
	}
	entries[0].kind = kindVoteWithOutput
	vote, _ := decodeVote(entries)
	return model.Slot(byteOrder.Uint64(payload)), model.Checkpoint{Slot: vote.Slot, Ballot: vote.Accepted, Value: vote.Value}
}

// readCheckpoint returns none for a file without an intact record, and reports that. The next decision replaces it.
func (d *dataDirectory) readCheckpoint() model.Checkpoint {
	contents, err := ReadFile(d.fs, filepath.Join(d.path, checkpointFileName))
	var newest []byte
	for record := range slices.Chunk(contents, checkpointRecordSizeBytes) {
		isIntact := len(record) == checkpointRecordSizeBytes && verifyChecksum(record, 0)
		if isIntact && (newest == nil || byteOrder.Uint64(record) > byteOrder.Uint64(newest)) {
			newest = record
		}
	}
	if newest == nil {
		if !errors.Is(err, os.ErrNotExist) {
			d.reportUnreadableFile(checkpointFileName)
		}
	} else if rewindSlot, checkpoint := decodeCheckpoint(newest[8:]); rewindSlot == d.header.rewindSlot {
		return checkpoint
	}
	return model.Checkpoint{}
}

// flushCheckpoint writes the newest checkpoint in place, if the file is open. After a failure, syncCheckpoint replaces
// the file, and reports any error.
func (s *Store) flushCheckpoint() {
	f := &s.checkpointFile
	f.mutex.Lock()
	defer f.mutex.Unlock()
	checkpoint := s.GetCheckpoint()
	if f.handle == nil || checkpoint.Slot == f.writtenSlot {
		return
	}
	f.sequence++
	block := f.encoder.encodeBlock(f.sequence, f.rewindSlot, checkpoint)
	if _, err := f.handle.WriteAt(block, f.blockIndex*checkpointBlockSizeBytes); err != nil {
		f.closeHandle()
		return
	}
	f.writtenSlot = checkpoint.Slot
}

// syncCheckpoint follows flushCheckpoint. It requires syncMutex.
func (s *Store) syncCheckpoint() error {
	f := &s.checkpointFile
	f.mutex.Lock()
	handle, writtenSlot, syncedSlot := f.handle, f.writtenSlot, f.syncedSlot
	f.mutex.Unlock()
	if s.GetCheckpoint().Slot == syncedSlot {
		return nil
	}
	if handle == nil || handle.Sync() != nil {
		return s.replaceCheckpointFile()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// A write during the sync leaves the block unsynced.
	if f.writtenSlot == writtenSlot && writtenSlot != syncedSlot {
		f.syncedSlot, f.blockIndex = writtenSlot, 1-f.blockIndex
	}
	return nil
}

func (s *Store) replaceCheckpointFile() error {
	f, checkpoint, path := &s.checkpointFile, s.GetCheckpoint(), filepath.Join(s.directory.path, checkpointFileName)
	f.closeFile()
	var handle File
	err := ReplaceFile(s.files, path, encodeCheckpointFile(f.rewindSlot, checkpoint))
	if err == nil {
		handle, err = s.files.OpenFile(path, false)
	}
	if err != nil {
		return fmt.Errorf("write checkpoint: %w", err)
	}
	f.mutex.Lock()
	f.handle, f.writtenSlot, f.syncedSlot = handle, checkpoint.Slot, checkpoint.Slot
	f.mutex.Unlock()
	// The first checkpoint comes with the first record. Without its creation slot, the directory would count as a new one after a kill.
	return s.savePrunedEnd(0)
}

// closeFile makes the next sync of a new checkpoint replace the file.
func (f *checkpointFile) closeFile() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.closeHandle()
}

func (f *checkpointFile) closeHandle() {
	if f.handle != nil {
		_ = f.handle.Close() // An unsynced checkpoint is written again.
		f.handle = nil
	}
}
