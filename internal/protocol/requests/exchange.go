package requests

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const (
	// retrySlots is the time in which a peer syncs a record and has had a turn to confirm it. It doubles up to maxRetryDoublings times.
	retrySlots, maxRetryDoublings = membership.ReplicaGroupSize + 1, 2
	// urgentRetrySlots is the first timeout of a query or of an unconfirmed write. Falls or clients wait for the answer, so it grows only to retrySlots.
	urgentRetrySlots = 2
	// maxRecordBytes is the size from which a message takes no further record, so that it delays a slot's datagrams only briefly.
	maxRecordBytes = 160
	// A controller sends each peer one datagram in turnSlots on average, however many records change. So that is one per slot in a
	// uniform cluster. For unconfirmed writes it sends up to burstFactor times as many, or all acknowledgements that it owes from earlier slots.
	turnSlots, burstFactor = membership.ReplicaGroupSize - 1, 2
	// A site sends no burst to replicas whose membership.GetReplicaLoad exceeds maxBurstLoad. It also skips slots if the turns of all their sites would exceed maxPacedLoad.
	maxBurstLoad, maxPacedLoad = 1.0 / 4, 2.0 / 3
)

// answer is a member's last answer to a query of this process. isVerified and isIntact are the flags of that wire.Copy.
type answer struct{ hasAnswered, isVerified, isIntact bool }

// member is what a controller knows of another member's copy of one record.
type member struct {
	id   model.NodeID
	mask shedding.MemberMask
	// isOutgoing is set if the pending configuration takes the member out of the group.
	isOutgoing bool
	// syncedChecksum is that of the record on the member's disk. It is 0, as for an empty record, while that is unknown.
	syncedChecksum uint32
	// acknowledgedSentAt is the monotonic time at which the newest stamped record was sent that the member has synced.
	acknowledgedSentAt time.Duration
	answer
	// needsRecord, needsConfirmation and needsEcho are set until the member's last message, which had stamp, is answered.
	needsRecord, needsConfirmation, needsEcho bool
	stamp                                     uint32
	// attemptCount counts the records sent since the member's last message. The last was sent in sentTick, which is 0 if the next need not wait.
	attemptCount, sentTick int
	// In exemptTick, one acknowledgement may exceed the allowance. It was due at the slot's start, but a newer record can postpone it until the next sync.
	exemptTick int
}

// getRetrySlots returns the timeout of the last record that was sent to peer.
func (r *Replicas) getRetrySlots(held *recordCopy, peer *member) int {
	switch doublingCount := min(max(0, peer.attemptCount-1), maxRetryDoublings); {
	case r.needsAcknowledgement(held, peer), !held.isVerified && !peer.hasAnswered && r.members.Lists(peer.id):
		return min(urgentRetrySlots<<doublingCount, retrySlots)
	case !held.isVerified && held.lacksNoHold:
		return retrySlots << maxRetryDoublings
	default:
		return retrySlots << doublingCount
	}
}

func (c *recordCopy) findMember(id model.NodeID) *member {
	if index := slices.IndexFunc(c.members, func(peer member) bool { return peer.id == id }); index >= 0 {
		return &c.members[index]
	}
	return nil
}

// isReachable reports whether peer is likely to run.
func (r *Replicas) isReachable(peer *member) bool {
	return r.members.Lists(peer.id) || r.members.GetAbsence(peer.id) == roster.DefectMaintenance
}

// isResponsive reports whether peer is likely to run, and has not stopped answering.
func (r *Replicas) isResponsive(peer *member) bool {
	return r.isReachable(peer) && peer.attemptCount <= maxUnansweredAttempts
}

// getFirstQueryTime returns the monotonic time from which the answer to a query counts. See ackLifetime. The site itself has every write that it can still confirm.
func (r *Replicas) getFirstQueryTime(held *recordCopy, peer *member) time.Duration {
	if held.site == r.id || held.site == peer.id {
		return r.clock.startedAt
	}
	return r.clock.startedAt + ackLifetime
}

// needsAnswer reports whether peer must be asked for its copy. A site and its replica always compare theirs after
// a start. While the answers verify nothing, the query is repeated, because the peer can become verified.
func (r *Replicas) needsAnswer(held *recordCopy, peer *member) bool {
	if held.isVerified {
		return !peer.hasAnswered && (held.site == r.id || held.site == peer.id)
	}
	return (!peer.hasAnswered || !peer.needsRecord) && r.clock.GetMonotonic() >= r.getFirstQueryTime(held, peer)
}

// isRecordDue reports whether peer must be sent the record. While the site is listed, it
// alone spreads its record. Otherwise the replicas do, in case only some have the last version.
func (r *Replicas) isRecordDue(held *recordCopy, peer *member) bool {
	isBehind := peer.syncedChecksum != held.checksum && !r.members.Lists(held.site)
	if held.site == r.id {
		isBehind = (peer.syncedChecksum != held.checksum || r.needsAcknowledgement(held, peer)) && (r.tick+int(r.id))%r.publicationPeriod == 0
	}
	return peer.needsRecord || (isBehind || r.needsAnswer(held, peer)) && r.isReachable(peer) && (peer.sentTick == 0 || r.tick >= peer.sentTick+r.getRetrySlots(held, peer))
}

func (r *Replicas) getSendRate() int { return (len(r.peers) + turnSlots - 1) / turnSlots }

// StartSlot renews the allowance, and advances the timeouts. They count calls, because the slot number can go back.
func (r *Replicas) StartSlot(hasSpareCapacity bool) {
	r.tick++
	// A site whose writes come faster than their confirmations would send a burst in every slot of an emergency, which delays the rounds on narrow links.
	if r.allowance = r.getSendRate(); hasSpareCapacity && len(r.publications) <= 1 {
		r.allowBurst()
	}
}

func (r *Replicas) allowBurst() {
	if !r.hasBusyReplica {
		r.allowance = max(burstFactor*r.getSendRate(), r.countDueAcknowledgements())
	}
}

// allowSustainedBurst follows StartSlot on a link that can carry a burst in every slot.
func (r *Replicas) allowSustainedBurst() {
	// The first two slots of an emergency have the most offers, so a site that was idle sends only one burst in them.
	if r.hasBusyReplica || len(r.publications) == 2 && r.publications[0].followsIdleTime {
		return
	}
	r.allowBurst()
	for _, site := range r.peers {
		if r.isAcknowledgementDue(site) {
			r.findCopy(site).findMember(site).exemptTick = r.tick
		}
	}
}

// HasPendingMessages reports whether anything is to be sent in this slot, now or after a sync.
func (r *Replicas) HasPendingMessages() bool {
	return slices.ContainsFunc(r.copies, func(held *recordCopy) bool {
		for index := range held.members {
			if peer := &held.members[index]; peer.needsConfirmation || r.isRecordDue(held, peer) {
				return true
			}
		}
		return false
	})
}

// SendMessages passes at most maxCount messages to send, first those for which a client waits. A verification asks all peers at once.
func (r *Replicas) SendMessages(maxCount int, send func(to model.NodeID, message *wire.Replicate)) {
	own := r.getOwn()
	// Within a burst, a record for the third replica must not displace an acknowledgement.
	sentCount := 0
	if r.allowance > r.getSendRate() {
		sentCount = r.sendInTurn(min(maxCount, r.allowance), send, r.isAcknowledgementDue)
	}
	sentCount += r.sendInTurn(min(maxCount-sentCount, r.allowance), send, func(id model.NodeID) bool {
		peer := own.findMember(id)
		return peer != nil && r.needsAcknowledgement(own, peer) && r.isRecordDue(own, peer) || r.isAcknowledgementDue(id)
	})
	remainingCount := maxCount - sentCount
	if maxCount = remainingCount; !r.IsVerifying() {
		maxCount = min(maxCount, r.allowance, r.getSendRate()-sentCount)
	}
	// Writes in every slot use the whole allowance, so a record for which a fall or a write quorum waits may exceed that by one datagram.
	if r.sendInTurn(maxCount, send, func(model.NodeID) bool { return true }) == 0 {
		r.sendInTurn(min(remainingCount, 1), send, func(id model.NodeID) bool { return r.isUnlistedRecordDue(id) || r.isWriteOverdue(id) })
	}
}

// SendAcknowledgements is SendMessages for only the sites that wait for an acknowledgement.
func (r *Replicas) SendAcknowledgements(maxCount int, send func(to model.NodeID, message *wire.Replicate)) {
	sentCount := r.sendInTurn(min(maxCount, r.allowance), send, r.isAcknowledgementDue)
	r.sendInTurn(maxCount-sentCount, send, func(site model.NodeID) bool {
		return r.isAcknowledgementDue(site) && r.findCopy(site).findMember(site).exemptTick == r.tick
	})
}

func (r *Replicas) sendInTurn(maxCount int, send func(model.NodeID, *wire.Replicate), isSelected func(model.NodeID) bool) (sentCount int) {
	for visitedCount := 0; visitedCount < len(r.peers) && sentCount < maxCount; visitedCount++ {
		peer := r.peers[r.nextPeer]
		if r.nextPeer = (r.nextPeer + 1) % len(r.peers); !isSelected(peer) {
			continue
		}
		if message := r.BuildMessage(peer); message != nil {
			send(peer, message)
			sentCount, r.allowance = sentCount+1, max(0, r.allowance-1)
		}
	}
	return sentCount
}

func (r *Replicas) isAcknowledgementDue(site model.NodeID) bool {
	held := r.findCopy(site)
	return held != nil && !held.isFormer() && held.findMember(site).needsEcho && r.isSynced(held)
}

// isUnlistedRecordDue reports whether peerID must be sent the record of an unlisted site because its copy can differ.
// Its census states that copy, so an ended hold in it would prevent a fall.
func (r *Replicas) isUnlistedRecordDue(peerID model.NodeID) bool {
	return slices.ContainsFunc(r.copies[1:], func(held *recordCopy) bool {
		peer := held.findMember(peerID)
		return peer != nil && peer.syncedChecksum != held.checksum && !r.members.Lists(held.site) && r.isRecordDue(held, peer)
	})
}

// isWriteOverdue reports whether peerID must be sent the own record because maxPublications writes are unconfirmed and a replica is unlisted.
func (r *Replicas) isWriteOverdue(peerID model.NodeID) bool {
	own := r.getOwn()
	peer := own.findMember(peerID)
	return peer != nil && len(r.publications) == maxPublications && r.needsAcknowledgement(own, peer) && r.isRecordDue(own, peer) &&
		own.selectMembers(func(other member) bool { return !r.members.Lists(other.id) }) != 0
}

func (r *Replicas) countDueAcknowledgements() (count int) {
	for _, peer := range r.peers {
		if r.isAcknowledgementDue(peer) {
			count++
		}
	}
	return count
}

// BuildMessage returns what is due for a peer, or nil. The caller must send it.
func (r *Replicas) BuildMessage(to model.NodeID) *wire.Replicate {
	if !r.timeBase.isKnown {
		return nil
	}
	var copies []wire.Copy
	recordBytes := 0
	for _, held := range r.copies {
		peer, stated := held.findMember(to), wire.Copy{Site: held.site, IsSynced: r.isSynced(held)}
		switch {
		case peer == nil || len(copies) == wire.MaxCopies:
			continue
		case r.isRecordDue(held, peer) && recordBytes < maxRecordBytes:
			stated.HasRecord, stated.Record, stated.IsQuery, stated.IsVerified, stated.IsIntact = true, held.encoded, r.needsAnswer(held, peer), held.isVerified, held.isIntactFor(to)
			if stated.HasStamp = stated.IsQuery || r.needsAcknowledgement(held, peer); stated.HasStamp {
				stated.Stamp = r.clock.getStamp()
			}
			peer.needsRecord, peer.sentTick = false, r.tick
			peer.attemptCount++
			recordBytes += len(held.encoded)
		case peer.needsConfirmation && stated.IsSynced && !peer.needsRecord:
			stated.Checksum = held.checksum
		default:
			continue
		}
		if stated.HasEcho = peer.needsEcho; stated.HasEcho {
			stated.Echo = peer.stamp
		}
		if copies = append(copies, stated); stated.IsSynced {
			peer.needsConfirmation, peer.needsEcho, peer.exemptTick = false, false, 0
		}
	}
	if len(copies) == 0 {
		return nil
	}
	return &wire.Replicate{Copies: copies}
}

// HandleMessage merges a peer's records. It reports whether the peer has just
// started and waits for an answer, which should then not wait for the peer's turn.
func (r *Replicas) HandleMessage(from model.NodeID, message *wire.Replicate) (hasQuery bool) {
	if !r.timeBase.isKnown {
		return false
	}
	for _, stated := range message.Copies {
		if held := r.findCopy(stated.Site); held != nil && held.findMember(from) != nil {
			r.mergeCopy(held, held.findMember(from), &stated)
			hasQuery = hasQuery || stated.IsQuery
		}
	}
	return hasQuery
}

func (r *Replicas) mergeCopy(held *recordCopy, peer *member, stated *wire.Copy) {
	record, ok := shedding.ParseRecord(held.site, stated.Record)
	if !ok {
		return
	}
	peer.syncedChecksum, peer.attemptCount = stated.Checksum, 0
	if stated.HasRecord {
		if stated.IsSynced {
			peer.syncedChecksum = computeChecksum(stated.Record)
		}
		if stated.HasStamp {
			peer.stamp, peer.needsEcho = stated.Stamp, true
		}
		// The peer has converted its record too. The distances differ only while one of the two has missed a resume.
		record.RewoundSlots = r.timeBase.rewoundSlots
		r.mergeRecord(held, record)
		peer.needsRecord, peer.needsConfirmation = peer.needsRecord || stated.IsQuery || held.encoded != stated.Record, held.encoded != "" || peer.needsEcho
	}
	if sentAt, isOwnStamp := r.clock.parseEcho(stated.Echo); stated.HasEcho && isOwnStamp {
		if stated.HasRecord && sentAt >= r.getFirstQueryTime(held, peer) {
			peer.answer = answer{true, stated.IsVerified, stated.IsIntact}
		}
		if stated.IsSynced {
			peer.acknowledgedSentAt = max(peer.acknowledgedSentAt, sentAt)
		}
	}
}
