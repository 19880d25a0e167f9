package shedding

import (
	"cmp"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The votes in a data directory of format 2 have a state with a table of holds. It is
// a varint of these flags, followed by the section of each set flag, in this order.
const (
	// legacySoleHold: tag, lifetime. The only hold has the value and the proposer of the slot's setpoint.
	legacySoleHold = 1 << iota
	// legacyHoldTable: count, level..., a mask of the merged levels, a mask of the levels with a hold without an owner, count, owner...
	//
	//	level  kW above the previous level, lifetime
	//	owner  varint(controller above the previous owner's * level count + level index), tag
	legacyHoldTable
	// legacyRelease: age.
	legacyRelease
	// legacyRestoring: the demand in kW.
	legacyRestoring
	// legacyMinHold and legacyStep: the slots until the timer ends.
	legacyMinHold
	legacyStep
	// legacyBlocked: count, controller...
	legacyBlocked
	// legacyOrder: origin, interface, kW, lifetime.
	legacyOrder
	// legacyReceipts: count, (origin, age)...
	legacyReceipts
	legacyAuthorized
	// legacyShortTags means that the tags of the hold table have only their high byte.
	legacyShortTags
	allLegacyFlags = 1<<iota - 1
)

const maxLegacyLevels, maxLegacyReceipts = 6, 8

func (s *State) readLegacySections(r *fieldReader, flags uint64) {
	r.requireTrue(flags <= allLegacyFlags)
	var holds []Request
	if flags&legacySoleHold != 0 {
		holds = []Request{{Site: s.setpoint.Proposer, Kilowatts: s.setpoint.Kilowatts, First: s.slot, Source: r.readTag(), Last: r.readLifetime()}}
		r.requireTrue(s.setpoint.Present)
	}
	if flags&legacyHoldTable != 0 {
		holds = r.readLegacyHoldTable(flags&legacyShortTags != 0)
	}
	s.releasedThrough = s.slot - readIfSet(r, flags, legacyRelease, MaxStandingSlots, s.slot)
	demand := readIfSet(r, flags, legacyRestoring, uint64(s.output), s.output)
	s.minHold, s.step = r.readLegacyTimer(flags, legacyMinHold), r.readLegacyTimer(flags, legacyStep)
	if flags&legacyBlocked != 0 {
		s.blocked = readSortedList(r, MaxBlockedControllers, r.readController, cmp.Compare)
	}
	if flags&legacyOrder != 0 {
		s.order = order{origin: r.readController(), sourceInterface: r.readInterface(), kilowatts: r.readKilowatts(), last: r.readLifetime(), hasOrigin: true}
		s.order.kilowatts = min(s.order.kilowatts, demand)
	}
	// No command outlives the full stop that an upgrade needs.
	for range 2 * readIfSet[int64](r, flags, legacyReceipts, maxLegacyReceipts, 0) {
		r.readVarint(math.MaxUint16)
	}
	s.isAuthorized, s.retained = flags&legacyAuthorized != 0, uint32(packBit(demand > s.order.kilowatts, uint64(demand)))
	s.convertLegacyHolds(holds, demand)
}

// readLegacyHoldTable returns the holds. Those whose source the table does not identify have no Source.
func (r *fieldReader) readLegacyHoldTable(hasShortTags bool) (holds []Request) {
	levels := make([]Request, r.readCount(maxLegacyLevels))
	var kilowatts uint32
	for index := range levels {
		kilowatts += uint32(r.readVarint(uint64(^kilowatts)))
		levels[index] = Request{Kilowatts: kilowatts, First: r.slot, Last: r.readLifetime()}
	}
	_, ownerlessMask := r.readByte(), r.readByte()
	site := 0
	for range r.readVarint(model.MaxOutputStateBytes / 2) {
		packed := int(r.readVarint(uint64(r.clusterSize * maxLegacyLevels)))
		hold := levels[packed%len(levels)]
		site += packed / len(levels)
		r.requireTrue(site < r.clusterSize)
		if hold.Site = model.NodeID(site); hasShortTags {
			r.readByte()
		} else {
			hold.Source = r.readTag()
		}
		holds = append(holds, hold)
	}
	for index, level := range levels {
		if ownerlessMask>>index&1 != 0 {
			holds = append(holds, level)
		}
	}
	return holds
}

// convertLegacyHolds turns the highest holds into unreplicated requests, which their replica groups adopt,
// so that their sources can still end them. The others, and those without a source, become part of the order.
func (s *State) convertLegacyHolds(holds []Request, demand uint32) {
	slices.SortFunc(holds, CompareRequests)
	var confirming ranking
	for _, hold := range holds {
		if hold.Kilowatts = min(hold.Kilowatts, demand); hold.Kilowatts == 0 {
			break
		}
		// A record has one request for each source, and the lower hold of a source stems from its earlier request.
		if slices.ContainsFunc(s.unreplicated, hold.hasSameSource) {
			continue
		}
		if !hold.HasSource() || len(s.unreplicated) == model.MaxConfirmationCount {
			s.order.kilowatts, s.order.last = max(s.order.kilowatts, hold.Kilowatts), max(s.order.last, hold.Last)
			continue
		}
		if s.unreplicated, s.floor = append(s.unreplicated, hold), max(s.floor, hold.Kilowatts); hold.Kilowatts == s.floor {
			confirming.merge(ranking{hold}, model.MaxConfirmationCount)
		}
	}
	slices.SortFunc(s.unreplicated, CompareRequests)
	s.confirmationCount = max(1, len(confirming))
}
