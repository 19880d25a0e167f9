package feeders

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
)

// A site's data directory cannot show that it lacks an inhibit: it can be new, or a backup. So the witnesses store a
// stamp of the site's inhibits, and after each start the site compares theirs with its own before it commands a breaker.

// stampPeer is another holder of a stampReplica.
type stampPeer struct {
	peer
	hasAnswered bool
}

// stampReplica is the controller's copy of the stamp of one site, which can be its own.
type stampReplica struct {
	model.InhibitStamp
	peers []stampPeer
	// acceptors holds the other members of the committee that are not in peers.
	acceptors []stampPeer
}

// recordCopy takes a message from p, whose stamp can equal the controller's.
func (p *stampPeer) recordCopy(isEqual, isReply bool) {
	// A reply with an earlier stamp can be a delayed one. A request with one comes from a peer that has lost its copy.
	p.hasAnswered, p.isSynced = true, isEqual || p.isSynced && isReply
}

// setStamp schedules an exchange with each peer.
func (s *InhibitStamps) setStamp(r *stampReplica, stamp model.InhibitStamp) {
	r.InhibitStamp, s.ctx.Effects.HasNewInhibitStamps = stamp, true
	resetStampPeers(r.peers)
	resetStampPeers(r.acceptors)
}

func resetStampPeers(peers []stampPeer) {
	for index := range peers {
		peers[index].peer = peer{id: peers[index].id}
	}
}

// InhibitStamps holds the stamps of a controller's site, and of each site that it has witnessed, or served as an acceptor.
type InhibitStamps struct {
	ctx       *step.Context
	decisions *decisions.Table
	fleet     *allocation.Fleet
	// newMessage returns the message for receiver to which the stamp of site is added.
	newMessage func(receiver, site model.NodeID) *wire.Witness
	// replicas begins with own.
	own      *stampReplica
	replicas []*stampReplica
	acceptorStamps
	// digest is that of the inhibits in force. lostDigest is the next result of TakeLostDigest.
	digest, lostDigest uint32
	// isKnown is set unless the data directory is new or a copy.
	isKnown bool
	// mayLackStamps is the negation of isKnown at the start. The stamps of other sites can then be missing too.
	mayLackStamps bool
	// isStampRequired is set if the site can have the breakers of a removed one, whose stamp has another ID.
	isStampRequired bool
	// hasDecision is set once a timely decision has shown that fleet names the current witnesses.
	hasDecision bool
	// isVerified is set once the comparison after the start has ended.
	isVerified bool
}

func newInhibitStamps(ctx *step.Context, slots *decisions.Table) *InhibitStamps {
	s := &InhibitStamps{ctx: ctx, decisions: slots, isKnown: true}
	s.own = s.getReplica(ctx.ID)
	return s
}

// Restore takes the stored result of List before the first slot. isKnown is false if the site can have had other inhibits.
func (s *InhibitStamps) Restore(stored []model.InhibitStamp, isKnown bool) {
	s.isKnown, s.mayLackStamps = isKnown, !isKnown
	for _, stamp := range stored {
		s.getReplica(stamp.Site).InhibitStamp = stamp
	}
}

// RequireStamp makes model.RemovedSiteDigest the lost digest, if the inhibits are not known and no witness has a stamp of the site.
func (s *InhibitStamps) RequireStamp() { s.isStampRequired = true }

// MarkUnstamped follows Restore in a directory of a release without stamps. The witnessed sites can then have any inhibits.
func (s *InhibitStamps) MarkUnstamped() {
	for _, r := range s.replicas[1:] {
		if r.Revision == 0 {
			r.Revision, r.Digest = 1, model.UnstampedDigest
		}
	}
}

// List returns the stamps to store after step.Effects.HasNewInhibitStamps, in one write with the site's inhibits.
func (s *InhibitStamps) List() (stamps []model.InhibitStamp) {
	for _, r := range s.replicas {
		if r.Revision > 0 {
			stamps = append(stamps, r.InhibitStamp)
		}
	}
	return stamps
}

// TakeLostDigest returns the digest of inhibits that a witness has shown to be missing here, or 0. The site commands no
// breaker until this call, so the caller must inhibit it in the same step.
func (s *InhibitStamps) TakeLostDigest() (digest uint32) {
	digest, s.lostDigest = s.lostDigest, 0
	return digest
}

// ConfirmInhibits records an operator's statement that the site lacks no inhibit. It then needs no unlisted witness.
func (s *InhibitStamps) ConfirmInhibits() {
	// The statement covers the stamp that the acceptors have sent so far.
	if s.deferredStamp.Revision > s.own.Revision {
		s.setStamp(s.own, s.deferredStamp)
	}
	s.isKnown, s.deferredStamp = true, model.InhibitStamp{}
}

// IsKnown returns the argument of Restore until the witnesses or an operator have confirmed the inhibits.
func (s *InhibitStamps) IsKnown() bool { return s.isKnown }

// NeedsConfirmation reports whether the site commands no breaker because too few witnesses or acceptors have answered.
func (s *InhibitStamps) NeedsConfirmation() bool {
	return s.hasDecision && !s.isVerified && !s.isKnown && !s.awaitsAnswer()
}

// IsReplicated reports whether half of the witnesses, and so one of each majority, have the stamp of the inhibits in force.
// If there are any, half of the other acceptors must have it too.
func (s *InhibitStamps) IsReplicated() bool {
	isSynced := func(p stampPeer) bool { return p.isSynced }
	return s.own.Digest == s.digest && 2*s.countWitnesses(isSynced) >= len(s.own.peers) && (s.digest == 0 || s.hasHalfOfAcceptors(isSynced))
}

// mayLackInhibits reports whether the site must not command its breakers yet.
func (s *InhibitStamps) mayLackInhibits() bool {
	return !s.isVerified && s.hasFeeders(s.ctx.ID) || s.lostDigest != 0
}

func (s *InhibitStamps) hasFeeders(site model.NodeID) bool {
	return s.fleet != nil && s.fleet.HasFeeders(site)
}

func hasAnswered(p stampPeer) bool { return p.hasAnswered }

func (s *InhibitStamps) isListed(id model.NodeID) bool {
	members, _ := s.decisions.GetNewestRoster()
	return members.Lists(id)
}

// awaitsAnswer reports whether a listed witness, or unless isKnown an acceptor, has not answered, and its first request has not timed out.
func (s *InhibitStamps) awaitsAnswer() bool {
	return slices.ContainsFunc(s.own.peers, s.isAwaited) || !s.isKnown && slices.ContainsFunc(s.own.acceptors, s.isAwaited)
}

func (s *InhibitStamps) isAwaited(p stampPeer) bool {
	return !p.hasAnswered && s.isListed(p.id) && p.requestCount < 2
}

func (s *InhibitStamps) countWitnesses(isDone func(stampPeer) bool) (count int) {
	for _, p := range s.own.peers {
		if isDone(p) {
			count++
		}
	}
	return count
}

func (s *InhibitStamps) findReplica(site model.NodeID) *stampReplica {
	if index := slices.IndexFunc(s.replicas, func(r *stampReplica) bool { return r.Site == site }); index >= 0 {
		return s.replicas[index]
	}
	return nil
}

func (s *InhibitStamps) getReplica(site model.NodeID) *stampReplica {
	if r := s.findReplica(site); r != nil {
		return r
	}
	r := &stampReplica{InhibitStamp: model.InhibitStamp{Site: site}}
	s.assignPeers(r)
	s.assignReplicaAcceptors(r)
	s.replicas = append(s.replicas, r)
	return r
}

// adoptFleet keeps the stamps of formerly witnessed sites, to pass them to their next witnesses.
func (s *InhibitStamps) adoptFleet(fleet *allocation.Fleet) {
	s.fleet = fleet
	for _, r := range s.replicas {
		s.assignPeers(r)
	}
	if s.assignAcceptors(); fleet != nil {
		for _, site := range fleet.ListWitnessedSites(s.ctx.ID) {
			s.getReplica(site)
		}
	}
}

func (s *InhibitStamps) assignPeers(r *stampReplica) {
	previous := r.peers
	if r.peers = nil; !s.hasFeeders(r.Site) {
		return
	}
	for _, id := range append([]model.NodeID{r.Site}, s.fleet.ListWitnesses(r.Site)...) {
		if id != s.ctx.ID && findStampPeer(r.peers, id) == nil {
			r.peers = append(r.peers, getStampPeer(previous, id))
		}
	}
}

func findStampPeer(peers []stampPeer, id model.NodeID) *stampPeer {
	if index := slices.IndexFunc(peers, func(p stampPeer) bool { return p.id == id }); index >= 0 {
		return &peers[index]
	}
	return nil
}

// getStampPeer returns the entry of id in previous, or a new one.
func getStampPeer(previous []stampPeer, id model.NodeID) stampPeer {
	if p := findStampPeer(previous, id); p != nil {
		return *p
	}
	return stampPeer{peer: peer{id: id}}
}

// observeDecision repeats the unanswered requests at the first decision, because a controller can be unreachable before.
func (s *InhibitStamps) observeDecision() {
	if s.hasDecision || !s.hasFeeders(s.ctx.ID) {
		return
	}
	s.hasDecision, s.querySlot = true, s.ctx.Slot+model.Slot(s.ctx.ID/queryingSitesPerSlot)
	for _, peers := range [][]stampPeer{s.own.peers, s.own.acceptors} {
		for index, p := range peers {
			if !p.hasAnswered {
				peers[index].peer = peer{id: p.id}
			}
		}
	}
	s.sendAcceptorRequests()
	s.updateOwnStamp()
}

// updateOwnStamp ends the comparison after the start, and gives changed inhibits a new revision. Before a witness
// has answered, a new revision could overtake that of lost inhibits.
func (s *InhibitStamps) updateOwnStamp() {
	if !s.hasFeeders(s.ctx.ID) {
		return
	}
	hasMajority := len(s.own.peers) == 0 || 2*s.countWitnesses(hasAnswered) > len(s.own.peers)
	if !s.isVerified && s.hasDecision && (s.isKnown || hasMajority && s.hasHalfOfAcceptors(hasAnswered)) && !s.awaitsAnswer() {
		if s.deferredStamp.Revision > 0 {
			s.adoptStamp(s.own, s.deferredStamp)
		}
		if s.isStampRequired && !s.isKnown && s.own.Revision == 0 {
			s.lostDigest = model.RemovedSiteDigest
		} else if !s.isKnown && s.own.Digest == model.UnstampedDigest {
			s.lostDigest = model.UnstampedDigest
		}
		s.isVerified, s.isKnown, s.ctx.Effects.HasNewInhibitStamps = true, true, true
	}
	mayRevise := s.isVerified || s.isKnown && slices.ContainsFunc(s.own.peers, hasAnswered)
	// After a removal, a site without inhibits needs a stamp too, which distinguishes its next disk from an added site.
	lacksStamp := s.isVerified && s.own.Revision == 0 && len(s.decisions.Topology.Cluster.Removed) > 0
	if mayRevise && s.lostDigest == 0 && (s.own.Digest != s.digest || lacksStamp) {
		s.setStamp(s.own, model.InhibitStamp{Site: s.ctx.ID, Revision: s.own.Revision + 1, Digest: s.digest})
		s.sendOwnRequests()
	}
}

// startSlot sends the site's own requests, and at most one other.
func (s *InhibitStamps) startSlot() {
	s.sendOwnRequests()
	s.updateOwnStamp()
	for _, r := range s.replicas[1:] {
		for index, p := range r.peers {
			// A listed site updates its witnesses itself.
			if (p.id == r.Site || (r.Revision > 0 || s.mayLackStamps) && !s.isListed(r.Site)) && s.sendRequest(r, &r.peers[index].peer) {
				return
			}
		}
	}
	for _, r := range s.replicas[1:] {
		if s.passStampToAcceptor(r) {
			return
		}
	}
}

func (s *InhibitStamps) sendOwnRequests() {
	for index := range s.own.peers {
		s.sendRequest(s.own, &s.own.peers[index].peer)
	}
	s.sendAcceptorRequests()
}

// sendRequest reports whether a request to p was due.
func (s *InhibitStamps) sendRequest(r *stampReplica, p *peer) bool {
	if p.isSynced || p.requestSlot > s.ctx.Slot || !s.isListed(p.id) {
		return false
	}
	if s.ctx.Send(p.id, budget.Recovery, r.fillMessage(s.newMessage(p.id, r.Site))) {
		p.recordRequest(s.ctx.Slot, s.decisions.GetActionDelay())
	}
	return true
}

// fillMessage adds the stamp to message, and returns that.
func (r *stampReplica) fillMessage(message *wire.Witness) *wire.Witness {
	message.Site, message.Version, message.InhibitDigest, message.IsInhibitStamp = r.Site, uint64(r.Revision), r.Digest, true
	return message
}

// adoptStamp keeps the newer stamp. At its site, that is one of a process whose inhibits the site can lack. So is
// another digest with the same revision.
func (s *InhibitStamps) adoptStamp(r *stampReplica, stamp model.InhibitStamp) {
	if stamp.Revision > r.Revision || r == s.own && stamp.Revision == r.Revision && stamp != r.InhibitStamp {
		s.setStamp(r, stamp)
		if r == s.own && stamp.Digest != 0 && stamp.Digest != model.UnstampedDigest && stamp.Digest != s.digest {
			s.lostDigest = stamp.Digest
		}
	}
}

// handleCopy takes a peer's stamp, and answers a request.
func (s *InhibitStamps) handleCopy(from model.NodeID, message *wire.Witness) {
	stamp := model.InhibitStamp{Site: message.Site, Revision: uint32(message.Version), Digest: message.InhibitDigest}
	r := &stampReplica{InhibitStamp: stamp}
	// Any site can query an acceptor, which keeps no replica for that.
	if stamp.Revision > 0 || s.findReplica(stamp.Site) != nil {
		r = s.getReplica(stamp.Site)
	}
	sender := findStampPeer(r.peers, from)
	if r != s.own || sender != nil || s.isKnown {
		s.adoptStamp(r, stamp)
	} else if stamp.Revision > s.deferredStamp.Revision {
		s.deferredStamp = stamp
	}
	if sender == nil {
		sender = findStampPeer(r.acceptors, from)
	}
	if sender != nil {
		sender.recordCopy(stamp == r.InhibitStamp, message.IsReply)
	}
	if s.updateOwnStamp(); !message.IsReply {
		reply := r.fillMessage(s.newMessage(from, r.Site))
		reply.IsReply = true
		s.ctx.Reply(from, budget.Reply, reply)
	}
}
