package shedding

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// A census that is present is encoded relative to its anchor, with the fields of fields.go:
//
//	census   flags varint, [limit], [request...], [corrections], [uncounted sites], [inherited request...], [omitted kW],
//	         [age of shownSince, plus 1], [highest output], [disks]
//	disks    varint(shown kW * 8 + has limits * 4 + has requests * 2 + is incomplete), [request...], [permanent kW, timed kW, [lifetime]]
//	request  varint(interface / 4 * 2^18 + site * 16 + is standing * 8 + has successor * 4 + interface % 4), kW, lifetime
//
// The interface is split, so that the first four cost no further byte. The varint has at most 3 bytes for 32 of them.
const (
	censusHasRequests = 1 << iota
	censusHasLimit
	censusHasCorrections
	censusIsAwaited
	censusHasStandingRequest
	censusHasUncounted
	censusAllowsLongCorrections
	censusIsIncomplete
	censusHasShownSince
	censusIsOutputShown
	censusHasDisks
	censusIsRiseWithheld
	censusHasInherited
	censusHasOmitted
	censusHasHighestOutput

	lowInterfaceCount         = 4
	requestHasSuccessor       = 4
	requestIsStanding         = 8
	requestSiteShift          = 4
	requestHighInterfaceShift = 18
)

func (c *Census) getFlags() uint64 {
	return packBit(len(c.requests) > 0, censusHasRequests) | packBit(c.limit > 1, censusHasLimit) |
		packBit(c.isRiseWithheld, censusIsRiseWithheld) | packBit(c.allowsLongCorrections, censusAllowsLongCorrections) |
		packBit(!c.corrections.IsEmpty(), censusHasCorrections) | packBit(c.isAwaited, censusIsAwaited) |
		packBit(c.hasStandingRequest, censusHasStandingRequest) | packBit(len(c.uncounted) > 0, censusHasUncounted) |
		packBit(c.isIncomplete, censusIsIncomplete) | packBit(c.shownSince != 0, censusHasShownSince) |
		packBit(c.isOutputShown, censusIsOutputShown) | packBit(c.disks.isPresent(), censusHasDisks) |
		packBit(len(c.inherited) > 0, censusHasInherited) | packBit(c.omittedKilowatts > 0, censusHasOmitted) | packBit(c.highestOutput > 0, censusHasHighestOutput)
}

// getTableContext returns the context of a table that follows r in a message of slot.
func (r ranking) getTableContext(slot model.Slot) tableContext {
	if len(r) == 0 {
		return tableContext{slot: slot}
	}
	return tableContext{slot: slot, kilowatts: r[len(r)-1].Kilowatts, site: r[len(r)-1].Site}
}

// Append encodes a census of anchor that is present.
func (c *Census) Append(buffer []byte, anchor model.Slot) []byte {
	if buffer = appendVarint(buffer, c.getFlags()); c.limit > 1 {
		buffer = appendVarint(buffer, c.limit)
	}
	buffer = appendCensusRequests(buffer, c.requests, anchor)
	if !c.corrections.IsEmpty() {
		maxCost := maxCorrectionCost
		if c.allowsLongCorrections {
			maxCost *= 2
		}
		corrections := truncateCorrections(c.corrections, maxCost)
		buffer = appendCorrections(buffer, corrections, c.requests.getTableContext(anchor))
	}
	if buffer = appendCensusRequests(appendSites(buffer, c.uncounted), c.inherited, anchor); c.omittedKilowatts > 0 {
		buffer = appendVarint(buffer, c.omittedKilowatts)
	}
	if c.shownSince != 0 {
		buffer = appendVarint(buffer, anchor+1-c.shownSince)
	}
	if c.highestOutput > 0 {
		buffer = appendVarint(buffer, c.highestOutput)
	}
	if disks := &c.disks; disks.isPresent() {
		buffer = appendVarint(buffer, uint64(disks.shownKilowatts)<<3|packBit(disks.hasStoredLimits(), 4)|
			packBit(len(disks.holds) > 0, 2)|packBit(disks.isIncomplete, 1))
		if buffer = appendCensusRequests(buffer, disks.holds, anchor); disks.hasStoredLimits() {
			buffer = appendVarint(appendVarint(buffer, disks.permanentKilowatts), disks.timedKilowatts)
		}
		if disks.timedKilowatts > 0 {
			buffer = appendLifetime(buffer, anchor, disks.timedLast)
		}
	}
	return buffer
}

func appendCensusRequests(buffer []byte, requests ranking, anchor model.Slot) []byte {
	for index, request := range requests {
		flags := uint64(request.Interface%lowInterfaceCount) | packBit(index+1 < len(requests), requestHasSuccessor) |
			packBit(request.IsStanding, requestIsStanding) |
			uint64(request.Interface/lowInterfaceCount)<<requestHighInterfaceShift
		buffer = appendVarint(buffer, uint64(request.Site)<<requestSiteShift|flags)
		buffer = appendLifetime(appendVarint(buffer, request.Kilowatts), anchor, request.Last)
	}
	return buffer
}

// readCensusRequests reads 1 to limit requests.
func (r *fieldReader) readCensusRequests(limit int) (requests ranking) {
	for hasNext := true; hasNext; {
		packed := r.readVarint(1<<21 - 1)
		request := Request{
			Site:      model.NodeID(packed % (1 << requestHighInterfaceShift) >> requestSiteShift),
			Interface: model.Interface(packed>>requestHighInterfaceShift*lowInterfaceCount + packed%lowInterfaceCount),
		}
		r.requireTrue(int(request.Site) < r.clusterSize && request.Interface < model.InterfaceUnknown)
		request.Kilowatts, request.Last, request.IsStanding = r.readKilowatts(), r.readLifetime(), packed&requestIsStanding != 0
		requests, hasNext = append(requests, request), packed&requestHasSuccessor != 0
		r.requireTrue(len(requests) <= limit)
	}
	r.requireTrue(requests.isNormalized())
	return requests
}

// ParseCensus decodes the census of anchor at the start of buffer, and returns the bytes after it. ok is false for malformed input.
func ParseCensus(buffer []byte, anchor model.Slot, clusterSize int) (census Census, rest []byte, ok bool) {
	reader := fieldReader{buffer: buffer, slot: anchor, clusterSize: clusterSize}
	flags := reader.readVarint(2*censusHasHighestOutput - 1)
	census = Census{
		limit: 1, isAwaited: flags&censusIsAwaited != 0, isOutputShown: flags&censusIsOutputShown != 0,
		hasStandingRequest: flags&censusHasStandingRequest != 0, isIncomplete: flags&censusIsIncomplete != 0,
		isRiseWithheld: flags&censusIsRiseWithheld != 0, allowsLongCorrections: flags&censusAllowsLongCorrections != 0,
	}
	if flags&censusHasLimit != 0 {
		census.limit = reader.readCount(model.MaxConfirmationCount)
	}
	if flags&censusHasRequests != 0 {
		census.requests = reader.readCensusRequests(census.limit)
	}
	if flags&censusHasCorrections != 0 {
		census.corrections = reader.readCorrections(census.requests.getTableContext(anchor))
	}
	if flags&censusHasUncounted != 0 {
		census.uncounted = reader.readSites(maxUncountedSites)
	}
	if flags&censusHasInherited != 0 {
		census.inherited = reader.readCensusRequests(census.limit)
	}
	if flags&censusHasOmitted != 0 {
		census.omittedKilowatts = reader.readKilowatts()
	}
	if flags&censusHasShownSince != 0 {
		census.shownSince = reader.readAge(maxAge) + 1
		reader.requireTrue(census.shownSince > 0)
	}
	if flags&censusHasHighestOutput != 0 {
		census.highestOutput = reader.readKilowatts()
	}
	if flags&censusHasDisks != 0 {
		packed := reader.readVarint(1<<35 - 1)
		if census.disks = (diskCensus{shownKilowatts: uint32(packed >> 3), isIncomplete: packed&1 != 0}); packed&2 != 0 {
			census.disks.holds = reader.readCensusRequests(census.limit)
		}
		if packed&4 != 0 {
			census.disks.permanentKilowatts, census.disks.timedKilowatts = reader.readKilowatts(), reader.readKilowatts()
		}
		if census.disks.timedKilowatts > 0 {
			census.disks.timedLast = reader.readLifetime()
		}
	}
	if reader.hasFailed {
		return Census{}, nil, false
	}
	return census, reader.buffer, true
}
