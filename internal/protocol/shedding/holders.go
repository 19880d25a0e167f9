package shedding

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// maxHolders bounds Holders.sites. With many more holders, a storm usually takes one of them, whose hold needs a release anyway.
	maxHolders = 16
	// maxUnstoredWrites bounds Holders.unstored. With 30 of 1,000 controllers down, 2.5 sites are expected to lack a write quorum.
	maxUnstoredWrites = 8
	// maxExemptSites bounds State.exemptSites. With 80 of 1,000 controllers unlisted, 16 of them are expected to lack one replica.
	maxExemptSites = 32
)

// UnstoredWrite identifies the newest hold of a site, which can lack a write quorum. Two replicas may then both have missed it.
type UnstoredWrite struct {
	Site  model.NodeID
	First model.Slot
	// HasOtherHold means that the site has another hold, which a replica lacks that has only adopted this one from a decision.
	HasOtherHold bool
}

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
		holder.unstored = []UnstoredWrite{{newest.Site, newest.First, len(holds) > 1}}
	}
	return holder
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
	h.unstored = slices.CompactFunc(slices.SortedFunc(slices.Values(slices.Concat(h.unstored, other.unstored)), compareUnstoredWrites),
		func(a, b UnstoredWrite) bool { return a.Site == b.Site })
	if other.omitsUnstored || len(h.unstored) > maxUnstoredWrites {
		h.unstored, h.omitsUnstored = nil, true
	}
	return true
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
		if listed, isListed := h.FindUnstoredWrite(write.Site); !h.omitsUnstored && (!isListed || compareUnstoredWrites(write, listed) < 0) {
			missing.unstored = append(missing.unstored, write)
		}
	}
	return missing
}

// Holders are encoded relative to a slot, with the fields of fields.go. A count of one above its bound means that the list is omitted.
//
//	holders  varint(site count + siteCountRange * write count), each site above the previous one..., write...
//	write    site and flags (1 if it has another hold), age of the first slot
const siteCountRange, writeCountRange = maxHolders + 2, maxUnstoredWrites + 2

func appendHolders(buffer []byte, slot model.Slot, h *Holders) []byte {
	siteCount, writeCount := uint64(len(h.sites))+packBit(h.omitsSites, maxHolders+1), uint64(len(h.unstored))+packBit(h.omitsUnstored, maxUnstoredWrites+1)
	buffer = appendSiteDeltas(appendVarint(buffer, siteCount+siteCountRange*writeCount), h.sites)
	for _, write := range h.unstored {
		buffer = appendVarint(appendSiteAndFlags(buffer, write.Site, packBit(write.HasOtherHold, 1)), slot-write.First)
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
			return UnstoredWrite{site, r.readAge(maxAge), flags != 0}
		}, compareWriteSites)
	}
	return h
}
