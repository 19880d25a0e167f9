package storage

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// FormatVersion covers every file of a data directory. Package migration converts each earlier one.
	FormatVersion = 8
	// layoutVersion is stored in history cells and checked files. It is the format version in which their layouts last changed.
	layoutVersion = 2
)

const checksumSizeBytes = 4

var (
	byteOrder     = binary.LittleEndian
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	zeroBytes     [64]byte
)

// putChecksum stores the CRC-32C of block in its last 4 bytes. The seed binds
// the block to its location, so that a misdirected write is detected.
func putChecksum(block []byte, seed uint32) {
	end := len(block) - checksumSizeBytes
	byteOrder.PutUint32(block[end:], crc32.Update(seed, checksumTable, block[:end]))
}

func verifyChecksum(block []byte, seed uint32) bool {
	end := len(block) - checksumSizeBytes
	return byteOrder.Uint32(block[end:]) == crc32.Update(seed, checksumTable, block[:end])
}

// isUnwritten reports whether a block of at most 64 bytes is all zeros.
func isUnwritten(block []byte) bool { return bytes.Equal(block, zeroBytes[:len(block)]) }

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}

// encodeProposal writes 7 bytes: kilowatts (4), proposer (2), present (1).
func encodeProposal(block []byte, proposal model.Proposal) {
	byteOrder.PutUint32(block, proposal.Kilowatts)
	byteOrder.PutUint16(block[4:], uint16(proposal.Proposer))
	block[6] = encodeBool(proposal.Present)
}

func decodeProposal(block []byte) model.Proposal {
	return model.Proposal{
		Kilowatts: byteOrder.Uint32(block),
		Proposer:  model.NodeID(byteOrder.Uint16(block[4:])),
		Present:   block[6] != 0,
	}
}
