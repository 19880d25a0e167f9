package storage

import (
	"maps"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The history is synced rarely, and after a power cut of all controllers, votes alone restore a decision only if nearly all acceptors
// return. So the vote log is also a write-ahead log: the decision of a slot that has a vote joins the next append, and is released with that vote.

const (
	followingSlotsOffset = 8 + decisionSizeBytes
	followingSlotCount   = 8 * (payloadSizeBytes - followingSlotsOffset)
)

// bufferDecisions makes the next append store the new decisions among records.
func (l *voteLog) bufferDecisions(records []model.SlotRecord) {
	l.votesMutex.Lock()
	defer l.votesMutex.Unlock()
	for index := range records {
		record := &records[index]
		_, hasVote := l.votes[record.Slot]
		if logged, isLogged := l.decisions[record.Slot]; hasVote && record.Slot != l.retainedSlot && (!isLogged || record.HasOutput && !logged.HasOutput) {
			l.decisions[record.Slot], l.bufferedDecisionSlots = record.Decision, append(l.bufferedDecisionSlots, record.Slot)
		}
	}
}

// maxUnreleasedVotes exceeds the votes between two syncs of the history. maxUnreleasedStateBytes is a third of a file.
const maxUnreleasedVotes, maxUnreleasedStateBytes = 256, minVoteFileEntries / 3 * payloadSizeBytes

// replaceVotesByDecisions keeps a snapshot within the preallocated space while the history cannot be written.
func (l *voteLog) replaceVotesByDecisions() {
	l.votesMutex.Lock()
	defer l.votesMutex.Unlock()
	stateBytes := 0
	for _, vote := range l.votes {
		stateBytes += len(vote.Value.Output.Encoded)
	}
	if len(l.votes) > maxUnreleasedVotes || stateBytes > maxUnreleasedStateBytes {
		l.dropVotes(slices.Collect(maps.Keys(l.decisions)), 0)
	}
}

// appendDecisionEntries appends the buffered decisions to a batch. To a snapshot it appends all of them, and the slots that the history has synced.
//
//	decision: 0 slot (8) | 8 the decision of a history cell (16) | 24 one bit for each following slot that has it too (23)
//	synced slots: 0 first (8) | 8 last (8)
func (l *voteLog) appendDecisionEntries(entries []voteEntry, isSnapshot bool) []voteEntry {
	l.votesMutex.Lock()
	defer l.votesMutex.Unlock()
	slots := l.bufferedDecisionSlots
	if l.bufferedDecisionSlots = slots[:0]; isSnapshot {
		slots = slices.Sorted(maps.Keys(l.decisions))
		for _, synced := range l.syncedSlots {
			entry := voteEntry{kind: kindSyncedSlots}
			byteOrder.PutUint64(entry.payload[:], uint64(synced.first))
			byteOrder.PutUint64(entry.payload[8:], uint64(synced.last))
			entries = append(entries, entry)
		}
	}
	// The key is a decision, and the value the index of its newest entry.
	indexes := map[model.Decision]int{}
	for _, slot := range slots {
		decision, isNeeded := l.decisions[slot]
		if index, found := indexes[decision]; isNeeded && (!found || !entries[index].addDecidedSlot(slot)) {
			indexes[decision] = len(entries)
			entry := voteEntry{kind: kindDecision}
			byteOrder.PutUint64(entry.payload[:], uint64(slot))
			encodeDecision(entry.payload[8:], slot, decision)
			entries = append(entries, entry)
		}
	}
	return entries
}

// addDecidedSlot sets the bit of slot in a decision's entry, or reports false if it has none.
func (e *voteEntry) addDecidedSlot(slot model.Slot) bool {
	bit := slot - model.Slot(byteOrder.Uint64(e.payload[:])) - 1
	if bit < 0 || bit >= followingSlotCount {
		return false
	}
	e.payload[followingSlotsOffset+bit/8] |= 1 << (bit % 8)
	return true
}

func (l *voteLog) replayDecisionEntry(entry *voteEntry) {
	slot := model.Slot(byteOrder.Uint64(entry.payload[:]))
	if entry.kind == kindSyncedSlots {
		l.syncedSlots.addRange(slot, model.Slot(byteOrder.Uint64(entry.payload[8:])))
	} else if decision, isValid := decodeDecision(entry.payload[8:], slot); isValid {
		l.decisions[slot] = decision
		for bit := range model.Slot(followingSlotCount) {
			if entry.payload[followingSlotsOffset+bit/8]>>(bit%8)&1 != 0 {
				l.decisions[slot+1+bit] = decision
			}
		}
	}
}

// HasUnsyncedDecision reports whether slot has a decision that only the next SyncHistory makes durable.
func (s *Store) HasUnsyncedDecision(slot model.Slot) bool {
	isWritten := s.FindNewestWritten(slot, slot) != 0
	s.votes.votesMutex.Lock()
	defer s.votes.votesMutex.Unlock()
	_, isSynced := s.votes.syncedSlots.findNewest(slot, slot)
	return isWritten && !isSynced
}

// restoreDecisions puts the decisions of the vote log and of the overflow file that the history has lost into its write buffer.
func (s *Store) restoreDecisions() error {
	s.votes.votesMutex.Lock()
	decisions := maps.Clone(s.votes.decisions)
	s.votes.votesMutex.Unlock()
	s.syncMutex.Lock()
	overflowed, _ := decodeOverflowEntries(s.overflow.entries)
	s.syncMutex.Unlock()
	return s.bufferMissingDecisions(decisions, overflowed)
}

// bufferMissingDecisions adds overflowed to decisions, and buffers each one that is neither stored nor pruned.
func (h *history) bufferMissingDecisions(decisions map[model.Slot]model.Decision, overflowed []model.SlotRecord) error {
	for index := range overflowed {
		decisions[overflowed[index].Slot] = overflowed[index].Decision
	}
	var records []model.SlotRecord
	for _, slot := range slices.Sorted(maps.Keys(decisions)) {
		if _, isStored := h.GetDecision(slot); !isStored && slot >= h.GetPrunedEnd() {
			records = append(records, model.SlotRecord{Slot: slot, Decision: decisions[slot]})
		}
	}
	return h.bufferRecords(records)
}
