package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// An offer is encoded relative to its slot, with the fields of fields.go:
//
//	offer    header varint, [count], request..., [count, hold...], [spare mask], [raises], [lowerings],
//	         [count, overdue hold...], [count, command...], [rounded kW], [owners], [commands for groups]
//	header   bits 1-0: the number of candidates, or offerHasCount; above them a flag for each optional part
//	request  varint(site * 4 + kind), then the fields that the kind names. The holds omit those that are candidates.
//	raises   varint(common sources * 4 + has version * 2 + has age), [age of the checked slot], [numbering version], table
//	lowerings  age of the anchor, then the fields of appendCorrections
//	command  age, then the fields of appendCommand
const (
	offerCountMask        = 3
	offerHasCount         = 3
	offerHasSpares        = 1 << 2
	offerHasRaises        = 1 << 3
	offerAwaitsCensus     = 1 << 4
	offerHasHolds         = 1 << 5
	offerHasOverdue       = 1 << 6
	offerHasCommands      = 1 << 7
	offerHasLowerings     = 1 << 8
	offerRequestsAckRound = 1 << 9
	offerHasRoundedRaises = 1 << 10
	offerHasGroupCommands = 1 << 11
	offerHasOwners        = 1 << 12
	offerRaisesAllHolders = 1 << 13
)

// Kinds of requests.
const (
	// kindOneSlot: kW.
	kindOneSlot = iota
	// kindUsualZero, a standing request of 0 kW whose checked slot has usualZeroAge, has no fields.
	kindUsualZero
	// kindUsualStanding, whose checked slot is the previous one: kW.
	kindUsualStanding
	// kindStanding: kW, age of the checked slot.
	kindStanding
	kindCount
)

// usualZeroAge allows for slow links, so that the offers of a quiet cluster need no age.
const usualZeroAge = 4

// Append encodes the offer, which must have been built for slot.
func (o *Offer) Append(buffer []byte, slot model.Slot) []byte {
	holds := removeFunc(o.holds, func(r Request) bool { return slices.Contains(o.candidates, r) })
	buffer = appendVarint(buffer, uint64(min(len(o.candidates), offerHasCount))|packBit(o.spareMask != 0, offerHasSpares)|
		packBit(!o.raises.table.IsEmpty(), offerHasRaises)|packBit(o.awaitsCensus, offerAwaitsCensus)|packBit(len(holds) > 0, offerHasHolds)|
		packBit(len(o.overdue) > 0, offerHasOverdue)|packBit(len(o.commands) > 0, offerHasCommands)|
		packBit(len(o.groupCommands) > 0, offerHasGroupCommands)|
		packBit(!o.lowerings.table.IsEmpty(), offerHasLowerings)|packBit(o.RequestsAckRound, offerRequestsAckRound)|
		packBit(o.raises.roundedKilowatts > 0, offerHasRoundedRaises)|
		packBit(len(o.owners) > 0, offerHasOwners)|packBit(o.raises.includesAllHolders, offerRaisesAllHolders))
	if len(o.candidates) >= offerHasCount {
		buffer = appendVarint(buffer, len(o.candidates))
	}
	appendElement := func(buffer []byte, r Request) []byte { return appendRequest(buffer, slot, r) }
	for _, candidate := range o.candidates {
		buffer = appendElement(buffer, candidate)
	}
	if buffer = appendList(buffer, holds, appendElement); o.spareMask != 0 {
		buffer = appendVarint(buffer, o.spareMask)
	}
	if age := slot - o.raises.checkedSlot; !o.raises.table.IsEmpty() {
		context := o.candidates.getTableContext(slot)
		context.sources = selectCommonSources(o.raises.table)
		version := o.raises.numberingVersion
		if buffer = appendVarint(buffer, uint64(context.sources)<<2|packBit(version != 0, 2)|packBit(age != 1, 1)); age != 1 {
			buffer = appendVarint(buffer, age)
		}
		if version != 0 {
			buffer = appendVarint(buffer, version)
		}
		buffer = appendTable(buffer, o.raises.table, context)
	}
	if !o.lowerings.table.IsEmpty() {
		buffer = appendCorrections(appendVarint(buffer, slot-o.lowerings.anchor), o.lowerings.getTruncated(), o.candidates.getTableContext(slot))
	}
	buffer = appendList(appendList(buffer, o.overdue, appendElement), o.commands, func(buffer []byte, c command) []byte {
		return appendCommand(appendVarint(buffer, slot-c.issued), c)
	})
	if o.raises.roundedKilowatts > 0 {
		buffer = appendVarint(buffer, o.raises.roundedKilowatts)
	}
	buffer = appendOwners(buffer, o.owners)
	if len(o.groupCommands) > 0 {
		buffer = o.groupCommands.Append(buffer, slot)
	}
	return buffer
}

func appendRequest(buffer []byte, slot model.Slot, r Request) []byte {
	switch site, age := uint64(r.Site)*kindCount, slot-r.CheckedSlot; {
	case !r.IsStanding:
		return appendVarint(appendVarint(buffer, site+kindOneSlot), r.Kilowatts)
	case r.Kilowatts == 0 && age == usualZeroAge:
		return appendVarint(buffer, site+kindUsualZero)
	case age == 1:
		return appendVarint(appendVarint(buffer, site+kindUsualStanding), r.Kilowatts)
	default:
		return appendVarint(appendVarint(appendVarint(buffer, site+kindStanding), r.Kilowatts), age)
	}
}

// appendCommand encodes all fields but issued: origin, kind; unless that is 0 also interface and source name;
// for an order also kW and slot count; for a block or an unblock also the target.
func appendCommand(buffer []byte, c command) []byte {
	if buffer = append(appendVarint(buffer, c.origin), byte(c.kind)); c.kind != 0 {
		buffer = append(appendVarint(append(buffer, byte(c.sourceInterface)), len(c.sourceName)), c.sourceName...)
	}
	switch c.kind {
	case model.CommandOrder, model.CommandTest:
		buffer = appendVarint(appendVarint(buffer, c.kilowatts), c.slotCount)
	case model.CommandBlock, model.CommandUnblock:
		buffer = appendVarint(buffer, c.target)
	}
	return buffer
}

// ParseOffer decodes the offer of slot at the start of buffer, and returns the bytes after it.
// ok is false for malformed input. The offer does not alias buffer.
func ParseOffer(buffer []byte, slot model.Slot, clusterSize int) (offer Offer, rest []byte, ok bool) {
	reader := fieldReader{buffer: buffer, slot: slot, clusterSize: clusterSize}
	header := reader.readVarint(2*offerRaisesAllHolders - 1)
	offer.RequestsAckRound = header&offerRequestsAckRound != 0
	candidateCount := int(header & offerCountMask)
	if candidateCount == offerHasCount {
		candidateCount = reader.readCount(model.MaxConfirmationCount)
	}
	offer.candidates, offer.awaitsCensus = reader.readRequests(candidateCount), header&offerAwaitsCensus != 0
	offer.holds = reader.readHolds(header&offerHasHolds != 0)
	offer.holds.merge(removeFunc(offer.candidates, func(r Request) bool { return !r.isHold() }), model.MaxConfirmationCount)
	if header&offerHasSpares != 0 {
		offer.spareMask = reader.readVarint(1<<maxSpareBuckets - 1)
	}
	if header&offerHasRaises != 0 {
		offer.raises = reader.readRaises(offer.candidates.getTableContext(slot))
		offer.raises.includesAllHolders = header&offerRaisesAllHolders != 0 && !offer.raises.table.IsEmpty()
	}
	if header&offerHasLowerings != 0 {
		offer.lowerings = reader.readLowerings(offer.candidates.getTableContext(slot))
	}
	if offer.overdue = reader.readHolds(header&offerHasOverdue != 0); header&offerHasCommands != 0 {
		offer.commands = readSortedList(&reader, maxCommandsPerOffer, func() command {
			c := reader.readCommand(reader.readAge(model.CommandLifetimeSlots))
			reader.requireTrue(c.kind != 0)
			return c
		}, compareCommands)
	}
	if header&offerHasRoundedRaises != 0 {
		offer.raises.roundedKilowatts = reader.readKilowatts()
		reader.requireTrue(!offer.raises.table.IsEmpty())
	}
	if header&offerHasOwners != 0 {
		offer.owners = reader.readOwners(maxOwnersPerOffer)
	}
	if header&offerHasGroupCommands != 0 {
		offer.groupCommands = reader.readGroupCommands()
	}
	if reader.hasFailed {
		return Offer{}, nil, false
	}
	return offer, reader.buffer, true
}

func (r *fieldReader) readRaises(context tableContext) raises {
	packed := r.readVarint(uint64(bounds.AnySource)<<2 | 3)
	context.sources = model.SourceSet(packed >> 2)
	result := raises{checkedSlot: r.slot - 1}
	if packed&1 != 0 {
		result.checkedSlot = r.readAge(maxAge)
	}
	if packed&2 != 0 {
		result.numberingVersion = r.readVarint(maxSlot)
	}
	table := r.readTable(context)
	result.setTable(table.LimitKilowatts(table))
	return result
}

func (r *fieldReader) readLowerings(context tableContext) lowerings {
	result := lowerings{anchor: r.readAge(MaxCensusAge), table: r.readCorrections(context)}
	r.requireTrue(result.anchor < r.slot && !result.table.IsEmpty())
	return result
}

func (r *fieldReader) readHolds(isPresent bool) ranking {
	if !isPresent {
		return nil
	}
	holds := r.readRequests(r.readCount(model.MaxConfirmationCount))
	r.requireTrue(!slices.ContainsFunc(holds, func(request Request) bool { return !request.isHold() }))
	return holds
}

func (r *fieldReader) readRequests(count int) (requests ranking) {
	for range count {
		packed := r.readVarint(uint64(r.clusterSize)*kindCount - 1)
		request := Request{Site: model.NodeID(packed / kindCount), IsStanding: packed%kindCount != kindOneSlot}
		switch packed % kindCount {
		case kindOneSlot:
			request.Kilowatts = r.readKilowatts()
		case kindUsualZero:
			request.CheckedSlot = r.slot - usualZeroAge
		case kindUsualStanding:
			request.Kilowatts, request.CheckedSlot = r.readKilowatts(), r.slot-1
		default:
			request.Kilowatts, request.CheckedSlot = r.readKilowatts(), r.readAge(maxAge)
		}
		requests = append(requests, request)
	}
	r.requireTrue(requests.isNormalized())
	return requests
}

func (r *fieldReader) readCommand(issued model.Slot) (c command) {
	if c.issued, c.origin, c.kind = issued, r.readController(), model.CommandKind(r.readByte()); c.kind != 0 {
		c.sourceInterface, c.sourceName = r.readInterface(), r.readString(maxSourceNameBytes)
	}
	switch c.kind {
	case 0, model.CommandRelease, model.CommandReleaseAbsent:
	case model.CommandOrder, model.CommandTest:
		c.kilowatts, c.slotCount = r.readKilowatts(), model.Slot(r.readVarint(MaxStandingSlots))
	case model.CommandBlock, model.CommandUnblock:
		c.target = r.readController()
	default:
		r.requireTrue(false)
	}
	return c
}
