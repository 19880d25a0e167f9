package requests

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const (
	// retrySlots is the time in which a peer syncs a record and has had a turn to confirm it. It doubles up to maxRetryDoublings times.
	retrySlots, maxRetryDoublings = membership.ReplicaGroupSize + 1, 2
	// queryRetrySlots is the first timeout of a verification's query. Falls wait for the answer, so it grows only to retrySlots.
	queryRetrySlots model.Slot = 2
	// maxRecordBytes is the size from which a message takes no further record, so that it delays a slot's datagrams only briefly.
	maxRecordBytes = 160
)

// member is what a controller knows of another member's copy of one record.
type member struct {
	id   model.NodeID
	mask shedding.MemberMask
	// isOutgoing is set for an incoming copy if the pending configuration takes the member out of the group.
	isOutgoing bool
	// syncedChecksum is that of the record on the member's disk. It is 0, as for an empty record, while that is unknown.
	syncedChecksum uint32
	// hasAnswered is set once the member has sent its record to this process. The other two are the flags of that wire.Copy.
	hasAnswered, isVerified, isFromEmptyDisk bool
	// needsRecord and needsConfirmation are set until the member's last message is answered.
	needsRecord, needsConfirmation bool
	// attemptCount counts the records sent since the member's last message. The next is not sent before retrySlot.
	attemptCount int
	retrySlot    model.Slot
}

// getRetrySlots returns the timeout of the next record that is sent to peer.
func (c *recordCopy) getRetrySlots(peer *member) model.Slot {
	doublingCount := min(peer.attemptCount, maxRetryDoublings)
	if !c.isVerified && !peer.hasAnswered {
		return min(queryRetrySlots<<doublingCount, retrySlots)
	}
	return retrySlots << doublingCount
}

func (c *recordCopy) findMember(id model.NodeID) *member {
	if index := slices.IndexFunc(c.members, func(peer member) bool { return peer.id == id }); index >= 0 {
		return &c.members[index]
	}
	return nil
}

// needsAnswer reports whether peer must be asked for its copy. If all answers together verify nothing, the query is repeated, because the peer can become verified.
func (r *Replicas) needsAnswer(held *recordCopy, peer *member) bool {
	return !peer.hasAnswered || !held.isVerified && !peer.needsRecord && r.members.Lists(r.id) && !r.isAwaitingAnswer(held)
}

// isRecordDue reports whether peer must be sent the record in slot. While the
// site is listed, it alone spreads its record. Otherwise the replicas do, in case only some have the last version.
func (r *Replicas) isRecordDue(held *recordCopy, peer *member, slot model.Slot) bool {
	isBehind := peer.syncedChecksum != held.checksum && (held.site == r.id || !r.members.Lists(held.site))
	return peer.needsRecord || (isBehind || r.needsAnswer(held, peer)) && slot >= peer.retrySlot && r.members.Lists(peer.id)
}

func (r *Replicas) isConfirmationDue(held *recordCopy, peer *member) bool {
	return peer.needsConfirmation && held.sequence <= r.syncedSequence
}

// HasPendingMessages reports whether anything is to be sent in slot, now or after a sync.
func (r *Replicas) HasPendingMessages(slot model.Slot) bool {
	return slices.ContainsFunc(r.copies, func(held *recordCopy) bool {
		return slices.ContainsFunc(held.members, func(peer member) bool { return peer.needsConfirmation || r.isRecordDue(held, &peer, slot) })
	})
}

// SendMessages passes at most maxCount messages of slot to send. Each peer gets a turn at least every third slot, so
// a controller of a uniform cluster sends one datagram per slot however many records change. A verification asks all peers at once.
func (r *Replicas) SendMessages(slot model.Slot, maxCount int, send func(to model.NodeID, message *wire.Replicate)) {
	const turnSlots = membership.ReplicaGroupSize - 1
	remainingCount := min(maxCount, (len(r.peers)+turnSlots-1)/turnSlots)
	if r.IsVerifying() {
		remainingCount = maxCount
	}
	for visitedCount := 0; visitedCount < len(r.peers) && remainingCount > 0; visitedCount++ {
		peer := r.peers[r.nextPeer]
		r.nextPeer = (r.nextPeer + 1) % len(r.peers)
		if message := r.BuildMessage(peer, slot); message != nil {
			send(peer, message)
			remainingCount--
		}
	}
}

// BuildMessage returns what is due for a peer in slot, or nil. The caller must send it.
func (r *Replicas) BuildMessage(to model.NodeID, slot model.Slot) *wire.Replicate {
	var copies []wire.Copy
	recordBytes := 0
	for _, held := range r.copies {
		peer, isSynced := held.findMember(to), held.sequence <= r.syncedSequence
		switch {
		case peer == nil || len(copies) == wire.MaxCopies:
			continue
		case r.isRecordDue(held, peer, slot) && recordBytes < maxRecordBytes:
			copies = append(copies, wire.Copy{
				Site: held.site, HasRecord: true, Record: held.encoded, IsSynced: isSynced, IsQuery: r.needsAnswer(held, peer),
				IsVerified: held.isVerified, IsFromEmptyDisk: held.isFromEmptyDisk,
			})
			peer.needsRecord, peer.retrySlot = false, slot+held.getRetrySlots(peer)
			peer.attemptCount++
			recordBytes += len(held.encoded)
		case r.isConfirmationDue(held, peer):
			copies = append(copies, wire.Copy{Site: held.site, Checksum: held.checksum})
		}
		peer.needsConfirmation = peer.needsConfirmation && !isSynced
	}
	if len(copies) == 0 {
		return nil
	}
	return &wire.Replicate{Copies: copies}
}

// HandleMessage merges a peer's records. It reports whether the peer has just
// started and waits for an answer, which should then not wait for the peer's turn.
func (r *Replicas) HandleMessage(from model.NodeID, message *wire.Replicate) (hasQuery bool) {
	for _, stated := range message.Copies {
		if held := r.findCopy(stated.Site); held != nil && held.findMember(from) != nil {
			r.mergeCopy(held, held.findMember(from), stated)
			hasQuery = hasQuery || stated.IsQuery
		}
	}
	return hasQuery
}

func (r *Replicas) mergeCopy(held *recordCopy, peer *member, stated wire.Copy) {
	if !stated.HasRecord {
		peer.syncedChecksum, peer.attemptCount = stated.Checksum, 0
		return
	}
	record, ok := shedding.ParseRecord(held.site, stated.Record)
	if !ok {
		return
	}
	*peer = member{
		id: peer.id, mask: peer.mask, isOutgoing: peer.isOutgoing, needsRecord: peer.needsRecord, retrySlot: peer.retrySlot,
		hasAnswered: true, isVerified: stated.IsVerified, isFromEmptyDisk: stated.IsFromEmptyDisk,
	}
	if stated.IsSynced {
		peer.syncedChecksum = computeChecksum(stated.Record)
	}
	r.storeRecord(held, held.record.Merge(record))
	peer.needsRecord, peer.needsConfirmation = peer.needsRecord || stated.IsQuery || held.encoded != stated.Record, held.encoded != ""
}
