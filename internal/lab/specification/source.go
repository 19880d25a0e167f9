package specification

import (
	"math"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxWrites bounds the writes of one source that are told apart. Older ones are merged, which only widens the ranges.
const maxWrites = 64

// write is one accepted proposal or withdrawal, or several that were merged.
type write struct {
	kilowatts Range
	// activeEnd is the first slot after its lifetime, and holdEnd the first in which it no longer keeps the floor.
	// holdEnd is 0 for a withdrawal or a one-slot proposal. Neither allows for a later write.
	first, activeEnd, holdEnd slotRange
	// crashSlot is the slot in which the process that accepted it ended.
	crashSlot model.Slot
	// isEnded is set once a command has certainly ended it before its own slot's setpoint.
	isEnded bool
	// mayBeRefused is set if it exceeds its cap, or its site is no member.
	mayBeRefused bool
	// followsExpiredHold means that it lowers nothing, so that its confirmation need not wait for a census.
	followsExpiredHold bool
	// requestedAt identifies its record. protectedSlot and confirmedSlot are the first slots after those replies, or 0.
	requestedAt                  time.Duration
	protectedSlot, confirmedSlot model.Slot
}

// source holds the writes that one controller has accepted from one client.
type source struct {
	// writes holds those that can have begun, oldest first, and upcoming those of later slots.
	writes, upcoming []write
	// If isProtected, no fault may lose writes[0], except to a later write.
	isProtected bool
	// unretracted holds the values that can still keep load shed, because no census need have shown their end.
	unretracted slidingMaximum
	// isUnknown means that the site can have forgotten the source's hold, and inherits its bound.
	isUnknown bool
	// statedRun counts the slots since its site was last absent or isUnknown was set.
	statedRun int
	// boundEnd is the first slot in which all its holds so far have expired.
	boundEnd model.Slot
}

// protectWrite discards the writes before index.
func (s *source) protectWrite(index int) {
	s.writes, s.isProtected = slices.Delete(s.writes, 0, index), true
}

// mergeOldestWrites makes writes[1] stand for writes[0] too.
func (s *source) mergeOldestWrites() {
	older, newer := &s.writes[0], &s.writes[1]
	newer.kilowatts = newer.kilowatts.getUnion(older.kilowatts)
	newer.holdEnd.earliest = min(newer.holdEnd.earliest, older.holdEnd.earliest)
	newer.crashSlot = min(newer.crashSlot, older.crashSlot)
	s.writes = slices.Delete(s.writes, 0, 1)
}

// allowEnd takes a command that can have ended the holds in slot. It spares processes that outlast lastCrashSlot.
func (s *source) allowEnd(slot, lastCrashSlot model.Slot) {
	for index := range s.writes {
		if w := &s.writes[index]; w.crashSlot <= lastCrashSlot {
			w.holdEnd.earliest = min(w.holdEnd.earliest, slot)
		}
	}
}

// endWrites takes a command that one of the slots has certainly applied.
func (s *source) endWrites(applied slotRange) {
	for index := range s.writes {
		if w := &s.writes[index]; w.first.latest <= applied.earliest {
			w.holdEnd.latest, w.isEnded = min(w.holdEnd.latest, applied.latest), w.isEnded || w.first.latest < applied.earliest
		}
	}
	s.unretracted.discardBefore(applied.earliest + 1)
	if !s.hasWriteAfter(applied.earliest) {
		s.unretracted = nil
	}
}

func (s *source) hasWriteAfter(slot model.Slot) bool {
	return slices.ContainsFunc(s.writes, func(w write) bool { return w.first.latest > slot })
}

// findCurrentWrite returns the write that is certainly the newest in slot, and whose process runs throughout it, or nil.
func (s *source) findCurrentWrite(slot model.Slot) *write {
	if len(s.writes) == 0 {
		return nil
	}
	if w := &s.writes[len(s.writes)-1]; w.first.latest <= slot && slot < w.crashSlot && !w.mayBeRefused {
		return w
	}
	return nil
}

// mayPropose is false if a command has ended the present request. A controller that is cut off can still offer it.
func (s *source) mayPropose(slot model.Slot) bool {
	current := s.findCurrentWrite(slot)
	return current == nil || !current.isEnded || slot >= current.activeEnd.earliest
}

// request is what the sources of one site ask for in one slot.
type request struct {
	// active covers the holds within their lifetimes at a running process. Only those can raise the floor.
	active Range
	// live is the highest hold that a running process can have, and protected the lowest that no fault may lose.
	live, protected uint32
	// replied is the protected hold, if a reply has just reported it.
	replied uint32
	// These include holds of 0 kW, which need a running process. hasPositiveHold does not.
	mayHaveHold, hasHold, hasPositiveHold bool
}

// addToRequest raises r to what the source asks for in slot.
func (s *source) addToRequest(r *request, slot model.Slot) {
	if current := s.findCurrentWrite(slot); current != nil && slot < current.holdEnd.earliest {
		if r.hasHold = true; slot < current.activeEnd.earliest {
			r.active.Low = max(r.active.Low, current.kilowatts.Low)
		}
		r.hasPositiveHold = r.hasPositiveHold || current.kilowatts.Low > 0
	}
	live, protected, mayBeNewest := uint32(0), uint32(math.MaxUint32), true
	for index := len(s.writes) - 1; index >= 0; index-- {
		w := &s.writes[index]
		// An offer can leave in the slot before its own.
		if mayBeNewest && slot < w.holdEnd.latest && slot-1 <= max(w.crashSlot, w.first.latest-1) {
			if live, r.mayHaveHold = max(live, w.kilowatts.High), true; w.mayBeOffered(slot) {
				r.active.High = max(r.active.High, w.kilowatts.High)
			}
		}
		mayBeNewest = mayBeNewest && (w.first.latest > slot || w.mayBeRefused)
		if protected = min(protected, w.kilowatts.Low); slot >= w.holdEnd.earliest {
			protected = 0
		}
	}
	if s.isProtected {
		if r.protected = max(r.protected, protected); s.writes[0].protectedSlot == slot {
			r.replied = max(r.replied, protected)
		}
	}
	r.live = max(r.live, live)
	s.unretracted.addValue(slot, live)
}

func (w *write) mayBeOffered(slot model.Slot) bool { return slot < w.activeEnd.latest }
