package shedding

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// Census is what a set of controllers states about the standing requests, in their acknowledgements of one slot: the anchor.
// The zero value states nothing, and takes no bytes. In a certificate it therefore changes no floor.
type Census struct {
	// limit is the number of requests that a merge keeps. It is 0 only in the zero value.
	limit    int
	requests ranking
	// hasStandingRequest is set if any site has a standing request on record, one of 0 kW included.
	hasStandingRequest bool
	// hasUnpurgedSite is set if the record of any unblocked site can still have a request that the block has ended.
	hasUnpurgedSite bool
	// hasUnsyncedHold is set if any controller has not synced an inherited hold or an unstored write of the anchor, or has an omitted one.
	hasUnsyncedHold bool
	// appliedKilowatts is the highest output of any controller, of those that the anchor takes for unapplied.
	appliedKilowatts uint32
	// hasKnownOutput is set if any controller that states its output has not lost it. Lost outputs then do not count in appliedKilowatts.
	hasKnownOutput bool
	// unverified holds the members whose copy of a site's record can lack requests.
	unverified GroupSubsets
	// stale holds the replicas whose copy lacks the unstored write that the anchor lists.
	stale GroupSubsets
	// holders holds the registrations that the anchor lacks.
	holders Holders
}

// GetUnverified returns the members whose copy of a site's record can lack requests. If it is full, there can be others.
func (c *Census) GetUnverified() GroupSubsets { return c.unverified }

// GetStaleCopies returns the replicas whose copy lacks the unstored write that the anchor lists.
func (c *Census) GetStaleCopies() GroupSubsets { return c.stale }

// HasUnsyncedHold reports whether any controller has stated Statement.AddUnsyncedHold.
func (c *Census) HasUnsyncedHold() bool { return c.hasUnsyncedHold }

// IsPresent reports whether c differs from the zero value.
func (c *Census) IsPresent() bool { return c.limit > 0 }

// Merge adds a census of the same anchor. It is commutative, associative and idempotent.
func (c *Census) Merge(other *Census) {
	c.limit = max(c.limit, other.limit)
	c.requests.merge(other.requests, c.limit)
	c.holders.merge(other.holders)
	c.hasStandingRequest = c.hasStandingRequest || other.hasStandingRequest
	c.hasUnpurgedSite = c.hasUnpurgedSite || other.hasUnpurgedSite
	c.hasUnsyncedHold = c.hasUnsyncedHold || other.hasUnsyncedHold
	if c.hasKnownOutput == other.hasKnownOutput {
		c.appliedKilowatts = max(c.appliedKilowatts, other.appliedKilowatts)
	} else if other.hasKnownOutput {
		c.appliedKilowatts, c.hasKnownOutput = other.appliedKilowatts, true
	}
	for _, subset := range other.unverified {
		c.unverified.AddMembers(subset.Site, subset.Members)
	}
	for _, subset := range other.stale {
		c.stale.AddMembers(subset.Site, subset.Members)
	}
}

// A census that is present is encoded relative to its anchor, with the fields of fields.go:
//
//	census   header varint, [applied kW], [count, varint(site * 16 + unverified members)...], [the same for stale members], [holders], request...
//	header   bits 2-0: the limit minus 1; above them the census flags
//	request  varint(site * 16 + request flags + interface), kW, lifetime; with its source also tag, age of the first slot
const (
	censusLimitMask          = 7
	censusHasRequests        = 1 << 3
	censusHasStandingRequest = 1 << 4
	censusHasUnverified      = 1 << 5
	censusHasUnpurgedSite    = 1 << 6
	censusHasApplied         = 1 << 7
	censusHasUnsyncedHold    = 1 << 8
	censusHasKnownOutput     = 1 << 9
	censusHasHolders         = 1 << 10
	censusHasStale           = 1 << 11

	interfaceMask       = 3
	requestHasSource    = 1 << 2
	requestHasSuccessor = 1 << 3
)

// Append encodes a census of anchor that is present.
func (c *Census) Append(buffer []byte, anchor model.Slot) []byte {
	buffer = appendVarint(buffer, uint64(c.limit-1)|packBit(len(c.requests) > 0, censusHasRequests)|
		packBit(c.hasStandingRequest, censusHasStandingRequest)|packBit(len(c.unverified) > 0, censusHasUnverified)|packBit(c.hasUnpurgedSite, censusHasUnpurgedSite)|
		packBit(c.appliedKilowatts > 0, censusHasApplied)|packBit(c.hasUnsyncedHold, censusHasUnsyncedHold)|packBit(c.hasKnownOutput, censusHasKnownOutput)|
		packBit(!c.holders.IsEmpty(), censusHasHolders)|packBit(len(c.stale) > 0, censusHasStale))
	if c.appliedKilowatts > 0 {
		buffer = appendVarint(buffer, c.appliedKilowatts)
	}
	buffer = appendGroupSubsets(appendGroupSubsets(buffer, c.unverified), c.stale)
	if !c.holders.IsEmpty() {
		buffer = appendHolders(buffer, anchor, &c.holders)
	}
	for index, request := range c.requests {
		buffer = appendSiteAndFlags(buffer, request.Site, uint64(request.Source.GetInterface())|
			packBit(request.HasSource(), requestHasSource)|packBit(index+1 < len(c.requests), requestHasSuccessor))
		buffer = appendLifetime(appendVarint(buffer, request.Kilowatts), anchor, request.Last)
		if request.HasSource() {
			buffer = appendVarint(appendTag(buffer, request.Source), anchor-request.First)
		}
	}
	return buffer
}

// ParseCensus decodes the census of anchor at the start of buffer, and returns the bytes after it. ok is false for malformed input.
func ParseCensus(buffer []byte, anchor model.Slot, clusterSize int) (census Census, rest []byte, ok bool) {
	reader := fieldReader{buffer: buffer, slot: anchor, clusterSize: clusterSize}
	header := reader.readVarint(2*censusHasStale - 1)
	census.hasKnownOutput = header&censusHasKnownOutput != 0
	if header&censusHasApplied != 0 {
		census.appliedKilowatts = reader.readKilowatts()
	}
	census.hasUnpurgedSite, census.hasUnsyncedHold = header&censusHasUnpurgedSite != 0, header&censusHasUnsyncedHold != 0
	census.limit, census.hasStandingRequest = int(header&censusLimitMask)+1, header&censusHasStandingRequest != 0
	if header&censusHasUnverified != 0 {
		census.unverified = reader.readGroupSubsets()
	}
	if header&censusHasStale != 0 {
		census.stale = reader.readGroupSubsets()
	}
	if header&censusHasHolders != 0 {
		census.holders = reader.readHolders()
	}
	for hasNext := header&censusHasRequests != 0; hasNext; {
		site, flags := reader.readSiteAndFlags()
		request := Request{Site: site, Source: newInterfaceTag(model.Interface(flags & interfaceMask))}
		request.Kilowatts, request.Last = reader.readKilowatts(), reader.readLifetime()
		if flags&requestHasSource != 0 {
			request.Source, request.First = reader.readTag(), reader.readAge(maxAge)
		}
		census.requests, hasNext = append(census.requests, request), flags&requestHasSuccessor != 0
		reader.requireTrue(len(census.requests) <= census.limit)
	}
	if reader.hasFailed || !census.requests.isNormalized() {
		return Census{}, nil, false
	}
	return census, reader.buffer, true
}
