package storage

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const checkpointFileName = "checkpoint"

// GetCheckpoint implements model.History.
func (h *history) GetCheckpoint() model.Checkpoint {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.checkpoint
}

// encodeCheckpoint names the directory's last rewind, so that a repeated call of Rewind does not move the checkpoint twice.
//
//	0 rewind slot (8) | 8 the payloads of the entries of one vote
func encodeCheckpoint(rewindSlot model.Slot, checkpoint model.Checkpoint) []byte {
	payload := byteOrder.AppendUint64(nil, uint64(rewindSlot))
	for _, entry := range appendVoteEntries(nil, 0, []model.Vote{{Slot: checkpoint.Slot, Promised: checkpoint.Ballot, Accepted: checkpoint.Ballot, Value: checkpoint.Value}}) {
		payload = append(payload, entry.payload[:]...)
	}
	return payload
}

// readCheckpoint returns none for a corrupt file, and reports that. The next decision replaces it.
func (d *dataDirectory) readCheckpoint() model.Checkpoint {
	payload := d.readOptionalFile(checkpointFileName)
	if len(payload) < 8+payloadSizeBytes || model.Slot(byteOrder.Uint64(payload)) != d.header.rewindSlot {
		return model.Checkpoint{}
	}
	var entries []voteEntry
	for chunk := range slices.Chunk(payload[8:], payloadSizeBytes) {
		entries = append(entries, voteEntry{index: uint32(len(entries)), kind: kindOutput})
		copy(entries[len(entries)-1].payload[:], chunk)
	}
	entries[0].kind = kindVoteWithOutput
	vote, _ := decodeVote(entries)
	return model.Checkpoint{Slot: vote.Slot, Ballot: vote.Accepted, Value: vote.Value}
}

// saveCheckpoint requires syncMutex.
func (s *Store) saveCheckpoint() error {
	checkpoint := s.GetCheckpoint()
	if checkpoint.Slot == s.savedCheckpointSlot {
		return nil
	}
	if err := s.directory.writeCheckedFile(checkpointFileName, encodeCheckpoint(s.directory.header.rewindSlot, checkpoint)); err != nil {
		return fmt.Errorf("write checkpoint: %w", err)
	}
	s.savedCheckpointSlot = checkpoint.Slot
	// The first checkpoint comes with the first record. Without its creation slot, the directory would count as a new one after a kill.
	return s.savePrunedEnd(0)
}
