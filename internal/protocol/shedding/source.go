package shedding

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// SourceTag identifies a model.Source among those of one controller, also across restarts. Bits 15-14 hold the interface, bits 13-0 a hash of the name whose
// low byte is never 0, and bits 47-16 the extension: a second hash. That is 0 in data format 3 and earlier, and in an offer whose site knows that no other of its sources has the same short tag.
// Tags are part of the disk format.
type SourceTag uint64

const tagExtensionShift = 16

// ComputeSourceTag returns the tag of source.
func ComputeSourceTag(source model.Source) SourceTag {
	hash, digest := crc32.ChecksumIEEE([]byte(source.Name)), sha256.Sum256([]byte(source.Name))
	extension := SourceTag(max(1, binary.BigEndian.Uint32(digest[:])))
	return extension<<tagExtensionShift | newInterfaceTag(source.Interface) | SourceTag(hash&0x3f)<<8 | SourceTag(1+(hash>>6)%255)
}

func (t SourceTag) hasExtension() bool { return t>>tagExtensionShift != 0 }

// OmitExtension returns the short tag.
func (t SourceTag) OmitExtension() SourceTag { return SourceTag(uint16(t)) }

// Matches reports whether two tags can belong to one source.
func (t SourceTag) Matches(other SourceTag) bool {
	return t == other || t.OmitExtension() == other || t == other.OmitExtension()
}

func newInterfaceTag(sourceInterface model.Interface) SourceTag {
	return SourceTag(sourceInterface) << 14
}

// GetInterface returns the interface of the source.
func (t SourceTag) GetInterface() model.Interface { return model.Interface(uint16(t) >> 14) }
