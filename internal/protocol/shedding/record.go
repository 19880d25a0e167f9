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
)

// Record holds the standing requests of one site, at most one for each source. It is immutable. The zero value is empty.
type Record struct {
	// Version is the slot in which the site published the record. A request that began by then and is not in the record has ended.
	// A counter would not do, because a site that restarts with an old disk would reuse its values.
	Version model.Slot
	// Requests is ascending by source. Those that began after Version were adopted from decisions.
	Requests []Request
}

func compareSources(a, b Request) int { return cmp.Compare(a.Source, b.Source) }

// NewRecord returns the record of requests, which must be of distinct sources. It takes over their array.
func NewRecord(version model.Slot, requests []Request) Record {
	if len(requests) > maxRecordedRequests {
		slices.SortFunc(requests, CompareRequests)
		requests = requests[:maxRecordedRequests]
	}
	slices.SortFunc(requests, compareSources)
	return Record{version, requests}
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
	if other.Version > r.Version {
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
	return NewRecord(r.Version, requests)
}

// Rewind returns the record for a cluster whose time goes back to slot. A request from a later slot begins in slot instead, with its whole duration.
func (r Record) Rewind(slot model.Slot) Record {
	requests := slices.Clone(r.Requests)
	for index := range requests {
		request := &requests[index]
		shift := max(0, request.First-slot)
		if request.First -= shift; request.Last != Forever {
			request.Last -= shift
		}
	}
	return Record{min(r.Version, slot), requests}
}

// Encode returns the form of the record on the wire and on disk. It is empty for the zero value, and else has the fields of fields.go:
//
//	record   version, [count, request..., [the extension of each request's tag...]]
//	request  short tag, kW, first slot, lifetime from the first slot
func (r Record) Encode() string {
	if r.Version == 0 && len(r.Requests) == 0 {
		return ""
	}
	encoded := appendList(appendVarint(nil, r.Version), r.Requests, func(buffer []byte, request Request) []byte {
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
	if record.Version = model.Slot(reader.readVarint(maxRecordSlot)); len(reader.buffer) > 0 {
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
