package shedding

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// MaxStandingSources bounds the sources of one controller that have a standing proposal.
	MaxStandingSources = 16
	// maxKnownSources also counts the sources that are remembered only to end their holds.
	maxKnownSources = 64
	// maxVersions bounds the requests of one source that wait for their first slots.
	maxVersions = 8
)

// version is one request of a source. It is in force from first until the next version's first slot.
type version struct {
	first, last model.Slot
	// hold is what the request leaves if it is decided. It is zero for a withdrawal, whose last is below first.
	hold extent
	// isLowered means that hold does not cover that of the previous version.
	isLowered bool
}

// sourceRecord holds the requests of one source since this process started.
type sourceRecord struct {
	source model.Source
	tag    SourceTag
	// versions is ascending by first slot, and not empty.
	versions []version
}

func (r *sourceRecord) findVersion(slot model.Slot) (version, bool) {
	for _, v := range slices.Backward(r.versions) {
		if v.first <= slot {
			return v, true
		}
	}
	return version{}, false
}

// Proposer keeps one controller's proposals and commands, and builds its offers. It persists nothing.
//
// It derives each offer anew from its sources' requests and the newest observed state. So a lost
// offer, a gap in the observed slots and a state that a later slot does not inherit need no handling.
type Proposer struct {
	cluster *model.Cluster
	id      model.NodeID
	// sources is ordered by the time of the last request.
	sources  []sourceRecord
	commands commandQueue
	observed state
	// observedSlot is the slot of observed, or 0.
	observedSlot model.Slot
}

// NewProposer returns the proposer of controller id, without proposals.
func NewProposer(cluster *model.Cluster, id model.NodeID) *Proposer {
	return &Proposer{cluster: cluster, id: id}
}

// SetCluster changes the configuration. A standing proposal above the new cap is no longer offered.
func (p *Proposer) SetCluster(cluster *model.Cluster) { p.cluster = cluster }

// Set replaces the proposal of request.Source from slot first on. The new one stands through slot last.
// An error wraps model.ErrRefused, and leaves the previous proposal in force.
func (p *Proposer) Set(request model.ProposalRequest, first, last model.Slot) error {
	if limit := p.cluster.GetProposalCap(p.id); request.Kilowatts > limit {
		return fmt.Errorf("%w: setpoint_kw=%d exceeds the cap of controller %d, %d kW", model.ErrRefused, request.Kilowatts, p.id, limit)
	}
	if last < first || last-first >= MaxStandingSlots {
		return fmt.Errorf("%w: slot_count=%d, expected 1 to %d", model.ErrRefused, last-first+1, MaxStandingSlots)
	}
	if p.observed.isBlocked(p.id) {
		return fmt.Errorf("%w: an operator has blocked the proposals of controller %d", model.ErrRefused, p.id)
	}
	otherCount := 0
	for _, record := range p.sources {
		if record.source != request.Source && p.isStandingFrom(record, first) {
			otherCount++
		}
	}
	if otherCount >= MaxStandingSources {
		return fmt.Errorf("%w: %d other sources have a proposal on controller %d, which is the limit", model.ErrRefused, otherCount, p.id)
	}
	next := version{first: first, last: last, hold: extent{request.Kilowatts, last}}
	if request.HoldsUntilLowered {
		next.hold.last = Forever
	}
	p.addVersion(request.Source, next)
	return nil
}

// Withdraw ends the proposal and the holds of source from slot first on, also holds from before a restart.
func (p *Proposer) Withdraw(source model.Source, first model.Slot) {
	p.addVersion(source, version{first: first, last: first - 1})
}

// isStandingFrom reports whether the newest request of a source is offered in slot or a later one.
func (p *Proposer) isStandingFrom(record sourceRecord, slot model.Slot) bool {
	newest := record.versions[len(record.versions)-1]
	return newest.last >= max(slot, newest.first) && !p.observed.release.ends(newest.first)
}

func (p *Proposer) addVersion(source model.Source, next version) {
	var record sourceRecord
	index := slices.IndexFunc(p.sources, func(r sourceRecord) bool { return r.source == source })
	if index >= 0 {
		record = p.sources[index]
	} else {
		record = sourceRecord{source: source, tag: ComputeSourceTag(source)}
		if len(p.sources) == maxKnownSources {
			// Evicting a source is like a restart: its holds stay until its next request.
			index = max(0, slices.IndexFunc(p.sources, func(r sourceRecord) bool { return !p.isStandingFrom(r, next.first) }))
		}
	}
	if index >= 0 {
		p.sources = slices.Delete(p.sources, index, index+1)
	}
	record.versions = slices.DeleteFunc(record.versions, func(v version) bool { return v.first >= next.first })
	if count := len(record.versions); count > 0 {
		next.isLowered = !next.hold.covers(record.versions[count-1].hold)
	}
	if len(record.versions) == maxVersions {
		record.versions = slices.Delete(record.versions, 0, 1)
	}
	record.versions = append(record.versions, next)
	p.sources = append(p.sources, record)
}

// Observe takes the decided value of slot, and returns the commands that it is the first to reflect.
// Pass only slots that have an output: the next slot need not inherit the state of any other.
// A slot that is not the newest, or has no state, is ignored.
func (p *Proposer) Observe(slot model.Slot, value model.Value) (doneCommandIDs []uint64) {
	if !value.Output.Present || slot <= p.observedSlot {
		return nil
	}
	p.observed, p.observedSlot = decodeState(slot, &value, p.observed.holds), slot
	if p.observed.isBlocked(p.id) {
		// An unblock must not bring back the proposal that caused the block.
		p.sources = nil
	}
	return p.commands.collectDone(slot, &p.observed)
}

// BuildOffer returns the highest standing proposal for slot, and the end notices and the command that the observed state lacks.
func (p *Proposer) BuildOffer(slot model.Slot) (offer Offer) {
	for index := range p.sources {
		if next := p.buildCandidate(&p.sources[index], slot); compareCandidates(next, offer.highest) < 0 {
			offer.highest = next
		}
	}
	for _, h := range p.observed.holds {
		if h.controller != p.id || h.last < slot {
			continue
		}
		if ceiling, isKnown := p.getCeiling(h, slot); isKnown && p.needsNotice(h, ceiling) {
			mergeSorted(&offer.notices, []notice{{h.owner, ceiling}}, compareNotices, maxNoticesPerOffer)
		}
	}
	if next, isPresent := p.commands.findNext(slot, &p.observed); isPresent {
		offer.commands = []command{next}
	}
	return offer
}

// RemoveInadmissible removes from another controller's offer the proposals that Decide would ignore, by the
// observed state. A relay calls it before Merge, so that a proposer that misses a block or a release masks nobody.
func (p *Proposer) RemoveInadmissible(offer *Offer) {
	var storage [model.MaxConfirmationCount]candidate
	offer.setCandidates(p.observed.appendAdmissible(storage[:0], p.cluster, offer))
}

func (p *Proposer) buildCandidate(record *sourceRecord, slot model.Slot) candidate {
	v, isPresent := record.findVersion(slot)
	if !isPresent || v.last < slot || p.observed.release.ends(v.first) || v.hold.kilowatts > p.cluster.GetProposalCap(p.id) {
		return candidate{}
	}
	// A proposal of 0 kW leaves no hold and masks nothing, so the short form suffices.
	if v.hold.kilowatts == 0 || v.first == slot && v.hold.last == slot {
		return NewOffer(model.Proposal{Kilowatts: v.hold.kilowatts, Proposer: p.id, Present: true}).highest
	}
	result := candidate{extent: v.hold, owner: owner{p.id, record.tag}, kind: kindStanding, first: v.first}
	if slices.ContainsFunc(p.observed.holds, func(h hold) bool {
		return h.controller == p.id && h.tag.matches(record.tag) && h.kilowatts >= v.hold.kilowatts && h.last >= slot
	}) {
		result.kind = kindHeld
	}
	return result
}

// getCeiling returns the most that the sources with the tag of h ask for in slot. isKnown is false if none has made a request.
//
// An inexact hold cannot be compared with a request. But in the first slot of a lowered request it must stem from an
// earlier one, so it can be ended. Without that, relays with noisy values would fill the table. See journal/holds.md.
func (p *Proposer) getCeiling(h hold, slot model.Slot) (ceiling extent, isKnown bool) {
	for index := range p.sources {
		record := &p.sources[index]
		if v, isPresent := record.findVersion(slot); isPresent && h.tag.matches(record.tag) {
			isKnown = true
			isReplaced := !h.isExact() && v.isLowered && v.first == slot
			if !isReplaced && v.hold.kilowatts > 0 && v.hold.last >= slot {
				ceiling = ceiling.unite(v.hold)
			}
		}
	}
	return ceiling, isKnown
}

// needsNotice reports whether a notice would change h for good. In a full table, a lowered hold would
// only be merged upward again, so its owner waits until the hold sets the output or a level is free.
func (p *Proposer) needsNotice(h hold, ceiling extent) bool {
	if ceiling.covers(h.extent) {
		return false
	}
	var storage [maxLevels]level
	table := p.observed.holds
	return h.isExact() || ceiling.kilowatts == 0 || len(table.appendLevels(storage[:0])) < maxLevels ||
		h.kilowatts > ceiling.kilowatts && h.kilowatts >= table.getFloor(nil, getConfirmationCount(p.cluster))
}
