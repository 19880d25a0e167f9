package shedding

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Data format 2 stored holds only in the output state. A state keeps them as inherited holds until their replica
// groups have adopted them. Nothing displaces one, because no site has it on disk. They keep the table of that format:
//
//	table  count, level..., a mask of the merged levels, a mask of the levels with a hold without an owner, count, owner...
//	level  kW above the previous level, lifetime
//	owner  varint(controller above the previous owner's * level count + level index), tag

const (
	maxInheritedLevels = 6
	// noOwner is the Site of an inherited hold that only a release or its expiry ends.
	noOwner model.NodeID = model.MaxControllers
)

func compareLevels(a, b Request) int {
	return cmp.Or(cmp.Compare(a.Kilowatts, b.Kilowatts), cmp.Compare(a.Last, b.Last))
}

func compareInherited(a, b Request) int {
	return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Source, b.Source), compareLevels(a, b))
}

// readHoldTable returns holds that begin in slot first. Those with a tag of one byte have no Source.
func (r *fieldReader) readHoldTable(first model.Slot, hasOneByteTags bool) (holds []Request) {
	levels := make([]Request, r.readCount(maxInheritedLevels))
	var kilowatts uint32
	for index := range levels {
		kilowatts += uint32(r.readVarint(uint64(^kilowatts)))
		levels[index] = Request{Site: noOwner, Kilowatts: kilowatts, First: first, Last: r.readLifetime()}
	}
	_, ownerlessMask := r.readByte(), r.readByte()
	site := 0
	for range r.readVarint(model.MaxOutputStateBytes / 2) {
		packed := int(r.readVarint(uint64(r.clusterSize * maxInheritedLevels)))
		hold := levels[packed%len(levels)]
		site += packed / len(levels)
		r.requireTrue(site < r.clusterSize)
		if hold.Site = model.NodeID(site); hasOneByteTags {
			r.readByte()
		} else {
			hold.Source = r.readShortTag()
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

// appendInherited writes the age of the inherited holds and their table. A hold without a Source loses its Site.
func (s *State) appendInherited(buffer []byte) []byte {
	if len(s.inherited) == 0 {
		return buffer
	}
	levels := slices.CompactFunc(slices.SortedFunc(slices.Values(s.inherited), compareLevels), func(a, b Request) bool { return compareLevels(a, b) == 0 })
	var previous Request
	buffer = appendList(appendVarint(buffer, s.slot-s.inherited[0].First), levels, func(buffer []byte, level Request) []byte {
		buffer, previous.Kilowatts = appendVarint(buffer, level.Kilowatts-previous.Kilowatts), level.Kilowatts
		return appendLifetime(buffer, s.slot, level.Last)
	})
	var owners []byte
	ownerCount, ownerlessMask := 0, byte(0)
	for _, hold := range slices.SortedFunc(slices.Values(s.inherited), compareInherited) {
		if index, _ := slices.BinarySearchFunc(levels, hold, compareLevels); hold.HasSource() {
			owners = appendShortTag(appendVarint(owners, int(hold.Site-previous.Site)*len(levels)+index), hold.Source)
			ownerCount, previous.Site = ownerCount+1, hold.Site
		} else {
			ownerlessMask |= 1 << index
		}
	}
	return append(appendVarint(append(buffer, 0, ownerlessMask), ownerCount), owners...)
}

// inheritHolds takes the holds of a state of format 2, which stores neither a floor nor a confirmation count.
// Holds that account for demand show their count. Otherwise confirmInherited applies that of the cluster.
func (s *State) inheritHolds(holds []Request, demand uint32) {
	s.inherited, s.isFloorUnconfirmed = holds, true
	highest := s.rankInherited()
	s.floor, s.confirmationCount = min(demand, highest.getConfirmed(1)), model.MaxConfirmationCount
	if demand > s.order.kilowatts && demand == highest.getConfirmed(1) {
		s.confirmationCount = len(highest.removeFunc(func(hold Request) bool { return hold.Kilowatts < demand }))
	}
}

// GetInherited returns the inherited holds. The caller must not modify them.
func (s *State) GetInherited() []Request { return s.inherited }

func (s *State) rankInherited() (highest ranking) {
	highest.merge(s.inherited, model.MaxConfirmationCount)
	return highest
}

// confirmInherited lowers the floor that inheritHolds has set, and the holds that no source can end, to what enough sites confirm.
func (s *State) confirmInherited() {
	if !s.isFloorUnconfirmed {
		return
	}
	s.floor, s.isFloorUnconfirmed = min(s.floor, max(s.rankInherited().getConfirmed(s.confirmationCount), s.getOwnerlessKilowatts())), false
	for index, hold := range s.inherited {
		if !hold.HasSource() {
			s.inherited[index].Kilowatts = min(hold.Kilowatts, s.floor)
		}
	}
	s.inherited = slices.DeleteFunc(s.inherited, func(hold Request) bool { return hold.Kilowatts == 0 })
}

// getOwnerlessKilowatts returns the highest inherited hold that no census can state.
func (s *State) getOwnerlessKilowatts() (kilowatts uint32) {
	for _, hold := range s.inherited {
		if hold.Site == noOwner {
			kilowatts = max(kilowatts, hold.Kilowatts)
		}
	}
	return kilowatts
}

// shrinkInherited shortens the encoding without restoring load. The lowest hold with a source loses it. If none has one, a hold extends the order.
func (s *State) shrinkInherited() {
	slices.SortFunc(s.inherited, func(a, b Request) int { return CompareRequests(b, a) })
	if index := slices.IndexFunc(s.inherited, Request.HasSource); index >= 0 {
		s.inherited[index].Site, s.inherited[index].Source = noOwner, 0
		return
	}
	lowest := s.inherited[0]
	s.order.kilowatts, s.order.last, s.inherited = max(s.order.kilowatts, min(lowest.Kilowatts, s.floor)), max(s.order.last, lowest.Last), s.inherited[1:]
}

// deleteNamedRequests deletes the unreplicated requests and inherited holds for which isDeleted holds.
func (s *State) deleteNamedRequests(isDeleted func(Request) bool) {
	s.unreplicated, s.inherited = slices.DeleteFunc(s.unreplicated, isDeleted), slices.DeleteFunc(s.inherited, isDeleted)
}
