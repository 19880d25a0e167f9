package componenttest

import (
	"maps"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// Sent holds messages of one type, and the receiver of each.
type Sent[Message wire.Message] struct {
	To       []model.NodeID
	Messages []Message
}

// TakeSent empties the outbox and the loopback, and returns their messages of type Message.
func TakeSent[Message wire.Message](f *Fixture) (sent Sent[Message]) {
	add := func(to model.NodeID, messages []wire.Message) {
		for _, message := range messages {
			if typed, hasType := message.(Message); hasType {
				sent.To, sent.Messages = append(sent.To, to), append(sent.Messages, typed)
			}
		}
	}
	for index := range f.Outbox {
		add(f.Outbox[index].To, f.Outbox[index].GetMessages())
	}
	add(f.ID, f.Loopback)
	f.Outbox, f.Loopback = nil, nil
	return sent
}

// TakeEvents empties the events, and returns those of kind.
func (f *Fixture) TakeEvents(kind model.EventKind) []model.Event {
	events := f.Effects.Events
	f.Effects.Events = nil
	return slices.DeleteFunc(events, func(event model.Event) bool { return event.Kind != kind })
}

// History is a model.History that holds every record of a fixture's effects.
type History struct {
	// CreationSlot is the result of GetCreationSlot.
	CreationSlot model.Slot
	// PrunedEnd is the least result of GetPrunedEnd.
	PrunedEnd model.Slot

	effects *step.Effects
	records map[model.Slot]model.SlotRecord
	deleted []model.Slot
}

func (h *History) getRecords() map[model.Slot]model.SlotRecord {
	for _, record := range h.effects.Records {
		h.records[record.Slot] = record
	}
	h.effects.Records = nil
	return h.records
}

// Store adds a decision of kilowatts for each slot in [first, last], as an earlier process would have.
func (h *History) Store(first, last model.Slot, kilowatts uint32) {
	for slot := first; slot <= last; slot++ {
		h.records[slot] = model.SlotRecord{Slot: slot, Decision: model.Decision{Proposal: model.Proposal{Kilowatts: kilowatts, Present: true}}}
	}
}

// Delete removes a record, as corruption does.
func (h *History) Delete(slot model.Slot) {
	delete(h.getRecords(), slot)
	h.deleted = append(h.deleted, slot)
}

// GetRecord implements model.History.
func (h *History) GetRecord(slot model.Slot) (model.SlotRecord, bool) {
	record, found := h.getRecords()[slot]
	return record, found
}

// GetDecision implements model.History.
func (h *History) GetDecision(slot model.Slot) (model.Decision, bool) {
	record, found := h.GetRecord(slot)
	return record.Decision, found
}

// FindNewestMissing implements model.History.
func (h *History) FindNewestMissing(low, high model.Slot) (model.Slot, bool) {
	for slot := high; slot >= low; slot-- {
		if _, found := h.GetRecord(slot); !found {
			return slot, true
		}
	}
	return 0, false
}

// FindNewestStored implements model.History.
func (h *History) FindNewestStored(low, high model.Slot) (newest model.Slot, found bool) {
	for slot := range h.getRecords() {
		if low <= slot && slot <= high {
			newest, found = max(newest, slot), true
		}
	}
	return newest, found
}

// FindNewestWritten implements model.History.
func (h *History) FindNewestWritten(low, high model.Slot) model.Slot {
	newest, _ := h.FindNewestStored(low, high)
	for _, slot := range h.deleted {
		if low <= slot && slot <= high {
			newest = max(newest, slot)
		}
	}
	return newest
}

// GetCreationSlot implements model.History.
func (h *History) GetCreationSlot() model.Slot { return h.CreationSlot }

// GetOldestSlot implements model.History.
func (h *History) GetOldestSlot() (model.Slot, bool) {
	if len(h.getRecords()) == 0 {
		return 0, false
	}
	return slices.Min(slices.Collect(maps.Keys(h.records))), true
}

// GetDeletedEnd implements model.History, which never deletes a decision here.
func (*History) GetDeletedEnd() model.Slot { return 0 }

// GetPrunedEnd implements model.History.
func (h *History) GetPrunedEnd() model.Slot { return max(h.PrunedEnd, h.effects.PrunedEnd) }

// GetCheckpoint implements model.History.
func (h *History) GetCheckpoint() model.Checkpoint { return model.Checkpoint{} }

// TryRead implements model.History.
func (h *History) TryRead(read func()) bool {
	read()
	return true
}
