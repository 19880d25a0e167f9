package storage

import (
	"slices"
	"sort"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

type slotRange struct{ first, last model.Slot }

// slotSet is an ascending list of ranges that neither overlap nor touch.
type slotSet []slotRange

// countRangesUpTo returns how many ranges begin at or before slot.
func (s slotSet) countRangesUpTo(slot model.Slot) int {
	return sort.Search(len(s), func(index int) bool { return s[index].first > slot })
}

func (s *slotSet) addRange(first, last model.Slot) {
	if first > last {
		return
	}
	end := s.countRangesUpTo(last + 1)
	start := end
	for ; start > 0 && (*s)[start-1].last >= first-1; start-- {
		first, last = min(first, (*s)[start-1].first), max(last, (*s)[start-1].last)
	}
	*s = slices.Replace(*s, start, end, slotRange{first, last})
}

// findNewest returns the highest member in [low, high].
func (s slotSet) findNewest(low, high model.Slot) (model.Slot, bool) {
	if count := s.countRangesUpTo(high); count > 0 && s[count-1].last >= low {
		return min(s[count-1].last, high), true
	}
	return 0, false
}

// intersectRange returns a copy of the members in [low, high].
func (s slotSet) intersectRange(low, high model.Slot) (result slotSet) {
	for _, member := range s {
		result.addRange(max(member.first, low), min(member.last, high))
	}
	return result
}

func (s slotSet) countSlots() (count model.Slot) {
	for _, member := range s {
		count += member.last - member.first + 1
	}
	return count
}
