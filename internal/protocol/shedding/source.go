package shedding

import (
	"cmp"
	"hash/crc32"
	"math"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// MaxStandingSlots bounds the slot count of a proposal or an order: 24 hours. It is also the
// lifetime of the release marker, because no proposal from before a release can stand longer.
const MaxStandingSlots = 24 * 3600 * 4

// Forever is the last slot of a hold or an order that only an explicit request ends.
const Forever model.Slot = math.MaxInt64

// SourceTag identifies a model.Source among those of one controller, also across restarts.
// Bits 15-14 hold the interface, and the others a hash of the name. The low byte of a full
// tag is never 0. A short tag, which a crowded hold table uses, has only the high byte.
type SourceTag uint16

func ComputeSourceTag(source model.Source) SourceTag {
	hash := crc32.ChecksumIEEE([]byte(source.Name))
	return SourceTag(source.Interface)<<14 | SourceTag(hash&0x3f)<<8 | SourceTag(1+(hash>>6)%255)
}

func (t SourceTag) GetInterface() model.Interface { return model.Interface(t >> 14) }
func (t SourceTag) shorten() SourceTag            { return t &^ 0xff }
func (t SourceTag) isShort() bool                 { return t&0xff == 0 }

// matches reports whether t is fullTag or its short form.
func (t SourceTag) matches(fullTag SourceTag) bool { return t == fullTag || t == fullTag.shorten() }

// owner is the source to which a hold belongs.
type owner struct {
	controller model.NodeID
	tag        SourceTag
}

// noOwner marks a hold whose owner did not fit into the table.
var noOwner = owner{controller: math.MaxUint16}

func compareOwners(a, b owner) int {
	return cmp.Or(cmp.Compare(a.controller, b.controller), cmp.Compare(a.tag, b.tag))
}

// extent is a load and the last slot in which it is shed. The zero value is "nothing".
type extent struct {
	kilowatts uint32
	last      model.Slot
}

// covers reports whether e is at least as high and as long as other.
func (e extent) covers(other extent) bool {
	return e.kilowatts >= other.kilowatts && e.last >= other.last
}

// unite returns the smallest extent that covers e and other.
func (e extent) unite(other extent) extent {
	return extent{max(e.kilowatts, other.kilowatts), max(e.last, other.last)}
}

// intersect returns the largest extent that both e and other cover.
func (e extent) intersect(other extent) extent {
	return extent{min(e.kilowatts, other.kilowatts), min(e.last, other.last)}
}

func compareExtents(a, b extent) int {
	return cmp.Or(cmp.Compare(a.kilowatts, b.kilowatts), cmp.Compare(a.last, b.last))
}

// packBit returns bit if isSet, else 0.
func packBit(isSet bool, bit uint64) uint64 {
	if isSet {
		return bit
	}
	return 0
}
