// Package register holds the rules of the register of inhibits: one snapshot of the inhibits of all sites, which the
// acceptors store, and whose hash each slot decides. The package has no timers and sends nothing;
// package inhibits does.
//
// It keeps one invariant: once an inhibit is confirmed,
// no site commands that feeder until an operator ends the inhibit.
//
//   - A site confirms an inhibit only after its own file and a decided snapshot have it (site.go).
//   - A slot decides only a snapshot that derives from the previous one, and that a majority has synced (reference.go).
//   - After a start, a site commands nothing until it has merged its file with a snapshot from after that start.
//   - If the chain of snapshots breaks, the register is reset to Unknown, and the sites rewrite it from their files.
package register

import (
	"encoding/binary"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// DraftLifetimeSlots is for how many slots after its version a draft can be decided.
const DraftLifetimeSlots = 64

// Kind classifies the snapshot that a Reference names. The values are part of the wire and disk formats.
type Kind uint8

const (
	// KindAbsent is that of a cluster without a feeder table, and of a state that has lost its reference.
	KindAbsent Kind = iota
	// KindInitial has only Clear states, and no write. Every controller can derive its snapshot.
	KindInitial
	// KindReset has only Unknown states, and no write. Every controller can derive its snapshot.
	KindReset
	// KindClear is a stored snapshot that has only Clear states.
	KindClear
	// KindMixed is any other stored snapshot.
	KindMixed
)

// Reference names one snapshot. The decided state of each slot has one.
type Reference struct {
	Kind Kind
	// ResetTag is the low part of the slot of the last reset. It shows a reset to a site that has missed those slots.
	ResetTag uint16
	// Hash is that of a stored snapshot. For KindReset it is the slot of the reset.
	Hash uint64
}

// NewReset returns the reference of a reset in slot.
func NewReset(slot model.Slot) Reference {
	return Reference{Kind: KindReset, ResetTag: uint16(slot), Hash: uint64(slot)}
}

// IsStored reports whether only a holder of the snapshot knows its contents.
func (r Reference) IsStored() bool { return r.Kind >= KindClear }

// IsAllClear reports whether no site or feeder is inhibited or unknown.
func (r Reference) IsAllClear() bool { return r.Kind == KindInitial || r.Kind == KindClear }

const (
	// MaxReferenceBytes bounds the result of AppendReference.
	MaxReferenceBytes = 11
	// referenceMarker exceeds the first byte of every allocation.State, which follows the reference in a decided state.
	referenceMarker = 0xf0
)

// AppendReference appends nothing for KindAbsent, only the first byte for KindInitial, and otherwise
//
//	0 referenceMarker + kind (1) | 1 reset tag (2) | 3 hash (8)
func AppendReference(buffer []byte, r Reference) []byte {
	if r.Kind != KindAbsent {
		buffer = append(buffer, referenceMarker+byte(r.Kind))
	}
	if r.Kind > KindInitial {
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(buffer, r.ResetTag), r.Hash)
	}
	return buffer
}

// CutReference returns the reference with which encoded begins, and the other bytes. Without one,
// the kind is KindAbsent.
func CutReference(encoded []byte) (r Reference, rest []byte) {
	if len(encoded) == 0 {
		return Reference{}, encoded
	}
	switch kind := Kind(encoded[0] - referenceMarker); {
	case kind == KindInitial:
		return Reference{Kind: kind}, encoded[1:]
	case kind > KindInitial && kind <= KindMixed && len(encoded) >= MaxReferenceBytes:
		r.Kind, r.ResetTag, r.Hash = kind, binary.BigEndian.Uint16(encoded[1:]), binary.BigEndian.Uint64(encoded[3:])
		return r, encoded[MaxReferenceBytes:]
	default:
		return Reference{}, encoded
	}
}

// Draft is the keeper's request to decide Next. A majority of the acceptors of Epoch have synced it,
// unless it is a reset.
type Draft struct {
	Base, Next Reference
	// Version is the first slot that can decide Next.
	Version model.Slot
	// Epoch includes the stage, because the keeper withholds some writes while a change of the table is prepared.
	Epoch model.EpochState
}

// Predecessor describes the decided state from which a slot derives.
type Predecessor struct {
	Reference Reference
	Epoch     model.EpochState
	// HadNoFeeders is set if there is no such state, or if its configuration is known to lack a feeder table.
	HadNoFeeders bool
}

// SelectReference returns the reference of slot, in a cluster with a feeder table.
// It takes the first valid one of drafts.
func SelectReference(slot model.Slot, base Predecessor, drafts []Draft) Reference {
	switch {
	case base.Reference.Kind == KindAbsent && base.HadNoFeeders:
		return Reference{Kind: KindInitial}
	case base.Reference.Kind == KindAbsent:
		// The state was recovered, rewound or converted, so later snapshots than any known one can have been decided.
		return NewReset(slot)
	}
	for _, draft := range drafts {
		isTimely := draft.Version <= slot && slot < draft.Version+DraftLifetimeSlots
		if isTimely && draft.Base == base.Reference && draft.Epoch == base.Epoch && draft.Next.Kind != KindAbsent {
			return draft.Next
		}
	}
	return base.Reference
}
