package migration

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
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
	if r.hasFlag(format2SoleHold) {
		r.skipTag()
		s.Bounds = bounds.NewSiteTable(newBound(setpoint.Kilowatts, r.readLifetime()), setpoint.Proposer)
	}
	if r.hasFlag(format2HoldTable) {
		s.Bounds = r.readHoldTable(r.hasFlag(format2ShortTags))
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
	// The table has every hold. The next slot lowers the floor to what enough of them confirm.
	s.FloorKilowatts, s.HasUnknownHolds = min(demand, s.Bounds.GetRankedKilowatts(1, model.MaxControllers)), false
	s.RetainedKilowatts, s.isFallAuthorized = demand, r.hasFlag(format2Authorized)
	if demand == s.Order.Kilowatts {
		s.RetainedKilowatts = 0
	}
}

func newBound(kilowatts uint32, last model.Slot) bounds.Bound {
	if kilowatts == 0 {
		return bounds.Bound{}
	}
	return bounds.Bound{Kilowatts: kilowatts, Last: last}
}

// readHoldTable returns bounds that cover the holds. A hold without an owner counts for every site.
//
//	table  count, level..., a byte, a mask of the levels that have a hold without an owner, count, owner...
//	level  kW above the previous level, lifetime
//	owner  varint(site above the previous owner's * level count + level index), a tag of two bytes or one
func (r *fieldReader) readHoldTable(hasOneByteTags bool) (table bounds.Table) {
	const maxLevelCount = 6
	levels := make([]bounds.Bound, max(1, r.readVarint(maxLevelCount)))
	var kilowatts uint32
	for index := range levels {
		kilowatts += uint32(r.readVarint(uint64(^kilowatts)))
		levels[index] = newBound(kilowatts, r.readLifetime())
	}
	ownerlessMask, site := r.readBytes(2)[1], 0
	for index, level := range levels {
		if ownerlessMask>>index&1 != 0 {
			table = table.Join(bounds.NewUniformTable(level))
		}
	}
	for range r.readCount() {
		packed := int(r.readVarint(uint64((model.MaxControllers-site)*len(levels) - 1)))
		site += packed / len(levels)
		table = table.Join(bounds.NewSiteTable(levels[packed%len(levels)], model.NodeID(site)))
		if r.readBytes(1); !hasOneByteTags {
			r.readBytes(1)
		}
	}
	return table
}
