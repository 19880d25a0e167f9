package groups

import (
	"encoding/binary"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A state and the commands of an offer are encoded relative to their slot:
//
//	state    header, record count (1 byte each), [handover slot], [overflow], order..., record...
//	header   order count * 4 + has overflow * 2 + has handover
//	order    group (1 byte), terms
//	record   group (1 byte), raised and released (recent slots); overflow has only the latter two
//	commands count (1 byte), command...
//	command  issued (recent slot), origin (varint), group count (1 byte), ascending groups (1 byte each), terms
//	terms    kind * 32 + ends schedule * 16 + has end * 8 + has start * 4 + unit (1 byte), value (varint), [start], [end]
//
// The kind is 0 in a state, and else counts from model.CommandGroupOrder. A start, an end and the handover slot have
// their low 24 bits, and a recent slot its low 7 bits plus 128, or 0 for none. So no byte changes from slot to slot.
const (
	headerHasHandover = 1
	headerHasOverflow = 2
	headerCountShift  = 2

	termsUnitMask     = 3
	termsHasStart     = 4
	termsHasEnd       = 8
	termsEndsSchedule = 16
	termsKindShift    = 5

	scheduleSlotBytes = 3
	scheduleSlotMask  = 1<<(8*scheduleSlotBytes) - 1
	// maxScheduleAge is the age at which a past start or end saturates. No rule distinguishes older ones.
	maxScheduleAge = 2 * maxHandoverSlots
	recentSlotMask = 127

	maxUntimedOrderBytes = 6
	recordBytes          = 3
)

// MaxStateBytes bounds the result of State.Append.
const MaxStateBytes = 2 + scheduleSlotBytes + 2 + maxRecords*recordBytes +
	model.MaxGroupOrders*maxUntimedOrderBytes + model.MaxTimedGroupOrders*2*scheduleSlotBytes

func packBit(isSet bool, bit byte) byte {
	if isSet {
		return bit
	}
	return 0
}

// appendScheduleSlot appends nothing for 0.
func appendScheduleSlot(buffer []byte, slot, value model.Slot) []byte {
	if value == 0 {
		return buffer
	}
	oldest := slot - maxScheduleAge
	value = min(max(value, oldest), oldest+scheduleSlotMask)
	return append(buffer, byte(value), byte(value>>8), byte(value>>16))
}

func packRecentSlot(value model.Slot) byte {
	return packBit(value != 0, byte(value)|^byte(recentSlotMask))
}

func appendTerms(buffer []byte, slot model.Slot, flags byte, order model.GroupOrder) []byte {
	flags |= byte(order.Amount.Unit) | packBit(order.StartSlot != 0, termsHasStart) | packBit(order.EndSlot != 0, termsHasEnd)
	buffer = binary.AppendUvarint(append(buffer, flags), uint64(order.Amount.Value))
	return appendScheduleSlot(appendScheduleSlot(buffer, slot, order.StartSlot), slot, order.EndSlot)
}

// Append encodes s as the state of slot, which can be later than the slot of Advance.
func (s *State) Append(buffer []byte, slot model.Slot) []byte {
	recent := s.recent.removeExpired(slot)
	hasOverflow := recent.overflow != issueSlots{}
	header := packBit(hasOverflow, headerHasOverflow) | packBit(s.handoverSlot != 0, headerHasHandover)
	buffer = append(buffer, byte(len(s.orders))<<headerCountShift|header, byte(len(recent.records)))
	buffer = appendScheduleSlot(buffer, slot, s.handoverSlot)
	if hasOverflow {
		buffer = append(buffer, packRecentSlot(recent.overflow.raised), packRecentSlot(recent.overflow.released))
	}
	for _, order := range s.orders {
		buffer = appendTerms(append(buffer, byte(order.Group)), slot, 0, order)
	}
	for _, entry := range recent.records {
		buffer = append(buffer, byte(entry.group), packRecentSlot(entry.raised), packRecentSlot(entry.released))
	}
	return buffer
}

// Append encodes the commands of an offer for slot. There must be at least one.
func (c Commands) Append(buffer []byte, slot model.Slot) []byte {
	buffer = append(buffer, byte(len(c)))
	for _, command := range c {
		buffer = binary.AppendUvarint(append(buffer, packRecentSlot(command.issued)), uint64(command.origin))
		buffer = append(buffer, byte(command.groups.CountGroups()))
		for id := range command.groups.ListIDs() {
			buffer = append(buffer, byte(id))
		}
		flags := byte(command.kind-model.CommandGroupOrder)<<termsKindShift | packBit(command.endsSchedule, termsEndsSchedule)
		order := model.GroupOrder{Amount: command.amount, StartSlot: command.startSlot, EndSlot: command.endSlot}
		buffer = appendTerms(buffer, slot, flags, order)
	}
	return buffer
}

// reader decodes the fields of one slot. After the first error, every read returns 0.
type reader struct {
	buffer    []byte
	slot      model.Slot
	hasFailed bool
}

func (r *reader) requireTrue(condition bool) {
	if !condition {
		r.buffer, r.hasFailed = nil, true
	}
}

func (r *reader) readByte() (value byte) {
	r.requireTrue(len(r.buffer) > 0)
	if !r.hasFailed {
		value, r.buffer = r.buffer[0], r.buffer[1:]
	}
	return value
}

func (r *reader) readVarint(limit uint64) uint64 {
	value, length := binary.Uvarint(r.buffer)
	r.requireTrue(length > 0 && value <= limit)
	if r.hasFailed {
		return 0
	}
	r.buffer = r.buffer[length:]
	return value
}

// readGroup reads an ID of at least lowest.
func (r *reader) readGroup(lowest model.GroupID) model.GroupID {
	id := model.GroupID(r.readByte())
	r.requireTrue(max(1, lowest) <= id && id <= model.MaxGroupID)
	return id
}

func (r *reader) readScheduleSlot(isPresent bool) model.Slot {
	if !isPresent {
		return 0
	}
	packed := model.Slot(r.readByte()) | model.Slot(r.readByte())<<8 | model.Slot(r.readByte())<<16
	oldest := r.slot - maxScheduleAge
	value := oldest + (packed-oldest)&scheduleSlotMask
	r.requireTrue(value > 0)
	return value
}

// readRecentSlot returns 0, or a slot that is less than limit slots old.
func (r *reader) readRecentSlot(limit model.Slot) model.Slot {
	packed := r.readByte()
	if packed == 0 {
		return 0
	}
	age := (r.slot - model.Slot(packed)) & recentSlotMask
	r.requireTrue(packed > recentSlotMask && age < min(limit, r.slot))
	return r.slot - age
}

func (r *reader) readIssueSlots() issueSlots {
	slots := issueSlots{r.readRecentSlot(recordLifetimeSlots), r.readRecentSlot(recordLifetimeSlots)}
	r.requireTrue(slots != issueSlots{})
	return slots
}

func (r *reader) readTerms() (order model.GroupOrder, flags byte) {
	flags = r.readByte()
	order.Amount = model.Amount{Unit: model.AmountUnit(flags & termsUnitMask), Value: uint32(r.readVarint(model.MaxGroupKilowatts))}
	order.StartSlot, order.EndSlot = r.readScheduleSlot(flags&termsHasStart != 0), r.readScheduleSlot(flags&termsHasEnd != 0)
	r.requireTrue(order.Amount.Unit <= model.UnitAll)
	r.requireTrue(order.Amount.Unit != model.UnitBasisPoints || order.Amount.Value <= 100*model.BasisPointsPerPercent)
	return order, flags
}

// ParseState decodes the state of slot at the start of buffer, and returns the bytes after it.
// ok is false for malformed input.
func ParseState(buffer []byte, slot model.Slot) (state State, rest []byte, ok bool) {
	r := reader{buffer: buffer, slot: slot}
	header, recordCount := r.readByte(), int(r.readByte())
	r.requireTrue(recordCount <= maxRecords)
	state.handoverSlot = r.readScheduleSlot(header&headerHasHandover != 0)
	if header&headerHasOverflow != 0 {
		state.recent.overflow = r.readIssueSlots()
	}
	var group model.GroupID
	if count := int(header >> headerCountShift); count > 0 {
		state.orders = make([]model.GroupOrder, count)
	}
	for index := range state.orders {
		group = r.readGroup(group)
		order, flags := r.readTerms()
		r.requireTrue(flags < termsEndsSchedule && (!order.HasStarted() || order.Amount.Unit != model.UnitBasisPoints))
		order.Group = group
		state.orders[index] = order
	}
	for group = 0; len(state.recent.records) < recordCount && !r.hasFailed; {
		group = r.readGroup(group + 1)
		state.recent.records = append(state.recent.records, record{group, r.readIssueSlots()})
	}
	if r.hasFailed || state.checkCapacity() != nil {
		return State{}, nil, false
	}
	return state, r.buffer, true
}

// ParseCommands is ParseState for the commands of an offer.
func ParseCommands(buffer []byte, slot model.Slot, clusterSize int) (commands Commands, rest []byte, ok bool) {
	r := reader{buffer: buffer, slot: slot}
	count := int(r.readByte())
	r.requireTrue(0 < count && count <= maxCommandsPerOffer)
	for index := 0; index < count && !r.hasFailed; index++ {
		commands = append(commands, r.readCommand(clusterSize))
		r.requireTrue(index == 0 || compareCommands(commands[index-1], commands[index]) < 0)
	}
	if r.hasFailed {
		return nil, nil, false
	}
	return commands, r.buffer, true
}

func (r *reader) readCommand(clusterSize int) (c Command) {
	c.issued, c.origin = r.readRecentSlot(model.CommandLifetimeSlots), model.NodeID(r.readVarint(uint64(clusterSize-1)))
	var group model.GroupID
	for range r.readByte() {
		group = r.readGroup(group + 1)
		c.groups.Add(group)
	}
	order, flags := r.readTerms()
	c.kind, c.endsSchedule = model.CommandGroupOrder+model.CommandKind(flags>>termsKindShift), flags&termsEndsSchedule != 0
	c.amount, c.startSlot, c.endSlot = order.Amount, order.StartSlot, order.EndSlot
	r.requireTrue(c.issued != 0 && group != 0 && c.kind.IsForGroups())
	r.requireTrue(c.kind == model.CommandGroupOrder || !isTimed(order))
	r.requireTrue(!c.endsSchedule || c.isRelease() && c.amount == model.Amount{})
	return c
}
