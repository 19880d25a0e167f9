package storage

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// entrySizeBytes divides the sector size, so a torn write never splits an entry.
	entrySizeBytes   = 64
	payloadSizeBytes = 47
	// outputHeaderSizeBytes precedes OutputState.Encoded in the output entries of a vote.
	outputHeaderSizeBytes = 7
	epochStateSizeBytes   = 23
	ballotSetSizeBytes    = 8
	// The flags of an output header.
	outputIsPresent, outputHasEpoch, voteHasEarlierBallots, voteWasIntact = 1, 2, 4, 8
	// impliedCountShift locates the two bits of model.VoteEvidence.ImpliedCount among them.
	impliedCountShift = 4
)

type entryKind uint8

const (
	kindHorizon entryKind = iota + 2
	kindVote
	// kindVoteWithOutput is followed by the kindOutput entries that hold its output state.
	kindVoteWithOutput
	kindOutput
	// kindAdoptedVote is a kindVoteWithOutput with model.Vote.IsAdopted.
	kindAdoptedVote
	kindSeal
	kindRecoveryState
	kindDecision
	kindSyncedSlots
	// kindRefusals stands for the equal votes without a value with which a recovery closes consecutive slots.
	kindRefusals
)

// voteEntry is one record of the vote log. Its checksum is valid without its neighbours.
type voteEntry struct {
	index      uint32
	generation uint32
	// The append that wrote this entry covers the indexes [batchStart, batchEnd).
	batchStart, batchEnd uint32
	kind                 entryKind
	payload              [payloadSizeBytes]byte
}

// encodeVoteEntry seeds the checksum with the entry's index in its file.
//
//	0 generation (4) | 4 batch start (4) | 8 batch end (4) | 12 payload (47) | 59 kind (1) | 60 checksum (4)
func encodeVoteEntry(block []byte, entry *voteEntry) {
	byteOrder.PutUint32(block, entry.generation)
	byteOrder.PutUint32(block[4:], entry.batchStart)
	byteOrder.PutUint32(block[8:], entry.batchEnd)
	copy(block[12:], entry.payload[:])
	block[59] = byte(entry.kind)
	putChecksum(block[:entrySizeBytes], entry.index)
}

func decodeVoteEntry(block []byte, index uint32) (voteEntry, bool) {
	if len(block) != entrySizeBytes || !verifyChecksum(block, index) {
		return voteEntry{}, false
	}
	entry := voteEntry{
		index: index, generation: byteOrder.Uint32(block), batchStart: byteOrder.Uint32(block[4:]), batchEnd: byteOrder.Uint32(block[8:]),
		kind: entryKind(block[59]), payload: [payloadSizeBytes]byte(block[12:]),
	}
	return entry, entry.kind >= kindHorizon && entry.kind <= kindRefusals && entry.batchStart <= index && index < entry.batchEnd
}

// appendVoteEntries appends the kinds and payloads of one batch. A batch without votes has one entry, for the horizon.
//
//	vote: 0 horizon (8) | 8 slot (8) | 16 promised (8) | 24 accepted (8) | 32 roster (8) | 40 proposal (7)
//	refusals: 0 horizon (8) | 8 first slot (8) | 16 promised (8) | 24 accepted (8) | 32 slot count (8) | 40 was intact (1)
//	output, split over entries: 0 length of encoded (2) | 2 flags (1) | 3 kilowatts (4) | 7 encoded | [earlier ballots (8)] | [epoch]
//	epoch: 0 change count (4) | 4 stage (1) | 5 origin (2) | 7 hash (8) | 15 since (8)
func appendVoteEntries(entries []voteEntry, horizon model.Slot, votes []model.Vote) []voteEntry {
	entry := voteEntry{kind: kindHorizon}
	byteOrder.PutUint64(entry.payload[:], uint64(horizon))
	if len(votes) == 0 {
		return append(entries, entry)
	}
	for index := 0; index < len(votes); index++ {
		vote, refusalCount := votes[index], countRefusals(votes[index:])
		byteOrder.PutUint64(entry.payload[8:], uint64(vote.Slot))
		byteOrder.PutUint64(entry.payload[16:], uint64(vote.Promised))
		byteOrder.PutUint64(entry.payload[24:], uint64(vote.Accepted))
		byteOrder.PutUint64(entry.payload[32:], uint64(vote.Value.Roster))
		encodeProposal(entry.payload[40:], vote.Value.Proposal)
		switch {
		case refusalCount > 1:
			byteOrder.PutUint64(entry.payload[32:], uint64(refusalCount))
			entry.payload[40] = encodeBool(vote.Evidence.WasIntact)
			entry.kind, index = kindRefusals, index+refusalCount-1
		case vote.IsAdopted:
			entry.kind = kindAdoptedVote
		case vote.Value.Output == model.OutputState{} && vote.Value.Epoch == model.EpochState{} && vote.Evidence == model.VoteEvidence{}:
			entry.kind = kindVote
		default:
			entry.kind = kindVoteWithOutput
		}
		if entries = append(entries, entry); entry.kind != kindVote {
			entries = appendOutputEntries(entries, &vote)
		}
	}
	return entries
}

// buildRefusal returns the vote at offset in a kindRefusals entry that begins with first.
func buildRefusal(first *model.Vote, offset int) model.Vote {
	return model.Vote{
		Slot: first.Slot + model.Slot(offset), Promised: first.Promised, Accepted: first.Accepted,
		Evidence: model.VoteEvidence{WasIntact: first.Evidence.WasIntact},
	}
}

// countRefusals returns how many of the first votes one kindRefusals entry can hold.
func countRefusals(votes []model.Vote) (count int) {
	for count < min(len(votes), MaxVotesPerAppend) && votes[count] == buildRefusal(&votes[0], count) {
		count++
	}
	return count
}

// decodeRefusals returns the votes of a kindRefusals entry.
func decodeRefusals(entry voteEntry) []model.Vote {
	first, _ := decodeVote([]voteEntry{entry})
	first.Evidence.WasIntact = entry.payload[40] != 0
	votes := make([]model.Vote, min(byteOrder.Uint64(entry.payload[32:]), MaxVotesPerAppend))
	for offset := range votes {
		votes[offset] = buildRefusal(&first, offset)
	}
	return votes
}

func appendOutputEntries(entries []voteEntry, vote *model.Vote) []voteEntry {
	output, epoch := vote.Value.Output, vote.Value.Epoch
	var buffer [outputHeaderSizeBytes + model.MaxOutputStateBytes + ballotSetSizeBytes + epochStateSizeBytes]byte
	byteOrder.PutUint16(buffer[:], uint16(len(output.Encoded)))
	buffer[2] = encodeBool(output.Present) | vote.Evidence.ImpliedCount<<impliedCountShift
	byteOrder.PutUint32(buffer[3:], output.Kilowatts)
	content := append(buffer[:outputHeaderSizeBytes], output.Encoded...)
	if vote.Evidence.WasIntact {
		content[2] |= voteWasIntact
	}
	if vote.Evidence.EarlierBallots != 0 {
		content[2] |= voteHasEarlierBallots
		content = byteOrder.AppendUint64(content, vote.Evidence.EarlierBallots)
	}
	if epoch != (model.EpochState{}) {
		content[2] |= outputHasEpoch
		content = byteOrder.AppendUint16(append(byteOrder.AppendUint32(content, epoch.ChangeCount), byte(epoch.Stage)), uint16(epoch.Origin))
		content = byteOrder.AppendUint64(byteOrder.AppendUint64(content, uint64(epoch.Hash)), uint64(epoch.Since))
	}
	for chunk := range slices.Chunk(content, payloadSizeBytes) {
		entry := voteEntry{kind: kindOutput}
		copy(entry.payload[:], chunk)
		entries = append(entries, entry)
	}
	return entries
}

// getHorizon returns 0 for an entry that has none.
func (e *voteEntry) getHorizon() model.Slot {
	if e.kind == kindOutput || e.kind >= kindSeal && e.kind != kindRefusals {
		return 0
	}
	return model.Slot(byteOrder.Uint64(e.payload[:]))
}

// decodeVote returns the vote that starts at entries[0], or false if none does or it lacks an output entry.
func decodeVote(entries []voteEntry) (vote model.Vote, isComplete bool) {
	payload := entries[0].payload[:]
	vote = model.Vote{
		Slot:     model.Slot(byteOrder.Uint64(payload[8:])),
		Promised: model.Ballot(byteOrder.Uint64(payload[16:])),
		Accepted: model.Ballot(byteOrder.Uint64(payload[24:])),
		Value:    model.Value{Roster: model.RosterID(byteOrder.Uint64(payload[32:])), Proposal: decodeProposal(payload[40:])},
	}
	if vote.IsAdopted = entries[0].kind == kindAdoptedVote; !vote.IsAdopted && entries[0].kind != kindVoteWithOutput {
		return vote, entries[0].kind == kindVote
	}
	var output []byte
	for offset := 1; offset < len(entries) && entries[offset].kind == kindOutput && entries[offset].index == entries[0].index+uint32(offset); offset++ {
		output = append(output, entries[offset].payload[:]...)
		if decodeOutput(output, &vote) {
			return vote, true
		}
	}
	return model.Vote{}, false
}

// decodeOutput sets the output state, the epoch state and the evidence of vote, or reports false if content is incomplete.
func decodeOutput(content []byte, vote *model.Vote) (isComplete bool) {
	length, hasEpoch := int(byteOrder.Uint16(content)), content[2]&outputHasEpoch != 0
	value, outputEnd := &vote.Value, outputHeaderSizeBytes+length
	end := outputEnd
	if content[2]&voteHasEarlierBallots != 0 {
		end += ballotSetSizeBytes
	}
	if length > model.MaxOutputStateBytes || end > len(content) || hasEpoch && end+epochStateSizeBytes > len(content) {
		return false
	}
	value.Output = model.OutputState{Present: content[2]&outputIsPresent != 0, Kilowatts: byteOrder.Uint32(content[3:]), Encoded: string(content[outputHeaderSizeBytes:outputEnd])}
	vote.Evidence.WasIntact, vote.Evidence.ImpliedCount = content[2]&voteWasIntact != 0, content[2]>>impliedCountShift&3
	if end > outputEnd {
		vote.Evidence.EarlierBallots = byteOrder.Uint64(content[outputEnd:])
	}
	if epoch := content[end:]; hasEpoch {
		value.Epoch = model.EpochState{
			ChangeCount: byteOrder.Uint32(epoch), Stage: model.EpochStage(epoch[4]), Origin: model.NodeID(byteOrder.Uint16(epoch[5:])),
			Hash: model.ConfigurationHash(byteOrder.Uint64(epoch[7:])), Since: model.Slot(byteOrder.Uint64(epoch[15:])),
		}
	}
	return true
}
