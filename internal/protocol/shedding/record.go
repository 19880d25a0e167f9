package shedding

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// MaxHoldsPerSite bounds the sources of one controller with a hold above 0 kW.
	MaxHoldsPerSite = 32
	// maxRecordedRequests bounds a record, which keeps the highest requests. It has room for adopted requests beside those that they have replaced.
	maxRecordedRequests = MaxHoldsPerSite + 8
	// maxRecordSlot keeps slot arithmetic far from overflow.
	maxRecordSlot = 1<<42 - 1
	// recordIsRewound and recordHasRewindSlot are flags above the version.
	recordIsRewound     = maxRecordSlot + 1
	recordHasRewindSlot = recordIsRewound << 1
	// maxRecordLeadSlots, one minute, is how far a record may be ahead of the state that a rewind has moved.
	maxRecordLeadSlots = 240
	// demotionSlots is 34 years. As a slot, it is before the start of any cluster.
	demotionSlots = 1 << 32
)

// Record holds the standing requests of one site, at most one for each source. It is immutable. The zero value is empty.
type Record struct {
	// Version is the slot in which the site published the record. A request that began by then and is not in the record has ended.
	// A counter would not do, because a site that restarts with an old disk would reuse its values.
	Version model.Slot
	// Requests is ascending by source. Those that began after Version were adopted from decisions.
	Requests []Request
	// RewoundSlots is State.GetRewoundSlots of the states in whose time the slots of the record are.
	RewoundSlots model.Slot
	// RewindSlot is the first slot of a rewind of the data directory that ApplyRewind has yet to complete, or 0.
	RewindSlot model.Slot
}

func compareSources(a, b Request) int { return cmp.Compare(a.Source, b.Source) }

// NewRecord returns the record of requests, which must be of distinct sources. It takes over their array.
func NewRecord(version model.Slot, requests []Request) Record {
	if len(requests) > maxRecordedRequests {
		slices.SortFunc(requests, CompareRequests)
		requests = requests[:maxRecordedRequests]
	}
	slices.SortFunc(requests, compareSources)
	return Record{Version: version, Requests: requests}
}

// GetNextVersion returns a version for the cut-off of slot that supersedes all of r, also what was stored under a clock that was ahead.
func (r Record) GetNextVersion(slot model.Slot) model.Slot {
	for _, request := range r.Requests {
		slot = max(slot, request.First)
	}
	return max(slot, r.Version+1)
}

// Merge returns the newer of two records of one site, with those requests of the other that it cannot know of.
// A source keeps the extension of its tag. Merge is commutative and idempotent, so copies that are exchanged converge.
func (r Record) Merge(other Record) Record {
	if r, other = r.Rewind(other.RewoundSlots), other.Rewind(r.RewoundSlots); other.Version > r.Version {
		r, other = other, r
	}
	requests := slices.Clone(r.Requests)
	for _, request := range other.Requests {
		switch index := slices.IndexFunc(requests, request.hasSameSource); {
		case request.First <= r.Version && other.Version < r.Version:
		case index < 0:
			requests = append(requests, request)
		case request.supersedes(requests[index]):
			request.Source = max(request.Source, requests[index].Source)
			requests[index] = request
		default:
			requests[index].Source = max(request.Source, requests[index].Source)
		}
	}
	merged := NewRecord(r.Version, requests)
	merged.RewoundSlots, merged.RewindSlot = r.RewoundSlots, max(r.RewindSlot, other.RewindSlot)
	return merged
}

// Rewind returns the record in the time of a cluster that has gone back by rewoundSlots in all. Every slot moves
// as those of the output state have, so versions, releases and lifetimes keep their order. None moves before slot 1.
func (r Record) Rewind(rewoundSlots model.Slot) Record {
	if rewoundSlots <= r.RewoundSlots {
		return r
	}
	moveSlot := func(slot model.Slot) model.Slot {
		if slot == 0 || slot == Forever {
			return slot
		}
		return max(1, slot-rewoundSlots+r.RewoundSlots)
	}
	requests := slices.Clone(r.Requests)
	for index, request := range requests {
		requests[index].First, requests[index].Last = moveSlot(request.First), moveSlot(request.Last)
	}
	return Record{moveSlot(r.Version), requests, rewoundSlots, r.RewindSlot}
}

// ApplyRewind is Rewind for the first state from r.RewindSlot on. That lacks the distance if an earlier release made the rewind, or a resume has lost it.
// A version or a first slot that is then still ahead becomes older than all correct ones. Such slots keep their order, in case no copy is correct.
func (r Record) ApplyRewind(rewoundSlots model.Slot) Record {
	r = r.Rewind(rewoundSlots)
	demoteSlot := func(slot model.Slot) model.Slot {
		if slot <= r.RewindSlot+maxRecordLeadSlots {
			return slot
		}
		return max(1, min(slot-demotionSlots, demotionSlots))
	}
	requests := slices.Clone(r.Requests)
	for index, request := range requests {
		if requests[index].First = demoteSlot(request.First); !request.IsStanding() {
			requests[index].Last = requests[index].First
		}
	}
	return Record{demoteSlot(r.Version), requests, r.RewoundSlots, 0}
}

func isDemoted(slot model.Slot) bool { return slot > 0 && slot <= demotionSlots }

// ListUnmeasuredRewinds returns those of rewindSlots whose distance a state with rewoundSlots can lack, in the time of that state.
// A state with any distance has that of the last rewind. A slot that moves as far back as a demoted one is omitted.
func ListUnmeasuredRewinds(rewindSlots []model.Slot, rewoundSlots model.Slot) (unmeasured []model.Slot) {
	if rewoundSlots == 0 {
		return rewindSlots
	}
	for index, slot := range rewindSlots {
		if index < len(rewindSlots)-1 && slot-rewoundSlots > demotionSlots {
			unmeasured = append(unmeasured, slot-rewoundSlots)
		}
	}
	return unmeasured
}

// RestoreDemoted moves the slots that ApplyRewind has demoted to rewindSlot, as the earlier release moved its own. So only a later release ends
// such a request, and its lifetime counts from the rewind. That loses the order among demoted copies, so r must have merged a read quorum of them.
func (r Record) RestoreDemoted(rewindSlot model.Slot) (restored Record, hasChanged bool) {
	if !isDemoted(r.Version) && !slices.ContainsFunc(r.Requests, func(request Request) bool { return isDemoted(request.First) }) {
		return r, false
	}
	r.Version, r.Requests = max(r.Version, rewindSlot), slices.Clone(r.Requests)
	for index, request := range r.Requests {
		if !isDemoted(request.First) {
			continue
		}
		if r.Requests[index].First = rewindSlot; request.Last != Forever {
			r.Requests[index].Last = rewindSlot + max(0, request.Last-request.First-demotionSlots)
		}
	}
	return r, true
}

// AlignAcrossRewind prepares r for a merge with other, so that only a version from after the rewinds supersedes a demoted one. One from before them
// is from before the clocks ran ahead, and so is older. One that an earlier release has lowered to a rewind's slot has lost its order, so both count as equal.
func (r Record) AlignAcrossRewind(other Record, rewindSlots []model.Slot) Record {
	switch firstRewind := slices.Min(rewindSlots); {
	case isDemoted(other.Version) && r.Version > demotionSlots && r.Version < firstRewind:
		r.Version, r.Requests = 0, slices.DeleteFunc(slices.Clone(r.Requests), func(request Request) bool { return request.First < firstRewind })
	case isDemoted(r.Version) && slices.Contains(rewindSlots, other.Version):
		r, _ = r.RestoreDemoted(other.Version)
	}
	return r
}

// Encode returns the form of the record on the wire and on disk. It is empty for the zero value, and else has the fields of fields.go:
//
//	record   version and flags, [rewound slots], [rewind slot], [count, request..., [the extension of each request's tag...]]
//	request  short tag, kW, first slot, lifetime from the first slot
func (r Record) Encode() string {
	if r.Version == 0 && len(r.Requests) == 0 {
		return ""
	}
	encoded := appendVarint(nil, uint64(r.Version)|packBit(r.RewoundSlots > 0, recordIsRewound)|packBit(r.RewindSlot > 0, recordHasRewindSlot))
	if r.RewoundSlots > 0 {
		encoded = appendVarint(encoded, r.RewoundSlots)
	}
	if r.RewindSlot > 0 {
		encoded = appendVarint(encoded, r.RewindSlot)
	}
	encoded = appendList(encoded, r.Requests, func(buffer []byte, request Request) []byte {
		buffer = appendVarint(appendVarint(appendShortTag(buffer, request.Source), request.Kilowatts), request.First)
		return appendLifetime(buffer, request.First, request.Last)
	})
	if slices.ContainsFunc(r.Requests, func(request Request) bool { return request.Source.hasExtension() }) {
		for _, request := range r.Requests {
			encoded = appendTagExtension(encoded, request.Source)
		}
	}
	return string(encoded)
}

// ParseRecord decodes a record of site. ok is false for malformed input.
func ParseRecord(site model.NodeID, encoded string) (record Record, ok bool) {
	if encoded == "" {
		return Record{}, true
	}
	reader := &fieldReader{buffer: []byte(encoded)}
	header := reader.readVarint(recordHasRewindSlot | recordIsRewound | maxRecordSlot)
	record.Version, record.RewoundSlots = model.Slot(header&maxRecordSlot), readIfSet[model.Slot](reader, header, recordIsRewound, maxRecordSlot, 0)
	record.RewindSlot = readIfSet[model.Slot](reader, header, recordHasRewindSlot, maxRecordSlot, 0)
	if len(reader.buffer) > 0 {
		record.Requests = make([]Request, reader.readCount(maxRecordedRequests))
	}
	for index := range record.Requests {
		request := Request{Site: site, Source: reader.readShortTag(), Kilowatts: reader.readKilowatts(), First: model.Slot(reader.readVarint(maxRecordSlot))}
		reader.slot = request.First
		request.Last = reader.readLifetime()
		record.Requests[index] = request
	}
	hasExtensions := len(reader.buffer) > 0
	for index := range record.Requests {
		if hasExtensions {
			record.Requests[index].Source |= reader.readTagExtension()
		}
		reader.requireTrue(index == 0 || compareSources(record.Requests[index-1], record.Requests[index]) < 0)
	}
	if !reader.isComplete() {
		return Record{}, false
	}
	return record, true
}
