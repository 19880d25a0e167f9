package shedding

import (
	"cmp"
	"math"
)

// The votes in a data directory of format 2 have a state with a table of holds. It is
// a varint of these flags, followed by the section of each set flag, in this order.
const (
	// legacySoleHold: tag, lifetime. The only hold has the value and the proposer of the slot's setpoint.
	legacySoleHold = 1 << iota
	// legacyHoldTable: the table of inherited.go.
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

const maxLegacyReceipts = 8

func (s *State) readLegacySections(r *fieldReader, flags uint64) {
	r.requireTrue(flags <= allLegacyFlags)
	var holds []Request
	if flags&legacySoleHold != 0 {
		holds = []Request{{Site: s.setpoint.Proposer, Kilowatts: s.setpoint.Kilowatts, First: s.slot, Source: r.readTag(), Last: r.readLifetime()}}
		r.requireTrue(s.setpoint.Present)
	}
	if flags&legacyHoldTable != 0 {
		holds = r.readHoldTable(s.slot, flags&legacyShortTags != 0)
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
	s.inheritHolds(holds, demand)
}
