package requests

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxStartStateAge is how many slots before timeBase.firstSlot a state counts as current. No rewind or resume is that fast.
const maxStartStateAge = 2

// timeBase relates the slots of the records to those of the cluster. A stored record can have missed a rewind, or have had
// one that the state has lost since. Merging it would move or supersede correct copies, so none is exchanged before isKnown.
type timeBase struct {
	// firstSlot is the lowest slot with a frame and a roster, or 0.
	firstSlot model.Slot
	// stateSlot and rewoundSlots are those of the newest timely state.
	stateSlot, rewoundSlots model.Slot
	isKnown                 bool
	// rewindSlots is Config.RewindSlots.
	rewindSlots []model.Slot
}

func (b *timeBase) observeSlot(slot model.Slot) {
	b.firstSlot = min(cmp.Or(b.firstSlot, slot), slot)
}

// lacksDistance reports whether the cluster has been rewound by a distance that the state lacks, so that records can be demoted.
func (b *timeBase) lacksDistance() bool {
	return b.isKnown && b.rewoundSlots == 0 && len(b.rewindSlots) > 0
}

// restoreDemotedRecord must follow the verification of held at once, because any release would end its demoted requests.
func (r *Replicas) restoreDemotedRecord(held *recordCopy) {
	if !held.isVerified || !r.timeBase.lacksDistance() {
		return
	}
	if restored, hasChanged := held.record.RestoreDemoted(slices.Max(r.timeBase.rewindSlots)); hasChanged {
		r.storeRecord(held, restored)
	}
}

// convertRecords brings every copy into the time of the newest state. A state from before the start of this process can precede a rewind.
func (r *Replicas) convertRecords() {
	base := &r.timeBase
	base.isKnown = base.isKnown || base.firstSlot != 0 && base.stateSlot >= base.firstSlot-maxStartStateAge
	for _, held := range r.copies {
		if held.record.RewindSlot != 0 && (base.isKnown || base.stateSlot >= held.record.RewindSlot) {
			r.storeRecord(held, held.record.ApplyRewind(base.rewoundSlots))
		}
		if base.isKnown && held.record.RewoundSlots != base.rewoundSlots {
			record := held.record.Rewind(base.rewoundSlots)
			record.RewoundSlots = base.rewoundSlots
			r.storeRecord(held, record)
		}
	}
}
