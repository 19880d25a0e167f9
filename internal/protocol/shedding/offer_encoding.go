package shedding

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// An offer is encoded relative to its slot, and its overdue requests relative to the slot before, with the fields of fields.go:
//
//	offer      header varint, candidate..., [spare mask], [holders], [count, overdue candidate...], [count, command...]
//	header     bits 3-0: the number of candidates; above them a flag for each optional part
//	candidate  varint(site * 4 + kind), then the fields that the kind names
//	command    kind, origin, age; an order: interface, kW, slot count; a block or an unblock: target
const (
	offerCountMask   = 15
	offerHasSpares   = 1 << 4
	offerHasOverdue  = 1 << 5
	offerHasCommands = 1 << 6
	offerHasHolders  = 1 << 7
)

// Kinds of candidates.
const (
	// kindOneSlot: kW.
	kindOneSlot = iota
	// kindStandingZero, a replicated request of 0 kW, has no fields.
	kindStandingZero
	// kindReplicated: kW, age of the first slot.
	kindReplicated
	// kindUnreplicated: kW, age of the first slot, tag, lifetime.
	kindUnreplicated
	kindCount
)

// Append encodes the offer, which must have been built for slot.
func (o *Offer) Append(buffer []byte, slot model.Slot) []byte {
	buffer = appendVarint(buffer, uint64(len(o.candidates))|packBit(o.HasSpare(), offerHasSpares)|
		packBit(len(o.overdue) > 0, offerHasOverdue)|packBit(o.HasCommand(), offerHasCommands)|packBit(!o.holders.IsEmpty(), offerHasHolders))
	for _, candidate := range o.candidates {
		buffer = appendCandidate(buffer, slot, candidate)
	}
	if o.HasSpare() {
		buffer = appendVarint(buffer, o.spareMask)
	}
	if !o.holders.IsEmpty() {
		buffer = appendHolders(buffer, slot, &o.holders)
	}
	buffer = appendList(buffer, o.overdue, func(buffer []byte, r Request) []byte { return appendCandidate(buffer, slot-1, r) })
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

func appendCandidate(buffer []byte, slot model.Slot, r Request) []byte {
	site := uint64(r.Site) * kindCount
	switch {
	case !r.IsStanding():
		return appendVarint(appendVarint(buffer, site+kindOneSlot), r.Kilowatts)
	case !r.HasSource() && r.Kilowatts == 0:
		return appendVarint(buffer, site+kindStandingZero)
	case !r.HasSource():
		return appendVarint(appendVarint(appendVarint(buffer, site+kindReplicated), r.Kilowatts), slot-r.First)
	default:
		buffer = appendVarint(appendVarint(appendVarint(buffer, site+kindUnreplicated), r.Kilowatts), slot-r.First)
		return appendLifetime(appendTag(buffer, r.Source), slot, r.Last)
	}
}

// ParseOffer decodes the offer of slot at the start of buffer, and returns the bytes after it.
// ok is false for malformed input. The offer does not alias buffer.
func ParseOffer(buffer []byte, slot model.Slot, clusterSize int) (offer Offer, rest []byte, ok bool) {
	reader := fieldReader{buffer: buffer, slot: slot, clusterSize: clusterSize}
	header := reader.readVarint(2*offerHasHolders - 1)
	offer.candidates = reader.readCandidates(int(header & offerCountMask))
	if header&offerHasSpares != 0 {
		offer.spareMask = uint16(reader.readVarint(1<<spareMaskBits - 1))
	}
	if header&offerHasHolders != 0 {
		offer.holders = reader.readHolders()
	}
	if header&offerHasOverdue != 0 {
		reader.slot--
		offer.overdue = reader.readCandidates(reader.readCount(model.MaxConfirmationCount))
		reader.slot++
		for _, request := range offer.overdue {
			reader.requireTrue(request.IsStanding())
		}
	}
	if header&offerHasCommands != 0 {
		offer.commands = readSortedList(&reader, maxCommandsPerOffer, reader.readCommand, compareCommands)
	}
	if reader.hasFailed {
		return Offer{}, nil, false
	}
	return offer, reader.buffer, true
}

func (r *fieldReader) readCandidates(count int) (candidates ranking) {
	for range count {
		candidates = append(candidates, r.readCandidate())
	}
	r.requireTrue(count <= model.MaxConfirmationCount && candidates.isNormalized())
	return candidates
}

func (r *fieldReader) readCandidate() Request {
	packed := r.readVarint(uint64(r.clusterSize)*kindCount - 1)
	candidate, kind := Request{Site: model.NodeID(packed / kindCount)}, packed%kindCount
	if kind != kindStandingZero {
		candidate.Kilowatts = r.readKilowatts()
	}
	if kind != kindOneSlot {
		candidate.Last = Forever
	}
	if kind >= kindReplicated {
		candidate.First = r.readAge(maxAge)
		r.requireTrue(candidate.Kilowatts > 0 || kind == kindUnreplicated)
	}
	if kind == kindUnreplicated {
		candidate.Source, candidate.Last = r.readTag(), r.readLifetime()
		r.requireTrue(candidate.IsStanding())
	}
	return candidate
}

func (r *fieldReader) readCommand() (c command) {
	c.kind, c.origin, c.issued = model.CommandKind(r.readByte()), r.readController(), r.readAge(model.CommandLifetimeSlots)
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
