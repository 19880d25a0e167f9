package storage

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Each target can repair the checksums of its input, or mutations would never reach the code behind them.

func FuzzVoteRecovery(f *testing.F) {
	log := voteLog{generation: 2}
	f.Add(bytes.Clone(log.encodeBatch(appendVoteEntries(nil, 9, []model.Vote{{Slot: 5}, {Slot: 6, Value: model.Value{Output: model.OutputState{Encoded: strings.Repeat("x", 50)}}}}), 0)), []byte{}, true)
	f.Fuzz(func(t *testing.T, first, second []byte, repairChecksums bool) {
		contents := [2][]byte{bytes.Clone(first), bytes.Clone(second)}
		var storedSlots []model.Slot
		for _, file := range contents {
			for index := range uint32(len(file) / entrySizeBytes) {
				block := file[index*entrySizeBytes:][:entrySizeBytes]
				if repairChecksums {
					putChecksum(block, index)
				}
				if entry, valid := decodeVoteEntry(block, index); valid && (entry.kind == kindVote || entry.kind == kindVoteWithOutput) {
					storedSlots = append(storedSlots, model.Slot(byteOrder.Uint64(entry.payload[8:])))
				}
			}
		}
		votes := (&voteLog{votes: map[model.Slot]model.Vote{}}).replayFiles(contents).Votes
		for index, vote := range votes {
			if !slices.Contains(storedSlots, vote.Slot) || index > 0 && votes[index-1].Slot >= vote.Slot {
				t.Fatalf("votes=%+v, expected an ascending subset of the slots %v", votes, storedSlots)
			}
			entries := appendVoteEntries(nil, 0, []model.Vote{vote})
			new(voteLog).encodeBatch(entries, 0)
			if decoded, _ := decodeVote(entries); decoded != vote {
				t.Fatalf("vote=%+v, expected %+v", decoded, vote)
			}
		}
	})
}

func FuzzHistoryCell(f *testing.F) {
	f.Add([]byte{8: layoutVersion, 52: 0x27, 63: 0}, int64(7), false)
	f.Add([]byte{6: 1, 8: 1, 63: 0}, int64(7), true)
	f.Fuzz(func(t *testing.T, input []byte, slot int64, isLegacy bool) {
		cell, encoded := make([]byte, cellSizeBytes), make([]byte, cellSizeBytes)
		copy(cell, input)
		putChecksum(cell[:decisionSizeBytes], uint32(slot))
		if putChecksum(cell[decisionSizeBytes:], ^uint32(slot)); isLegacy {
			putChecksum(cell[decisionSizeBytes:], uint32(slot))
		}
		stored := decodeCell(cell, model.Slot(slot))
		stored.hasDecision, stored.hasDetails, stored.list.isLegacy, stored.KnownDepth = true, true, false, stored.KnownDepth%16
		encodeDecision(encoded, stored.Slot, stored.Decision)
		encodeDetails(encoded, &stored.SlotRecord, stored.list)
		if decoded := decodeCell(encoded, stored.Slot); !reflect.DeepEqual(decoded, stored) {
			t.Fatalf("cell=%+v, expected %+v", decoded, stored)
		}
	})
}

func FuzzSlotLists(f *testing.F) {
	f.Add(encodeSlotLists(slotLists{[]model.NodeID{0, 1, 300, 9999}, []model.NodeID{7}, []model.NodeID{1, 9999}, "", false}))
	f.Add(encodeSlotLists(slotLists{levels: model.GroupLevels("").ReplaceLevel(250, 40_000), hasLevels: true}))
	f.Fuzz(func(t *testing.T, input []byte) {
		lists, _ := decodeSlotLists(input, false)
		if decoded, valid := decodeSlotLists(encodeSlotLists(lists), false); !valid || !reflect.DeepEqual(decoded, lists) {
			t.Fatalf("lists=%v, expected %v", decoded, lists)
		}
	})
}

func FuzzOutputEntry(f *testing.F) {
	f.Add([]byte{22: 1, 23: 0x27})
	f.Fuzz(func(t *testing.T, input []byte) {
		block := make([]byte, outputEntrySizeBytes)
		copy(block, input)
		putChecksum(block, 3)
		entry := decodeOutputEntry(block, 3)
		encodeOutputEntry(block, 3, &entry)
		if decoded := decodeOutputEntry(block, 3); decoded != entry {
			t.Fatalf("entry=%+v, expected %+v", decoded, entry)
		}
	})
}

func FuzzCommitteeFile(f *testing.F) {
	f.Add(encodeCommittee(Committee{Members: []model.NodeID{0, 4, 9}, MaxFaults: 1, ClusterSize: 10}))
	f.Fuzz(func(t *testing.T, input []byte) {
		decodeCheckedFile(committeeFileName, input)
		if payload, isIntact := decodeCheckedFile(committeeFileName, encodeCheckedFile(committeeFileName, input)); !isIntact || !bytes.Equal(payload, input) {
			t.Fatalf("payload=%x, expected %x", payload, input)
		}
		if committee, err := decodeCommittee(input); err == nil {
			if decoded, err := decodeCommittee(encodeCommittee(committee)); err != nil || !reflect.DeepEqual(decoded, committee) {
				t.Fatalf("committee=%+v err=%v, expected %+v", decoded, err, committee)
			}
		}
	})
}

func FuzzIdentityFile(f *testing.F) {
	f.Add(encodeIdentityFile(directoryHeader{clusterID: "grid", version: FormatVersion, segmentSlots: minSegmentSlots}), true)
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

func FuzzDecodeCheckpoint(f *testing.F) {
	var encoder checkpointEncoder
	f.Add(new(checkpointEncoder).encodeBlock(1, 2, model.Checkpoint{Slot: 3, Value: model.Value{Output: model.OutputState{Encoded: "state"}}})[8:200])
	f.Fuzz(func(t *testing.T, payload []byte) {
		rewindSlot, checkpoint := decodeCheckpoint(payload)
		if _, actual := decodeCheckpoint(encoder.encodeBlock(0, rewindSlot, checkpoint)[8:]); actual != checkpoint {
			t.Errorf("checkpoint=%+v, expected %+v", actual, checkpoint)
		}
	})
}
