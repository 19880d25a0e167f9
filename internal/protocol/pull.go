package protocol

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// A controller that lacks a decision or a certificate at its scheduled time
// asks two peers. This repairs any loss or dead relay in one round trip.
const (
	maxDecisionPulls = 2
	maxSubscribers   = 8
	// maxDeferredCertificates in a row show that waves do not end within their slot on this link.
	maxDeferredCertificates = 32
)

// subscriber asked for something that this controller did not hold yet.
type subscriber struct {
	id        model.NodeID
	expiresAt time.Duration
}

func (e *Engine) scheduleRepairs(state *slotState) {
	slot := state.getSlot()
	if e.isStalled() {
		return
	}
	if !state.isDecided {
		e.setTimer(timerPull, slot, slot.GetStart()+e.timing.Pull)
	}
	e.setTimer(timerCertificatePull, 0, slot.GetStart()+e.timing.CertificatePull)
}

// sendPull asks two idle controllers below other top-level relays, in different zones. A reply from a relay would delay its subtree.
func (e *Engine) sendPull(pull *wire.Pull) {
	layout, positions, zones := e.getSpreadLayout(pull.Slot), e.topology.Tree.Positions, e.topology.Cluster.Zones
	getTop := func(id model.NodeID) int { return positions[layout.GetPosition(id)].Top }
	isSuitable := func(peer model.NodeID) bool {
		return getTop(peer) != getTop(e.id) && layout.IsIdle(peer)
	}
	first := e.choosePeer(isSuitable)
	second := e.choosePeer(func(peer model.NodeID) bool {
		return isSuitable(peer) && getTop(peer) != getTop(first) && zones[peer] != zones[first]
	})
	e.sendToAll(slices.Compact([]model.NodeID{first, second}), e.getClass(e.slot), pull)
}

func (e *Engine) pullDecision(state *slotState) {
	e.sendPull(&wire.Pull{Slot: state.getSlot()})
	if state.work.spreading.pullCount++; state.work.spreading.pullCount < maxDecisionPulls {
		e.setTimer(timerPull, state.getSlot(), e.now+e.timing.RoundTrip)
	}
}

// pullCertificate asks for a newer certificate. If the one of this slot acts a boundary late,
// another certifier can have been in time, so it asks for one that acts at the next boundary.
func (e *Engine) pullCertificate() {
	oldestAnchor := max(e.gossip.newestAnchor+1, e.slot-e.timing.LeaseChain)
	lag := max(1, e.timing.CertificateLag)
	if e.gossip.deferredCount < maxDeferredCertificates {
		lag = 0
	}
	isDeferred := e.gossip.newestAnchor == e.slot && lag == 0 && e.gossip.newest.IsDeferred()
	if isDeferred || oldestAnchor <= min(e.slots.newestDecided, e.slot-lag) {
		e.sendPull(&wire.Pull{Slot: oldestAnchor, RequestsCertificate: true})
	}
}

// holdsCertificateFor reports whether the newest certificate answers a pull that names slot.
func (e *Engine) holdsCertificateFor(slot model.Slot) bool {
	return e.gossip.newestAnchor >= slot || slot > e.slot && e.gossip.newestAnchor == e.slot && !e.gossip.newest.IsDeferred()
}

// isCertificateSpread reports whether the certificate of anchor is known to have gone down the whole tree.
func (e *Engine) isCertificateSpread(anchor model.Slot) bool {
	return e.gossip.spreadAnchor == anchor || e.gossip.newestAnchor == anchor && e.now >= e.gossip.spreadAt
}

// repairCertificate pulls a spread certificate that was issued after the scheduled pull, and then lost.
// The next certificate would grant the same marks, but with a later boundary at which to act.
func (e *Engine) repairCertificate(anchor model.Slot) {
	if anchor > max(e.gossip.spreadAnchor, e.gossip.newestAnchor) && e.getDecidedRoster(anchor) != nil {
		e.sendPull(&wire.Pull{Slot: anchor, RequestsCertificate: true})
	}
	e.gossip.spreadAnchor = max(e.gossip.spreadAnchor, anchor)
}

func (e *Engine) handlePull(from model.NodeID, state *slotState, pull *wire.Pull) {
	class := e.getClass(pull.Slot)
	switch {
	case pull.RequestsRoster:
		if state.roster != nil {
			e.sendReply(from, class, &wire.RosterList{Slot: pull.Slot, Roster: *state.roster})
		}
	case pull.RequestsCertificate && e.holdsCertificateFor(pull.Slot):
		e.sendNewestCertificate(from)
	case pull.RequestsCertificate:
		e.addSubscriber(&e.gossip.subscribers, from)
	case state.isDecided:
		e.sendReply(from, class, e.buildUrgentDecide(state))
	default:
		e.addSubscriber(&state.work.spreading.subscribers, from)
	}
}

func (e *Engine) addSubscriber(subscribers *[]subscriber, id model.NodeID) {
	*subscribers = slices.DeleteFunc(*subscribers, func(s subscriber) bool { return s.expiresAt < e.now })
	if len(*subscribers) < maxSubscribers {
		*subscribers = append(*subscribers, subscriber{id, e.now + e.timing.RoundTrip})
	}
}

// takeSubscribers empties subscribers, and returns those that have not expired.
func (e *Engine) takeSubscribers(subscribers *[]subscriber) (ids []model.NodeID) {
	for _, s := range *subscribers {
		if s.expiresAt >= e.now {
			ids = append(ids, s.id)
		}
	}
	*subscribers = nil
	return ids
}
