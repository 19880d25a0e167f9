package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// An offer is encoded relative to its slot, with the fields of fields.go:
//
//	offer      header byte, [candidate], [count, (kind, candidate)...], [count, notice...], [count, command...]
//	header     bits 1-0: the kind of the highest candidate; bits 2, 3, 4: each list is present
//	candidate  kW, controller; from kindStanding on also tag, age of the first slot, lifetime
//	notice     controller, tag, kW of the ceiling; unless that is 0 also its lifetime
//	command    kind, origin, age; an order: interface, kW, slot count; a block or an unblock: target
const (
	headerKindMask     = 3
	headerHasRunnersUp = 1 << 2
	headerHasNotices   = 1 << 3
	headerHasCommands  = 1 << 4
)

// MaxOfferBytes bounds the length that Offer.Append adds.
const MaxOfferBytes = 3 + model.MaxConfirmationCount*16 + maxNoticesPerOffer*12 + maxCommandsPerOffer*13

// Append encodes the offer, which must have been built for slot.
func (o *Offer) Append(buffer []byte, slot model.Slot) []byte {
	buffer = append(buffer, byte(uint64(o.highest.kind)|packBit(len(o.runnersUp) > 0, headerHasRunnersUp)|
		packBit(len(o.notices) > 0, headerHasNotices)|packBit(len(o.commands) > 0, headerHasCommands)))
	buffer = appendCandidate(buffer, slot, &o.highest)
	buffer = appendList(buffer, o.runnersUp, func(buffer []byte, c candidate) []byte {
		return appendCandidate(append(buffer, byte(c.kind)), slot, &c)
	})
	buffer = appendList(buffer, o.notices, func(buffer []byte, n notice) []byte {
		buffer = appendVarint(appendOwner(buffer, n.owner), n.ceiling.kilowatts)
		if n.ceiling.kilowatts == 0 {
			return buffer
		}
		return appendLifetime(buffer, slot, n.ceiling.last)
	})
	return appendList(buffer, o.commands, func(buffer []byte, c command) []byte {
		buffer = appendVarint(appendVarint(append(buffer, byte(c.kind)), c.origin), slot-c.issued)
		switch c.kind {
		case model.CommandOrder:
			buffer = appendVarint(appendVarint(append(buffer, byte(c.sourceInterface)), c.kilowatts), c.slotCount)
		case model.CommandBlock, model.CommandUnblock:
			buffer = appendVarint(buffer, c.target)
		}
		return buffer
	})
}

// appendList writes nothing for an empty list, whose absence a flag states.
func appendList[T any](buffer []byte, list []T, appendElement func([]byte, T) []byte) []byte {
	if len(list) > 0 {
		buffer = appendVarint(buffer, len(list))
	}
	for _, element := range list {
		buffer = appendElement(buffer, element)
	}
	return buffer
}

func appendCandidate(buffer []byte, slot model.Slot, c *candidate) []byte {
	switch c.kind {
	case kindAbsent:
		return buffer
	case kindOneSlot:
		return appendVarint(appendVarint(buffer, c.kilowatts), c.controller)
	}
	buffer = appendOwner(appendVarint(buffer, c.kilowatts), c.owner)
	return appendLifetime(appendVarint(buffer, slot-c.first), slot, c.last)
}

// ParseOffer decodes the offer of slot at the start of buffer, and returns the bytes after it.
// ok is false for malformed input. The offer does not alias buffer.
func ParseOffer(buffer []byte, slot model.Slot, clusterSize int) (offer Offer, rest []byte, ok bool) {
	reader := fieldReader{buffer: buffer, slot: slot, clusterSize: clusterSize}
	header := reader.readByte()
	reader.requireTrue(header < 2*headerHasCommands)
	offer.highest = reader.readCandidate(candidateKind(header & headerKindMask))
	if header&headerHasRunnersUp != 0 {
		offer.runnersUp = reader.readRunnersUp(offer.highest)
	}
	if header&headerHasNotices != 0 {
		offer.notices = readSortedList(&reader, maxNoticesPerOffer, reader.readNotice, compareNotices)
	}
	if header&headerHasCommands != 0 {
		offer.commands = readSortedList(&reader, maxCommandsPerOffer, reader.readCommand, compareCommands)
	}
	if reader.hasFailed {
		return Offer{}, nil, false
	}
	return offer, reader.buffer, true
}

// readSortedList reads a count of 1 to limit, and that many strictly ascending elements.
func readSortedList[T any](reader *fieldReader, limit int, readElement func() T, compare func(a, b T) int) []T {
	list := make([]T, reader.readCount(limit))
	for index := range list {
		list[index] = readElement()
		reader.requireTrue(index == 0 || compare(list[index-1], list[index]) < 0)
	}
	return list
}

func (r *fieldReader) readCandidate(kind candidateKind) (c candidate) {
	if kind == kindAbsent {
		return c
	}
	c.kind, c.kilowatts, c.controller = kind, r.readKilowatts(), r.readController()
	if kind != kindOneSlot {
		c.tag, c.first, c.last = r.readTag(), r.readAge(MaxStandingSlots), r.readLifetime()
		r.requireTrue(!c.tag.isShort())
	}
	return c
}

func (r *fieldReader) readRunnersUp(highest candidate) []candidate {
	controllers := append(make([]model.NodeID, 0, model.MaxConfirmationCount), highest.controller)
	return readSortedList(r, model.MaxConfirmationCount-1, func() candidate {
		c := r.readCandidate(candidateKind(r.readVarint(uint64(kindHeld))))
		r.requireTrue(c.kind != kindAbsent && compareCandidates(highest, c) < 0 && !slices.Contains(controllers, c.controller))
		controllers = append(controllers, c.controller)
		return c
	}, compareCandidates)
}

func (r *fieldReader) readNotice() (n notice) {
	n.owner, n.ceiling.kilowatts = r.readOwner(), r.readKilowatts()
	if n.ceiling.kilowatts > 0 {
		n.ceiling.last = r.readLifetime()
	}
	return n
}

func (r *fieldReader) readInterface() model.Interface {
	return model.Interface(r.readVarint(uint64(model.InterfaceLab)))
}

func (r *fieldReader) readCommand() (c command) {
	c.kind, c.origin, c.issued = model.CommandKind(r.readByte()), r.readController(), r.readAge(CommandTimeoutSlots)
	switch c.kind {
	case model.CommandRelease:
	case model.CommandOrder:
		c.sourceInterface, c.kilowatts, c.slotCount = r.readInterface(), r.readKilowatts(), model.Slot(r.readVarint(MaxStandingSlots))
	case model.CommandBlock, model.CommandUnblock:
		c.target = r.readController()
	default:
		r.requireTrue(false)
	}
	return c
}
