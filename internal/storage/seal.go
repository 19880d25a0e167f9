package storage

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// BufferSeal makes the next AppendVotes store seal in place of the previous one. It ignores a seal that is not present.
func (s *Store) BufferSeal(seal model.Seal) {
	if seal.IsPresent() {
		s.votes.votesMutex.Lock()
		defer s.votes.votesMutex.Unlock()
		s.votes.seal, s.votes.isSealBuffered = seal, true
	}
}

// appendSealEntry appends the entry of the seal to a snapshot, or to a batch if the seal is buffered.
//
//	0 term (4) | 4 promised (8) | 12 accepted (8) | 20 successor's epoch (4) | 24 its hash (8) | 32 its start slot (8)
func (l *voteLog) appendSealEntry(entries []voteEntry, isSnapshot bool) []voteEntry {
	l.votesMutex.Lock()
	defer l.votesMutex.Unlock()
	if !l.seal.IsPresent() || !isSnapshot && !l.isSealBuffered {
		return entries
	}
	l.isSealBuffered = false
	entry := voteEntry{kind: kindSeal}
	byteOrder.PutUint32(entry.payload[:], uint32(l.seal.Term))
	byteOrder.PutUint64(entry.payload[4:], uint64(l.seal.Promised))
	byteOrder.PutUint64(entry.payload[12:], uint64(l.seal.Accepted))
	byteOrder.PutUint32(entry.payload[20:], l.seal.Successor.Epoch)
	byteOrder.PutUint64(entry.payload[24:], uint64(l.seal.Successor.Hash))
	byteOrder.PutUint64(entry.payload[32:], uint64(l.seal.Successor.StartSlot))
	return append(entries, entry)
}

func decodeSeal(payload []byte) model.Seal {
	return model.Seal{
		Term: model.TermID(byteOrder.Uint32(payload)), Promised: model.Ballot(byteOrder.Uint64(payload[4:])), Accepted: model.Ballot(byteOrder.Uint64(payload[12:])),
		Successor: model.Successor{
			Epoch: byteOrder.Uint32(payload[20:]), Hash: model.ConfigurationHash(byteOrder.Uint64(payload[24:])), StartSlot: model.Slot(byteOrder.Uint64(payload[32:])),
		},
	}
}
