package storage

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// entrySizeBytes divides the sector size, so a torn write never splits an entry.
const entrySizeBytes = 64

// voteEntry is one record of the vote log. It is readable without its neighbours.
type voteEntry struct {
	generation uint32
	// The append that wrote this entry covers the indexes [batchStart, batchEnd).
	batchStart, batchEnd uint32
	horizon              model.Slot
	hasVote              bool
	vote                 model.Vote
}

// encodeVoteEntry seeds the checksum with the entry's index in its file.
//
//	0 generation (4) | 4 batch start (4) | 8 batch end (4) | 12 horizon (8)
//	20 slot (8) | 28 promised (8) | 36 accepted (8) | 44 roster (8) | 52 proposal (7)
//	59 version << 1, plus 1 if there is a vote (1) | 60 checksum (4)
func encodeVoteEntry(block []byte, index uint32, entry voteEntry) {
	byteOrder.PutUint32(block, entry.generation)
	byteOrder.PutUint32(block[4:], entry.batchStart)
	byteOrder.PutUint32(block[8:], entry.batchEnd)
	byteOrder.PutUint64(block[12:], uint64(entry.horizon))
	byteOrder.PutUint64(block[20:], uint64(entry.vote.Slot))
	byteOrder.PutUint64(block[28:], uint64(entry.vote.Promised))
	byteOrder.PutUint64(block[36:], uint64(entry.vote.Accepted))
	byteOrder.PutUint64(block[44:], uint64(entry.vote.Value.Roster))
	encodeProposal(block[52:], entry.vote.Value.Proposal)
	block[59] = formatVersion<<1 | encodeBool(entry.hasVote)
	putChecksum(block[:entrySizeBytes], index)
}

func decodeVoteEntry(block []byte, index uint32) (voteEntry, bool) {
	if len(block) != entrySizeBytes || block[59]>>1 != formatVersion || !verifyChecksum(block, index) {
		return voteEntry{}, false
	}
	entry := voteEntry{
		generation: byteOrder.Uint32(block),
		batchStart: byteOrder.Uint32(block[4:]),
		batchEnd:   byteOrder.Uint32(block[8:]),
		horizon:    model.Slot(byteOrder.Uint64(block[12:])),
		hasVote:    block[59]&1 != 0,
		vote: model.Vote{
			Slot:     model.Slot(byteOrder.Uint64(block[20:])),
			Promised: model.Ballot(byteOrder.Uint64(block[28:])),
			Accepted: model.Ballot(byteOrder.Uint64(block[36:])),
			Value:    model.Value{Roster: model.RosterID(byteOrder.Uint64(block[44:])), Proposal: decodeProposal(block[52:])},
		},
	}
	return entry, entry.batchStart <= index && index < entry.batchEnd
}
