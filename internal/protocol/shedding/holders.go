package shedding

import (
	"cmp"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// maxHolders bounds Holders.sites. With many more holders, a storm usually takes one of them, whose hold needs a release anyway.
	maxHolders = 16
	// maxUnstoredWrites bounds Holders.unstored. With 30 of 1,000 controllers down, 2.5 sites are expected to lack a write quorum.
	maxUnstoredWrites = 8
	// maxBoundedWrites is the highest count of unstored writes that keep their Bound. A larger state delays the recovery from a widespread fault.
	maxBoundedWrites = 2
	// maxExemptSites bounds State.exemptSites. With 80 of 1,000 controllers unlisted, 16 of them are expected to lack one replica.
	maxExemptSites = 32
)

// UnstoredWrite identifies the newest hold of a site, which can lack a write quorum. Two replicas may then both have missed it.
type UnstoredWrite struct {
	Site  model.NodeID
	First model.Slot
	// HasOtherHold means that the site has another hold, which a replica lacks that has only adopted this one from a decision.
	HasOtherHold bool
	// Bound covers every hold that was registered since the site's entry was added. It never falls, because a write that lowers a hold can be lost.
	Bound HoldBound
}

// isSameWrite ignores Bound.Last, which the encoding advances once it has expired.
func (w UnstoredWrite) isSameWrite(other UnstoredWrite) bool {
	return compareUnstoredWrites(w, other) == 0 && w.Bound.Kilowatts == other.Bound.Kilowatts
}

// HoldBound is an upper bound on the values and on the last slots of a set of holds.
type HoldBound struct {
	Kilowatts uint32
	Last      model.Slot
}

// unknownBound covers every hold, and takes no bytes.
var unknownBound = HoldBound{math.MaxUint32, Forever}

func newHoldBound(hold Request) HoldBound { return HoldBound{hold.Kilowatts, hold.Last} }

func (b HoldBound) mergeBound(other HoldBound) HoldBound {
	return HoldBound{max(b.Kilowatts, other.Kilowatts), max(b.Last, other.Last)}
}

func (b HoldBound) coversBound(other HoldBound) bool { return b.mergeBound(other) == b }

// IsUnknown reports whether b covers every hold.
func (b HoldBound) IsUnknown() bool { return b == unknownBound }

// CoversHold reports whether hold exceeds neither b.Kilowatts nor b.Last.
func (b HoldBound) CoversHold(hold Request) bool { return b.coversBound(newHoldBound(hold)) }

// compareUnstoredWrites orders by site, and then the write first that fewer records reflect.
func compareUnstoredWrites(a, b UnstoredWrite) int {
	return cmp.Or(compareWriteSites(a, b), cmp.Compare(b.First, a.First), cmp.Compare(packBit(b.HasOtherHold, 1), packBit(a.HasOtherHold, 1)))
}

func compareWriteSites(a, b UnstoredWrite) int { return cmp.Compare(a.Site, b.Site) }

// Holders is a bounded superset of the sites that have a hold above 0 kW. The zero value is empty. Its arrays are never modified.
type Holders struct {
	// sites and unstored are ascending by site. Each is nil if it has exceeded its bound, and then stands for every site.
	sites                     []model.NodeID
	unstored                  []UnstoredWrite
	omitsSites, omitsUnstored bool
}

// NewHolder returns the site of requests, or no site if none of them is a hold above 0 kW. The requests must be of one site.
func NewHolder(requests []Request, hasWriteQuorum bool) (holder Holders) {
	holds := slices.DeleteFunc(slices.Clone(requests), func(r Request) bool { return r.Kilowatts == 0 || !r.IsStanding() })
	if len(holds) == 0 {
		return Holders{}
	}
	newest := slices.MaxFunc(holds, func(a, b Request) int { return cmp.Compare(a.First, b.First) })
	if holder.sites = []model.NodeID{newest.Site}; !hasWriteQuorum {
		var bound HoldBound
		for _, hold := range holds {
			bound = bound.mergeBound(newHoldBound(hold))
		}
		holder.unstored = []UnstoredWrite{{newest.Site, newest.First, len(holds) > 1, bound}}
	}
	return holder
}

// buildDisplacedWrite returns what h must add for a request that the state no longer names. Unless its adoption isOverdue, it only raises a listed bound.
func (h *Holders) buildDisplacedWrite(request Request, isOverdue bool) Holders {
	write, isListed := h.FindUnstoredWrite(request.Site)
	switch {
	case isListed && isOverdue:
		write = UnstoredWrite{request.Site, request.First, write.First < request.First, newHoldBound(request)}
	case isListed:
		write.Bound = newHoldBound(request)
	case isOverdue && len(h.unstored) < maxUnstoredWrites/2:
		// The site can have a lower hold that lasts longer. It registers any higher one itself.
		write = UnstoredWrite{request.Site, request.First, false, HoldBound{request.Kilowatts, Forever}}
	default:
		return Holders{}
	}
	return Holders{unstored: []UnstoredWrite{write}}
}

// IsEmpty reports whether h is the zero value.
func (h *Holders) IsEmpty() bool { return len(h.sites) == 0 && !h.omitsSites && !h.HasUnstoredWrite() }

// HasUnstoredWrite reports whether h lists or omits an unstored write.
func (h *Holders) HasUnstoredWrite() bool { return len(h.unstored) > 0 || h.omitsUnstored }

// OmitsUnstoredWrites reports whether any holder can have a write that is not listed, and that only one of its replicas has.
func (h *Holders) OmitsUnstoredWrites() bool { return h.omitsUnstored }

func (h *Holders) containsSite(site model.NodeID) bool {
	return h.omitsSites || slices.Contains(h.sites, site)
}

// ListsSite reports whether site has an entry of its own.
func (h *Holders) ListsSite(site model.NodeID) bool {
	_, hasWrite := h.FindUnstoredWrite(site)
	return hasWrite || slices.Contains(h.sites, site)
}

// FindUnstoredWrite returns the listed write of site.
func (h *Holders) FindUnstoredWrite(site model.NodeID) (write UnstoredWrite, isListed bool) {
	if index, isFound := slices.BinarySearchFunc(h.unstored, UnstoredWrite{Site: site}, compareWriteSites); isFound {
		return h.unstored[index], true
	}
	return UnstoredWrite{}, false
}

// IsRecordStale reports whether record, which must be in the time of the state, is older than the listed write of its site.
func (h *Holders) IsRecordStale(site model.NodeID, record Record) bool {
	write, isListed := h.FindUnstoredWrite(site)
	return isListed && record.Version < write.First &&
		// No decision names a tombstone, so it has come with all that the site had written by then.
		!slices.ContainsFunc(record.Requests, func(r Request) bool { return !r.IsStanding() && r.First >= write.First }) &&
		(write.HasOtherHold || !slices.ContainsFunc(record.Requests, func(r Request) bool { return r.First == write.First && r.Kilowatts > 0 }))
}

// SelectUnstoredWrites returns the listed writes of the sites for which isSelected holds.
func (h *Holders) SelectUnstoredWrites(isSelected func(model.NodeID) bool) []UnstoredWrite {
	return slices.DeleteFunc(slices.Clone(h.unstored), func(write UnstoredWrite) bool { return !isSelected(write.Site) })
}

// merge adds other, and reports whether that changed h. It is commutative, associative and idempotent.
func (h *Holders) merge(other Holders) (hasChanged bool) {
	if other = h.selectMissing(other); other.IsEmpty() {
		return false
	}
	h.sites = slices.Sorted(slices.Values(slices.Concat(h.sites, other.sites)))
	if other.omitsSites || len(h.sites) > maxHolders {
		h.sites, h.omitsSites = nil, true
	}
	h.unstored = mergeUnstoredWrites(h.unstored, other.unstored)
	if other.omitsUnstored || len(h.unstored) > maxUnstoredWrites {
		h.unstored, h.omitsUnstored = nil, true
	}
	return true
}

// mergeUnstoredWrites returns the newest write of each site in a and b, with a Bound that covers the site's other write too.
// Beyond maxBoundedWrites sites, each has unknownBound.
func mergeUnstoredWrites(a, b []UnstoredWrite) (merged []UnstoredWrite) {
	for _, write := range slices.SortedFunc(slices.Values(slices.Concat(a, b)), compareUnstoredWrites) {
		if last := len(merged) - 1; last >= 0 && merged[last].Site == write.Site {
			merged[last].Bound = merged[last].Bound.mergeBound(write.Bound)
		} else {
			merged = append(merged, write)
		}
	}
	if len(merged) > maxBoundedWrites {
		for index := range merged {
			merged[index].Bound = unknownBound
		}
	}
	return merged
}

// selectMissing returns the part of other that h does not cover.
func (h *Holders) selectMissing(other Holders) Holders {
	missing := Holders{omitsSites: other.omitsSites && !h.omitsSites, omitsUnstored: other.omitsUnstored && !h.omitsUnstored}
	for _, site := range other.sites {
		if !h.containsSite(site) {
			missing.sites = append(missing.sites, site)
		}
	}
	for _, write := range other.unstored {
		if listed, isListed := h.FindUnstoredWrite(write.Site); !h.omitsUnstored && (!isListed || compareUnstoredWrites(write, listed) < 0 || !listed.Bound.coversBound(write.Bound)) {
			missing.unstored = append(missing.unstored, write)
		}
	}
	return missing
}

// Holders are encoded relative to a slot, with the fields of fields.go. A count of one above its bound means that the list is omitted.
//
//	holders  varint(site count + siteCountRange * write count), each site above the previous one..., write...
//	write    site and write flags, age of the first slot, [kW of the bound], [its lifetime, 1 slot if it has expired]
const siteCountRange, writeCountRange = maxHolders + 2, maxUnstoredWrites + 2

const writeHasOtherHold, writeHasKilowatts, writeHasLifetime = 1, 2, 4

func appendHolders(buffer []byte, slot model.Slot, h *Holders) []byte {
	siteCount, writeCount := uint64(len(h.sites))+packBit(h.omitsSites, maxHolders+1), uint64(len(h.unstored))+packBit(h.omitsUnstored, maxUnstoredWrites+1)
	buffer = appendSiteDeltas(appendVarint(buffer, siteCount+siteCountRange*writeCount), h.sites)
	for _, write := range h.unstored {
		flags := packBit(write.HasOtherHold, writeHasOtherHold) |
			packBit(write.Bound.Kilowatts != unknownBound.Kilowatts, writeHasKilowatts) | packBit(write.Bound.Last != unknownBound.Last, writeHasLifetime)
		buffer = appendVarint(appendSiteAndFlags(buffer, write.Site, flags), slot-write.First)
		if flags&writeHasKilowatts != 0 {
			buffer = appendVarint(buffer, write.Bound.Kilowatts)
		}
		if flags&writeHasLifetime != 0 {
			buffer = appendLifetime(buffer, slot, max(slot, write.Bound.Last))
		}
	}
	return buffer
}

func (r *fieldReader) readHolders() (h Holders) {
	counts := int(r.readVarint(siteCountRange*writeCountRange - 1))
	siteCount, writeCount := counts%siteCountRange, counts/siteCountRange
	if h.omitsSites = siteCount > maxHolders; !h.omitsSites {
		h.sites = r.readSiteDeltas(siteCount)
	}
	if h.omitsUnstored = writeCount > maxUnstoredWrites; !h.omitsUnstored {
		h.unstored = readSortedElements(r, writeCount, func() UnstoredWrite {
			site, flags := r.readSiteAndFlags()
			write := UnstoredWrite{site, r.readAge(maxAge), flags&writeHasOtherHold != 0, unknownBound}
			if flags&writeHasKilowatts != 0 {
				write.Bound.Kilowatts = r.readKilowatts()
			}
			if flags&writeHasLifetime != 0 {
				write.Bound.Last = r.readLifetime()
			}
			return write
		}, compareWriteSites)
	}
	return h
}
