package migration

import (
	"math/bits"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// An output state of formats 3 to 5 is a varint of these flags, followed by the section of each set flag in the order in
// which this file reads them, and then by the optional holders. Each of those formats only added flags.
const (
	// format3Marker is a combination of bits that no state of format 2 has.
	format3Marker = 3
	flagStanding  = 1 << 2
	// Bits 6 to 4 hold the floor's confirmation count minus 1.
	confirmationShift, confirmationMask = 4, 7
	// These are flags beside the origin of the order.
	interfaceMask, orderHasOrigin = 3, 4
)

const (
	// flagFloor and flagPeak: kW. The floor defaults to a standing setpoint.
	flagFloor = 1 << (7 + iota)
	flagPeak
	flagCensusFrom
	// flagUnreplicated: count, (site and flags, tag, one varint for each of the three lowest flags)...
	flagUnreplicated
	// flagRetained: kW. It defaults to the setpoint.
	flagRetained
	flagRelease
	flagRestoring
	flagMinHoldEnd
	flagStepEnd
	// flagOrder: origin and flags, kW, lifetime.
	flagOrder
	flagCommand
	// flagBlocked and flagWaived: sites.
	flagBlocked
	flagAuthorized
	flagShadow
	flagWaived
	// flagUnblocked: count, (site, age)...; or packed sites, an age, and the codes of the differences of the other ages.
	flagUnblocked
	// flagPinned means that no census ends the retained setpoint.
	flagPinned
	// flagStaleReplicas: count, varint...
	flagStaleReplicas
	_
	flagMinHoldStart
	flagStepStart
	_
	flagAwaitingRelease
	flagUnapplied
	flagWithheld
	// flagEarlierFloor: varint(kW * 8 + confirmation count - 1), a lower floor that fewer sites keep.
	flagEarlierFloor
	flagCommandDelay
	// flagInherited: age, a hold table of format 2.
	flagInherited
	// flagRewound: the slots by which all rewinds have moved the state.
	flagRewound
	flagSuspended
	_
	flagEarlierMinHold
	flagUnappliedOrder
	allFlags = 1<<(7+iota) - 1
)

func (s *releasedState) readFormat3(r *fieldReader, setpoint model.Proposal) {
	s.readDemandSections(r, setpoint)
	s.readCommandSections(r)
	s.readProgressSections(r)
	if r.hasFlag(flagInherited) {
		r.skipVarints(1)
		r.readHoldTable(false)
	}
	if s.hasHolderSection = len(r.buffer) > 0; s.hasHolderSection {
		s.readHolders(r)
	}
	s.isFallAuthorized, s.NeedsCommand, s.IsShadow = r.hasFlag(flagAuthorized), r.hasFlag(flagAwaitingRelease), r.hasFlag(flagShadow)
	if r.hasFlag(flagPinned) {
		s.FloorKilowatts = max(s.FloorKilowatts, s.RetainedKilowatts)
	}
	// No listed holder need account for a pin, or for a hold of format 2.
	s.areHoldersKnown = s.areHoldersKnown && !r.hasFlag(flagPinned|flagInherited)
	s.HasStoredHolds = !r.hasFlag(flagPinned|flagInherited) && s.RetainedKilowatts <= s.FloorKilowatts
	s.Verification.UnverifiedKilowatts = s.getUnverifiedKilowatts(r)
}

// getUnverifiedKilowatts returns the part of the output that can be an unapplied rise whose request has ended.
func (s *releasedState) getUnverifiedKilowatts(r *fieldReader) uint32 {
	// Every restoration policy kept the timer of the minimum hold.
	hasPolicy, isHeld := r.hasFlag(flagMinHoldStart|flagMinHoldEnd|flagUnapplied), s.FloorKilowatts == s.OutputKilowatts
	switch {
	case r.hasFlag(flagPinned | flagInherited):
		return 0
	case hasPolicy && (isHeld || r.hasFlag(flagWithheld)):
		return s.unappliedKilowatts
	case !hasPolicy && isHeld:
		return s.OutputKilowatts
	default:
		return 0
	}
}

func (s *releasedState) readDemandSections(r *fieldReader, setpoint model.Proposal) {
	if r.hasFlag(flagStanding) {
		s.FloorKilowatts = setpoint.Kilowatts
	}
	s.FloorKilowatts = r.readKilowattsSection(flagFloor, s.FloorKilowatts)
	s.FloorCount = int(r.flags>>confirmationShift&confirmationMask) + 1
	r.skipSection(flagPeak, 1)
	r.skipSection(flagCensusFrom, 1)
	if r.hasFlag(flagUnreplicated) {
		for range r.readCount() {
			site, flags := r.readSiteAndFlags()
			s.holders = append(s.holders, site)
			r.skipTag()
			r.skipVarints(bits.OnesCount64(flags & 7))
		}
	}
	s.RetainedKilowatts = r.readKilowattsSection(flagRetained, setpoint.Kilowatts)
}

// readCommandSections skips all that rejects earlier offers and commands, because none outlives the full stop.
func (s *releasedState) readCommandSections(r *fieldReader) {
	for _, flag := range []uint64{flagRelease, flagRestoring, flagMinHoldEnd, flagStepEnd} {
		r.skipSection(flag, 1)
	}
	if r.hasFlag(flagOrder) {
		origin, flags := r.readSiteAndFlags()
		s.Order = shedding.Order{
			Kilowatts: r.readKilowatts(), Last: r.readLifetime(),
			Origin: origin, Interface: model.Interface(flags & interfaceMask), HasOrigin: flags&orderHasOrigin != 0,
		}
	}
	r.skipSection(flagCommand, 2)
	if r.hasFlag(flagBlocked) {
		s.Blocked = r.readSites()
	}
	if r.hasFlag(flagWaived) {
		r.readSites()
	}
	switch {
	case !r.hasFlag(flagUnblocked):
	case r.skipPrefix("\x00"):
		count := len(r.readCodes(r.readCount()))
		r.skipVarints(1)
		r.readCodes(count - 1)
	default:
		r.skipVarints(2 * r.readCount())
	}
	if r.hasFlag(flagStaleReplicas) {
		r.skipVarints(r.readCount())
	}
}

func (s *releasedState) readProgressSections(r *fieldReader) {
	r.skipSection(flagMinHoldStart, 1)
	r.skipSection(flagStepStart, 1)
	s.unappliedKilowatts = r.readKilowattsSection(flagUnapplied, 0)
	r.skipSection(flagUnapplied, 1)
	r.skipSection(flagWithheld, 3)
	if r.hasFlag(flagEarlierFloor) {
		packed := r.readVarint(1<<35 - 1)
		if count := int(packed&confirmationMask) + 1; count < s.FloorCount {
			s.EarlierFloors[count-1] = uint32(packed / (confirmationMask + 1))
		}
	}
	if r.hasFlag(flagRewound) {
		s.RewoundSlots = model.Slot(r.readVarint(1 << 36))
	}
	for _, flag := range []uint64{flagCommandDelay, flagSuspended, flagEarlierMinHold, flagUnappliedOrder} {
		r.skipSection(flag, 1)
	}
}

// readHolders reads a superset of the sites that have a hold. A count above its maximum stands for every site.
//
//	holders  varint(site count + 18 * write count), site deltas, write..., [exempt sites], ["\x01"], ["\x02"]
//	write    site and flags, age, one varint for each of the flags 2 and 4
func (s *releasedState) readHolders(r *fieldReader) {
	const maxSiteCount, maxWriteCount = 16, 8
	counts := r.readCount()
	siteCount, writeCount := counts%(maxSiteCount+2), counts/(maxSiteCount+2)
	if s.areHoldersKnown = siteCount <= maxSiteCount; s.areHoldersKnown {
		s.holders = append(s.holders, r.readSiteDeltas(siteCount)...)
	}
	if writeCount > maxWriteCount {
		writeCount = 0
		r.skipVarints(r.readCount())
	}
	for range writeCount {
		site, flags := r.readSiteAndFlags()
		s.holders = append(s.holders, site)
		r.skipVarints(1 + bits.OnesCount64(flags&6))
	}
	r.skipPrefix("\x01")
	r.skipPrefix("\x02")
}
