package shedding

import (
	"cmp"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/policy"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
)

// model.OutputState.Encoded is empty, or a varint with one flag for each of stateFields, followed by the fields whose
// flags are set, and by the results of register.AppendReference and allocation.AppendState.
// A field that lasts has absolute slots. It therefore keeps its bytes from slot to slot, and package
// wire sends only the bytes that differ from an earlier state.

// stateField is one optional part of a state. Without it, decoding leaves the default that isPresent tests for.
type stateField struct {
	isPresent func(s *State) bool
	// write is nil for a field that consists of its flag.
	write func(buffer []byte, s *State) []byte
	read  func(r *fieldReader, s *State)
}

func newFlagField(selectFlag func(s *State) *bool) stateField {
	return stateField{isPresent: func(s *State) bool { return *selectFlag(s) }, read: func(_ *fieldReader, s *State) { *selectFlag(s) = true }}
}

func newSlotField(selectSlot func(s *State) *model.Slot) stateField {
	return stateField{
		func(s *State) bool { return *selectSlot(s) != 0 },
		func(buffer []byte, s *State) []byte { return appendVarint(buffer, *selectSlot(s)) },
		func(r *fieldReader, s *State) { *selectSlot(s) = r.readSlot() },
	}
}

func newKilowattsField(selectValue func(s *State) *uint32, getDefault func(s *State) uint32) stateField {
	return stateField{
		func(s *State) bool { return *selectValue(s) != getDefault(s) },
		func(buffer []byte, s *State) []byte { return appendVarint(buffer, *selectValue(s)) },
		func(r *fieldReader, s *State) { *selectValue(s) = r.readKilowatts() },
	}
}

// newTimerField encodes a timer as varint(start * 4 + is interrupted * 2 + is pending).
func newTimerField(selectTimer func(s *State) *policy.Timer) stateField {
	return stateField{
		func(s *State) bool { return selectTimer(s).Start != 0 },
		func(buffer []byte, s *State) []byte {
			timer := selectTimer(s)
			return appendVarint(buffer, uint64(timer.Start)<<2|packBit(timer.IsInterrupted, 2)|packBit(timer.IsPending, 1))
		},
		func(r *fieldReader, s *State) {
			packed := r.readVarint(maxSlot << 2)
			*selectTimer(s) = policy.Timer{Start: model.Slot(packed >> 2), IsInterrupted: packed&2 != 0, IsPending: packed&1 != 0}
		},
	}
}

// The flags of the first three of stateFields.
const (
	stateIsStanding = 1 << iota
	stateHasSpares
	stateHasBounds
)

// stateFields has the seven most frequent fields first, because their flags take one byte.
var stateFields = [...]stateField{
	newFlagField(func(s *State) *bool { return &s.isStanding }),
	{func(s *State) bool { return s.isStanding && s.spareBucketCount > 0 }, writeSpareBuckets, readSpareBuckets},
	{(*State).hasBounds, writeBounds, readBounds},
	newKilowattsField(func(s *State) *uint32 { return &s.floor }, func(s *State) uint32 { return s.getDefaultFloor(s.hasBounds()) }),
	newKilowattsField(func(s *State) *uint32 { return &s.retained }, func(s *State) uint32 { return s.getDefaultRetained(s.hasBounds()) }),
	{func(s *State) bool { return s.slot-s.countedAnchor < MaxCensusAge && s.countedAnchor > 0 }, writeCountedAnchor, readCountedAnchor},
	newSlotField(func(s *State) *model.Slot { return &s.releaseSlot }),

	{func(s *State) bool { return s.floor > 0 && s.floorCount != 1 }, writeFloorCount, readFloorCount},
	newKilowattsField(func(s *State) *uint32 { return &s.policy.Latch }, func(s *State) uint32 { return s.policy.Output }),
	newSlotField(func(s *State) *model.Slot { return &s.policy.SuspendedSince }),
	newFlagField(func(s *State) *bool { return &s.policy.NeedsCommand }),
	newFlagField(func(s *State) *bool { return &s.isShadow }),
	newTimerField(func(s *State) *policy.Timer { return &s.policy.HoldTimer }),
	newTimerField(func(s *State) *policy.Timer { return &s.policy.StepTimer }),
	newFlagField(func(s *State) *bool { return &s.isReleasePartial }),
	newFlagField(func(s *State) *bool { return &s.policy.IsOrderAdditive }),
	{func(s *State) bool { return s.order.isPresent() }, writeOrder, readOrder},
	{func(s *State) bool { return len(s.blocked) > 0 }, writeBlocked, readBlocked},
	{func(s *State) bool { return len(s.unblocked) > 0 }, writeUnblocked, readUnblocked},
	newSlotField(func(s *State) *model.Slot { return &s.pendingSlot }),
	newSlotField(func(s *State) *model.Slot { return &s.idleSince }),
	newSlotField(func(s *State) *model.Slot { return &s.rewoundSlots }),
	{func(s *State) bool { return s.hasUnknownBounds }, writeUnknownSources, readUnknownSources},
	{func(s *State) bool { return s.commandSlot != 0 }, writeLastCommand, readLastCommand},
	{func(s *State) bool { return s.earlierFloors != EarlierFloors{} }, writeEarlierFloors, readEarlierFloors},
	newFlagField(func(s *State) *bool { return &s.omitsHoldsAboveFloor }),
	{(*State).IsUnverified, writeVerification, readVerification},
	{func(s *State) bool { return s.numberingVersion != 0 }, writeNumberingVersion, readNumberingVersion},
	{func(s *State) bool { return s.testSlot != 0 && s.slot < s.lastTest.issued+receiptLifetimeSlots }, writeLastTest, readLastTest},
	{func(s *State) bool { return s.clockStep.Slot != 0 }, writeClockStep, readClockStep},
	{func(s *State) bool { return s.orderCensus.slot != 0 }, writeOrderCensus, readOrderCensus},
	{func(s *State) bool { return s.floorKeptThrough > s.slot }, writeFloorKeptThrough, readFloorKeptThrough},
	{func(s *State) bool { return s.completedPendingSlot != 0 }, writeCompletedPendingSlot, readCompletedPendingSlot},
	// Data format 7 has stored the slot of a retraction here, which has no effect any more.
	{func(*State) bool { return false }, nil, func(r *fieldReader, _ *State) { r.readByte() }},
	newFlagField(func(s *State) *bool { return &s.hasStoredHolds }),
	newKilowattsField(func(s *State) *uint32 { return &s.verification.deferredKilowatts }, func(*State) uint32 { return 0 }),
	newFlagField(func(s *State) *bool { return &s.isCheckpoint }),
	{func(s *State) bool { return len(s.owners) > 0 }, writeOwners, readOwners},
	{(*State).hasDeferral, writeDeferral, readDeferral},
	newSlotField(func(s *State) *model.Slot { return &s.riseCheck.first }),
	newSlotField(func(s *State) *model.Slot { return &s.riseCheck.deadline }),
	newFlagField(func(s *State) *bool { return &s.hasRecoveredSteps }),
	{func(s *State) bool { return !s.groups.IsEmpty() }, writeGroups, readGroups},
}

func (s *State) hasBounds() bool { return !s.base.IsEmpty() || len(s.raiseLists) > 0 }

func (s *State) getDefaultFloor(hasBounds bool) uint32 {
	if hasBounds {
		return s.policy.Output
	}
	return s.getStandingSetpoint()
}

func (s *State) getDefaultRetained(hasBounds bool) uint32 {
	if s.setpoint.Present || hasBounds {
		return s.setpoint.Kilowatts - s.getStandingSetpoint()
	}
	return s.policy.Output
}

// encode first clears the fields that no later slot reads, so that a quiet cluster has an empty encoding.
func (s *State) encode() model.OutputState {
	s.isReleasePartial = s.isReleasePartial && s.releaseSlot != 0
	if !s.isReleasePartial {
		s.completedPendingSlot = 0
	}
	s.policy.NeedsCommand, s.policy.IsOrderAdditive = s.NeedsCommand(), s.policy.IsOrderAdditive && s.order.isPresent()
	var flags uint64
	var body []byte
	for index, field := range &stateFields {
		if !field.isPresent(s) {
			continue
		}
		if flags |= 1 << index; field.write != nil {
			body = field.write(body, s)
		}
	}
	output := model.OutputState{Present: true, Kilowatts: s.policy.Output}
	body = allocation.AppendState(register.AppendReference(body, s.register), s.GetAllocation())
	if flags != 0 || len(body) > 0 {
		output.Encoded = string(append(appendVarint(nil, flags), body...))
	}
	if len(output.Encoded) > model.MaxOutputStateBytes && len(s.owners) > 0 {
		s.owners = nil
		return s.encode()
	}
	if len(output.Encoded) > model.MaxOutputStateBytes {
		panic(fmt.Sprintf("shedding: slot=%d has a state of %d bytes, expected at most %d", s.slot, len(output.Encoded), model.MaxOutputStateBytes))
	}
	return output
}

// DecodeState returns the state of value, the value of slot. An unreadable state becomes an order of its output,
// so that only an operator restores that load.
func DecodeState(slot model.Slot, value model.Value) State {
	if !value.Output.Present {
		return State{slot: slot}
	}
	reader := fieldReader{buffer: []byte(value.Output.Encoded), slot: slot, clusterSize: model.MaxControllers}
	var flags uint64
	if len(reader.buffer) > 0 {
		flags = reader.readVarint(1<<len(stateFields) - 1)
	}
	// The states of a quiet cluster need no allocation.
	if flags < stateHasBounds {
		s, rest := newDefaultState(slot, &value, flags), reader
		if flags&stateHasSpares != 0 {
			readSpareBuckets(&rest, &s)
		}
		if readFeeders(&rest, &s); rest.isComplete() {
			return s
		}
	}
	return readStateFields(reader, newDefaultState(slot, &value, flags), flags)
}

func newDefaultState(slot model.Slot, value *model.Value, flags uint64) State {
	s := State{
		slot: slot, setpoint: value.Proposal, isStanding: flags&stateIsStanding != 0,
		countedAnchor: max(0, slot-MaxCensusAge), policy: policy.State{Slot: slot, Output: value.Output.Kilowatts, Latch: value.Output.Kilowatts},
	}
	s.floor, s.retained = s.getDefaultFloor(flags&stateHasBounds != 0), s.getDefaultRetained(flags&stateHasBounds != 0)
	s.floorCount = int(min(s.floor, 1))
	return s
}

func readStateFields(reader fieldReader, s State, flags uint64) State {
	fallback := State{slot: s.slot, policy: s.policy, order: Order{Kilowatts: s.policy.Output, Last: Forever}}
	s.floorCount, s.deferral.armedFloor = 1, model.MaxKilowatts
	for index, field := range &stateFields {
		if flags>>index&1 != 0 {
			field.read(&reader, &s)
		}
	}
	if s.deferral.armedFloor = min(s.deferral.armedFloor, s.floor); s.floor == 0 {
		s.floorCount = 0
	}
	if readFeeders(&reader, &s); !reader.isComplete() {
		return fallback
	}
	return s
}

// baseSlotPeriod is how long the slot stays the same to which the last slots in the base are relative.
const baseSlotPeriod = 1024

// maxListSpan is the longest encoded distance from a raise list's first slot to its last. No write waits for longer.
const maxListSpan = MaxCensusAge

func (s *State) getTableContext(slot model.Slot, sources model.SourceSet) tableContext {
	return tableContext{slot, s.policy.Output, s.setpoint.Proposer, sources}
}

// getListContext prefers the last expiry in the encoding of the base to slot, because holds tend to have equal durations.
func (s *State) getListContext(slot model.Slot, sources model.SourceSet) tableContext {
	context := s.getTableContext(slot, sources)
	for _, group := range s.base.ListGroups() {
		context.advanceSlot(group.Bound)
	}
	return context
}

// writeBounds encodes varint((common sources * 2 + has base) * 3 + list count), [base], list...
// A list is varint((age of its last slot * (maxListSpan + 1) + span) * 8 + is renewal * 4 + has sources * 2 + is stale),
// [common sources], table.
// The first common sources are those of the first table. A list omits its own if they equal the previous ones.
func writeBounds(buffer []byte, s *State) []byte {
	sources := selectCommonSources(s.base)
	if s.base.IsEmpty() {
		sources = selectCommonSources(s.raiseLists[0].table)
	}
	buffer = appendVarint(buffer, (uint64(sources)<<1|packBit(!s.base.IsEmpty(), 1))*3+uint64(len(s.raiseLists)))
	if !s.base.IsEmpty() {
		buffer = appendTable(buffer, s.base, s.getTableContext(s.slot-s.slot%baseSlotPeriod, sources))
	}
	for _, list := range s.raiseLists {
		slots := (s.slot-list.last)*(maxListSpan+1) + min(list.last-list.first, maxListSpan)
		listSources := cmp.Or(selectCommonSources(list.table), sources)
		flags := packBit(list.isRenewal, 4) | packBit(listSources != sources, 2) | packBit(list.isStale, 1)
		if buffer = appendVarint(buffer, uint64(slots)<<3|flags); listSources != sources {
			buffer, sources = appendVarint(buffer, listSources), listSources
		}
		buffer = appendTable(buffer, list.table, s.getListContext(list.last, sources))
	}
	return buffer
}

func readBounds(r *fieldReader, s *State) {
	packed := r.readVarint(uint64(bounds.AnySource)*6 + 5)
	sources := model.SourceSet(packed / 6)
	if packed/3%2 != 0 {
		s.base = r.readTable(s.getTableContext(s.slot-s.slot%baseSlotPeriod, sources))
	}
	for range packed % 3 {
		header := r.readVarint(maxSlot)
		if header&2 != 0 {
			sources = r.readSources()
		}
		list := raiseList{last: s.slot - model.Slot(header>>3)/(maxListSpan+1), isRenewal: header&4 != 0, isStale: header&1 != 0}
		list.first, list.table = list.last-model.Slot(header>>3)%(maxListSpan+1), r.readTable(s.getListContext(list.last, sources))
		s.raiseLists = append(s.raiseLists, list)
	}
}

func writeUnknownSources(buffer []byte, s *State) []byte {
	return appendVarint(buffer, s.unknownSources)
}

func readUnknownSources(r *fieldReader, s *State) {
	s.hasUnknownBounds, s.unknownSources = true, r.readSources()
}

func writeCountedAnchor(buffer []byte, s *State) []byte {
	return append(buffer, packRecentSlot(s.countedAnchor)|byte(packBit(s.hasCensus, recentSlotPeriod)))
}

func readCountedAnchor(r *fieldReader, s *State) {
	packed := r.readByte()
	s.countedAnchor, s.hasCensus = r.unpackRecentSlot(packed), packed&recentSlotPeriod != 0
}

func writeFloorKeptThrough(buffer []byte, s *State) []byte {
	return appendVarint(buffer, s.floorKeptThrough-s.slot)
}

func readFloorKeptThrough(r *fieldReader, s *State) {
	s.floorKeptThrough = s.slot + model.Slot(r.readVarint(MaxCensusAge))
}

func writeCompletedPendingSlot(buffer []byte, s *State) []byte {
	return appendVarint(buffer, s.releaseSlot-s.completedPendingSlot)
}

func readCompletedPendingSlot(r *fieldReader, s *State) {
	s.completedPendingSlot = s.releaseSlot - model.Slot(r.readVarint(uint64(s.releaseSlot)))
}

func writeFloorCount(buffer []byte, s *State) []byte { return appendVarint(buffer, s.floorCount) }

func readFloorCount(r *fieldReader, s *State) {
	s.floorCount = int(r.readVarint(model.MaxConfirmationCount))
}

// writeEarlierFloors encodes the kW of each confirmation count, in ascending order of the counts.
func writeEarlierFloors(buffer []byte, s *State) []byte {
	for _, kilowatts := range s.earlierFloors {
		buffer = appendVarint(buffer, kilowatts)
	}
	return buffer
}

func readEarlierFloors(r *fieldReader, s *State) {
	for index := range s.earlierFloors {
		s.earlierFloors[index] = r.readKilowatts()
	}
}

func writeVerification(buffer []byte, s *State) []byte {
	return appendVarint(appendVarint(buffer, s.verification.UnverifiedKilowatts), s.verification.raisedKilowatts)
}

func readVerification(r *fieldReader, s *State) {
	s.verification = Verification{UnverifiedKilowatts: r.readKilowatts(), raisedKilowatts: r.readKilowatts()}
}

// writeOrder encodes kW, the last slot or 0 for Forever, origin, varint(interface * 2 + has origin).
func writeOrder(buffer []byte, s *State) []byte {
	buffer = appendVarint(appendVarint(buffer, s.order.Kilowatts), describeLastSlot(s.order.Last))
	return appendVarint(appendVarint(buffer, s.order.Origin), uint64(s.order.Interface)<<1|packBit(s.order.HasOrigin, 1))
}

func readOrder(r *fieldReader, s *State) {
	if s.order = (Order{Kilowatts: r.readKilowatts(), Last: r.readSlot(), Origin: r.readController()}); s.order.Last == 0 {
		s.order.Last = Forever
	}
	packed := r.readVarint(uint64(model.InterfaceUnknown-1)<<1 | 1)
	s.order.Interface, s.order.HasOrigin = model.Interface(packed>>1), packed&1 != 0
}

func writeBlocked(buffer []byte, s *State) []byte { return appendSites(buffer, s.blocked) }

func readBlocked(r *fieldReader, s *State) { s.blocked = r.readSites(MaxBlockedControllers) }

func writeUnblocked(buffer []byte, s *State) []byte {
	return appendList(buffer, s.unblocked, func(buffer []byte, u unblock) []byte {
		return appendVarint(appendVarint(buffer, u.site), uint64(u.through)<<1|packBit(u.keepsHolds, 1))
	})
}

func readUnblocked(r *fieldReader, s *State) {
	readUnblock := func() unblock {
		site, packed := r.readController(), r.readVarint(maxSlot<<1)
		return unblock{site: site, through: model.Slot(packed >> 1), keepsHolds: packed&1 != 0}
	}
	s.unblocked = readSortedList(r, MaxBlockedControllers-len(s.blocked), readUnblock, compareUnblocks)
}

func writeLastCommand(buffer []byte, s *State) []byte {
	return appendReceipt(buffer, s.lastCommand, s.commandSlot)
}

func readLastCommand(r *fieldReader, s *State) { s.lastCommand, s.commandSlot = r.readReceipt() }

func appendReceipt(buffer []byte, c command, appliedSlot model.Slot) []byte {
	return appendCommand(append(buffer, packRecentSlot(appliedSlot), packRecentSlot(c.issued)), c)
}

func (r *fieldReader) readReceipt() (c command, appliedSlot model.Slot) {
	appliedSlot = r.unpackRecentSlot(r.readByte())
	return r.readCommand(r.unpackRecentSlot(r.readByte())), appliedSlot
}
