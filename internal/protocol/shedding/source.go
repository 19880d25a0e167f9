package shedding

import (
	"hash/crc32"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// SourceTag identifies a model.Source among those of one controller, also across restarts. Bits 15-14 hold the
// interface, and the others a hash of the name whose low byte is never 0. Tags are part of the disk format.
type SourceTag uint16

// ComputeSourceTag returns the tag of source.
func ComputeSourceTag(source model.Source) SourceTag {
	hash := crc32.ChecksumIEEE([]byte(source.Name))
	return newInterfaceTag(source.Interface) | SourceTag(hash&0x3f)<<8 | SourceTag(1+(hash>>6)%255)
}

func newInterfaceTag(sourceInterface model.Interface) SourceTag {
	return SourceTag(sourceInterface) << 14
}

// GetInterface returns the interface of the source.
func (t SourceTag) GetInterface() model.Interface { return model.Interface(t >> 14) }
