package specification

import (
	"cmp"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// ClientRequest is a proposal or withdrawal as its client knows it.
type ClientRequest struct {
	Controller model.NodeID
	// SourceIndex numbers the source names from 0.
	SourceIndex int
	Kilowatts   uint32
	// EarliestSlot and LatestSlot bound the first slot of the request.
	EarliestSlot, LatestSlot model.Slot
	// SlotCount is the lifetime, or 0 for a withdrawal.
	SlotCount model.Slot
	// HoldsUntilLowered marks a write by Modbus or IEC 104. Its reply means that it is protected, not confirmed.
	HoldsUntilLowered bool
	// ConfirmedAt is the time of the reply that reported success, or 0.
	ConfirmedAt time.Duration
}

func (m *Model) getOrCreateSource(id model.NodeID, index int) *source {
	owner := &m.sites[id]
	for len(owner.sources) <= index {
		owner.sources = append(owner.sources, &source{isUnknown: owner.hasUnknownSources})
	}
	return owner.sources[index]
}

// AddUnrecordedSources gives each site a further source, which proposes for single slots and has no records.
func (m *Model) AddUnrecordedSources() {
	for id := range m.sites {
		m.getOrCreateSource(model.NodeID(id), 1)
	}
}

// AddClientRequest takes the requests of each source in the order in which they were sent.
func (m *Model) AddClientRequest(request ClientRequest) {
	added := write{
		kilowatts: Range{request.Kilowatts, request.Kilowatts}, first: slotRange{request.EarliestSlot, request.LatestSlot},
		activeEnd: slotRange{request.EarliestSlot + request.SlotCount, request.LatestSlot + request.SlotCount},
	}
	if request.ConfirmedAt != 0 {
		added.setReply(request.ConfirmedAt, !request.HoldsUntilLowered)
	}
	owner := m.getOrCreateSource(request.Controller, request.SourceIndex)
	owner.addWrite(added, int64(request.SlotCount), request.HoldsUntilLowered)
}

// AddRequest takes a KindRequested record. It allows for a controller whose clock is wrong, or has an early cut-off.
func (m *Model) AddRequest(record *history.Record) {
	nextSlot, kilowatts := model.GetSlot(record.At)+1, record.Decision.Kilowatts
	end := record.Slot + model.Slot(record.SlotCount)
	added := write{
		kilowatts: Range{kilowatts, kilowatts}, first: slotRange{min(record.Slot, nextSlot), max(record.Slot, nextSlot)},
		activeEnd: slotRange{end, end}, requestedAt: record.At.Truncate(history.Resolution),
	}
	// History format 3 omits the lifetime of a hold that lasts until it is lowered.
	if record.Until == model.Never && record.SlotCount == 0 {
		added.activeEnd.latest = noSlot
	}
	m.getOrCreateSource(record.Controller, int(record.SourceIndex)).addWrite(added, record.SlotCount, record.Until == model.Never)
}

func (s *source) addWrite(added write, slotCount int64, holdsUntilLowered bool) {
	if added.crashSlot = noSlot; holdsUntilLowered {
		added.holdEnd = slotRange{noSlot, noSlot}
	} else if slotCount > 1 {
		added.holdEnd = added.activeEnd
	}
	s.upcoming = append(s.upcoming, added)
}

// AddReply takes a KindRequestProtected or KindRequestConfirmed record.
func (m *Model) AddReply(record *history.Record) {
	upcoming := m.getOrCreateSource(record.Controller, int(record.SourceIndex)).upcoming
	for index := len(upcoming) - 1; index >= 0; index-- {
		if upcoming[index].requestedAt == record.Until.Truncate(history.Resolution) {
			upcoming[index].setReply(record.At, record.Kind == history.KindRequestConfirmed)
			return
		}
	}
}

func (w *write) setReply(at time.Duration, isConfirmed bool) {
	slot := max(model.GetSlot(at)+1, w.first.latest)
	if w.protectedSlot = cmp.Or(w.protectedSlot, slot); isConfirmed {
		w.confirmedSlot = slot
	}
}

// AddCrash takes the end of a controller's process, after that process's writes and before those of the next.
func (m *Model) AddCrash(id model.NodeID, slot model.Slot) {
	m.sites[id].crashSlots = append(m.sites[id].crashSlots, slot)
	for _, owner := range m.sites[id].sources {
		for _, writes := range [][]write{owner.writes, owner.upcoming} {
			for index := range writes {
				writes[index].crashSlot = min(writes[index].crashSlot, slot)
			}
		}
	}
}
