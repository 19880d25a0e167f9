package requests

import (
	"cmp"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// recordCopy is this controller's copy of the record of one site.
type recordCopy struct {
	site     model.NodeID
	record   shedding.Record
	encoded  string
	checksum uint32
	// sequence is that of the write that stores the record.
	sequence uint64
	// inheritedSequence is that of a write that stores the site's inherited holds, or 0.
	inheritedSequence uint64
	// verification.go has the rules of isVerified. isIntact and isMigrated are the flags of model.RequestRecord.
	isVerified, isIntact, isMigrated bool
	tenure
	// ownMask is this controller as a member of the site's group.
	ownMask shedding.MemberMask
	// members holds the other members of the site's group. It is empty for a stored copy of a group that a new configuration has changed.
	members []member
	// Without a pending configuration, the pending group is the one in force.
	groupSize, pendingGroupSize int
	// isIncoming is set while only the pending configuration has this controller in the group. isOfAddedSite is set instead if only that has the site.
	isIncoming, isOfAddedSite bool
	// isDisregarded is set while the newest state has blocked or waived the site, which then has no confirmed hold.
	isDisregarded bool
	// hasNoHold is set while the newest state shows that the site has no confirmed hold above 0 kW.
	hasNoHold bool
	// lacksLostWrite is set while the site's own copy lacks a registered write that a lost disk can have had. It is not stored as intact, so a restart keeps that knowledge.
	lacksLostWrite bool
}

// tenure is what the decisions have shown since this process became a member of a group, or its incoming replica.
type tenure struct {
	// heldSince is the first slot with a frame and a roster, or 0.
	heldSince model.Slot
	// holderSlot is that of the newest state in which the site was a holder, or that follows missed ones, or 0.
	holderSlot model.Slot
	// isReleased is set once a release has ended all earlier writes. lacksNoHold is set once a state has shown that none of them is a confirmed hold above 0 kW.
	// Such a copy can still have an ended hold, so it may be stated, but verifies no other.
	isReleased, lacksNoHold bool
}

func (c *recordCopy) selectMembers(isSelected func(member) bool) (members shedding.MemberMask) {
	for _, peer := range c.members {
		if isSelected(peer) {
			members |= peer.mask
		}
	}
	return members
}

// Replicas holds a controller's copies of records, and keeps them equal to those of the other members of each group.
type Replicas struct {
	id model.NodeID
	// copies begins with the controller's own record.
	copies []*recordCopy
	// peers holds the members of all groups, and nextPeer the index of the one whose turn it is.
	peers    roster.Set
	nextPeer int
	// members is the newest roster that the caller has passed.
	members  *roster.Roster
	clock    stampClock
	timeBase timeBase
	// tick counts the slots of this process. The site spreads its record only in one of publicationPeriod slots.
	tick, publicationPeriod int
	hasBusyReplica          bool
	// allowance is the number of datagrams that the controller may still send in this slot.
	allowance int
	// publications holds those with unconfirmed writes, oldest first. No client waits for them after the monotonic confirmationDeadline.
	publications         []publication
	confirmationDeadline time.Duration
	// writes holds the records that the caller has not taken yet. It confirms them by their sequence.
	writes                          []model.RequestRecord
	writtenSequence, syncedSequence uint64
}

func computeChecksum(encoded string) uint32 { return crc32.ChecksumIEEE([]byte(encoded)) }

func newReplicas(config *Config) *Replicas {
	r := &Replicas{id: config.ID, members: &roster.Roster{}, tick: 1, timeBase: timeBase{rewindSlots: config.RewindSlots}}
	r.clock = stampClock{config.Clock, config.Clock.GetMonotonic(), uint32(rand.NewPCG(config.Seed, 0).Uint64())}
	r.setGroups(config.Cluster, config.Groups, nil)
	var marker model.RequestRecord
	for _, entry := range config.Stored {
		if entry.Site == model.MigrationMarkerSite {
			marker = entry
		}
		// An unreadable record counts as a lost one, which the verification restores.
		record, ok := shedding.ParseRecord(entry.Site, entry.Encoded)
		if !ok || int(entry.Site) >= len(config.Groups) {
			r.queueWrite(&recordCopy{site: entry.Site})
			continue
		}
		if r.findCopy(entry.Site) == nil {
			r.copies = append(r.copies, &recordCopy{site: entry.Site})
		}
		held := r.findCopy(entry.Site)
		held.record, held.encoded, held.checksum, held.isIntact = record, entry.Encoded, computeChecksum(entry.Encoded), entry.IsIntact
		held.isMigrated = entry.IsMigrated
	}
	for _, held := range r.copies {
		switch {
		case held.isFormer():
			r.setIntact(held, false)
		// An output of 0 kW shows that a replaced disk lacks no hold only if one site suffices for a rise.
		case marker.IsIntact && (!marker.IsMigrated || held.site == r.id && config.Cluster.GetConfirmationCount() == 1):
			r.setIntact(held, true)
		case marker.IsMigrated:
			held.isMigrated = true
			r.queueWrite(held)
		case held.encoded != "" && !held.isIntact && !held.isMigrated:
			// The record can come from a file that could not be synced, and must not be acknowledged as durable.
			r.queueWrite(held)
		}
	}
	return r
}

func (r *Replicas) getOwn() *recordCopy { return r.copies[0] }

func (r *Replicas) findCopy(site model.NodeID) *recordCopy {
	if index := slices.IndexFunc(r.copies, func(held *recordCopy) bool { return held.site == site }); index >= 0 {
		return r.copies[index]
	}
	return nil
}

func (r *Replicas) queueWrite(held *recordCopy) {
	r.writtenSequence++
	r.writes, held.sequence = append(r.writes, model.RequestRecord{Site: held.site, Encoded: held.encoded, IsIntact: held.isIntact, IsMigrated: held.isMigrated}), r.writtenSequence
}

func (r *Replicas) isSynced(held *recordCopy) bool { return held.sequence <= r.syncedSequence }

func (r *Replicas) setIntact(held *recordCopy, isIntact bool) {
	if held.isIntact != isIntact || held.isMigrated {
		held.isIntact, held.isMigrated = isIntact, false
		r.queueWrite(held)
	}
}

// storeRecord replaces a copy, and writes it to the disk if it has changed.
func (r *Replicas) storeRecord(held *recordCopy, record shedding.Record) (hasChanged bool) {
	encoded := record.Encode()
	if held.record = record; encoded == held.encoded {
		return false
	}
	held.encoded, held.checksum = encoded, computeChecksum(encoded)
	r.queueWrite(held)
	for index := range held.members {
		// A new record does not wait for the timeout of the previous one, unless the member has stopped answering.
		if peer := &held.members[index]; peer.attemptCount <= 1 {
			peer.sentTick = 0
		}
	}
	return true
}

// mergeRecord adds a record from a peer or a decision. That can supersede the site's writes, which must then be published again.
func (r *Replicas) mergeRecord(held *recordCopy, record shedding.Record) {
	known := held.record
	if rewindSlots := r.timeBase.unmeasuredRewinds; len(rewindSlots) > 0 {
		known, record = known.AlignAcrossRewind(record, rewindSlots), record.AlignAcrossRewind(known, rewindSlots)
	}
	if r.storeRecord(held, known.Merge(record)) && held.site == r.id {
		r.publications = nil
	}
}

// TakeWrites returns the records that must be stored, and the sequence that HandleSync expects for them.
func (r *Replicas) TakeWrites() (writes []model.RequestRecord, sequence uint64) {
	writes, r.writes = r.writes, nil
	return writes, r.writtenSequence
}

// HandleSync confirms the writes up to sequence.
func (r *Replicas) HandleSync(sequence uint64) { r.syncedSequence = max(r.syncedSequence, sequence) }

// adoptRequest adds a request that a decision names, unless the copy of its site is newer.
func (r *Replicas) adoptRequest(request shedding.Request, rewoundSlots model.Slot) {
	// A rewind needs a restart, so a higher distance is one that the state has lost since.
	if r.timeBase.isKnown {
		rewoundSlots = min(rewoundSlots, r.timeBase.rewoundSlots)
	}
	if held := r.findCopy(request.Site); held != nil {
		r.mergeRecord(held, shedding.Record{Requests: []shedding.Request{request}, RewoundSlots: rewoundSlots})
	}
}

// trackInheritedSync follows the adoption of the inherited holds of site, and reports whether they are synced. It ignores
// later writes, because a record that changes in every slot is never synced when the controller acknowledges.
func (r *Replicas) trackInheritedSync(site model.NodeID) (isSynced bool) {
	held := r.findCopy(site)
	if held == nil {
		return true
	}
	held.inheritedSequence = cmp.Or(held.inheritedSequence, held.sequence)
	return held.inheritedSequence <= r.syncedSequence
}

// isReplicated reports whether a write quorum and all listed replicas have synced a request of this controller.
func (r *Replicas) isReplicated(request shedding.Request) bool {
	own := r.getOwn()
	return slices.Contains(own.record.Requests, request) && r.isOwnRecordStored() &&
		!slices.ContainsFunc(own.members, func(peer member) bool { return peer.syncedChecksum != own.checksum && r.members.Lists(peer.id) })
}

// shortenTag returns a request of this controller as offers and censuses name it. Every vote would carry the extension of
// its tag, so that is left out unless an adoption could replace the hold of another source with the same short tag.
func (r *Replicas) shortenTag(request shedding.Request) shedding.Request {
	own, short := r.getOwn(), request.Source.OmitExtension()
	if own.isVerified && !slices.ContainsFunc(own.record.Requests, func(other shedding.Request) bool {
		return other.Source != request.Source && short.Matches(other.Source)
	}) {
		request.Source = short
	}
	return request
}

// deleteFormerCopies deletes the copies of groups that this controller has left, once their sites are back to replicate them anew.
func (r *Replicas) deleteFormerCopies(isPresent func(model.NodeID) bool) {
	r.copies = slices.DeleteFunc(r.copies, func(held *recordCopy) bool {
		isDeleted := held.isFormer() && !held.isOfAddedSite && isPresent(held.site)
		if isDeleted {
			r.storeRecord(held, shedding.Record{})
		}
		return isDeleted
	})
}
