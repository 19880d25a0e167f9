package storage

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// outputEntrySizeBytes divides the sector size.
const outputEntrySizeBytes = 32

// outputEntry is one record of the output journal. It holds the whole state, so it is readable without its neighbours.
type outputEntry struct {
	// at is a Unix time.
	at time.Duration
	// state is 0 for an entry that is torn or corrupt.
	state model.RunState
	// isStart marks the first entry of a process, or the first after a step of its clock.
	isStart  bool
	isShadow bool
	// isChanging is set if equipment may see another output before a later entry is synced.
	isChanging bool
	// isSuperseded is set if a restart would show equipment another output: the output's epoch is not stored, or a later entry could not be written.
	isSuperseded bool
	output       model.Actuation
}

// encodeOutputEntry seeds the checksum with the entry's index in its file.
//
//	0 time (8) | 8 changed at (8) | 16 slot (6) | 22 superseded << 4, outdated << 3, changing << 2, state (1)
//	23 known depth << 4, shadow << 3, start << 2, armed << 1, valid (1) | 24 kilowatts (4) | 28 checksum (4)
func encodeOutputEntry(block []byte, index int, entry *outputEntry) {
	output := &entry.output
	byteOrder.PutUint64(block, uint64(entry.at))
	byteOrder.PutUint64(block[8:], uint64(output.ChangedAt))
	byteOrder.PutUint64(block[16:], uint64(output.Slot))
	block[22] = encodeBool(entry.isSuperseded)<<4 | encodeBool(output.IsOutdated)<<3 | encodeBool(entry.isChanging)<<2 | byte(entry.state)
	block[23] = output.KnownDepth<<4 | encodeBool(entry.isShadow)<<3 | encodeBool(entry.isStart)<<2 | encodeBool(output.Armed)<<1 | encodeBool(output.Valid)
	byteOrder.PutUint32(block[24:], output.Kilowatts)
	putChecksum(block[:outputEntrySizeBytes], uint32(index))
}

// decodeOutputEntry returns the zero entry if block is not intact.
func decodeOutputEntry(block []byte, index int) outputEntry {
	if len(block) != outputEntrySizeBytes || !verifyChecksum(block, uint32(index)) || block[22]&3 == 0 || block[22]>>5 != 0 {
		return outputEntry{}
	}
	return outputEntry{
		at: time.Duration(byteOrder.Uint64(block)), state: model.RunState(block[22] & 3), isChanging: block[22]&4 != 0, isStart: block[23]&4 != 0, isShadow: block[23]&8 != 0,
		isSuperseded: block[22]&16 != 0,
		output: model.Actuation{
			ChangedAt: time.Duration(byteOrder.Uint64(block[8:])), Slot: model.Slot(byteOrder.Uint64(block[16:]) & (1<<48 - 1)),
			KnownDepth: block[23] >> 4, Armed: block[23]&2 != 0, Valid: block[23]&1 != 0, IsOutdated: block[22]&8 != 0, Kilowatts: byteOrder.Uint32(block[24:]),
		},
	}
}
