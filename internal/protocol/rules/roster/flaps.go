package roster

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

type removal struct {
	id   model.NodeID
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
	for _, id := range current.Unlisted {
		if !previous.Lists(id) || current.GetAbsence(id) != 0 {
			continue
		}
		f.removals = append(f.removals, removal{id, slot})
		count := 0
		for _, entry := range f.removals {
			if entry.id == id {
				count++
			}
		}
		if count >= timeconst.FlapCount {
			f.damped = append(f.damped, removal{id, slot})
			flapping = append(flapping, id)
		}
	}
	return flapping
}

// ListDamped returns the controllers that must stay unlisted.
func (f *FlapTracker) ListDamped() Set {
	ids := make([]model.NodeID, len(f.damped))
	for index, entry := range f.damped {
		ids[index] = entry.id
	}
	return NewSet(ids)
}
