package groups

import (
	"encoding/binary"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A state and the commands of an offer are encoded relative to their slot:
//
//	state    header, separate record count (1 byte each), [handover slot], [overflow], order..., separate record...
//	header   order count * 4 + has overflow * 2 + has handover
//	overflow raised, released (recent slots)
//	order    group (1 byte), terms, [the group's record of orders and raises (recent slot)]
//	record   group, is release * 128 + the low 7 bits of the issued slot (1 byte each)
//	commands count (1 byte), command...
//	command  issued (recent slot), origin (varint), group count (1 byte), ascending groups (1 byte each), terms
//	terms    flags (1 byte), value (varint), [start], [end]
//
// A start, an end and the handover slot have their low 24 bits, and a recent slot its low 7 bits plus 128,
// or 0 for none. So no byte changes from slot to slot. Each new byte delays the decision at every hop, so an order
// omits the fields that equal those of the previous one.
const (
	headerHasHandover = 1
	headerHasOverflow = 2
	headerCountShift  = 2

	termsUnitMask = 3
	termsHasStart = 4
	termsHasEnd   = 8
	// These flags are for a command. Its kind counts from model.CommandGroupOrder.
	termsEndsSchedule = 16
	termsKindShift    = 5
	// These flags are for an order.
	termsRepeatsValue  = 16
	termsRepeatsPeriod = 32
	termsHasNewRecord  = 64

	scheduleSlotBytes = 3
	scheduleSlotMask  = 1<<(8*scheduleSlotBytes) - 1
	// maxScheduleAge is the age at which a past start or end saturates. No rule distinguishes older ones.
	maxScheduleAge  = 2 * maxHandoverSlots
	recentSlotMask  = 127
	recordIsRelease = 128

	maxUntimedOrderBytes = 7
	recordBytes          = 2
)

// MaxStateBytes bounds the result of State.Append.
const MaxStateBytes = 2 + scheduleSlotBytes + 2 + maxSeparateRecords*recordBytes +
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

// appendTerms omits the fields that repeats names by termsRepeatsValue and termsRepeatsPeriod.
func appendTerms(buffer []byte, slot model.Slot, flags, repeats byte, order model.GroupOrder) []byte {
	if repeats&termsRepeatsPeriod != 0 {
		order.StartSlot, order.EndSlot = 0, 0
	}
	flags |= packBit(order.StartSlot != 0, termsHasStart) | packBit(order.EndSlot != 0, termsHasEnd)
	buffer = append(buffer, flags|repeats|byte(order.Amount.Unit))
	if repeats&termsRepeatsValue == 0 {
		buffer = binary.AppendUvarint(buffer, uint64(order.Amount.Value))
	}
	return appendScheduleSlot(appendScheduleSlot(buffer, slot, order.StartSlot), slot, order.EndSlot)
}

// Append encodes s as the state of slot, which can be later than the slot of Advance.
func (s State) Append(buffer []byte, slot model.Slot) []byte {
	s.recent = s.recent.removeExpired(slot)
	separate, overflow := s.listSeparateRecords(), s.recent.overflow
	header := packBit(overflow != issueSlots{}, headerHasOverflow) | packBit(s.handoverSlot != 0, headerHasHandover)
	buffer = append(buffer, byte(len(s.orders))<<headerCountShift|header, byte(len(separate)))
	buffer = appendScheduleSlot(buffer, slot, s.handoverSlot)
	if header&headerHasOverflow != 0 {
		buffer = append(buffer, packRecentSlot(overflow.raised), packRecentSlot(overflow.released))
	}
	var previous model.GroupOrder
	var previousIssued model.Slot
	for _, order := range s.orders {
		issued := s.recent.getIssued(order.Group, false)
		repeats := packBit(order.Amount.Value == previous.Amount.Value, termsRepeatsValue) |
			packBit(order.StartSlot == previous.StartSlot && order.EndSlot == previous.EndSlot, termsRepeatsPeriod)
		flags := packBit(issued != previousIssued, termsHasNewRecord)
		buffer = appendTerms(append(buffer, byte(order.Group)), slot, flags, repeats, order)
		if issued != previousIssued {
			buffer = append(buffer, packRecentSlot(issued))
		}
		previous, previousIssued = order, issued
	}
	for _, entry := range separate {
		packed := packBit(entry.isRelease, recordIsRelease) | byte(entry.issued&recentSlotMask)
		buffer = append(buffer, byte(entry.group), packed)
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
		buffer = appendTerms(buffer, slot, flags, 0, order)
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

// unpackRecentSlot returns a slot that is less than limit slots old.
func (r *reader) unpackRecentSlot(packed byte, limit model.Slot) model.Slot {
	age := (r.slot - model.Slot(packed)) & recentSlotMask
	r.requireTrue(age < min(limit, r.slot))
	return r.slot - age
}

// readRecentSlot returns 0, or a slot that is less than limit slots old.
func (r *reader) readRecentSlot(limit model.Slot) model.Slot {
	packed := r.readByte()
	if packed == 0 {
		return 0
	}
	return r.unpackRecentSlot(packed, limit)
}

// readTerms follows the byte flags. It keeps the fields of order that repeats names.
func (r *reader) readTerms(order *model.GroupOrder, flags, repeats byte) {
	order.Amount.Unit = model.AmountUnit(flags & termsUnitMask)
	if repeats&termsRepeatsValue == 0 {
		order.Amount.Value = uint32(r.readVarint(model.MaxGroupKilowatts))
	}
	if repeats&termsRepeatsPeriod == 0 {
		order.StartSlot = r.readScheduleSlot(flags&termsHasStart != 0)
		order.EndSlot = r.readScheduleSlot(flags&termsHasEnd != 0)
	}
	r.requireTrue(order.Amount.Unit <= model.UnitAll)
	r.requireTrue(order.Amount.Unit != model.UnitBasisPoints || order.Amount.Value <= 100*model.BasisPointsPerPercent)
}

// readOrders appends count orders to state, with their records.
func (r *reader) readOrders(state *State, count int) {
	var order model.GroupOrder
	var issued model.Slot
	for state.orders = slices.Grow(state.orders, count); len(state.orders) < count && !r.hasFailed; {
		previousGroup := order.Group
		order.Group = r.readGroup(previousGroup)
		flags := r.readByte()
		r.readTerms(&order, flags, flags)
		r.requireTrue(flags < 2*termsHasNewRecord && (!order.HasStarted() || order.Amount.Unit != model.UnitBasisPoints))
		if flags&termsHasNewRecord != 0 {
			issued = r.readRecentSlot(recordLifetimeSlots)
		}
		if issued != 0 && order.Group != previousGroup {
			state.recent.records = append(state.recent.records, record{group: order.Group, issued: issued})
		}
		state.orders = append(state.orders, order)
	}
}

// ParseState decodes the state of slot at the start of buffer, and returns the bytes after it.
// ok is false for malformed input.
func ParseState(buffer []byte, slot model.Slot) (state State, rest []byte, ok bool) {
	r := reader{buffer: buffer, slot: slot}
	header, separateCount := r.readByte(), int(r.readByte())
	r.requireTrue(separateCount <= maxSeparateRecords)
	state.handoverSlot = r.readScheduleSlot(header&headerHasHandover != 0)
	if header&headerHasOverflow != 0 {
		state.recent.overflow = issueSlots{r.readRecentSlot(recordLifetimeSlots), r.readRecentSlot(recordLifetimeSlots)}
	}
	r.readOrders(&state, int(header>>headerCountShift))
	for ; separateCount > 0 && !r.hasFailed; separateCount-- {
		group, packed := r.readGroup(0), r.readByte()
		entry := record{group, packed&recordIsRelease != 0, r.unpackRecentSlot(packed, recordLifetimeSlots)}
		index, isFound := slices.BinarySearchFunc(state.recent.records, entry, compareRecords)
		r.requireTrue(!isFound)
		state.recent.records = slices.Insert(state.recent.records, index, entry)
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
	var order model.GroupOrder
	flags := r.readByte()
	r.readTerms(&order, flags, 0)
	c.kind, c.endsSchedule = model.CommandGroupOrder+model.CommandKind(flags>>termsKindShift), flags&termsEndsSchedule != 0
	c.amount, c.startSlot, c.endSlot = order.Amount, order.StartSlot, order.EndSlot
	r.requireTrue(c.issued != 0 && group != 0 && c.kind.IsForGroups())
	r.requireTrue(c.kind == model.CommandGroupOrder || !isTimed(order))
	r.requireTrue(!c.endsSchedule || c.isRelease() && c.amount == model.Amount{})
	return c
}
