package storage

import (
	"bytes"
	"fmt"
	"math/bits"
	"path/filepath"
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
}

// directoryHeader is the contents of the identity file.
type directoryHeader struct {
	Identity
	version      uint32
	segmentSlots uint32
}

// encodeIdentityFile returns two copies of this block. Every format version
// keeps the magic, the version and the checksum at these offsets.
//
//	0 magic (8) | 8 version (4) | 12 slots per segment (4) | 16 controller ID (2)
//	18 cluster ID length (1) | 19 cluster ID, zero padding | 508 checksum (4)
func encodeIdentityFile(header directoryHeader) []byte {
	block := make([]byte, identitySizeBytes)
	copy(block, identityMagic)
	byteOrder.PutUint32(block[8:], header.version)
	byteOrder.PutUint32(block[12:], header.segmentSlots)
	byteOrder.PutUint16(block[16:], uint16(header.ControllerID))
	block[18] = byte(len(header.ClusterID))
	copy(block[19:], header.ClusterID)
	putChecksum(block, 0)
	return bytes.Repeat(block, identityCopyCount)
}

// decodeIdentityFile decodes the first intact copy.
func decodeIdentityFile(contents []byte) (directoryHeader, error) {
	for block := range slices.Chunk(contents, identitySizeBytes) {
		if len(block) < identitySizeBytes || !bytes.HasPrefix(block, []byte(identityMagic)) || !verifyChecksum(block, 0) {
			continue
		}
		header := directoryHeader{
			Identity:     Identity{ClusterID: string(block[19 : 19+int(block[18])]), ControllerID: model.NodeID(byteOrder.Uint16(block[16:]))},
			version:      byteOrder.Uint32(block[8:]),
			segmentSlots: byteOrder.Uint32(block[12:]),
		}
		if header.version != formatVersion {
			return header, fmt.Errorf("%w: version=%d, expected %d; run the gridpact release that wrote it", ErrUnsupportedFormat, header.version, formatVersion)
		}
		if header.segmentSlots >= minSegmentSlots && header.segmentSlots <= maxSegmentSlots {
			return header, nil
		}
	}
	return directoryHeader{}, fmt.Errorf("%w: file %q has no intact copy; move the directory away to start with an empty disk", ErrUnknownOwner, identityFileName)
}

// loadIdentityFile verifies the owner of the directory whose entries are
// names, or claims it if it has no data. needsRepair reports a corrupt copy.
func loadIdentityFile(fs FS, directory string, names []string, expected Identity, retentionSlots int64) (header directoryHeader, needsRepair bool, err error) {
	if !slices.Contains(names, identityFileName) {
		if index := slices.IndexFunc(names, isDataFile); index >= 0 {
			return header, false, fmt.Errorf("%w: file %q exists but %q does not; move the directory away to start with an empty disk", ErrUnknownOwner, names[index], identityFileName)
		}
		header = directoryHeader{Identity: expected, version: formatVersion, segmentSlots: chooseSegmentSlots(retentionSlots)}
		return header, false, writeIdentityFile(fs, directory, header)
	}
	contents, err := readFile(fs, filepath.Join(directory, identityFileName))
	if err != nil {
		return header, false, err
	}
	if header, err = decodeIdentityFile(contents); err != nil {
		return header, false, err
	}
	if header.Identity != expected {
		return header, false, fmt.Errorf("%w: controller %d of cluster %q, expected controller %d of cluster %q",
			ErrWrongOwner, header.ControllerID, header.ClusterID, expected.ControllerID, expected.ClusterID)
	}
	return header, !bytes.Equal(contents, encodeIdentityFile(header)), nil
}

func writeIdentityFile(fs FS, directory string, header directoryHeader) error {
	return replaceFile(fs, filepath.Join(directory, identityFileName), encodeIdentityFile(header))
}

func isDataFile(name string) bool {
	_, isSegment := parseSegmentName(name)
	return isSegment || slices.Contains(voteFileNames[:], name)
}

// chooseSegmentSlots returns a power of two of about an eighth of the retention.
func chooseSegmentSlots(retentionSlots int64) uint32 {
	return 1 << (bits.Len64(uint64(min(max(retentionSlots/8, minSegmentSlots), maxSegmentSlots))) - 1)
}
