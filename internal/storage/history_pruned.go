package storage

import (
	"errors"
	"path/filepath"
	"syscall"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A pruned slot reads like one that was never decided. The identity file therefore
// records where the pruned slots end, so that a higher retention does not make them look open.

// GetPrunedEnd implements model.History.
func (h *history) GetPrunedEnd() model.Slot { return model.Slot(h.prunedEnd.Load()) }

// GetDeletedEnd implements model.History.
func (h *history) GetDeletedEnd() model.Slot { return model.Slot(h.deletedEnd.Load()) }

// RaisePrunedEnd raises the result of GetPrunedEnd to at least end. It does no I/O; the next SyncHistory makes it durable.
func (h *history) RaisePrunedEnd(end model.Slot) {
	for current := h.prunedEnd.Load(); int64(end) > current; current = h.prunedEnd.Load() {
		h.prunedEnd.CompareAndSwap(current, int64(end))
	}
}

// savePrunedEnd durably raises the results of GetPrunedEnd and GetDeletedEnd to at least end, and stores the retention and the creation slot with it. It requires syncMutex.
func (s *Store) savePrunedEnd(end model.Slot) error {
	s.RaisePrunedEnd(end)
	header := &s.directory.header
	stored := *header
	header.deletedEnd = max(header.deletedEnd, end)
	if header.retentionSlots, header.prunedEnd, header.creationSlot = s.getRetention(), s.GetPrunedEnd(), s.GetCreationSlot(); *header == stored {
		return nil
	}
	err := s.directory.writeHeader()
	if errors.Is(err, syscall.ENOSPC) {
		err = s.directory.overwriteHeader()
	}
	if err != nil {
		*header = stored
	}
	s.deletedEnd.Store(int64(header.deletedEnd))
	return err
}

// overwriteHeader needs no free space, so a full disk can delete its expired segments.
func (d *dataDirectory) overwriteHeader() error {
	return overwriteCopies(d.fs, filepath.Join(d.path, identityFileName), encodeIdentityFile(d.header), identitySizeBytes)
}

func (h *history) getRetention() model.Slot {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.retentionSlots
}

// SetRetention changes the retention; the next SyncHistory makes that durable.
func (h *history) SetRetention(retentionSlots model.Slot) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.retentionSlots = retentionSlots
}

// MarkExpired counts the slots before end as pruned, as far as they precede the oldest stored one.
func (h *history) MarkExpired(end model.Slot) {
	oldest, _ := h.GetOldestSlot()
	h.RaisePrunedEnd(min(oldest, end))
}
