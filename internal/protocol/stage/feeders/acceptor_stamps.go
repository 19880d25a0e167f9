package feeders

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A site and all its witnesses can lose their disks together, and then look like new controllers. So the acceptors store
// the stamp of a site with inhibits too, and a site with a new or copied directory asks them.

// queryingSitesPerSlot bounds the first queries that an acceptor gets in one slot if all sites start with new directories.
const queryingSitesPerSlot = 64

// acceptorStamps is the state of a site's exchange with the acceptors.
type acceptorStamps struct {
	// querySlot is the first slot for a query, or 0 before the first decision.
	querySlot model.Slot
	// hasInhibited is set once this process has had a stamp with inhibits. The acceptors get each stamp from then on.
	hasInhibited bool
	// deferredStamp is the newest stamp from a controller that is no witness. It can be outdated, so it awaits the witnesses' answers.
	deferredStamp model.InhibitStamp
}

// assignAcceptors follows a change of the committee or of the witnesses.
func (s *InhibitStamps) assignAcceptors() {
	for _, r := range s.replicas {
		s.assignReplicaAcceptors(r)
	}
}

func (s *InhibitStamps) assignReplicaAcceptors(r *stampReplica) {
	previous := r.acceptors
	// An acceptor can have the stamps of all sites, so it passes on none while it is one.
	if r.acceptors = nil; !s.hasFeeders(r.Site) || r != s.own && s.decisions.Topology.IsAcceptor(s.ctx.ID) {
		return
	}
	for _, id := range s.decisions.Topology.Committee {
		if id != s.ctx.ID && findStampPeer(r.peers, id) == nil {
			r.acceptors = append(r.acceptors, getStampPeer(previous, id))
		}
	}
}

// passStampToAcceptor sends the stamp of an unlisted site with inhibits to an acceptor that can lack it, and reports whether a request was due.
func (s *InhibitStamps) passStampToAcceptor(r *stampReplica) bool {
	if r.Digest == 0 || r.Digest == model.UnstampedDigest || s.isListed(r.Site) {
		return false
	}
	for index := range r.acceptors {
		if p := &r.acceptors[index].peer; !s.isListed(p.id) {
			// It can return with a new disk.
			*p = peer{id: p.id}
		} else if s.sendRequest(r, p) {
			return true
		}
	}
	return false
}

// hasHalfOfAcceptors reports whether isDone holds for half of the other acceptors. Each majority of the committee has that many.
func (s *InhibitStamps) hasHalfOfAcceptors(isDone func(stampPeer) bool) bool {
	var doneCount, acceptorCount int
	for _, p := range slices.Concat(s.own.peers, s.own.acceptors) {
		if s.decisions.Topology.IsAcceptor(p.id) {
			if acceptorCount++; isDone(p) {
				doneCount++
			}
		}
	}
	return 2*doneCount >= acceptorCount
}

// sendAcceptorRequests sends the stamp of a site that has had inhibits. Other sites send a query with revision 0, which no acceptor stores.
func (s *InhibitStamps) sendAcceptorRequests() {
	s.hasInhibited = s.hasInhibited || s.digest != 0 && s.own.Digest == s.digest
	isQueryDue := !s.isKnown && s.querySlot != 0 && s.ctx.Slot >= s.querySlot
	for index := range s.own.acceptors {
		switch p := &s.own.acceptors[index]; {
		case !s.isListed(p.id):
			// It can return with a new disk.
			p.peer = peer{id: p.id}
		case s.hasInhibited:
			s.sendRequest(s.own, &p.peer)
		case isQueryDue && !p.hasAnswered:
			s.sendRequest(&stampReplica{InhibitStamp: model.InhibitStamp{Site: s.ctx.ID}}, &p.peer)
		}
	}
}
