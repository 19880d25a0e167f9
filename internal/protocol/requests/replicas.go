package requests

import (
	"hash/crc32"
	"slices"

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
	// verification.go has the rules of isVerified. isFromEmptyDisk is set from a start with an empty or corrupt disk until the verification.
	isVerified, isFromEmptyDisk bool
	// ownMask is this controller as a member of the site's group. staleMembers holds the group's stale replicas in the newest state.
	ownMask, staleMembers shedding.MemberMask
	// members holds the other members of the site's group. It is empty for a stored copy of a group that a new configuration has changed.
	members []member
	// isIncoming is set while only the pending configuration has this controller in the group.
	isIncoming bool
}

func (c *recordCopy) hasAnswer() bool {
	return slices.ContainsFunc(c.members, func(peer member) bool { return peer.hasAnswered })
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
	members *roster.Roster
	// hasSeenRelease is set if a release has ended the requests that the controller missed in its last absence.
	hasSeenRelease bool
	// hasCurrentState is set if a state has been observed since the start and that absence. hasFloor is set if the newest one has a floor.
	hasCurrentState, hasFloor bool
	// omitsStaleReplicas is State.OmitsStaleReplicas of that state.
	omitsStaleReplicas bool
	// writes holds the records that the caller has not taken yet. It confirms them by their sequence.
	writes                          []model.RequestRecord
	writtenSequence, syncedSequence uint64
}

func computeChecksum(encoded string) uint32 { return crc32.ChecksumIEEE([]byte(encoded)) }

func newReplicas(config *Config) *Replicas {
	id, groups := config.ID, config.Groups
	r := &Replicas{id: id, members: &roster.Roster{}}
	r.setGroups(groups, nil, config.Disk == model.DiskEmpty || config.Disk == model.DiskLost)
	for _, entry := range config.Stored {
		// An unreadable record counts as a lost one, which the verification restores.
		record, ok := shedding.ParseRecord(entry.Site, entry.Encoded)
		if !ok || int(entry.Site) >= len(groups) {
			continue
		}
		if r.findCopy(entry.Site) == nil {
			r.copies = append(r.copies, &recordCopy{site: entry.Site})
		}
		held := r.findCopy(entry.Site)
		held.record, held.encoded, held.checksum = record, entry.Encoded, computeChecksum(entry.Encoded)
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

// storeRecord replaces a copy, and writes it to the disk if it has changed.
func (r *Replicas) storeRecord(held *recordCopy, record shedding.Record) {
	encoded := record.Encode()
	if encoded == held.encoded {
		return
	}
	r.writtenSequence++
	r.writes = append(r.writes, model.RequestRecord{Site: held.site, Encoded: encoded})
	held.record, held.encoded, held.checksum, held.sequence = record, encoded, computeChecksum(encoded), r.writtenSequence
	for index := range held.members {
		// A new record does not wait for the timeout of the previous one, unless the member has stopped answering.
		if peer := &held.members[index]; peer.attemptCount <= 1 {
			peer.retrySlot = 0
		}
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
func (r *Replicas) adoptRequest(request shedding.Request) {
	if held := r.findCopy(request.Site); held != nil {
		r.storeRecord(held, held.record.Merge(shedding.Record{Requests: []shedding.Request{request}}))
	}
}

// isReplicated reports whether the listed replicas, at least one, have all synced a request of this controller.
func (r *Replicas) isReplicated(request shedding.Request) bool {
	own := r.getOwn()
	return slices.Contains(own.record.Requests, request) && slices.ContainsFunc(own.members, func(peer member) bool { return r.members.Lists(peer.id) }) &&
		!slices.ContainsFunc(own.members, func(peer member) bool { return peer.syncedChecksum != own.checksum && r.members.Lists(peer.id) })
}

// deleteFormerCopies deletes the copies of groups that this controller has left, once their sites are back to replicate them anew.
func (r *Replicas) deleteFormerCopies(isPresent func(model.NodeID) bool) {
	r.copies = slices.DeleteFunc(r.copies, func(held *recordCopy) bool {
		isDeleted := held.isFormer() && isPresent(held.site)
		if isDeleted {
			r.storeRecord(held, shedding.Record{})
		}
		return isDeleted
	})
}
