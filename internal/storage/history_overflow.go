package storage

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The overflow file is preallocated space for the decisions of a whole write buffer. While the disk is full, SyncHistory
// appends them to it, and releases their votes. It is zeroed once the history has synced them.
//
//	0 slot (8) | 8 the decision of a history cell (16) | 24 unused (4) | 28 checksum (4)
const (
	overflowFileName       = "overflow"
	overflowEntrySizeBytes = 32
	overflowFileSizeBytes  = MaxBufferedRecords * overflowEntrySizeBytes
)

// overflowFile is guarded by Store.syncMutex.
type overflowFile struct {
	fs          FS
	path        string
	isAllocated bool
	// entries is the used part of the file, of which this process has synced syncedSize bytes. slots holds their slots.
	entries    []byte
	syncedSize int
	slots      slotSet
	// corruption describes the damage that the file had when it was read, or is nil.
	corruption error
}

// readOverflowFile returns an error along with an unallocated file if that is unreadable. The vote log records which slots are then lost.
func readOverflowFile(fs FS, directory string) (*overflowFile, error) {
	f := &overflowFile{fs: fs, path: filepath.Join(directory, overflowFileName)}
	contents, err := ReadFile(fs, f.path)
	if errors.Is(err, os.ErrNotExist) {
		return f, nil
	} else if err != nil {
		return f, err
	}
	records, usedSize := decodeOverflowEntries(contents)
	for index := range records {
		f.slots.addRange(records[index].Slot, records[index].Slot)
	}
	f.isAllocated, f.entries = len(contents) == overflowFileSizeBytes, append([]byte(nil), contents[:usedSize]...)
	corruptCount := -len(records)
	for entry := range slices.Chunk(f.entries, overflowEntrySizeBytes) {
		if !isUnwritten(entry) {
			corruptCount++
		}
	}
	if corruptCount > 0 || !f.isAllocated {
		f.corruption = fmt.Errorf("%s can have lost decisions: %d entries fail their checksum; size=%d bytes, expected %d", f.path, corruptCount, len(contents), overflowFileSizeBytes)
	}
	return f, nil
}

// decodeOverflowEntries returns the intact entries, and the offset at which the last intact or corrupt one ends.
func decodeOverflowEntries(contents []byte) (records []model.SlotRecord, usedSize int) {
	for offset := 0; offset+overflowEntrySizeBytes <= len(contents); offset += overflowEntrySizeBytes {
		if isUnwritten(contents[offset : offset+overflowEntrySizeBytes]) {
			continue
		}
		usedSize = offset + overflowEntrySizeBytes
		slot := model.Slot(byteOrder.Uint64(contents[offset:]))
		if decision, isValid := decodeDecision(contents[offset+8:], slot); isValid && verifyChecksum(contents[offset:offset+overflowEntrySizeBytes], 0) {
			records = append(records, model.SlotRecord{Slot: slot, Decision: decision})
		}
	}
	return records, usedSize
}

func (f *overflowFile) appendEntry(slot model.Slot, decision model.Decision) {
	var entry [overflowEntrySizeBytes]byte
	byteOrder.PutUint64(entry[:], uint64(slot))
	encodeDecision(entry[8:], slot, decision)
	putChecksum(entry[:], 0)
	f.entries = append(f.entries, entry[:]...)
	f.slots.addRange(slot, slot)
}

func (f *overflowFile) hasSlot(slot model.Slot) bool {
	_, found := f.slots.findNewest(slot, slot)
	return found
}

func (f *overflowFile) writeInPlace(contents []byte, offset int) error {
	file, err := f.fs.OpenFile(f.path, false)
	if err != nil {
		return err
	}
	return errors.Join(writeAndSync(file, contents, int64(offset)), file.Close())
}

func (f *overflowFile) allocateFile() error {
	if err := ReplaceFile(f.fs, f.path, slices.Concat(f.entries, make([]byte, max(overflowFileSizeBytes-len(f.entries), 0)))); err != nil {
		return fmt.Errorf("allocate %s: %w", f.path, err)
	}
	f.isAllocated, f.syncedSize = true, len(f.entries)
	return nil
}

// AllocateOverflow creates the overflow file of a directory that holds votes, unless it exists.
func (s *Store) AllocateOverflow() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if s.overflow.isAllocated || s.isClosed || !s.isWritable.Load() || len(s.votes.listVotes()) == 0 {
		return nil
	}
	return s.overflow.allocateFile()
}

// saveOverflow makes the decisions in the write buffer durable, as far as the overflow file has room. It requires syncMutex.
func (s *Store) saveOverflow() error {
	f := s.overflow
	if !f.isAllocated || s.isClosed {
		return nil
	}
	for _, record := range s.listBufferedDecisions(f.hasSlot) {
		if len(f.entries) < overflowFileSizeBytes {
			f.appendEntry(record.Slot, record.Decision)
		}
	}
	if f.syncedSize == len(f.entries) {
		return nil
	}
	if err := f.writeInPlace(f.entries[f.syncedSize:], f.syncedSize); err != nil {
		return fmt.Errorf("write %s: %w", f.path, err)
	}
	f.syncedSize = len(f.entries)
	s.votes.releaseVotes(slices.DeleteFunc(s.votes.listOpenSlots(), func(slot model.Slot) bool { return !f.hasSlot(slot) }), f.slots, 0)
	return nil
}

// listBufferedDecisions returns those of the write buffer in ascending slot order, without the slots that isOmitted.
func (h *history) listBufferedDecisions(isOmitted func(model.Slot) bool) (records []model.SlotRecord) {
	h.mutex.Lock()
	for slot, record := range h.buffer {
		if !isOmitted(slot) {
			records = append(records, model.SlotRecord{Slot: slot, Decision: record.Decision})
		}
	}
	h.mutex.Unlock()
	slices.SortFunc(records, func(a, b model.SlotRecord) int { return cmp.Compare(a.Slot, b.Slot) })
	return records
}

// scheduleOverflowSync reports whether the overflow file has entries, and none of them is in the write buffer. It then includes them in the next sync of the segments.
func (s *Store) scheduleOverflowSync() bool {
	f := s.overflow
	if len(f.entries) == 0 || len(s.listBufferedDecisions(func(slot model.Slot) bool { return !f.hasSlot(slot) })) > 0 {
		return false
	}
	for _, stored := range f.slots {
		for slot := stored.first; slot <= stored.last; slot++ {
			s.scheduleSyncIfWritten(slot)
		}
	}
	return true
}

func (f *overflowFile) clearEntries() error {
	// A failed write can have zeroed any entry.
	f.syncedSize = 0
	err := f.writeInPlace(make([]byte, len(f.entries)), 0)
	if err == nil {
		f.entries, f.slots = nil, nil
	}
	return err
}

// rewindOverflow drops the decisions that the rewind sets aside.
func (d *dataDirectory) rewindOverflow(report *RewindReport) error {
	f, err := readOverflowFile(d.fs, d.path)
	report.Corruption = errors.Join(report.Corruption, f.corruption)
	records, _ := decodeOverflowEntries(f.entries)
	if !f.isAllocated && len(records) == 0 {
		return err
	}
	f.entries = nil
	for index := range records {
		if record := &records[index]; record.Slot < report.FirstSlot {
			f.appendEntry(record.Slot, record.Decision)
		}
	}
	return f.allocateFile()
}
