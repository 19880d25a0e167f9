package requests

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// A write is offered at once. It is stored once all members of the site's group but one have synced
// it, and confirmed once a decision from then on shows that the output will not fall below it.

const (
	// ackLifetime is how long after the site has sent its record an acknowledgement of it counts. A process queries other replicas only
	// this long after its start, so a write that is confirmed with the acknowledgement of a lost disk is among the answers.
	ackLifetime = time.Second
	// confirmationTimeout is how long after a client's last unconfirmed write the site asks for acknowledgements.
	confirmationTimeout = 4 * time.Second
	// storedLifetimeSlots is by how many slots a decision that confirms a write can follow the slot in which that counted as stored.
	storedLifetimeSlots = 2
	// maxPublications covers those whose acknowledgements have not expired.
	maxPublications = int(ackLifetime/model.SlotDuration) + 1
	// maxRewrites bounds the waiting rewrites. A later one also confirms those that are deleted.
	maxRewrites = 2 * keptRounds
)

// publication states that the site's record has reflected the writes up to writeID since the cut-off of slot, at a monotonic time.
type publication struct {
	writeID uint64
	slot    model.Slot
	at      time.Duration
	// followsIdleTime is set if the site had published no write for confirmationTimeout.
	followsIdleTime bool
}

// storedWrite states that a write quorum had synced the writes up to writeID in slot, which is not before their first slot.
type storedWrite struct {
	writeID uint64
	slot    model.Slot
}

// rewrite repeats a hold from a slot on. It waits for the decision before that slot, and for the confirmation of the changes up to changeID.
type rewrite struct {
	writeID, changeID uint64
	from              model.Slot
}

// confirmations numbers the writes whose clients wait, from 1.
type confirmations struct {
	// lastChangeID is that of the newest write that needs replication.
	lastWriteID, lastChangeID, confirmedWriteID uint64
	// idleFrom is the monotonic time from which a publication has followsIdleTime.
	idleFrom time.Duration
	// stored has each slot at the index of getRoundIndex.
	stored   [keptRounds]storedWrite
	rewrites []rewrite
}

// GetUnconfirmedWrite returns the ID that ConfirmWrites must reach to confirm the newest write of name, or 0 if that is confirmed.
func (r *Registry) GetUnconfirmedWrite(name model.Source) uint64 {
	if index := r.sources.findIndex(name); index >= 0 {
		return r.sources[index].writeID
	}
	return 0
}

// acceptWrite makes next the newest write of name.
func (r *Registry) acceptWrite(name model.Source, next write) {
	// Even a proposal of one slot ends a hold of its source, which an unverified record can lack.
	own := r.Replicas.getOwn()
	mayEndUnknownHold := r.sources.findIndex(name) < 0 && !own.isVerified && !own.lacksNoHold && (r.observed.GetSlot() == 0 || r.observed.MayHaveHold(r.config.Cluster, own.site))
	writer, changesHold := r.sources.addWrite(name, next, own.record.Requests, &r.observed)
	wasSkipped := writer.writeID != 0 && writer.writeID <= r.confirmedWriteID
	changesHold = changesHold || mayEndUnknownHold || wasSkipped
	// A decision that has yet to arrive can have ended the hold that next repeats.
	needsDecision := next.request.IsStanding() && next.request.Kilowatts > 0 && r.observed.GetSlot() < next.from-1
	if changesHold || needsDecision {
		r.lastWriteID++
		writer.writeID = r.lastWriteID
	}
	if changesHold {
		r.lastChangeID = r.lastWriteID
	} else if needsDecision {
		earlier := slices.DeleteFunc(r.rewrites, func(waiting rewrite) bool {
			return waiting.from >= next.from && waiting.changeID == r.lastChangeID || waiting.from < next.from-keptRounds
		})
		r.rewrites = append(earlier[max(0, len(earlier)+1-maxRewrites):], rewrite{r.lastWriteID, r.lastChangeID, next.from})
	}
	if r.GetUnconfirmedWrite(name) != 0 {
		r.Replicas.confirmationDeadline = r.config.Clock.GetMonotonic() + confirmationTimeout
	}
}

// CanStoreWrites reports whether no write needs replication, or a write quorum is likely to store it. canSync states that the site's own disk works.
func (r *Registry) CanStoreWrites(canSync bool) bool {
	return r.lastChangeID <= r.confirmedWriteID || r.Replicas.getOwn().hasWriteQuorum(canSync, r.Replicas.isResponsive)
}

// IsConfirming reports whether ConfirmWrites can confirm a write.
func (r *Registry) IsConfirming() bool { return len(r.rewrites) > 0 || r.Replicas.IsConfirming() }

// replicateEndedRuns takes the successor of the observed state. If that ends a run of identical writes,
// what the replicas have stored so far has ended too. So an unconfirmed write that continues the run becomes a change.
func (r *Registry) replicateEndedRuns(state *shedding.State) {
	if slices.ContainsFunc(r.sources, func(writer source) bool {
		return writer.writeID != 0 && slices.ContainsFunc(writer.writes, func(w write) bool { return state.HasEnded(w.request) && !r.observed.HasEnded(w.request) })
	}) {
		r.lastChangeID, r.rewrites, r.Replicas.publications = r.lastWriteID, nil, nil
		clear(r.stored[:])
	}
}

// hasUnpublishedWrite reports whether a client can be waiting for a write that is in no publication.
func (r *Registry) hasUnpublishedWrite() bool {
	return r.lastChangeID > max(r.confirmedWriteID, r.Replicas.getNewestPublication().writeID) && r.config.Clock.GetMonotonic() < r.Replicas.confirmationDeadline
}

// addPublication follows the cut-off of slot, if the site's record reflects the writes that are in force then.
func (r *Registry) addPublication(slot model.Slot) {
	if published := &r.Replicas.publications; r.hasUnpublishedWrite() && !r.sources.hasWriteAfter(slot) {
		now := r.config.Clock.GetMonotonic()
		*published = append((*published)[max(0, len(*published)+1-maxPublications):], publication{r.lastWriteID, slot, now, now >= r.idleFrom})
		r.idleFrom = now + confirmationTimeout
	}
}

// ConfirmWrites returns the ID up to which the writes are confirmed during slot, or 0 if that has not changed since the last call.
func (r *Registry) ConfirmWrites(slot model.Slot) (writeID uint64) {
	for _, published := range r.Replicas.publications {
		if storedSlot := max(slot, published.slot); r.Replicas.isStored(published) {
			r.stored[getRoundIndex(storedSlot)] = storedWrite{published.writeID, storedSlot}
		}
	}
	anchor := r.config.FindAnchor(r.observed.GetSlot())
	// The replicas of an unlisted site can have stated the anchor before they had the write.
	lastSlot := anchor.Slot - 1
	if anchor.Roster != nil && anchor.Roster.Lists(r.config.ID) {
		lastSlot++
	}
	for _, stored := range r.stored {
		if stored.slot >= anchor.Slot-storedLifetimeSlots && stored.slot <= lastSlot {
			writeID = max(writeID, stored.writeID)
		}
	}
	for _, waiting := range r.rewrites {
		if waiting.from <= anchor.Slot+1 && waiting.changeID <= max(writeID, r.confirmedWriteID) {
			writeID = max(writeID, waiting.writeID)
		}
	}
	if writeID <= r.confirmedWriteID || !r.isServed(&anchor) {
		return 0
	}
	r.confirmedWriteID = writeID
	for index := range r.sources {
		// A hold whose client has timed out delays no other write, but its repetition must not be confirmed at once.
		if r.sources[index].writeID <= writeID && !r.hasUnservedHold(&r.sources[index], &anchor) {
			r.sources[index].writeID = 0
		}
	}
	r.Replicas.publications = slices.DeleteFunc(r.Replicas.publications, func(published publication) bool { return published.writeID <= writeID })
	r.rewrites = slices.DeleteFunc(r.rewrites, func(waiting rewrite) bool { return waiting.writeID <= writeID })
	return writeID
}

// isServed reports whether the holds for which clients wait will keep the output up from anchor on, which is the observed slot, even
// if the site fails. A request on record never raises the floor. So if one site suffices for a rise, that must have happened.
func (r *Registry) isServed(anchor *Anchor) bool {
	return !r.observed.IsBlocked(r.config.ID) && !slices.ContainsFunc(r.sources, func(writer source) bool {
		// A repetition can begin after the anchor, and its client waits for the ID of the earlier write.
		newest, _ := writer.findWrite(shedding.Forever, &r.observed)
		isAwaited := writer.writeID != 0 && (anchor.Slot-newest.from).GetStart() < confirmationTimeout
		return isAwaited && r.hasUnservedHold(&writer, anchor)
	})
}

func (r *Registry) hasUnservedHold(writer *source, anchor *Anchor) bool {
	state, actionDelay := &r.observed, roster.ParseID(anchor.Value.Roster).ActionDelay
	found, _ := writer.findWrite(anchor.Slot, state)
	isHold := found.request.IsStanding() && found.request.Kilowatts > 0 && found.request.Last >= anchor.Slot && !state.HasEnded(found.request)
	return isHold && (state.IsWaived(r.config.ID) || !state.IsRegistered(r.config.ID) || r.doesFloorCoverHolds() && !state.ProtectsRequest(found.request, actionDelay, r.isStatedSince(found.request.First)))
}

// isStatedSince reports whether a certificate whose anchor is at least first has the statement of this controller.
func (r *Registry) isStatedSince(first model.Slot) bool {
	return slices.ContainsFunc(r.certificates[:], func(certificate Certificate) bool {
		if certificate.Anchor < first {
			return false
		}
		members := r.config.FindAnchor(certificate.Anchor).Roster
		return members != nil && members.Lists(r.config.ID) != certificate.Toggles.Contains(r.config.ID)
	})
}

func (r *Registry) doesFloorCoverHolds() bool { return r.config.Cluster.GetConfirmationCount() == 1 }

// ExplainUnconfirmedWrite says what the newest write waits for.
func (r *Registry) ExplainUnconfirmedWrite() string {
	own := r.Replicas.getOwn()
	if r.Replicas.isOwnRecordStored() {
		return "the write is stored, but no decision that reflects it has arrived"
	}
	// A healthy member can lack only the newest record, which a later write has changed.
	var lacking []model.NodeID
	for index := range own.members {
		if peer := &own.members[index]; !r.Replicas.expectsSync(peer) {
			lacking = append(lacking, peer.id)
		}
	}
	const consequence = "the write is in force, but a crash can lose it, because "
	switch {
	case len(lacking) > 0 && (r.Replicas.isSynced(own) || !r.Replicas.expectsWriteQuorum()):
		return fmt.Sprintf(consequence+"the controllers %v of this site's replica group have not stored it", lacking)
	case !r.Replicas.isSynced(own):
		return consequence + "this site's disk has not synced it yet"
	default:
		return consequence + "too few controllers of this site's replica group have stored it yet"
	}
}

func (r *Replicas) getNewestPublication() publication {
	if len(r.publications) == 0 {
		return publication{}
	}
	return r.publications[len(r.publications)-1]
}

// IsConfirming reports whether a client can be waiting for a published write.
func (r *Replicas) IsConfirming() bool {
	return len(r.publications) > 0 && r.clock.GetMonotonic() < r.confirmationDeadline
}

func (r *Replicas) hasAcknowledged(peer *member, published publication) bool {
	return peer.acknowledgedSentAt > published.at && r.clock.GetMonotonic()-peer.acknowledgedSentAt < ackLifetime
}

func (r *Replicas) isStored(published publication) bool {
	own := r.getOwn()
	return own.hasWriteQuorum(r.isSynced(own), func(peer *member) bool { return r.hasAcknowledged(peer, published) })
}

// isOwnRecordStored reports whether a write quorum has stated at any time that it has synced the site's record.
func (r *Replicas) isOwnRecordStored() bool {
	own := r.getOwn()
	return own.hasWriteQuorum(r.isSynced(own), func(peer *member) bool { return peer.syncedChecksum == own.checksum })
}

// needsAcknowledgement reports whether a client waits for peer to sync held.
func (r *Replicas) needsAcknowledgement(held *recordCopy, peer *member) bool {
	return held.site == r.id && r.IsConfirming() && !r.hasAcknowledged(peer, r.getNewestPublication()) &&
		!r.isStored(r.getNewestPublication()) && held.hasWriteQuorum(true, r.isReachable)
}

// hasWriteQuorum reports whether at most one member lacks a write, both of the group in force and of the pending one. c must be the site's copy.
func (c *recordCopy) hasWriteQuorum(isOnSite bool, hasWrite func(*member) bool) bool {
	count, pendingCount := 0, 0
	if isOnSite {
		count, pendingCount = 1, 1
	}
	for index := range c.members {
		if peer := &c.members[index]; hasWrite(peer) {
			if count += peer.mask.CountMembers(); !peer.isOutgoing {
				pendingCount++
			}
		}
	}
	return count >= shedding.GetWriteQuorum(c.groupSize) && pendingCount >= shedding.GetWriteQuorum(c.pendingGroupSize)
}

// GetWriteProgress describes the writes of name.
func (r *Registry) GetWriteProgress(name model.Source) model.WriteProgress {
	return model.WriteProgress{NewestID: r.GetUnconfirmedWrite(name), ProtectedID: r.confirmedWriteID, ConfirmedID: r.confirmedWriteID}
}
