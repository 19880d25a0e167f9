package protocol

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

type gossipState struct {
	// newest is the certificate of newestAnchor, the newest that this controller could interpret.
	newest       *wire.Certificate
	newestAnchor model.Slot
	// spreadAnchor is the newest anchor whose certificate a peer has reported as spread.
	spreadAnchor model.Slot
	// spreadAt is when newest has had time to reach everyone.
	spreadAt time.Duration
	// deferredCount is how many certificates in a row were deferred.
	deferredCount int
	subscribers   []subscriber
	queuedTotals  []wire.Total
}

func (e *Engine) handleCertificate(from model.NodeID, state *slotState, certificate *wire.Certificate) {
	held := state.work.certificate
	if certificate.Anchor < e.gossip.newestAnchor || held != nil && held.ActSlot <= certificate.ActSlot {
		return
	}
	state.work.certificate = certificate
	if state.roster != nil {
		e.forwardCertificate(state)
	} else {
		e.sendCall(from, e.getClass(certificate.Anchor), &wire.Pull{Slot: certificate.Anchor, RequestsRoster: state.isDecided && state.rosterID != roster.UnknownID})
	}
}

// forwardCertificate passes the slot's certificate down the tree, and uses it.
func (e *Engine) forwardCertificate(state *slotState) {
	certificate, layout := state.work.certificate, e.getWaveLayout(state)
	_, position := e.getOwnPosition(layout)
	e.sendToChildren(layout, position, certificate)
	if certificate.Anchor >= e.gossip.newestAnchor {
		if certificate.IsDeferred() {
			e.gossip.deferredCount++
		} else {
			e.gossip.deferredCount = 0
		}
		e.gossip.newest, e.gossip.newestAnchor, e.gossip.spreadAt = certificate, certificate.Anchor, e.now+e.timing.Spread
		for _, id := range e.takeSubscribers(&e.gossip.subscribers) {
			e.sendNewestCertificate(id)
		}
	}
	if certificate.Anchor == e.slot && !certificate.IsDeferred() {
		e.cancelTimer(timerCertificatePull, 0)
	}
	e.recordTotals(certificate.Totals)
	e.useCertificate(state)
}

func (e *Engine) sendNewestCertificate(to model.NodeID) {
	if e.gossip.newest != nil {
		e.sendReply(to, e.getClass(e.slot), e.gossip.newest)
	}
}

// useCertificate marks the slots that the certificate covers, if every
// controller that it counts out is certain to be without a lease now.
func (e *Engine) useCertificate(anchorState *slotState) {
	anchor, certificate := anchorState.getSlot(), anchorState.work.certificate
	excluded := anchorState.roster.Unlisted.Toggle(certificate.Present)
	now, isVerified := e.getVerifiedTime()
	if maturity := e.lease.rules.GetMaturity(anchor, excluded, e.getDecidedRoster); now < maturity {
		e.setTimer(timerMaturity, anchor, e.now+maturity-now)
		return
	}
	if !isVerified || now >= e.lease.rules.GetExpiry(anchor) {
		return
	}
	for age := len(certificate.Levels) - 1; age >= 0; age-- {
		depth := min(certificate.Levels[age], uint8(e.topology.Cluster.Depth))
		if state := e.findSlotState(anchor - model.Slot(age)); depth > 0 && state != nil && state.isDecided {
			if state.level == 0 || certificate.ActSlot < state.actSlot {
				state.actSlot = certificate.ActSlot
			}
			e.markSlot(state, depth, excluded)
		}
	}
	e.updateOutput(e.now)
}

func (e *Engine) markSlot(state *slotState, depth uint8, excluded roster.Set) {
	for state.level < depth {
		state.level++
		e.emit(model.Event{Kind: model.EventKnown, Slot: state.getSlot(), Depth: state.level, Excluded: excluded})
	}
	if record := &state.record; depth > record.KnownDepth {
		record.KnownDepth, record.Excluded, state.isDirty = depth, roster.Set(record.Excluded).Union(excluded), true
	}
}
