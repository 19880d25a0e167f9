package shedding

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// OutputState.Encoded is empty if no flag is set. Otherwise it is a varint of flags, followed by
// the section of each set flag, in this order, with the fields of fields.go. A later format must
// use a new flag, which this decoder rejects.
const (
	// flagSoleHold: tag, lifetime. The only hold has the value and the proposer of the slot's setpoint.
	flagSoleHold = 1 << iota
	// flagHoldTable: count, level..., count, owner...
	//
	//	level  kW above the previous level, lifetime; ascending
	//	owner  varint(controller above the previous owner's * level count + level index), tag; ascending
	//
	// Two bit masks over the levels follow the levels: those that are merged, and those with a hold without an owner.
	flagHoldTable
	// flagRelease: the age of the release marker.
	flagRelease
	// flagRestoring: the demand in kW, which is below the output.
	flagRestoring
	// flagMinHold and flagStep: the slots until the timer ends.
	flagMinHold
	flagStep
	// flagBlocked: count, controller...
	flagBlocked
	// flagOrder: origin, interface, kW, lifetime.
	flagOrder
	// flagReceipts: count, (origin, age)...
	flagReceipts
	// flagAuthorized has no section.
	flagAuthorized
	// flagShortTags has no section. The tags of the hold table have 1 byte.
	flagShortTags
	allFlags = 1<<iota - 1
)

// encode returns the state after slot, whose setpoint is given. The holds must be normalized and
// have at most maxLevels levels. It shrinks the hold table until the encoding fits.
func (s *state) encode(slot model.Slot, setpoint model.Proposal) model.OutputState {
	var storage [2 * model.MaxOutputStateBytes]byte
	encoded := s.appendSections(storage[:0], slot, setpoint)
	for len(encoded) > model.MaxOutputStateBytes && s.holds.shrink() {
		encoded = s.appendSections(storage[:0], slot, setpoint)
	}
	return model.OutputState{Present: true, Kilowatts: s.output, Encoded: string(encoded)}
}

func (s *state) getFlags(slot model.Slot, setpoint model.Proposal) uint64 {
	isSoleHold := len(s.holds) == 1 && s.holds[0].isExact() &&
		setpoint == model.Proposal{Kilowatts: s.holds[0].kilowatts, Proposer: s.holds[0].controller, Present: true}
	return packBit(isSoleHold, flagSoleHold) | packBit(len(s.holds) > 0 && !isSoleHold, flagHoldTable) |
		packBit(s.release.isPresent, flagRelease) | packBit(s.demand < s.output, flagRestoring) |
		packBit(s.minHoldEnd > slot+1, flagMinHold) | packBit(s.stepEnd > slot+1, flagStep) |
		packBit(len(s.blocked) > 0, flagBlocked) | packBit(s.order.isPresent, flagOrder) |
		packBit(len(s.receipts) > 0, flagReceipts) | packBit(s.isAuthorized, flagAuthorized) |
		packBit(s.holds.hasShortTags(), flagShortTags)
}

func (s *state) appendSections(buffer []byte, slot model.Slot, setpoint model.Proposal) []byte {
	flags := s.getFlags(slot, setpoint)
	if flags == 0 {
		return buffer
	}
	buffer = appendVarint(buffer, flags)
	if flags&flagSoleHold != 0 {
		buffer = appendLifetime(binary.BigEndian.AppendUint16(buffer, uint16(s.holds[0].tag)), slot, s.holds[0].last)
	}
	if flags&flagHoldTable != 0 {
		buffer = appendHoldTable(buffer, slot, s.holds)
	}
	if flags&flagRelease != 0 {
		buffer = appendVarint(buffer, slot-s.release.through)
	}
	if flags&flagRestoring != 0 {
		buffer = appendVarint(buffer, s.demand)
	}
	if flags&flagMinHold != 0 {
		buffer = appendVarint(buffer, s.minHoldEnd-slot)
	}
	if flags&flagStep != 0 {
		buffer = appendVarint(buffer, s.stepEnd-slot)
	}
	buffer = appendList(buffer, s.blocked, appendVarint)
	if flags&flagOrder != 0 {
		buffer = append(appendVarint(buffer, s.order.origin), byte(s.order.sourceInterface))
		buffer = appendLifetime(appendVarint(buffer, s.order.kilowatts), slot, s.order.last)
	}
	return appendList(buffer, s.receipts, func(buffer []byte, r receipt) []byte {
		return appendVarint(appendVarint(buffer, r.origin), slot-r.issued)
	})
}

func appendHoldTable(buffer []byte, slot model.Slot, table holdTable) []byte {
	var storage [maxLevels]level
	levels := table.appendLevels(storage[:0])
	buffer = appendVarint(buffer, len(levels))
	var previousKilowatts uint32
	var mergedMask, ownerlessMask uint64
	for index, l := range levels {
		buffer = appendLifetime(appendVarint(buffer, l.kilowatts-previousKilowatts), slot, l.last)
		previousKilowatts = l.kilowatts
		mergedMask |= packBit(l.isMerged, 1<<index)
	}
	for len(table) > 0 && table[len(table)-1].owner == noOwner {
		ownerlessMask |= 1 << slices.Index(levels, table[len(table)-1].level)
		table = table[:len(table)-1]
	}
	buffer = appendVarint(append(buffer, byte(mergedMask), byte(ownerlessMask)), len(table))
	var previousController model.NodeID
	for _, h := range table {
		buffer = append(appendVarint(buffer, int(h.controller-previousController)*len(levels)+slices.Index(levels, h.level)), byte(h.tag>>8))
		if !h.tag.isShort() {
			buffer = append(buffer, byte(h.tag))
		}
		previousController = h.controller
	}
	return buffer
}

// decodeState returns the state in value, the value of slot. It reuses the array of holdStorage.
// An unreadable state must not restore load, so it becomes one hold at the output, which only a release ends.
func decodeState(slot model.Slot, value *model.Value, holdStorage holdTable) state {
	output := value.Output.Kilowatts
	s := state{output: output, demand: output, holds: holdStorage[:0]}
	encoded := value.Output.Encoded
	if encoded == "" || len(encoded) <= model.MaxOutputStateBytes && s.readSections(encoded, slot, value.Proposal) {
		return s
	}
	return state{output: output, demand: output, holds: holdTable{{level{extent{output, Forever}, true}, noOwner}}}
}

func (s *state) readSections(encoded string, slot model.Slot, setpoint model.Proposal) (ok bool) {
	r := &fieldReader{buffer: []byte(encoded), slot: slot, clusterSize: int(noOwner.controller)}
	flags := r.readVarint(allFlags)
	if flags&flagSoleHold != 0 {
		sole := hold{owner: owner{setpoint.Proposer, r.readTag()}, level: level{extent: extent{setpoint.Kilowatts, r.readLifetime()}}}
		r.requireTrue(sole.isExact() && setpoint.Present && int(sole.controller) < r.clusterSize && flags&flagHoldTable == 0)
		s.holds = append(s.holds, sole)
	}
	if flags&flagHoldTable != 0 {
		s.holds = r.readHoldTable(s.holds, flags&flagShortTags != 0)
	}
	if flags&flagRelease != 0 {
		s.release = releaseMarker{through: r.readAge(MaxStandingSlots), isPresent: true}
	}
	if flags&flagRestoring != 0 {
		s.demand = uint32(r.readVarint(uint64(s.output)))
	}
	if flags&flagMinHold != 0 {
		s.minHoldEnd = slot + model.Slot(r.readVarint(maxTimerSlots))
	}
	if flags&flagStep != 0 {
		s.stepEnd = slot + model.Slot(r.readVarint(maxTimerSlots))
	}
	if flags&flagBlocked != 0 {
		s.blocked = readSortedList(r, MaxBlockedControllers, r.readController, cmp.Compare)
	}
	if flags&flagOrder != 0 {
		s.order = order{origin: r.readController(), sourceInterface: r.readInterface(), extent: extent{r.readKilowatts(), r.readLifetime()}, isPresent: true}
	}
	if flags&flagReceipts != 0 {
		s.receipts = readSortedList(r, maxReceipts, func() receipt { return receipt{r.readController(), r.readAge(receiptLifetimeSlots)} }, compareOrigins)
	}
	s.isAuthorized = flags&flagAuthorized != 0
	return !r.hasFailed && len(r.buffer) == 0
}

func (r *fieldReader) readHoldTable(table holdTable, hasShortTags bool) holdTable {
	var storage [maxLevels]level
	levels := storage[:r.readCount(maxLevels)]
	var kilowatts uint32
	for index := range levels {
		kilowatts += uint32(r.readVarint(uint64(^kilowatts)))
		levels[index].extent = extent{kilowatts, r.readLifetime()}
	}
	mergedMask, ownerlessMask := r.readByte(), r.readByte()
	for index := range levels {
		levels[index].isMerged = mergedMask>>index&1 != 0
	}
	controller := 0
	for range r.readVarint(model.MaxOutputStateBytes / 2) {
		packed := int(r.readVarint(uint64(r.clusterSize * maxLevels)))
		controller += packed / len(levels)
		tag := SourceTag(r.readByte()) << 8
		if !hasShortTags {
			tag |= SourceTag(r.readByte())
		}
		r.requireTrue(controller < r.clusterSize && tag.isShort() == hasShortTags)
		table = append(table, hold{levels[packed%len(levels)], owner{model.NodeID(controller), tag}})
	}
	for index, l := range levels {
		if ownerlessMask>>index&1 != 0 {
			table = append(table, hold{l, noOwner})
		}
	}
	return table
}
