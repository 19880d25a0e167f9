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

func (w *write) isWithdrawal() bool { return w.activeLast < w.from }

// replacesHold reports whether earlier is a hold of the write's source that would otherwise still stand.
func (w *write) replacesHold(earlier shedding.Request) bool {
	return w.request.Source.Matches(earlier.Source) && earlier.IsStanding() && earlier.Last >= w.from
}

// source holds the writes of one client, ascending by slot. There is at least one.
type source struct {
	name   model.Source
	writes []write
	// writeID is that of the last write that has changed the source's hold, or 0 once that is confirmed.
	writeID uint64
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

func (s sources) findIndex(name model.Source) int {
	return slices.IndexFunc(s, func(known source) bool { return known.name == name })
}

func (s sources) hasWriteAfter(slot model.Slot) bool {
	return slices.ContainsFunc(s, func(known source) bool { return known.writes[len(known.writes)-1].from > slot })
}

// checkLimits returns an error that wraps model.ErrRefused if name may not add request. recorded is the site's record.
func (s sources) checkLimits(name model.Source, request shedding.Request, recorded []shedding.Request, state *shedding.State) error {
	first, otherCount := request.First, 0
	for _, other := range s {
		if other.name != name && other.isActiveFrom(first, state) {
			otherCount++
		}
	}
	if otherCount >= MaxActiveSources {
		return fmt.Errorf("%w: %d other sources have a proposal on this controller, which is the limit", model.ErrRefused, otherCount)
	}
	if !request.IsStanding() || request.Kilowatts == 0 {
		return nil
	}
	otherHolds := slices.DeleteFunc(s.listStanding(recorded, first, state), func(r shedding.Request) bool { return r.Kilowatts == 0 || request.Source.Matches(r.Source) })
	if len(otherHolds) >= shedding.MaxHoldsPerSite {
		return fmt.Errorf("%w: %d other sources have a hold above 0 kW on this controller, which is the limit; a release ends them", model.ErrRefused, len(otherHolds))
	}
	return nil
}

// addWrite reports whether next must be stored before it is confirmed. recorded is the site's record.
func (s *sources) addWrite(name model.Source, next write, recorded []shedding.Request, state *shedding.State) (added *source, changesHold bool) {
	writer, index := source{name: name}, s.findIndex(name)
	var newest shedding.Request
	if index >= 0 {
		writer = (*s)[index]
		newest = writer.writes[len(writer.writes)-1].request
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
	if changesHold = next.request != newest; !next.request.IsStanding() && !next.isWithdrawal() {
		changesHold = next.replacesHold(newest) || newest == shedding.Request{} && slices.ContainsFunc(recorded, next.replacesHold)
	}
	return &(*s)[len(*s)-1], changesHold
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
			recorded = slices.DeleteFunc(recorded, func(r shedding.Request) bool { return found.request.Source.Matches(r.Source) })
			if found.request.IsStanding() {
				written = append(written, found.request)
			}
		}
	}
	standing := slices.DeleteFunc(append(written, recorded...), func(r shedding.Request) bool { return r.Last < slot || state.HasEnded(r) })
	slices.SortFunc(standing, func(a, b shedding.Request) int { return cmp.Or(cmp.Compare(a.Source, b.Source), compareExtents(a, b)) })
	return slices.CompactFunc(standing, func(a, b shedding.Request) bool { return a.Source == b.Source })
}

// listChanges returns the sources' standing requests in slot, and a tombstone, which is a request of one slot, for each hold that a write can have ended.
func (s sources) listChanges(recorded []shedding.Request, slot model.Slot, state *shedding.State) []shedding.Request {
	changes := s.listStanding(nil, slot, state)
	for index := range s {
		found, isPresent := s[index].findWrite(slot, state)
		hasChange := slices.ContainsFunc(changes, func(r shedding.Request) bool { return r.Source == found.request.Source })
		if isPresent && !hasChange && (s[index].writeID != 0 || slices.ContainsFunc(recorded, found.replacesHold)) {
			changes = append(changes, shedding.Request{Site: found.request.Site, Source: found.request.Source, First: found.from, Last: found.from})
		}
	}
	return changes
}
