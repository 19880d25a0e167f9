package roster

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

// removal holds the controllers that the roster of slot has unlisted.
type removal struct {
	ids  Set
	slot model.Slot
}

// FlapTracker finds the controllers that leave the roster again and again.
// Each removal delays one slot's marks. The zero value is ready to use.
type FlapTracker struct {
	removals []removal
	damped   []removal
}

// Observe records the roster decided in slot, and the one before it. It returns
// the controllers that have just begun to flap.
func (f *FlapTracker) Observe(slot model.Slot, previous, current *Roster) (flapping []model.NodeID) {
	f.removals = slices.DeleteFunc(f.removals, func(entry removal) bool { return entry.slot <= slot-timeconst.FlapWindowSlots })
	f.damped = slices.DeleteFunc(f.damped, func(entry removal) bool { return entry.slot <= slot-timeconst.DampingSlots })
	if previous.ID == current.ID {
		return nil
	}
	removed := current.Unlisted.Subtract(previous.Unlisted).Subtract(current.ListAbsent(PlannedAbsences))
	if len(removed) == 0 {
		return nil
	}
	if f.removals = append(f.removals, removal{removed, slot}); len(f.removals) < timeconst.FlapCount {
		return nil
	}
	earlierCounts := map[model.NodeID]int{}
	for _, earlier := range f.removals[:len(f.removals)-1] {
		for _, id := range earlier.ids.Intersect(removed) {
			if earlierCounts[id]++; earlierCounts[id] == timeconst.FlapCount-1 {
				flapping = append(flapping, id)
			}
		}
	}
	if flapping = NewSet(flapping); len(flapping) > 0 {
		f.damped = append(f.damped, removal{flapping, slot})
	}
	return flapping
}

// ListDamped returns the controllers that must stay unlisted.
func (f *FlapTracker) ListDamped() (ids Set) {
	for _, entry := range f.damped {
		ids = ids.Union(entry.ids)
	}
	return ids
}
