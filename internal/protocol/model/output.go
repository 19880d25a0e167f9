package model

import (
	"cmp"
	"encoding/binary"
	"iter"
)

// Output is all that a slot tells equipment, apart from its epoch and its feeders. The components that time, certify
// and apply slots only compare outputs, so they need no knowledge of groups.
type Output struct {
	// Kilowatts is the grid-wide output.
	Kilowatts uint32
	Levels    GroupLevels
}

// HasLowerPart reports whether the grid-wide output or the level of any group is lower in o than in other.
func (o Output) HasLowerPart(other Output) bool {
	for id, kilowatts := range other.Levels.ListLevels() {
		if o.Levels.GetKilowatts(id) < kilowatts {
			return true
		}
	}
	return o.Kilowatts < other.Kilowatts
}

// IsReversedBy reports whether later undoes a part of the change from earlier to o.
func (o Output) IsReversedBy(earlier, later Output) bool {
	isReversed := func(earlier, changed, later uint32) bool {
		return earlier != changed && cmp.Compare(later, changed) == cmp.Compare(earlier, changed)
	}
	for _, levels := range []GroupLevels{earlier.Levels, o.Levels} {
		for id := range levels.ListLevels() {
			if isReversed(earlier.Levels.GetKilowatts(id), o.Levels.GetKilowatts(id), later.Levels.GetKilowatts(id)) {
				return true
			}
		}
	}
	return isReversed(earlier.Kilowatts, o.Kilowatts, later.Kilowatts)
}

// GetOutput returns the output of a.Slot.
func (a *Actuation) GetOutput() Output { return Output{a.Kilowatts, a.Levels} }

// FindOutput returns the output of the slot, whose configuration is cluster. If only the levels are unknown, the
// result has the grid-wide part.
func (r *SlotRecord) FindOutput(cluster *Cluster) (output Output, isKnown bool) {
	return Output{r.OutputKilowatts, r.Levels}, r.HasOutput && (r.HasLevels || len(cluster.Policy.Groups) == 0)
}

// GroupLevels is the comparable form of the levels above 0 kW. The zero value has none. For each group, in ascending
// order, it has the ID in 1 byte and the kW in 4, little endian.
type GroupLevels string

const groupLevelBytes = 5

// MaxGroupLevelsBytes bounds the GroupLevels of a decided slot.
const MaxGroupLevelsBytes = MaxGroupOrders * groupLevelBytes

// AppendGroupLevel appends a level above 0 kW to the GroupLevels in buffer, which has only lower IDs.
func AppendGroupLevel(buffer []byte, id GroupID, kilowatts uint32) []byte {
	return binary.LittleEndian.AppendUint32(append(buffer, byte(id)), kilowatts)
}

// ListLevels yields each group with its level in kW.
func (l GroupLevels) ListLevels() iter.Seq2[GroupID, uint32] {
	return func(yield func(GroupID, uint32) bool) {
		for rest := l; len(rest) >= groupLevelBytes; rest = rest[groupLevelBytes:] {
			if !yield(GroupID(rest[0]), binary.LittleEndian.Uint32([]byte(rest[1:groupLevelBytes]))) {
				return
			}
		}
	}
}

// GetKilowatts returns the level of a group, or 0.
func (l GroupLevels) GetKilowatts(group GroupID) uint32 {
	for id, kilowatts := range l.ListLevels() {
		if id == group {
			return kilowatts
		}
	}
	return 0
}

// ReplaceLevel returns l with another level for group.
func (l GroupLevels) ReplaceLevel(group GroupID, kilowatts uint32) GroupLevels {
	if len(l) > 0 && GroupID(l[0]) < group {
		return l[:groupLevelBytes] + l[groupLevelBytes:].ReplaceLevel(group, kilowatts)
	}
	if len(l) > 0 && GroupID(l[0]) == group {
		l = l[groupLevelBytes:]
	}
	if kilowatts == 0 {
		return l
	}
	return GroupLevels(AppendGroupLevel(nil, group, kilowatts)) + l
}

// IsCanonical reports whether l has whole entries, ascending IDs and only levels above 0 kW.
func (l GroupLevels) IsCanonical() bool {
	var previous GroupID
	for id, kilowatts := range l.ListLevels() {
		if id <= previous || kilowatts == 0 {
			return false
		}
		previous = id
	}
	return len(l)%groupLevelBytes == 0
}
