package bounds

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxWrites bounds the writes of one source that are told apart. Older ones are merged, which only widens the bounds.
const maxWrites = 64

// memberSet has bit i for member i of a replica group. Bit 0 is the site itself.
type memberSet uint8

func (s memberSet) getSize() int { return bits.OnesCount8(uint8(s)) }

// write is one accepted proposal or withdrawal, or several that were merged.
type write struct {
	kilowatts Range
	// activeEnd is the first slot after its lifetime or its process, and holdEnd the first in which it no longer keeps
	// the floor. holdEnd is 0 for a withdrawal or a one-slot proposal. Neither allows for a later write.
	first, activeEnd, holdEnd slotRange
	// crashSlot is the slot in which the process that accepted it ended.
	crashSlot model.Slot
	// isEnded is set once a command has certainly ended it. One that begins in the slot of a command can still be that slot's setpoint.
	isEnded bool
	// mayBeDropped is set if it exceeds its cap, or once its site is no member.
	mayBeDropped bool
	// stored holds the members that have it on a disk that they have kept.
	// continuous holds those that have it, and have been running and listed since.
	stored, continuous memberSet
	// requestedAt identifies its record. confirmedSlot is the first slot that starts after its confirmation, or 0.
	requestedAt   time.Duration
	confirmedSlot model.Slot
	// isDurable is set once it is confirmed, or all members but one must have stored it. Members that lack it must then neither end it nor revive an earlier write.
	isDurable bool
}

// newWrite allows for a controller whose clock is wrong, or that has an early cut-off.
func newWrite(record *history.Record) write {
	nextSlot, kilowatts := model.GetSlot(record.At)+1, record.Decision.Kilowatts
	created := write{kilowatts: Range{kilowatts, kilowatts}, first: slotRange{min(record.Slot, nextSlot), max(record.Slot, nextSlot)}, crashSlot: noSlot, requestedAt: record.At.Truncate(history.Resolution)}
	lifetimeEnd := record.Slot + model.Slot(record.SlotCount)
	created.activeEnd = slotRange{lifetimeEnd, lifetimeEnd}
	if record.Until == model.Never && record.SlotCount == 0 {
		created.activeEnd.latest = noSlot
	}
	created.setHoldEnd(record.SlotCount, record.Until == model.Never)
	return created
}

// setHoldEnd requires activeEnd.
func (w *write) setHoldEnd(slotCount int64, holdsUntilLowered bool) {
	if holdsUntilLowered {
		w.holdEnd = slotRange{noSlot, noSlot}
	} else if slotCount > 1 {
		w.holdEnd = w.activeEnd
	}
}

func (w *write) setConfirmationTime(at time.Duration) {
	w.confirmedSlot = max(model.GetSlot(at)+1, w.first.latest)
}

// mergeNewer makes w stand for both writes. It keeps the copies of w, because a member with the newer write counts as having the older.
func (w *write) mergeNewer(newer *write) {
	w.kilowatts = Range{min(w.kilowatts.Low, newer.kilowatts.Low), max(w.kilowatts.High, newer.kilowatts.High)}
	w.holdEnd = slotRange{min(w.holdEnd.earliest, newer.holdEnd.earliest), max(w.holdEnd.latest, newer.holdEnd.latest)}
	w.first.latest, w.activeEnd = max(w.first.latest, newer.first.latest), slotRange{}
}

// source holds the requests that one controller has accepted from one client.
type source struct {
	site int
	// group is empty while the site is no member.
	group []model.NodeID
	// writes holds those that can have begun, oldest first, and upcoming those of later slots.
	writes, upcoming []write
	// blockedSlot is the last slot in which its site was certainly blocked.
	blockedSlot model.Slot
}

func (s *source) getAllMembers() memberSet { return 1<<len(s.group) - 1 }

// selectMembers returns the members of the replica group for which isSelected is true.
func (s *source) selectMembers(isSelected func(id uint) bool) (members memberSet) {
	for index, id := range s.group {
		if isSelected(uint(id)) {
			members |= 1 << index
		}
	}
	return members
}

// compactWrites merges the writes that every member has replaced, and those beyond maxWrites.
func (s *source) compactWrites() {
	for len(s.writes) > maxWrites || len(s.writes) > 2 && s.writes[2].stored == s.getAllMembers() {
		s.writes[0].mergeNewer(&s.writes[1])
		s.writes = slices.Delete(s.writes, 1, 2)
	}
}

// allowEnd takes a release or a block that can have ended the writes in slot.
func (s *source) allowEnd(slot model.Slot) {
	for index := range s.writes {
		end := &s.writes[index].holdEnd
		end.earliest = min(end.earliest, slot)
	}
}

// endWrites takes a release or a block that one of the slots has certainly applied.
func (s *source) endWrites(applied slotRange) {
	for index := range s.writes {
		if w := &s.writes[index]; w.first.latest <= applied.earliest {
			w.holdEnd.latest, w.isEnded = min(w.holdEnd.latest, applied.latest), w.isEnded || w.first.latest < applied.earliest
		}
	}
}

// findCurrentWrite returns the write that is certainly the newest in slot, and whose process runs throughout it, or nil.
func (s *source) findCurrentWrite(slot model.Slot) *write {
	if len(s.writes) == 0 {
		return nil
	}
	if newest := &s.writes[len(s.writes)-1]; newest.first.latest <= slot && slot < newest.crashSlot && !newest.mayBeDropped {
		return newest
	}
	return nil
}

// mayPropose is false if the site is blocked or a command has ended the source's present request. A controller that is cut off can still offer that request.
func (s *source) mayPropose(slot model.Slot) bool {
	current := s.findCurrentWrite(slot)
	return slot != s.blockedSlot && (current == nil || !current.isEnded || slot >= current.activeEnd.earliest)
}

// getActiveLevel returns the source's active standing request.
func (s *source) getActiveLevel(slot model.Slot) (level Range) {
	if current := s.findCurrentWrite(slot); current != nil && slot < min(current.activeEnd.earliest, current.holdEnd.earliest) {
		level.Low = current.kilowatts.Low
	}
	for index := len(s.writes) - 1; index >= 0; index-- {
		w := &s.writes[index]
		// An offer can leave in the slot before its own.
		if slot < min(w.activeEnd.latest, w.holdEnd.latest) && slot-1 <= w.crashSlot {
			level.High = max(level.High, w.kilowatts.High)
		}
		if w.first.latest <= slot {
			break
		}
	}
	return level
}

// recordedRequest is the standing request of a source, active or not, as any member of its group that speaks for it has it.
type recordedRequest struct {
	kilowatts        Range
	mayExist, exists bool
}

// getRecordedRequest considers the newest write that no fault so far can have erased, and all later ones.
func (s *source) getRecordedRequest(slot model.Slot) recordedRequest {
	request := recordedRequest{kilowatts: Range{Low: math.MaxUint32}, exists: true}
	for index := len(s.writes) - 1; index >= 0; index-- {
		w := &s.writes[index]
		if slot < w.holdEnd.latest {
			request.kilowatts.High, request.mayExist = max(request.kilowatts.High, w.kilowatts.High), true
		}
		request.kilowatts.Low = min(request.kilowatts.Low, w.kilowatts.Low)
		if request.exists = request.exists && slot < w.holdEnd.earliest; !request.exists {
			request.kilowatts.Low = 0
		}
		if w.isDurable || w.stored == s.getAllMembers() || w.continuous != 0 {
			return request
		}
	}
	request.exists, request.kilowatts.Low = false, 0
	return request
}

// getConfirmedKilowatts returns the hold that was confirmed just before slot, as far as no later write or command can have lowered it.
func (s *source) getConfirmedKilowatts(slot model.Slot) uint32 {
	kilowatts := uint32(math.MaxUint32)
	for index := len(s.writes) - 1; index >= 0 && slot < s.writes[index].holdEnd.earliest; index-- {
		if kilowatts = min(kilowatts, s.writes[index].kilowatts.Low); s.writes[index].confirmedSlot == slot {
			return kilowatts
		}
	}
	return 0
}
