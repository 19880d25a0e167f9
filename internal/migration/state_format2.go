package migration

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// An output state of format 2 is a varint of these flags, followed by the section of each set flag, in this order.
const (
	// format2SoleHold: tag, lifetime. The only hold has the value of the slot's setpoint.
	format2SoleHold = 1 << iota
	// format2HoldTable: see readHoldTable.
	format2HoldTable
	// format2Release: age.
	format2Release
	// format2Restoring: the demand in kW. It defaults to the output.
	format2Restoring
	// format2MinHold and format2Step: the slots until the timer ends.
	format2MinHold
	format2Step
	// format2Blocked: count, site...
	format2Blocked
	// format2Order: origin, interface, kW, lifetime.
	format2Order
	// format2Receipts: count, (origin, age)...
	format2Receipts
	format2Authorized
	// format2ShortTags means that each tag in the hold table has one byte.
	format2ShortTags
	format2AllFlags = 1<<iota - 1
)

func (s *releasedState) readFormat2(r *fieldReader, setpoint model.Proposal) {
	r.requireTrue(r.flags <= format2AllFlags)
	var highestHold uint32
	if r.hasFlag(format2SoleHold) {
		r.skipTag()
		r.readLifetime()
		highestHold = setpoint.Kilowatts
	}
	if r.hasFlag(format2HoldTable) {
		highestHold = r.readHoldTable(r.hasFlag(format2ShortTags))
	}
	r.skipSection(format2Release, 1)
	demand := r.readKilowattsSection(format2Restoring, s.OutputKilowatts)
	r.skipSection(format2MinHold, 1)
	r.skipSection(format2Step, 1)
	if r.hasFlag(format2Blocked) {
		for range r.readCount() {
			s.Blocked = append(s.Blocked, r.readSite())
		}
	}
	if r.hasFlag(format2Order) {
		s.Order = shedding.Order{
			Origin: r.readSite(), Interface: model.Interface(r.readVarint(interfaceMask)),
			Kilowatts: min(r.readKilowatts(), demand), Last: r.readLifetime(), HasOrigin: true,
		}
	}
	if r.hasFlag(format2Receipts) {
		r.skipVarints(2 * r.readCount())
	}
	s.FloorKilowatts, s.RetainedKilowatts, s.isFallAuthorized = min(demand, highestHold), demand, r.hasFlag(format2Authorized)
	if demand == s.Order.Kilowatts {
		s.RetainedKilowatts = 0
	}
}

// readHoldTable returns the value of the highest hold.
//
//	table  count, level..., two masks of one byte, count, owner...
//	level  kW above the previous level, lifetime
//	owner  varint, a tag of two bytes or one
func (r *fieldReader) readHoldTable(hasOneByteTags bool) (kilowatts uint32) {
	for range r.readCount() {
		kilowatts += uint32(r.readVarint(uint64(^kilowatts)))
		r.readLifetime()
	}
	r.readBytes(2)
	tagSizeBytes := 2
	if hasOneByteTags {
		tagSizeBytes = 1
	}
	for range r.readCount() {
		r.skipVarints(1)
		r.readBytes(tagSizeBytes)
	}
	return kilowatts
}
