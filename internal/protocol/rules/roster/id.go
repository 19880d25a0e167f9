package roster

import (
	"fmt"
	"hash/crc32"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A roster ID is part of every decided value. It names one list, and states the timing
// parameters that a controller needs even before it has the list:
//
//	| stride above 1:1 | has transitions:1 | stride of 4:1 | high bits of the action delay and the lookback:2 |
//	| their hash:13 and anchor, or an initial roster's slowdown and digest | author:2 | action delay:4 | lookback:4 |
//
// In a draft under model.Stride1, bits 54 to 61 hold Name.Advance in milliseconds. The hash of any transitions
// replaces the lower five of them.
const (
	// UnknownID marks a decision that came from a history or from recovery, which store no rosters.
	UnknownID model.RosterID = 0
	// InitialAuthor is the author of a roster that no certifier has drafted. Other authors are certifier indexes.
	InitialAuthor = 3
	// MaxActionDelay bounds Name.ActionDelay and Name.Lookback.
	MaxActionDelay = 31
	// MaxShortActionDelay is their bound under model.Stride1.
	MaxShortActionDelay = 15
	// MaxAdvance bounds Name.Advance. It is what 8 bits can state.
	MaxAdvance = 255 * time.Millisecond
	// Like longStrideFlag, these high bits count only with strideFlag.
	longDelayShift, longLookbackShift = 60, 59
	// An initial name states a delay up to maxExactDelay exactly, and a longer one in steps of coarseDelayStep.
	maxExactDelay, coarseDelayStep = 140, 4
	// transitionsFlag is Name.HasTransitions in an ID.
	transitionsFlag model.RosterID = 1 << 62
	// strideFlag is set if Name.Stride is above model.Stride1. Only then does longStrideFlag select model.Stride4,
	// because that bit belongs to the hash of the transitions in an ID that data format 5 has stored.
	strideFlag, longStrideFlag model.RosterID = 1 << 63, 1 << 61
	transitionsHashMask                       = 1<<13 - 1
	// transitionsHashShift is the position of Name.TransitionsHash in an ID.
	transitionsHashShift = 46
	// advanceShift is the position of Name.Advance in an ID. With transitions, it is a multiple of coarseAdvanceStep.
	advanceShift, coarseAdvanceStep = 54, 32 * time.Millisecond
	// coarseAdvanceFlag, the highest bit of the anchor, is set in an ID with both transitions and an advance.
	// Without it, the bits of the advance belong to a hash that data format 5 has stored.
	coarseAdvanceFlag model.RosterID = 1 << (transitionsHashShift - 1)
	// committeeRolesFlag is set in the Anchor of an initial roster that gives the rotating roles to the acceptors.
	committeeRolesFlag model.Slot = 1 << 48
)

// Name is a roster ID in parts.
type Name struct {
	// Anchor is the slot in whose acknowledgement round the certifier Author drafted the roster. The
	// decision of that slot fixes the certifiers, and each drafts once, so an ID never names two rosters.
	Anchor model.Slot
	Author int
	// ActionDelay is L: a slot s that decides this roster is due from Advance before the start of s+L.
	ActionDelay model.Slot
	// Advance is at most MaxAdvance. An ID can state less than this; see roundAdvance.
	Advance time.Duration
	// Lookback covers the action delays of earlier slots: a+L(a) < s+Lookback for each a < s.
	Lookback model.Slot
	// Stride selects the slot that runs the next consensus instance.
	Stride model.Stride
	// HasTransitions is set if a controller has DefectInTransition or DefectMaintenance, which only the list records. In an initial name, a hash of those controllers then alters the digest.
	HasTransitions bool
	// TransitionsHash is a part of that hash in any other name with transitions. It shows whether a stored set of them is current.
	TransitionsHash uint16
}

// GetActionTime returns the time from a slot's start until it is due.
func (n Name) GetActionTime() time.Duration { return n.ActionDelay.GetStart() - n.Advance }

// roundAdvance returns the longest advance up to n.Advance that the ID of n can state.
func (n Name) roundAdvance() time.Duration {
	advance := min(n.Advance, MaxAdvance)
	switch {
	case n.IsInitial() || n.Stride != model.Stride1:
		return 0
	case n.HasTransitions:
		return advance.Truncate(coarseAdvanceStep)
	default:
		return advance.Truncate(time.Millisecond)
	}
}

// GetID returns the name as an ID. Above MaxShortActionDelay, the ID states at least model.Stride2.
func (n Name) GetID() model.RosterID {
	id := model.RosterID(n.Anchor)<<10 | model.RosterID(n.Author)<<8 | model.RosterID(n.ActionDelay&15)<<4 | model.RosterID(n.Lookback&15)
	if max(n.ActionDelay, n.Lookback) > MaxShortActionDelay {
		id |= model.RosterID(n.ActionDelay>>4)<<longDelayShift | model.RosterID(n.Lookback>>4)<<longLookbackShift
		n.Stride = max(n.Stride, model.Stride2)
	}
	id |= model.RosterID(n.roundAdvance().Milliseconds()) << advanceShift
	if n.HasTransitions {
		id |= transitionsFlag | model.RosterID(n.TransitionsHash)<<transitionsHashShift
		if n.roundAdvance() > 0 {
			id |= coarseAdvanceFlag
		}
	}
	return id | [...]model.RosterID{model.Stride2: strideFlag, model.Stride4: strideFlag | longStrideFlag}[n.Stride]
}

// ParseActionDelay is ParseID(id).ActionDelay at a fraction of the cost. A slot reads it hundreds of times.
func ParseActionDelay(id model.RosterID) model.Slot {
	if id&strideFlag != 0 {
		return model.Slot(id>>4&15 | id>>longDelayShift&1<<4)
	}
	return model.Slot(id >> 4 & 15)
}

// ParseStride is ParseID(id).Stride at a fraction of the cost.
func ParseStride(id model.RosterID) model.Stride {
	switch {
	case id&strideFlag == 0:
		return model.Stride1
	case id&longStrideFlag == 0:
		return model.Stride2
	default:
		return model.Stride4
	}
}

// ParseID is the inverse of Name.GetID.
func ParseID(id model.RosterID) Name {
	name := Name{HasTransitions: id&transitionsFlag != 0, Author: int(id >> 8 & 3), ActionDelay: ParseActionDelay(id), Lookback: model.Slot(id & 15)}
	if id&strideFlag != 0 {
		name.Stride = ParseStride(id)
		name.Lookback |= model.Slot(id>>longLookbackShift&1) << 4
	}
	name.Advance = time.Duration(uint8(id>>advanceShift)) * time.Millisecond
	if name.Advance = name.roundAdvance(); name.HasTransitions && name.Advance > 0 {
		if id&coarseAdvanceFlag == 0 {
			name.Advance = 0
		}
		id &^= coarseAdvanceFlag
	}
	anchorEnd := advanceShift
	if name.IsInitial() {
		anchorEnd = longLookbackShift
	} else if name.HasTransitions {
		anchorEnd, name.TransitionsHash = transitionsHashShift, uint16(id>>transitionsHashShift&transitionsHashMask)
	}
	name.Anchor = model.Slot(id & (1<<anchorEnd - 1) >> 10)
	return name
}

// LimitActionDelay bounds what congestion and the stride add to scheduledDelay. From MaxShortActionDelay on, the
// round trips that the schedule reserves for polls and repairs outlast the longest stride.
func LimitActionDelay(actionDelay, scheduledDelay model.Slot) model.Slot {
	return min(actionDelay, max(MaxShortActionDelay, scheduledDelay))
}

// GetStrideDelay returns what stride adds to the action delay that the links need. A lease must
// outlast the wait for the next instance, and an instance that takes a whole stride.
func GetStrideDelay(stride model.Stride) model.Slot {
	if stride == model.Stride1 {
		return 0
	}
	return 2*stride.CountSlots() - 1
}

// SetStride sets Stride. Above model.Stride1, it raises ActionDelay to at least scheduledDelay plus GetStrideDelay.
func (n *Name) SetStride(stride model.Stride, scheduledDelay model.Slot) {
	if n.Stride = stride; stride > model.Stride1 {
		n.ActionDelay = max(n.ActionDelay, LimitActionDelay(scheduledDelay+GetStrideDelay(stride), scheduledDelay))
		n.Lookback = max(n.Lookback, n.ActionDelay)
	}
}

func hashTransitions(ids, inMaintenance Set) uint32 {
	text := fmt.Append(nil, ids)
	if len(inMaintenance) > 0 {
		text = fmt.Append(text, inMaintenance)
	}
	return crc32.ChecksumIEEE(text)
}

// SetTransitions makes the name of a draft state the lists of a model.Transitions.
func (n *Name) SetTransitions(ids Set, inMaintenance ...model.NodeID) {
	if n.HasTransitions = len(ids)+len(inMaintenance) > 0; n.HasTransitions {
		n.TransitionsHash = uint16(hashTransitions(ids, inMaintenance) & transitionsHashMask)
	}
}

// MatchesTransitions reports whether the name has the hash of transitions.
func (n Name) MatchesTransitions(transitions model.Transitions) bool {
	hash := hashTransitions(transitions.IDs, transitions.InMaintenance)
	if n.IsInitial() {
		return n.HasTransitions && uint32(n.Anchor) == transitions.Digest^hash
	}
	return n.HasTransitions && n.TransitionsHash == uint16(hash&transitionsHashMask)
}

// FindInitial returns the initial roster with the name n if transitions completes it, and else nil.
func (n Name) FindInitial(transitions model.Transitions) *Roster {
	if !n.IsInitial() || !n.MatchesTransitions(transitions) {
		return nil
	}
	members := n.GetInitial()
	members.Digest = transitions.Digest
	members.RestoreTransitions(transitions)
	return members
}

// DetachID returns the ID of an initial roster with the transitions of id, or UnknownID unless id names stored. Unlike a draft,
// that roster has no anchor that a rewind would leave in the future, and every controller that has stored the set can rebuild it.
func DetachID(id model.RosterID, stored model.Transitions) model.RosterID {
	name := ParseID(id)
	if !name.MatchesTransitions(stored) {
		return UnknownID
	}
	return NewInitial(stored.Digest, Slowdown{}, name.ActionDelay, name.Lookback).
		AddTransitions(stored.IDs, stored.InMaintenance...).ID
}

// IsInitial reports whether the name is that of a roster that lists every controller that is not in transition or in maintenance.
func (n Name) IsInitial() bool { return n.Author == InitialAuthor }

// IsSelfContained reports whether the name states the whole roster, so that no message has to carry it.
func (n Name) IsSelfContained() bool { return n.IsInitial() && !n.HasTransitions }

// HasCommitteeRoles reports whether the roster gives the rotating roles to the acceptors.
func (n Name) HasCommitteeRoles() bool { return n.IsInitial() && n.Anchor&committeeRolesFlag != 0 }

// GetMinLookback returns the least Lookback that a later slot than one with this name may decide.
func (n Name) GetMinLookback() model.Slot { return max(n.ActionDelay, n.Lookback-1) }

// NewInitial returns the roster that lists every controller, under the schedule with digest and a slowdown of all links.
func NewInitial(digest uint32, network Slowdown, actionDelay, lookback model.Slot) *Roster {
	if network.Delay > maxExactDelay {
		network.Delay = maxExactDelay + (network.Delay-maxExactDelay+coarseDelayStep-1)/coarseDelayStep
	}
	content := model.Slot(network.Delay)<<40 | model.Slot(network.Serialization)<<32 | model.Slot(digest)
	return Name{Anchor: content, Author: InitialAuthor, ActionDelay: actionDelay, Lookback: max(actionDelay, lookback)}.GetInitial()
}

// AddStride returns the initial roster r, whose action delay is the scheduled one, under stride.
func (r *Roster) AddStride(stride model.Stride) *Roster {
	strided, name := new(*r), r.GetName()
	name.SetStride(stride, name.ActionDelay)
	strided.ID = name.GetID()
	return strided
}

// AddCommitteeRoles returns the initial roster r with an ID for which Name.HasCommitteeRoles holds.
func (r *Roster) AddCommitteeRoles() *Roster {
	flagged, name := new(*r), r.GetName()
	name.Anchor |= committeeRolesFlag
	flagged.ID = name.GetID()
	return flagged
}

// AddTransitions returns the initial roster r with the lists of a model.Transitions. Equal arguments give equal IDs.
func (r *Roster) AddTransitions(ids Set, inMaintenance ...model.NodeID) *Roster {
	if len(ids)+len(inMaintenance) == 0 {
		return r
	}
	extended, name := new(*r), r.GetName()
	extended.RestoreTransitions(model.Transitions{IDs: ids, InMaintenance: inMaintenance})
	name.HasTransitions = true
	name.Anchor ^= model.Slot(hashTransitions(ids, inMaintenance))
	extended.ID = name.GetID()
	return extended
}

// GetInitial returns the roster of a self-contained name. For any other initial name, only its Network is right.
func (n Name) GetInitial() *Roster {
	network := Slowdown{Delay: uint16(n.Anchor >> 40 & 255), Serialization: uint16(n.Anchor >> 32 & 255)}
	if network.Delay > maxExactDelay {
		network.Delay = min(maxExactDelay+(network.Delay-maxExactDelay)*coarseDelayStep, uint16(MaxDelay/DelayUnit))
	}
	return &Roster{ID: n.GetID(), Digest: uint32(n.Anchor), Network: network}
}
