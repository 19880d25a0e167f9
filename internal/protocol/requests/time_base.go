package requests

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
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
	// unmeasuredRewinds is shedding.ListUnmeasuredRewinds once isKnown is set. Only those can demote a record.
	unmeasuredRewinds []model.Slot
}

func (b *timeBase) observeSlot(slot model.Slot) {
	b.firstSlot = min(cmp.Or(b.firstSlot, slot), slot)
}

// restoreDemotedRecord must follow the verification of held at once, because any release would end its demoted requests.
func (r *Replicas) restoreDemotedRecord(held *recordCopy) {
	if !held.isVerified || len(r.timeBase.unmeasuredRewinds) == 0 {
		return
	}
	if restored, hasChanged := held.record.RestoreDemoted(slices.Max(r.timeBase.unmeasuredRewinds)); hasChanged {
		r.storeRecord(held, restored)
	}
}

// convertRecords brings every copy into the time of the newest state. A state from before the start of this process can precede a rewind.
func (r *Replicas) convertRecords() {
	base := &r.timeBase
	base.isKnown = base.isKnown || base.firstSlot != 0 && base.stateSlot >= base.firstSlot-maxStartStateAge
	if base.isKnown {
		base.unmeasuredRewinds = shedding.ListUnmeasuredRewinds(base.rewindSlots, base.rewoundSlots)
	}
	for _, held := range r.copies {
		if held.record.RewindSlot != 0 && (base.isKnown || base.stateSlot >= held.record.RewindSlot) {
			r.storeRecord(held, held.record.ApplyRewind(r.getMeasuredDistance(held)))
		}
		if base.isKnown && held.record.RewoundSlots != base.rewoundSlots {
			record := held.record.Rewind(base.rewoundSlots)
			record.RewoundSlots = base.rewoundSlots
			r.storeRecord(held, record)
		}
		r.deleteClampedRequests(held)
	}
}

// getMeasuredDistance returns the distance by which held moves before it is compared with the first rewind that it has missed.
// If bdbd3e2 made that rewind, the state has only later distances, which must not hide that the copy is ahead. The state does not
// show who made it, so a replica assumes this of each migrated copy. The site has written nothing since, so its own copy is never stale.
func (r *Replicas) getMeasuredDistance(held *recordCopy) model.Slot {
	missedLaterRewind := slices.ContainsFunc(r.timeBase.rewindSlots, func(slot model.Slot) bool { return slot > held.record.RewindSlot })
	if held.isMigrated && held.record.RewoundSlots == 0 && held.site != r.id && missedLaterRewind {
		return 0
	}
	return r.timeBase.rewoundSlots
}

// deleteClampedRequests deletes the requests that a rewind has moved to slot 1, if the state shows that their site has no hold.
// They have lost their order with the releases from before the clock jump, and the state has lost those releases.
func (r *Replicas) deleteClampedRequests(held *recordCopy) {
	isClamped := func(request shedding.Request) bool { return request.First == 1 }
	if record := held.record; held.hasNoHold && record.RewoundSlots == r.timeBase.rewoundSlots && slices.ContainsFunc(record.Requests, isClamped) {
		record.Requests = slices.DeleteFunc(slices.Clone(record.Requests), isClamped)
		r.storeRecord(held, record)
	}
}
