package requests

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

const (
	// MaxActiveSources bounds the sources of one controller whose requests are within their lifetime.
	MaxActiveSources = 16
	// maxKnownSources also counts the sources whose requests have lapsed or were withdrawn.
	maxKnownSources = 64
	// maxWrites bounds the writes of one source that are kept, for the slots whose offers or acknowledgements are still to come.
	maxWrites = 8
)

// write is a request or a withdrawal that this process has accepted. It is in force from slot from until the source's next write.
type write struct {
	// request has the First of the earliest write in an unbroken run of identical ones. A withdrawal has only a Site and a Source.
	request shedding.Request
	// activeLast is the end of the lifetime. The request is offered until then.
	from, activeLast model.Slot
}

// source holds the writes of one client, ascending by slot. There is at least one.
type source struct {
	name   model.Source
	writes []write
}

// findWrite returns the write that is in force in slot.
func (s *source) findWrite(slot model.Slot, state *shedding.State) (write, bool) {
	for _, found := range slices.Backward(s.writes) {
		if found.from > slot {
			continue
		}
		// A command that has ended the run of identical writes spares those after it.
		if state.HasEnded(found.request) {
			found.request.First = found.from
		}
		return found, true
	}
	return write{}, false
}

// isActiveFrom reports whether the newest write is offered in slot or a later one.
func (s *source) isActiveFrom(slot model.Slot, state *shedding.State) bool {
	newest, _ := s.findWrite(shedding.Forever, state)
	return newest.activeLast >= max(slot, newest.from) && !state.HasEnded(newest.request)
}

// sources holds what the clients of this process have written, ordered by the time of the last write. It is not persisted.
type sources []source

// checkLimit returns an error that wraps model.ErrRefused if name may not add a request from slot first on.
func (s sources) checkLimit(name model.Source, first model.Slot, state *shedding.State) error {
	otherCount := 0
	for _, other := range s {
		if other.name != name && other.isActiveFrom(first, state) {
			otherCount++
		}
	}
	if otherCount >= MaxActiveSources {
		return fmt.Errorf("%w: %d other sources have a proposal on this controller, which is the limit", model.ErrRefused, otherCount)
	}
	return nil
}

func (s *sources) addWrite(name model.Source, next write, state *shedding.State) {
	writer := source{name: name}
	index := slices.IndexFunc(*s, func(known source) bool { return known.name == name })
	if index >= 0 {
		writer = (*s)[index]
	} else if len(*s) == maxKnownSources {
		// As after a restart, the evicted source's request stays on record until its next write.
		index = max(0, slices.IndexFunc(*s, func(known source) bool { return !known.isActiveFrom(next.from, state) }))
	}
	if index >= 0 {
		*s = slices.Delete(*s, index, index+1)
	}
	writer.writes = slices.DeleteFunc(writer.writes, func(replaced write) bool { return replaced.from >= next.from })
	// An identical rewrite only extends the lifetime, so it needs no replication.
	if previous, isPresent := writer.findWrite(next.from, state); isPresent && next.request.IsStanding() && previous.activeLast >= next.from-1 &&
		previous.request.Kilowatts == next.request.Kilowatts && previous.request.Last == next.request.Last {
		next.request.First = previous.request.First
	}
	writer.writes = append(slices.Delete(writer.writes, 0, max(0, len(writer.writes)+1-maxWrites)), next)
	*s = append(*s, writer)
}

// listActive returns the requests that are within their lifetime in slot, highest first. A standing request wins a tie.
func (s sources) listActive(slot model.Slot, state *shedding.State) (active []shedding.Request) {
	for index := range s {
		if found, isPresent := s[index].findWrite(slot, state); isPresent && slot <= found.activeLast && !state.HasEnded(found.request) {
			active = append(active, found.request)
		}
	}
	slices.SortFunc(active, compareExtents)
	return active
}

// compareExtents orders the requests of one site, the highest and then the longest first.
func compareExtents(a, b shedding.Request) int {
	return cmp.Or(cmp.Compare(b.Kilowatts, a.Kilowatts), cmp.Compare(b.Last, a.Last), shedding.CompareRequests(a, b))
}

// listStanding returns the site's standing requests in slot: the sources' writes, and those of recorded that no write has replaced.
// Two sources with the same tag count as one that asks for the higher value.
func (s sources) listStanding(recorded []shedding.Request, slot model.Slot, state *shedding.State) []shedding.Request {
	recorded = slices.Clone(recorded)
	var written []shedding.Request
	for index := range s {
		if found, isPresent := s[index].findWrite(slot, state); isPresent {
			recorded = slices.DeleteFunc(recorded, func(r shedding.Request) bool { return r.Source == found.request.Source })
			if found.request.IsStanding() {
				written = append(written, found.request)
			}
		}
	}
	standing := slices.DeleteFunc(append(written, recorded...), func(r shedding.Request) bool { return r.Last < slot || state.HasEnded(r) })
	slices.SortFunc(standing, func(a, b shedding.Request) int { return cmp.Or(cmp.Compare(a.Source, b.Source), compareExtents(a, b)) })
	return slices.CompactFunc(standing, func(a, b shedding.Request) bool { return a.Source == b.Source })
}

// listChanges returns the sources' standing requests in slot, and a request of one slot for each of recorded that a write has ended.
func (s sources) listChanges(recorded []shedding.Request, slot model.Slot, state *shedding.State) []shedding.Request {
	changes := s.listStanding(nil, slot, state)
	for index := range s {
		found, isPresent := s[index].findWrite(slot, state)
		isStandingOfSource := func(r shedding.Request) bool {
			return r.Source == found.request.Source && r.IsStanding() && r.Last >= slot
		}
		if isPresent && slices.ContainsFunc(recorded, isStandingOfSource) && !slices.ContainsFunc(changes, isStandingOfSource) {
			changes = append(changes, shedding.Request{Site: found.request.Site, Source: found.request.Source, First: found.from, Last: found.from})
		}
	}
	return changes
}
