package shedding

import (
	"bytes"
	"cmp"
	"math"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// OutputState.Encoded is empty if the output is the last setpoint and nothing else is set. Otherwise it is
// a varint of flags, followed by the section of each set flag, in this order, with the fields of fields.go.
// The flags of a floor that the slot's setpoint confirms take one byte, and have no section. Any bytes after the sections are the holders of holders.go.
// If those omit the unstored writes, the count and the deltas of the exempt sites follow.
const (
	// formatMarker is a combination of bits that no state of legacy_state.go has.
	formatMarker = 3
	flagStanding = 1 << 2
	flagSpares   = 1 << 3
	// Bits 6-4 hold the floor's confirmation count minus 1.
	confirmationShift, confirmationMask = 4, 7
)

const (
	// flagFloor and flagPeak: kW. Each defaults to the standing setpoint.
	flagFloor = 1 << (7 + iota)
	flagPeak
	// flagCensusFrom: age. It defaults to maxCensusFromAge.
	flagCensusFrom
	// flagUnreplicated: count, (site and the flags below, tag, [kW XOR the setpoint], [age of the first slot], [lifetime])...
	flagUnreplicated
	// flagRetained: kW. It defaults to the setpoint.
	flagRetained
	// flagRelease: age.
	flagRelease
	// flagRestoring: the checksum of the policy that keeps the output above the demand.
	flagRestoring
	// flagMinHold and flagStep: the slots until the timer's legacyEnd.
	flagMinHold
	flagStep
	// flagOrder: origin and flags (the interface, orderHasOrigin), kW, lifetime.
	flagOrder
	// flagCommand: origin, age.
	flagCommand
	// flagBlocked and flagWaived: sites. packed_lists.go has a second form of these and of flagUnblocked.
	flagBlocked
	flagAuthorized
	flagShadow
	flagWaived
	// flagUnblocked: count, (site, age)...
	flagUnblocked
	flagPinned
	// flagStaleReplicas: count, site and flags (the members)... Only data format 3 has these two, and they are ignored.
	flagStaleReplicas
	flagOmitsStaleReplicas
	// flagMinHoldStart and flagStepStart: varint(age of the timer's start * 2 + 1 if it is pending).
	flagMinHoldStart
	flagStepStart
	flagMinHoldLifted
	flagAwaitingRelease
	// flagUnapplied: kW, age of the first slot.
	flagUnapplied
	// flagWithheld: the slots until lastMarkSlot plus MaxCensusAge, age of disarmedSlot, kW. From lastMarkAgeOffset on, the first is that offset plus the age of lastMarkSlot.
	flagWithheld
	// flagEarlierFloor: varint(kW * 8 + its confirmation count - 1).
	flagEarlierFloor
	// flagCommandDelay: lastCommandDelay plus 1.
	flagCommandDelay
	// flagInherited: age, the table of inherited.go.
	flagInherited
	// flagRewound: the number of slots. It precedes the section of flagCommandDelay.
	flagRewound
	// flagSuspended: varint(age of riseSlot * 2 + 1 if the fall was authorized). It precedes the section of flagInherited.
	flagSuspended
	flagPinRecovered
	// flagEarlierMinHold: age of unappliedRise.minHoldStart. It precedes the section of flagInherited.
	flagEarlierMinHold
	// flagUnappliedOrder: unappliedRise.orderKilowatts. It precedes the section of flagInherited.
	flagUnappliedOrder
	allFlags = 1<<(7+iota) - 1
)

// Flags beside a site. A request defaults to the value of the setpoint, from the state's slot on, until it is lowered.
const (
	requestHasKilowatts, requestHasAge, requestHasLifetime = 1, 2, 4
	orderHasOrigin                                         = 4
)

// These follow the holders if State.areHoldersExpiring and State.hasLoneHolders are set.
const holdersExpiringMarker, loneHoldersMarker = "\x01", "\x02"

// encode returns the state. Beside a long block list, it omits holders, exempt sites, unreplicated requests, waivers and unstored writes, and then shrinks the inherited holds, until the encoding fits.
// Then it takes the whole output for applied, and none of it for requested. Both only delay a change.
func (s *State) encode() model.OutputState {
	var storage [model.MaxOutputStateBytes]byte
	encoded := s.appendSections(storage[:0])
	for ; len(encoded) > model.MaxOutputStateBytes; encoded = s.appendSections(storage[:0]) {
		if !s.holders.omitsSites || s.areHoldersExpiring {
			s.registerHolders(Holders{omitsSites: true})
		} else if len(s.exemptSites) > 0 {
			s.exemptSites = nil
		} else if count := len(s.unreplicated); count > 0 {
			s.unreplicated = s.unreplicated[:count-1]
		} else if count := len(s.waived); count > 0 {
			s.waived = s.waived[:count-1]
		} else if s.holders.HasUnstoredWrite() {
			s.holders = Holders{omitsSites: true, omitsUnstored: !s.holders.omitsUnstored}
		} else if len(s.inherited) > 0 {
			s.shrinkInherited()
		} else if s.unapplied != (unappliedRise{}) || s.withholding.requestedKilowatts > 0 || s.suspended.riseSlot != 0 {
			s.unapplied, s.withholding.requestedKilowatts, s.suspended = unappliedRise{}, 0, suspendedRelease{}
		} else {
			break
		}
	}
	return model.OutputState{Present: true, Kilowatts: s.output, Encoded: string(encoded)}
}

func (s *State) getFlags() uint64 {
	standing := s.getStandingSetpoint()
	return packBit(standing > 0 || s.hasSpares, flagStanding) | packBit(s.hasSpares, flagSpares) |
		packBit(s.floor > 0, uint64(s.confirmationCount-1)<<confirmationShift) |
		packBit(s.CanFloorFall(), flagFloor) | packBit(s.CanFloorFall() && s.peak > standing, flagPeak) |
		packBit(s.CanFloorFall() && s.slot-s.censusFrom < MaxCensusAge, flagCensusFrom) |
		packBit(len(s.unreplicated) > 0, flagUnreplicated) | packBit(s.retained != s.setpoint.Kilowatts, flagRetained) |
		packBit(s.releasedThrough != 0, flagRelease) | packBit(s.output > s.getDemand(), flagRestoring) |
		packBit(s.minHold.legacyEnd > s.slot+1, flagMinHold) | packBit(s.step.legacyEnd > s.slot+1, flagStep) |
		packBit(s.order.isPresent(), flagOrder) | packBit(s.lastCommand != receipt{}, flagCommand) |
		packBit(len(s.blocked) > 0, flagBlocked) | packBit(s.isAuthorized, flagAuthorized) | packBit(s.isShadow, flagShadow) |
		packBit(len(s.waived) > 0, flagWaived) | packBit(len(s.unblocked) > 0, flagUnblocked) | packBit(s.isPinned, flagPinned) |
		packBit(s.minHold.start != 0, flagMinHoldStart) | packBit(s.step.start != 0, flagStepStart) | packBit(s.isMinHoldLifted, flagMinHoldLifted) |
		packBit(s.isAwaitingRelease, flagAwaitingRelease) | packBit(s.unapplied.kilowatts > 0, flagUnapplied) | packBit(s.IsWithheld(), flagWithheld) |
		packBit(s.earlierFloor.kilowatts > 0, flagEarlierFloor) | packBit(s.lastCommandDelay != 0, flagCommandDelay) | packBit(s.rewoundSlots > 0, flagRewound) | packBit(len(s.inherited) > 0, flagInherited) |
		packBit(s.suspended.riseSlot != 0, flagSuspended) | packBit(s.IsPinRecovered(), flagPinRecovered) | packBit(s.unapplied.minHoldStart != 0, flagEarlierMinHold) |
		packBit(s.unapplied.orderKilowatts != 0, flagUnappliedOrder)
}

func (s *State) appendSections(buffer []byte) []byte {
	flags := s.getFlags()
	if flags&^flagRetained == 0 && !s.hasHolderSection() {
		return buffer
	}
	buffer = appendVarint(buffer, flags|formatMarker)
	appendIfSet := func(flag uint64, value int64) {
		if flags&flag != 0 {
			buffer = appendVarint(buffer, value)
		}
	}
	appendIfSet(flagFloor, int64(s.floor))
	appendIfSet(flagPeak, int64(s.peak))
	appendIfSet(flagCensusFrom, int64(s.slot-s.censusFrom))
	buffer = appendList(buffer, s.unreplicated, s.appendUnreplicated)
	appendIfSet(flagRetained, int64(s.retained))
	appendIfSet(flagRelease, int64(s.slot-s.releasedThrough))
	appendIfSet(flagRestoring, int64(s.policyChecksum))
	appendIfSet(flagMinHold, int64(s.minHold.legacyEnd-s.slot))
	appendIfSet(flagStep, int64(s.step.legacyEnd-s.slot))
	if flags&flagOrder != 0 {
		buffer = appendSiteAndFlags(buffer, s.order.origin, uint64(s.order.sourceInterface)|packBit(s.order.hasOrigin, orderHasOrigin))
		buffer = appendLifetime(appendVarint(buffer, s.order.kilowatts), s.slot, s.order.last)
	}
	appendIfSet(flagCommand, int64(s.lastCommand.origin))
	appendIfSet(flagCommand, int64(s.slot-s.lastCommand.issued))
	buffer = appendUnblocks(appendSites(appendSites(buffer, s.blocked), s.waived), s.slot, s.unblocked)
	appendIfSet(flagMinHoldStart, s.packTimer(s.minHold))
	appendIfSet(flagStepStart, s.packTimer(s.step))
	appendIfSet(flagUnapplied, int64(s.unapplied.kilowatts))
	appendIfSet(flagUnapplied, int64(s.slot-s.unapplied.firstSlot))
	appendIfSet(flagWithheld, int64(s.packLastMarkSlot()))
	appendIfSet(flagWithheld, int64(s.slot-s.withholding.disarmedSlot))
	appendIfSet(flagWithheld, int64(s.withholding.requestedKilowatts))
	appendIfSet(flagEarlierFloor, int64(s.earlierFloor.kilowatts)*model.MaxConfirmationCount+int64(s.earlierFloor.confirmationCount-1))
	appendIfSet(flagRewound, int64(s.rewoundSlots))
	appendIfSet(flagCommandDelay, int64(s.lastCommandDelay+1))
	appendIfSet(flagSuspended, s.packTimer(timer{start: s.suspended.riseSlot, isPending: s.suspended.wasAuthorized}))
	appendIfSet(flagEarlierMinHold, int64(min(s.slot-s.unapplied.minHoldStart, maxTimerSlots)))
	appendIfSet(flagUnappliedOrder, int64(s.unapplied.orderKilowatts))
	if buffer = s.appendInherited(buffer); s.hasHolderSection() {
		buffer = appendHolders(buffer, s.slot, &s.holders)
	}
	if s.holders.omitsUnstored {
		buffer = appendSiteDeltas(appendVarint(buffer, len(s.exemptSites)), s.exemptSites)
	}
	if s.areHoldersExpiring {
		buffer = append(buffer, holdersExpiringMarker...)
	}
	if s.hasLoneHolders {
		buffer = append(buffer, loneHoldersMarker...)
	}
	return buffer
}

// An age of up to maxLastMarkAge, 6 days, takes at most 3 bytes.
const lastMarkAgeOffset, maxLastMarkAge = 1 << 7, 1<<21 - 1 - 1<<7

// packLastMarkSlot keeps an age above MaxCensusAge only for Downtime.OverlapsRise. A later slot than the true one is safe.
func (s *State) packLastMarkSlot() model.Slot {
	age := s.slot - s.withholding.lastMarkSlot
	if age > MaxCensusAge && s.unapplied.kilowatts > 0 {
		return lastMarkAgeOffset + min(age, maxLastMarkAge)
	}
	return max(0, MaxCensusAge-age)
}

func (r *fieldReader) readLastMarkSlot() model.Slot {
	packed := model.Slot(r.readVarint(lastMarkAgeOffset + maxLastMarkAge))
	if packed >= lastMarkAgeOffset {
		return r.slot - (packed - lastMarkAgeOffset)
	}
	return r.slot - MaxCensusAge + packed
}

func (s *State) packTimer(t timer) int64 {
	return 2*int64(min(s.slot-t.start, maxTimerSlots)) + int64(packBit(t.isPending, 1))
}

func (s *State) appendUnreplicated(buffer []byte, r Request) []byte {
	flags := packBit(r.Kilowatts != s.setpoint.Kilowatts, requestHasKilowatts) | packBit(r.First != s.slot, requestHasAge) | packBit(r.Last != Forever, requestHasLifetime)
	buffer = appendTag(appendSiteAndFlags(buffer, r.Site, flags), r.Source)
	if flags&requestHasKilowatts != 0 {
		buffer = appendVarint(buffer, r.Kilowatts^s.setpoint.Kilowatts)
	}
	if flags&requestHasAge != 0 {
		buffer = appendVarint(buffer, s.slot-r.First)
	}
	if flags&requestHasLifetime != 0 {
		buffer = appendLifetime(buffer, s.slot, r.Last)
	}
	return buffer
}

// DecodeState returns the state in value, the value of slot. An unreadable
// state must not restore load, so it becomes an order of the output, which only a command ends.
func DecodeState(slot model.Slot, value model.Value) State {
	output, encoded := value.Output.Kilowatts, value.Output.Encoded
	plain := State{slot: slot, setpoint: value.Proposal, output: output, retained: output, confirmationCount: 1, censusFrom: slot + 1, holders: Holders{omitsSites: true}}
	if encoded == "" {
		return plain
	}
	s, reader := plain, &fieldReader{buffer: []byte(encoded), slot: slot, clusterSize: model.MaxControllers}
	if flags := reader.readVarint(allFlags); flags&formatMarker == formatMarker {
		s.readFloorSections(reader, flags)
		s.readCommandSections(reader, flags)
		if flags&flagStaleReplicas != 0 {
			reader.readGroupSubsets()
		}
		s.readProgressSections(reader, flags)
		if flags&flagInherited != 0 {
			s.inherited = reader.readHoldTable(reader.readAge(maxAge), false)
		}
		if len(reader.buffer) > 0 {
			if s.holders = reader.readHolders(); s.holders.omitsUnstored {
				s.exemptSites = reader.readSiteDeltas(int(reader.readVarint(maxExemptSites)))
			}
			reader.buffer, s.areHoldersExpiring = bytes.CutPrefix(reader.buffer, []byte(holdersExpiringMarker))
			reader.buffer, s.hasLoneHolders = bytes.CutPrefix(reader.buffer, []byte(loneHoldersMarker))
		}
	} else {
		s.readLegacySections(reader, flags)
	}
	if !reader.isComplete() || s.getDemand() > output {
		plain.order = order{kilowatts: output, last: Forever}
		return plain
	}
	return s
}

// readIfSet reads a varint of at most limit if flags has flag, and else returns defaultValue.
func readIfSet[T ~int64 | ~uint16 | ~uint32](r *fieldReader, flags, flag, limit uint64, defaultValue T) T {
	if flags&flag == 0 {
		return defaultValue
	}
	return T(r.readVarint(limit))
}

func (s *State) readFloorSections(r *fieldReader, flags uint64) {
	s.isStanding, s.hasSpares, s.confirmationCount = flags&flagStanding != 0, flags&flagSpares != 0, int(flags>>confirmationShift&confirmationMask)+1
	if s.floor = readIfSet(r, flags, flagFloor, math.MaxUint32, s.getStandingSetpoint()); s.CanFloorFall() {
		s.peak = readIfSet(r, flags, flagPeak, uint64(s.floor), s.getStandingSetpoint())
		s.censusFrom = s.slot - readIfSet[model.Slot](r, flags, flagCensusFrom, MaxCensusAge, MaxCensusAge)
	}
	if flags&flagUnreplicated != 0 {
		s.unreplicated = readSortedList(r, model.MaxConfirmationCount, func() Request {
			site, requestFlags := r.readSiteAndFlags()
			request := Request{Site: site, Source: r.readTag(), Last: Forever}
			request.Kilowatts = s.setpoint.Kilowatts ^ readIfSet[uint32](r, requestFlags, requestHasKilowatts, math.MaxUint32, 0)
			if request.First = s.slot - readIfSet[model.Slot](r, requestFlags, requestHasAge, uint64(s.slot), 0); requestFlags&requestHasLifetime != 0 {
				request.Last = r.readLifetime()
			}
			return request
		}, CompareRequests)
	}
	s.retained, s.isPinned = readIfSet(r, flags, flagRetained, math.MaxUint32, s.setpoint.Kilowatts), flags&flagPinned != 0
	s.isPinRecovered = s.isPinned && flags&flagPinRecovered != 0
}

func (s *State) readCommandSections(r *fieldReader, flags uint64) {
	s.releasedThrough = s.slot - readIfSet(r, flags, flagRelease, uint64(s.slot), s.slot)
	s.policyChecksum = readIfSet[uint16](r, flags, flagRestoring, math.MaxUint16, 0)
	s.minHold, s.step = r.readLegacyTimer(flags, flagMinHold), r.readLegacyTimer(flags, flagStep)
	s.isAuthorized, s.isShadow = flags&flagAuthorized != 0, flags&flagShadow != 0
	if flags&flagOrder != 0 {
		origin, orderFlags := r.readSiteAndFlags()
		s.order = order{r.readKilowatts(), r.readLifetime(), origin, model.Interface(orderFlags & interfaceMask), orderFlags&orderHasOrigin != 0}
	}
	if flags&flagCommand != 0 {
		s.lastCommand = receipt{r.readController(), r.readAge(receiptLifetimeSlots)}
	}
	if flags&flagBlocked != 0 {
		s.blocked = r.readSites(MaxBlockedControllers)
	}
	if flags&flagWaived != 0 {
		s.waived = r.readSites(maxWaivedSites)
	}
	if flags&flagUnblocked != 0 {
		s.unblocked = r.readUnblocks(MaxBlockedControllers - len(s.blocked))
	}
}

// readLegacyTimer reads the slots until a timer ends, if flags has flag.
func (r *fieldReader) readLegacyTimer(flags, flag uint64) timer {
	return timer{legacyEnd: r.slot + readIfSet(r, flags, flag, maxTimerSlots, -r.slot)}
}

func (r *fieldReader) readTimer() timer {
	packed := r.readVarint(2*maxTimerSlots + 1)
	return timer{start: r.slot - model.Slot(packed/2), isPending: packed%2 == 1}
}

func (s *State) readProgressSections(r *fieldReader, flags uint64) {
	if flags&flagMinHoldStart != 0 {
		s.minHold = r.readTimer()
	}
	if flags&flagStepStart != 0 {
		s.step = r.readTimer()
	}
	s.isMinHoldLifted, s.isAwaitingRelease = flags&flagMinHoldLifted != 0, flags&flagAwaitingRelease != 0
	if flags&flagUnapplied != 0 {
		s.unapplied.setKilowatts(uint32(r.readVarint(uint64(s.output))), r.readAge(maxAge))
	}
	if flags&flagWithheld != 0 {
		s.withholding = withholding{r.readLastMarkSlot(), r.readAge(math.MaxInt8), r.readKilowatts()}
	}
	if flags&flagEarlierFloor != 0 {
		packed := r.readVarint(uint64(s.floor) * model.MaxConfirmationCount)
		s.earlierFloor = earlierFloor{uint32(packed / model.MaxConfirmationCount), int(packed%model.MaxConfirmationCount) + 1}
	}
	s.rewoundSlots = readIfSet[model.Slot](r, flags, flagRewound, maxRecordSlot, 0)
	s.lastCommandDelay = readIfSet[model.Slot](r, flags, flagCommandDelay, model.CommandLifetimeSlots, 1) - 1
	if flags&flagSuspended != 0 {
		packed := r.readTimer()
		s.suspended = suspendedRelease{packed.start, packed.isPending}
	}
	s.unapplied.minHoldStart = s.slot - readIfSet(r, flags, flagEarlierMinHold, maxTimerSlots, s.slot)
	s.unapplied.orderKilowatts = readIfSet[uint32](r, flags, flagUnappliedOrder, uint64(s.output), 0)
}

func compareUnblocks(a, b unblock) int { return cmp.Compare(a.site, b.site) }
