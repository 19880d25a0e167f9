package protocol

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const (
	// maxPartialAcks bounds a relay's acknowledgements in one wave, besides the complete one.
	maxPartialAcks = 2
	maxEarlyAcks   = 64
)

// relayWave merges the acknowledgements of a relay's subtree.
type relayWave struct {
	tally      *knowledge.Tally
	deadline   time.Duration
	isComplete bool
}

type earlyAck struct {
	from model.NodeID
	ack  *wire.Ack
}

// startWave begins the controller's part in the wave of a slot whose decision and roster it holds.
func (e *Engine) startWave(state *slotState) {
	slot, work, layout := state.getSlot(), state.work, e.getWaveLayout(state)
	// An older wave can yield neither a certificate nor timely counts.
	if slot < e.slot-e.timing.LeaseChain-settleSlots {
		return
	}
	// A controller that cannot use certificates would hold up everyone's deeper marks, so it lets itself be unlisted.
	if _, canMark := e.getVerifiedTime(); !canMark {
		return
	}
	e.startCertifier(state, layout)
	if index, position := e.getOwnPosition(layout); len(position.Children) == 0 {
		e.sendAck(state)
	} else {
		own, extraTime := e.buildAck(state), e.getExtraSerializationTime(e.buildDecide(state))
		// A child sends its copies of the decision before it acknowledges.
		copyTime := time.Duration(len(layout.ListCopyReceivers(e.id))) * (e.timing.Gap + extraTime)
		work.relay = &relayWave{tally: knowledge.NewTally(index, position.End), deadline: e.now + copyTime + position.GetAckTimeout(extraTime)}
		e.setTimer(timerRetry, slot, e.now+copyTime+e.timing.RoundTrip+time.Duration(len(position.Children))*(e.timing.Gap+extraTime))
		e.handleAck(e.id, state, own)
	}
	for _, early := range work.earlyAcks {
		e.handleAck(early.from, state, early.ack)
	}
	work.earlyAcks = nil
	if work.certificate != nil {
		e.forwardCertificate(state)
	}
}

// isReturning reports whether the controller is back after an absence for which no wave waits.
func (e *Engine) isReturning(state *slotState) bool {
	slot := state.getSlot()
	return e.getDecidedRoster(slot-1) == nil && slot-e.gossip.newestAnchor > maxUncertifiedSlots && (state.roster == nil || !state.roster.Lists(e.id))
}

// buildAck returns what the controller can state: about its subtree if it is a relay, and else about itself.
func (e *Engine) buildAck(state *slotState) *wire.Ack {
	anchor := state.getSlot()
	if relay := state.work.relay; relay != nil {
		return &wire.Ack{Anchor: anchor, ForSubtree: true, Statement: relay.tally.Merge()}
	}
	// The levels of a controller that has just returned would hold up everyone's marks.
	if state.roster != nil && e.isReturning(state) {
		return &wire.Ack{Anchor: anchor, Statement: knowledge.NewReturningStatement(e.id)}
	}
	ack := &wire.Ack{Anchor: anchor}
	for age := range ack.Levels {
		if held := e.loadSlotState(anchor - model.Slot(age)); held.isDecided {
			ack.Levels[age] = min(held.level+1, uint8(e.topology.Cluster.Depth))
		}
	}
	previous := e.loadSlotState(anchor - 1)
	ack.Counts = previous.sent
	ack.Counts.Rounds, ack.Counts.Hops = previous.record.Round, previous.hops
	ack.Counts.Complete = previous.isDecided && anchor > e.transport.exactFrom && anchor <= e.slot
	if state.roster != nil && state.roster.NeedsWeakToggle(e.id, e.isWeak(), e.topology.Cluster.GetSize()) {
		ack.WeakToggles = roster.Set{e.id}
	}
	return ack
}

// sendAck acknowledges to the parent. The first acknowledgement answers the parent's Decide.
func (e *Engine) sendAck(state *slotState) {
	work := state.work
	work.ackCount++
	layout, class, ack := e.getWaveLayout(state), e.getClass(state.getSlot()), e.buildAck(state)
	if _, position := e.getOwnPosition(layout); position.Parent == overlay.RootPosition {
		e.sendToAll(layout.Certifiers, class, ack)
	} else {
		e.send(layout.GetOccupant(position.Parent), class, ack, work.ackCount == 1)
	}
}

func (e *Engine) handleAck(from model.NodeID, state *slotState, ack *wire.Ack) {
	work := state.work
	if state.roster == nil {
		if len(work.earlyAcks) < maxEarlyAcks {
			work.earlyAcks = append(work.earlyAcks, earlyAck{from, ack})
		}
		return
	}
	layout := e.getWaveLayout(state)
	first := layout.GetPosition(from)
	end := first + 1
	if ack.ForSubtree {
		end = e.topology.Tree.Positions[first].End
	}
	if work.certifier != nil {
		e.tallyAtRoot(state, first, end, ack)
	}
	if relay := work.relay; relay != nil && relay.tally.Add(first, end, &ack.Statement) {
		e.advanceRelay(state, layout)
	}
}

// advanceRelay acknowledges as soon as every listed controller of the subtree
// has, and otherwise at the deadline. Stragglers are reported in batches.
func (e *Engine) advanceRelay(state *slotState, layout *overlay.Layout) {
	slot, relay := state.getSlot(), state.work.relay
	isListed := func(position int) bool { return layout.Roster.Lists(layout.GetOccupant(position)) }
	switch {
	case !relay.isComplete && !relay.tally.IsMissing(isListed):
		relay.isComplete = true
		e.cancelTimer(timerAck, slot)
		e.cancelTimer(timerRetry, slot)
		e.sendAck(state)
	case state.work.ackCount < maxPartialAcks && e.findTimer(timerAck, slot) < 0:
		e.setTimer(timerAck, slot, max(relay.deadline, e.now+e.timing.Hop/2))
	}
}

// retrySilentLeaves repeats the decision once, so that a leaf that is reported
// missing has been silent since this moment, and did not just lose a datagram.
func (e *Engine) retrySilentLeaves(state *slotState) {
	layout, retry := e.getWaveLayout(state), buildBareDecide(state)
	retry.Retry = true
	_, position := e.getOwnPosition(layout)
	for _, child := range position.Children {
		id := layout.GetOccupant(child)
		if e.topology.Tree.IsLeaf(child) && !state.work.relay.tally.Covers(child) && layout.Roster.Lists(id) {
			e.sendCall(id, e.getClass(state.getSlot()), retry)
		}
	}
}
