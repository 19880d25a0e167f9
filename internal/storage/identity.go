package storage

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// MaxClusterIDBytes is the longest Identity.ClusterID.
const MaxClusterIDBytes = 255

const (
	identityFileName  = "identity"
	identityMagic     = "GRIDPACT"
	identitySizeBytes = 512
	identityCopyCount = 2
	minSegmentSlots   = 256
	maxSegmentSlots   = 16384
)

// Identity names the owner of a data directory.
type Identity struct {
	// ClusterID is fixed for the life of the cluster. It must not depend on
	// keys, addresses or link parameters, which an operator can change.
	ClusterID    string
	ControllerID model.NodeID
	// Committee is that of the cluster file. Until a committed configuration is stored, it must be the one with which the votes and slots were written. The zero value is not checked.
	Committee Committee
	// IsFileOfLaterEpoch states that Committee stems from an epoch after the first. Slots without votes then do not bind the directory.
	IsFileOfLaterEpoch bool
	// RewindSlot names the cluster's last rewind, or is 0. Open refuses a directory with data that has had another.
	RewindSlot model.Slot
}

// directoryHeader is the contents of the identity file.
type directoryHeader struct {
	clusterID    string
	controllerID model.NodeID
	version      uint32
	segmentSlots uint32
	rewindSlot   model.Slot
	// retentionSlots is the last one in force, or 0 if that is unknown. prunedEnd is model.History.GetPrunedEnd.
	retentionSlots, prunedEnd model.Slot
	// deletedEnd is model.History.GetDeletedEnd.
	deletedEnd model.Slot
	// creationSlot is model.History.GetCreationSlot, or 0 for a directory from before format version 4.
	creationSlot model.Slot
	// isRewinding is set while Rewind has changed only some files.
	isRewinding bool
}

// encodeIdentityFile returns two copies of this block, and zero padding. Every format version
// keeps the magic, the version and the checksum at these offsets.
//
//	0 magic (8) | 8 version (4) | 12 slots per segment (4) | 16 controller ID (2)
//	18 cluster ID length (1) | 19 cluster ID, zero padding | 467 deleted end (8)
//	475 creation slot (8) | 483 retention slots (8) | 491 pruned end (8) | 499 is rewinding (1) | 500 rewind slot (8) | 508 checksum (4)
func encodeIdentityFile(header directoryHeader) []byte {
	block := make([]byte, identitySizeBytes)
	copy(block, identityMagic)
	byteOrder.PutUint32(block[8:], header.version)
	byteOrder.PutUint32(block[12:], header.segmentSlots)
	byteOrder.PutUint16(block[16:], uint16(header.controllerID))
	block[18] = byte(len(header.clusterID))
	copy(block[19:], header.clusterID)
	byteOrder.PutUint64(block[467:], uint64(header.deletedEnd))
	byteOrder.PutUint64(block[475:], uint64(header.creationSlot))
	byteOrder.PutUint64(block[483:], uint64(header.retentionSlots))
	byteOrder.PutUint64(block[491:], uint64(header.prunedEnd))
	block[499] = encodeBool(header.isRewinding)
	byteOrder.PutUint64(block[500:], uint64(header.rewindSlot))
	putChecksum(block, 0)
	return padForOverwrites(bytes.Repeat(block, identityCopyCount))
}

// decodeIdentityFile decodes the first intact copy.
func decodeIdentityFile(contents []byte) (directoryHeader, error) {
	for block := range slices.Chunk(contents, identitySizeBytes) {
		if len(block) < identitySizeBytes || !bytes.HasPrefix(block, []byte(identityMagic)) || !verifyChecksum(block, 0) {
			continue
		}
		header := directoryHeader{
			clusterID:      string(block[19 : 19+int(block[18])]),
			controllerID:   model.NodeID(byteOrder.Uint16(block[16:])),
			version:        byteOrder.Uint32(block[8:]),
			segmentSlots:   byteOrder.Uint32(block[12:]),
			creationSlot:   model.Slot(byteOrder.Uint64(block[475:])),
			retentionSlots: model.Slot(byteOrder.Uint64(block[483:])),
			prunedEnd:      model.Slot(byteOrder.Uint64(block[491:])),
			deletedEnd:     model.Slot(byteOrder.Uint64(block[467:])),
			isRewinding:    block[499] != 0,
			rewindSlot:     model.Slot(byteOrder.Uint64(block[500:])),
		}
		if header.version == 0 || header.version > FormatVersion {
			return header, fmt.Errorf("%w: version=%d, expected 1 to %d; run the gridpact release that wrote it", ErrUnsupportedFormat, header.version, FormatVersion)
		}
		if header.segmentSlots >= minSegmentSlots && header.segmentSlots <= maxSegmentSlots {
			return header, nil
		}
	}
	return directoryHeader{}, newUnreadableFileError(identityFileName)
}

// chooseSegmentSlots returns a power of two of about an eighth of the retention.
func chooseSegmentSlots(retentionSlots int64) uint32 {
	return 1 << (bits.Len64(uint64(min(max(retentionSlots/8, minSegmentSlots), maxSegmentSlots))) - 1)
}
