package storage

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Each target can repair the checksums of its input, or mutations would never reach the code behind them.

func FuzzVoteRecovery(f *testing.F) {
	log := voteLog{generation: 2, horizon: 9}
	f.Add(bytes.Clone(log.encodeBatch([]model.Vote{{Slot: 5}, {Slot: 6, Promised: 1}}, 0)), []byte{}, true)
	f.Fuzz(func(t *testing.T, first, second []byte, repairChecksums bool) {
		contents := [2][]byte{bytes.Clone(first), bytes.Clone(second)}
		var stored []model.Vote
		for _, file := range contents {
			for index := range uint32(len(file) / entrySizeBytes) {
				block := file[index*entrySizeBytes:][:entrySizeBytes]
				if repairChecksums {
					putChecksum(block, index)
				}
				if entry, valid := decodeVoteEntry(block, index); valid && entry.hasVote {
					stored = append(stored, entry.vote)
				}
			}
		}
		votes := (&voteLog{votes: map[model.Slot]model.Vote{}}).replayFiles(contents).Votes
		for index, vote := range votes {
			if !slices.Contains(stored, vote) || index > 0 && votes[index-1].Slot >= vote.Slot {
				t.Fatalf("votes=%+v, expected an ascending subset of %+v", votes, stored)
			}
		}
	})
}

func FuzzHistoryCell(f *testing.F) {
	f.Add([]byte{8: formatVersion, 63: 0}, int64(7))
	f.Fuzz(func(t *testing.T, input []byte, slot int64) {
		cell, encoded := make([]byte, cellSizeBytes), make([]byte, cellSizeBytes)
		copy(cell, input)
		putChecksum(cell[:decisionSizeBytes], uint32(slot))
		putChecksum(cell[decisionSizeBytes:], uint32(slot))
		record, decoded := model.SlotRecord{Slot: model.Slot(slot)}, model.SlotRecord{Slot: model.Slot(slot)}
		record.Decision, _ = decodeDecision(cell, record.Slot)
		list, _ := decodeDetails(cell, &record)
		encodeDecision(encoded, record.Slot, record.Decision)
		encodeDetails(encoded, &record, list)
		decoded.Decision, _ = decodeDecision(encoded, record.Slot)
		if decodedList, valid := decodeDetails(encoded, &decoded); !valid || decodedList != list || !reflect.DeepEqual(decoded, record) {
			t.Fatalf("record=%+v list=%+v, expected %+v and %+v", decoded, decodedList, record, list)
		}
	})
}

func FuzzExcludedList(f *testing.F) {
	f.Add(encodeList([]model.NodeID{0, 1, 300, 9999}))
	f.Fuzz(func(t *testing.T, input []byte) {
		ids, _ := decodeList(input)
		if decoded, valid := decodeList(encodeList(ids)); !valid || !slices.Equal(decoded, ids) {
			t.Fatalf("ids=%v, expected %v", decoded, ids)
		}
	})
}

func FuzzIdentityFile(f *testing.F) {
	f.Add(encodeIdentityFile(directoryHeader{Identity: Identity{ClusterID: "grid"}, version: formatVersion, segmentSlots: minSegmentSlots}), true)
	f.Fuzz(func(t *testing.T, input []byte, repairChecksum bool) {
		contents := bytes.Clone(input)
		if repairChecksum && len(contents) >= identitySizeBytes {
			putChecksum(contents[:identitySizeBytes], 0)
		}
		header, err := decodeIdentityFile(contents)
		if err != nil {
			return
		}
		if decoded, err := decodeIdentityFile(encodeIdentityFile(header)); err != nil || decoded != header {
			t.Fatalf("header=%+v err=%v, expected %+v", decoded, err, header)
		}
	})
}
