package check

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// levelHolders holds the controllers that have one level of knowledge of a slot. Level 0 is the decision.
// A controller that is reported for lacking the level is added to it, so
// that it is reported once and not once per mark.
type levelHolders struct {
	// currentHolders refers to each controller's present process, and allHolders to any of its processes.
	currentHolders, allHolders *bitset.BitSet
	// checkedExcluded and checkedEpoch are those of the last mark that was compared with allHolders, which only grows.
	checkedExcluded []model.NodeID
	checkedEpoch    uint32
	isChecked       bool
}

func newLevelHolders(depth int, size uint) []levelHolders {
	levels := make([]levelHolders, depth+1)
	for index := range levels {
		levels[index] = levelHolders{currentHolders: bitset.New(size), allHolders: bitset.New(size)}
	}
	return levels
}

// iterateDifference yields the members of set that other lacks. The sets have one length.
func iterateDifference(set, other *bitset.BitSet) iter.Seq[model.NodeID] {
	return func(yield func(model.NodeID) bool) {
		otherWords := other.Words()
		for index, word := range set.Words() {
			for word &^= otherWords[index]; word != 0; word &= word - 1 {
				if !yield(model.NodeID(index*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// addLevel records that a controller has a level, which implies the lower ones.
func (c *Checker) addLevel(record *history.Record, depth int) {
	state := c.getOrCreateSlot(record.Slot)
	if state == nil {
		return
	}
	for index := range depth + 1 {
		state.levels[index].allHolders.Set(uint(record.Controller))
		if record.At >= c.controllers[record.Controller].startedAt {
			state.levels[index].currentHolders.Set(uint(record.Controller))
		}
	}
}

func (c *Checker) clearLevels(id model.NodeID) {
	for _, state := range c.window {
		if state != nil {
			for index := range state.levels {
				state.levels[index].currentHolders.Clear(uint(id))
			}
		}
	}
}

func (c *Checker) checkMark(mark *history.Record) {
	files := c.listMarkingFiles(mark)
	if !slices.ContainsFunc(files, func(file *model.Cluster) bool {
		return int(mark.Depth) <= c.getDepthLimit(mark, file) && !c.exceedsMaxExcluded(mark, file.MaxExcluded)
	}) {
		c.addViolation(newViolation(PromiseKnowledge, mark.Slot, listIDs(mark.Controller),
			"controller %d marked depth %d and counted out %d controllers, expected at most depth %d and %d controllers",
			mark.Controller, mark.Depth, len(mark.Excluded), c.getDepthLimit(mark, files[0]), files[0].MaxExcluded))
		return
	}
	state := c.getOrCreateSlot(mark.Slot)
	if state == nil {
		c.result.Coverage.Unverifiable++
		return
	}
	required := &state.levels[mark.Depth-1]
	c.checkLeasesAtMark(mark, required)
	if !required.isChecked || required.checkedEpoch != mark.Epoch || !slices.Equal(required.checkedExcluded, mark.Excluded) {
		required.isChecked, required.checkedEpoch, required.checkedExcluded = true, mark.Epoch, mark.Excluded
		c.checkIncludedHolders(mark, required)
		c.observeMark(state, mark)
	}
	c.addLevel(mark, int(mark.Depth))
}

// checkLeasesAtMark compares a mark with the leases, which are known only for the present instant.
func (c *Checker) checkLeasesAtMark(mark *history.Record, required *levelHolders) {
	if mark.At != c.now {
		c.result.Coverage.Unverifiable++
		return
	}
	c.result.Coverage.Marks++
	c.checkLiveHolders(mark, required)
	c.checkRemovedLeases(mark)
}

// isLiveAtMark reports whether a controller's lease covers the mark's instant, beyond what the clocks leave uncertain.
func (c *Checker) isLiveAtMark(id model.NodeID, mark *history.Record) bool {
	output, tolerance := &c.controllers[id].output, c.header.ClockTolerance
	drift := c.getUndetectableDrift(mark.Controller, mark.At, 0) + c.getUndetectableDrift(id, mark.At, output.LeaseEnd-c.controllers[id].leaseRenewedAt)
	return output.LeaseStart+tolerance < mark.At && output.LeaseEnd > mark.At+tolerance+drift
}

// checkLiveHolders requires the level of every controller that is live at the mark's instant.
func (c *Checker) checkLiveHolders(mark *history.Record, required *levelHolders) {
	for id := range iterateDifference(c.leased, required.currentHolders) {
		output := &c.controllers[id].output
		if output.LeaseEnd <= mark.At+c.header.ClockTolerance {
			c.leased.Clear(uint(id))
		} else if c.isLiveAtMark(id, mark) {
			required.currentHolders.Set(uint(id))
			if !slices.Contains(mark.Excluded, id) {
				required.allHolders.Set(uint(id))
			}
			c.reportMissingLevel(mark, id, true, "live until "+formatOffset(output.LeaseEnd, mark.Slot))
		}
	}
}

// checkIncludedHolders requires that each member that the mark does not count out has had the level.
func (c *Checker) checkIncludedHolders(mark *history.Record, required *levelHolders) {
	included := bitset.New(c.size).SetAll()
	for _, id := range mark.Excluded {
		included.Clear(uint(id))
	}
	for id := range iterateDifference(included, required.allHolders) {
		if slices.ContainsFunc(c.listMarkingFiles(mark), func(file *model.Cluster) bool { return !file.IsMember(id) }) {
			continue
		}
		required.allHolders.Set(uint(id))
		if c.mayHaveLostEvent(id, mark.Slot.GetStart(), mark.At) {
			c.result.Coverage.Unverifiable++
		} else {
			c.reportMissingLevel(mark, id, false, "not counted out")
		}
	}
}

func (c *Checker) reportMissingLevel(mark *history.Record, id model.NodeID, isRefutedByFencing bool, condition string) {
	slot, requiredLevel := mark.Slot, mark.Depth-1
	violation := newViolation(PromiseKnowledge, slot, listIDs(mark.Controller, id),
		"controller %d marked depth %d at %s, but controller %d, %s, lacked level %d",
		mark.Controller, mark.Depth, formatOffset(mark.At, slot), id, condition, requiredLevel)
	c.addPendingViolation(id, mark.At, violation, func(event *history.Record) bool {
		hasLevel := event.Kind == history.KindDecided && requiredLevel == 0 || event.GetMarkedDepth() >= max(1, int(requiredLevel))
		return hasLevel && event.Slot == slot || isRefutedByFencing && event.Kind == history.KindFenced
	})
}
