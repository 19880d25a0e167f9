package storage

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// A pruned slot reads like one that was never decided. The identity file therefore
// records where the pruned slots end, so that a higher retention does not make them look open.

// GetPrunedEnd implements model.History.
func (h *history) GetPrunedEnd() model.Slot { return model.Slot(h.prunedEnd.Load()) }

// RaisePrunedEnd raises the result of GetPrunedEnd to at least end. It does no I/O; the next SyncHistory makes it durable.
func (h *history) RaisePrunedEnd(end model.Slot) {
	for current := h.prunedEnd.Load(); int64(end) > current; current = h.prunedEnd.Load() {
		h.prunedEnd.CompareAndSwap(current, int64(end))
	}
}

// savePrunedEnd durably raises the result of GetPrunedEnd to at least end. It requires syncMutex.
func (s *Store) savePrunedEnd(end model.Slot) error {
	s.RaisePrunedEnd(end)
	header := &s.directory.header
	stored := header.prunedEnd
	if header.prunedEnd = s.GetPrunedEnd(); header.prunedEnd == stored {
		return nil
	}
	err := s.directory.writeHeader()
	if err != nil {
		header.prunedEnd = stored
	}
	return err
}

// scheduleRetentionChange stores a changed retention. If it has risen, the slots before the oldest stored one that were
// past the previous retention count as pruned: earlier formats did not record their deletions, and a replaced disk never fetched them.
func (s *Store) scheduleRetentionChange() {
	header := &s.directory.header
	if header.retentionSlots == s.retentionSlots {
		return
	}
	if oldest, found := s.GetOldestSlot(); found && s.retentionSlots > header.retentionSlots {
		s.RaisePrunedEnd(min(oldest, s.endSlot-max(header.retentionSlots, model.MinRetentionSlots)))
	}
	header.retentionSlots, header.prunedEnd = s.retentionSlots, s.GetPrunedEnd()
	s.directory.scheduleWrite(identityFileName, encodeIdentityFile(*header))
}
