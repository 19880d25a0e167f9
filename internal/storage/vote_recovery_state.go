package storage

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// BufferRecoveryState makes the next AppendVotes store state in place of the previous one.
func (s *Store) BufferRecoveryState(state model.RecoveryState) {
	s.votes.votesMutex.Lock()
	defer s.votes.votesMutex.Unlock()
	if state != s.votes.recoveryState {
		s.votes.recoveryState, s.votes.isRecoveryStateBuffered = state, true
	}
}

// appendRecoveryStateEntry appends the entry of the state to a snapshot, or to a batch if the state is buffered.
//
//	0 promised ballot (8) | 8 last promised slot (8) | 16 lost through (8)
func (l *voteLog) appendRecoveryStateEntry(entries []voteEntry, isSnapshot bool) []voteEntry {
	l.votesMutex.Lock()
	defer l.votesMutex.Unlock()
	if !l.isRecoveryStateBuffered && (!isSnapshot || l.recoveryState == model.RecoveryState{}) {
		return entries
	}
	l.isRecoveryStateBuffered = false
	entry := voteEntry{kind: kindRecoveryState}
	byteOrder.PutUint64(entry.payload[:], uint64(l.recoveryState.Promise.Ballot))
	byteOrder.PutUint64(entry.payload[8:], uint64(l.recoveryState.Promise.Through))
	byteOrder.PutUint64(entry.payload[16:], uint64(l.recoveryState.LostThrough))
	return append(entries, entry)
}

func decodeRecoveryState(payload []byte) model.RecoveryState {
	return model.RecoveryState{
		Promise:     model.RecoveryPromise{Ballot: model.Ballot(byteOrder.Uint64(payload)), Through: model.Slot(byteOrder.Uint64(payload[8:]))},
		LostThrough: model.Slot(byteOrder.Uint64(payload[16:])),
	}
}
