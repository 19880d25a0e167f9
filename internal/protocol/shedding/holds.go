package shedding

import (
	"cmp"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxLevels bounds the distinct levels of the hold table. With 6, the table has room for
// about 100 owners among 1,000 controllers. See journal/holds.md.
const maxLevels = 6

// level is what several holds share, and what the encoding stores once.
type level struct {
	extent
	// isMerged means that the extent can exceed what the owners asked for.
	isMerged bool
}

func compareLevels(a, b level) int {
	return cmp.Or(compareExtents(a.extent, b.extent), cmp.Compare(packBit(a.isMerged, 1), packBit(b.isMerged, 1)))
}

// hold is a floor on the output that a decided proposal has left.
type hold struct {
	level
	owner
}

// isExact reports whether the hold is one decided proposal of one source.
func (h hold) isExact() bool { return !h.isMerged && !h.tag.isShort() }

// holdTable is normalized if it is sorted by owner, then by level, and has no duplicates.
// Either all of its tags are short, or none. Nothing but a notice, a command or expiry lowers a hold.
type holdTable []hold

func (t *holdTable) normalize() {
	slices.SortFunc(*t, func(a, b hold) int { return cmp.Or(compareOwners(a.owner, b.owner), compareLevels(a.level, b.level)) })
	*t = slices.Compact(*t)
}

func (t holdTable) hasShortTags() bool {
	return slices.ContainsFunc(t, func(h hold) bool { return h.owner != noOwner && h.tag.isShort() })
}

// appendLevels appends the distinct levels, in ascending order, to an empty slice.
func (t holdTable) appendLevels(levels []level) []level {
	for _, h := range t {
		if index, isPresent := slices.BinarySearchFunc(levels, h.level, compareLevels); !isPresent {
			levels = slices.Insert(levels, index, h.level)
		}
	}
	return levels
}

func (t *holdTable) removeExpired(slot model.Slot) {
	*t = slices.DeleteFunc(*t, func(h hold) bool { return h.last < slot || h.kilowatts == 0 })
}

// applyNotice ends the holds that exceed the ceiling. An inexact hold can stand for
// a decided proposal that its source still makes, so it is only lowered to the ceiling.
func (t holdTable) applyNotice(n notice) {
	for index, h := range t {
		if h.owner != n.owner || n.ceiling.covers(h.extent) {
			continue
		}
		t[index].level = level{}
		if !h.isExact() {
			t[index].extent = h.intersect(n.ceiling)
		}
	}
}

// add records the hold that a decided proposal leaves, at no more than limitKilowatts.
func (t *holdTable) add(proposal candidate, limitKilowatts uint32) {
	added := hold{level{extent: extent{min(proposal.kilowatts, limitKilowatts), proposal.last}}, proposal.owner}
	if t.hasShortTags() {
		added.tag = added.tag.shorten()
	}
	// An exact hold that exceeds the proposal is no substitute, because a notice is about to end it.
	if slices.ContainsFunc(*t, func(h hold) bool {
		return h.owner == added.owner && h.covers(added.extent) && (!h.isExact() || proposal.covers(h.extent))
	}) {
		return
	}
	*t = append(slices.DeleteFunc(*t, func(h hold) bool { return h.owner == added.owner && added.covers(h.extent) }), added)
}

// getFloor returns the highest load that confirmationCount distinct controllers ask for,
// in holds or in candidates. A hold without an owner counts as confirmed.
func (t holdTable) getFloor(candidates []candidate, confirmationCount int) uint32 {
	var floor uint32
	var storage [model.MaxConfirmationCount]model.NodeID
	counted := storage[:0]
	for {
		var best model.Proposal
		considerRequest := func(id model.NodeID, kilowatts uint32) {
			if kilowatts > best.Kilowatts && !slices.Contains(counted, id) {
				best = model.Proposal{Kilowatts: kilowatts, Proposer: id}
			}
		}
		for _, h := range t {
			if h.owner == noOwner {
				floor = max(floor, h.kilowatts)
			} else {
				considerRequest(h.controller, h.kilowatts)
			}
		}
		for _, c := range candidates {
			considerRequest(c.controller, c.kilowatts)
		}
		if counted = append(counted, best.Proposer); len(counted) == confirmationCount {
			return max(floor, best.Kilowatts)
		}
	}
}

// mergeLevels merges pairs of levels upward until at most maxLevels remain. It keeps every owner.
func (t *holdTable) mergeLevels(slot model.Slot, confirmationCount int) {
	var storage [maxLevels + 1]level
	for levels := t.appendLevels(storage[:0]); len(levels) > maxLevels; levels = t.appendLevels(levels[:0]) {
		lower, upper := t.findCheapestMerge(slot, levels, t.getFloor(nil, confirmationCount))
		for index, h := range *t {
			if h.level == lower || h.level == upper {
				(*t)[index].level = level{lower.unite(upper.extent), true}
			}
		}
	}
	t.normalize()
}

// findCheapestMerge returns the pair of levels whose merge adds the least energy, summed over
// their holds. It avoids raising a hold to the floor, where its owner would ask to lower it again.
func (t holdTable) findCheapestMerge(slot model.Slot, levels []level, floor uint32) (lower, upper level) {
	// An energy has at most 52 bits, and a table has fewer than 2^9 holds.
	const floorPenalty = 1 << 62
	getEnergy := func(e extent) uint64 { return uint64(e.kilowatts) * uint64(min(e.last, slot+2*MaxStandingSlots)-slot) }
	lowestCost := uint64(math.MaxUint64)
	for index, a := range levels {
		for _, b := range levels[index+1:] {
			cost := packBit(a.kilowatts < b.kilowatts && b.kilowatts >= floor, floorPenalty)
			for _, h := range t {
				if h.level == a || h.level == b {
					cost += getEnergy(a.unite(b.extent)) - getEnergy(h.extent)
				}
			}
			if cost < lowestCost {
				lowestCost, lower, upper = cost, a, b
			}
		}
	}
	return lower, upper
}

// shrink gives up detail to save bytes: first half of every tag, then the owner of the lowest
// hold that has one. It returns false if no hold has an owner.
func (t *holdTable) shrink() bool {
	lowest := -1
	for index, h := range *t {
		if h.owner != noOwner && (lowest < 0 || compareLevels(h.level, (*t)[lowest].level) < 0) {
			lowest = index
		}
	}
	switch {
	case lowest < 0:
		return false
	case t.hasShortTags():
		(*t)[lowest].owner = noOwner
	default:
		for index, h := range *t {
			(*t)[index].tag = h.tag.shorten()
		}
	}
	t.normalize()
	return true
}
