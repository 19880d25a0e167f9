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

// savePrunedEnd durably raises the result of GetPrunedEnd to at least end, and stores the retention and the creation slot with it. It requires syncMutex.
func (s *Store) savePrunedEnd(end model.Slot) error {
	s.RaisePrunedEnd(end)
	header := &s.directory.header
	stored := *header
	if header.retentionSlots, header.prunedEnd, header.creationSlot = s.getRetention(), s.GetPrunedEnd(), s.GetCreationSlot(); *header == stored {
		return nil
	}
	err := s.directory.writeHeader()
	if err != nil {
		*header = stored
	}
	return err
}

func (h *history) getRetention() model.Slot {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.retentionSlots
}

// SetRetention changes the retention; the next SyncHistory makes that durable. If it rises, the slots before the oldest stored one that were
// past the previous retention count as pruned: earlier formats did not record their deletions, and a replaced disk never fetched them.
func (h *history) SetRetention(retentionSlots model.Slot) {
	var oldest model.Slot
	var hasRisen bool
	if retentionSlots > h.getRetention() {
		oldest, hasRisen = h.GetOldestSlot()
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if hasRisen {
		h.RaisePrunedEnd(min(oldest, h.endSlot-max(h.retentionSlots, model.MinRetentionSlots)))
	}
	h.retentionSlots = retentionSlots
}

// scheduleRetentionChange is SetRetention during Open.
func (s *Store) scheduleRetentionChange(retentionSlots model.Slot) {
	if header := &s.directory.header; header.retentionSlots != retentionSlots {
		s.SetRetention(retentionSlots)
		header.retentionSlots, header.prunedEnd = retentionSlots, s.GetPrunedEnd()
		s.directory.scheduleWrite(identityFileName, encodeIdentityFile(*header))
	}
}
