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
	// acceptors holds the other members of the committee that are not witnesses of the site.
	acceptors []stampPeer
	// querySlot is the first slot for a query, or 0 before the first decision.
	querySlot model.Slot
	// hasInhibited is set once this process has had a stamp with inhibits. The acceptors get each stamp from then on.
	hasInhibited bool
	// deferredStamp is the newest stamp from a controller that is no witness. It can be outdated, so it awaits the witnesses' answers.
	deferredStamp model.InhibitStamp
}

// assignAcceptors follows a change of the committee or of the witnesses.
func (s *InhibitStamps) assignAcceptors() {
	previous := s.acceptors
	if s.acceptors = nil; !s.hasFeeders(s.ctx.ID) {
		return
	}
	for _, id := range s.decisions.Topology.Committee {
		if id != s.ctx.ID && findStampPeer(s.own.peers, id) == nil {
			s.acceptors = append(s.acceptors, getStampPeer(previous, id))
		}
	}
}

// hasHalfOfAcceptors reports whether isDone holds for half of the other acceptors. Each majority of the committee has that many.
func (s *InhibitStamps) hasHalfOfAcceptors(isDone func(stampPeer) bool) bool {
	var doneCount, acceptorCount int
	for _, p := range slices.Concat(s.own.peers, s.acceptors) {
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
	for index := range s.acceptors {
		switch p := &s.acceptors[index]; {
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
