package protocol

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const (
	// minPollRounds is how often a certifier polls before it ends the wave, however late the wave is.
	minPollRounds = 2
	// maxUncertifiedSlots is how long the cluster goes without a certificate before late ones are sent.
	maxUncertifiedSlots = 3
)

// certifierWave is the root of one acknowledgement wave. The three certifiers work independently.
type certifierWave struct {
	index int
	tally *knowledge.Tally
	// startedAt estimates when the coordinators announced the decision, plus the delay that a large roster delta adds.
	startedAt, endAt time.Duration
	// pendingAckCount is how many acknowledgements can still arrive: from the top level, and as replies to polls.
	pendingAckCount        int
	pollRounds             int
	pollCounts             map[int]int
	hasEnded, hasCertified bool
	// published is the total that this certifier's certificate carried, or nil.
	published *model.Counts
}

func (e *Engine) startCertifier(state *slotState, layout *overlay.Layout) {
	index := slices.Index(layout.Certifiers, e.id)
	if index < 0 {
		return
	}
	slot, root := state.getSlot(), &e.topology.Tree.Root
	wave := &certifierWave{index: index, tally: knowledge.NewTally(0, root.End), pollCounts: map[int]int{}, pendingAckCount: (maxPartialAcks + 1) * len(root.Children)}
	extraTime := e.getExtraSerializationTime(e.buildDecide(state))
	// The coordinators address the top level first, and then the certifiers outside it.
	sendIndex := slices.Index(root.Children, layout.GetPosition(e.id))
	if sendIndex < 0 {
		sendIndex = len(root.Children)
	}
	announcedAt := e.now - e.topology.Cluster.Link.Delay - time.Duration(sendIndex+1)*(e.timing.Gap+extraTime)
	wave.startedAt = announcedAt + time.Duration(root.Serializations)*extraTime
	firstPoll := wave.startedAt + root.AckTimeout
	wave.endAt = max(slot.GetStart()+e.timing.WaveEnd, firstPoll+minPollRounds*e.timing.RoundTrip)
	state.work.certifier = wave
	e.setTimer(timerPoll, slot, firstPoll)
	e.setTimer(timerTotals, slot, wave.endAt+settleSlots*model.SlotDuration)
}

// tallyAtRoot adds an acknowledgement for the positions [first, end).
func (e *Engine) tallyAtRoot(state *slotState, first, end int, ack *wire.Ack) {
	wave := state.work.certifier
	wave.pendingAckCount = max(0, wave.pendingAckCount-1)
	// Acknowledgements that arrive back to back come from a queue, which can hold the missing ones too.
	if wave.pollRounds == 0 {
		e.postponeTimer(timerPoll, state.getSlot(), e.now+2*e.timing.Gap)
	}
	if wave.tally.Add(first, end, &ack.Statement) {
		e.tryCertify(state)
	}
}

// isAwaited reports whether the wave waits for a controller until it ends. It
// does for one that has only just been unlisted, which may merely be paused.
func (e *Engine) isAwaited(state *slotState, id model.NodeID) bool {
	previous := e.getDecidedRoster(state.getSlot() - 1)
	return state.roster.Lists(id) || previous == nil || previous.Lists(id)
}

func (e *Engine) listMissing(state *slotState) roster.Set {
	var ids []model.NodeID
	layout := e.getWaveLayout(state)
	for _, position := range state.work.certifier.tally.ListMissing() {
		ids = append(ids, layout.GetOccupant(position))
	}
	return roster.NewSet(ids)
}

// tryCertify sends the certificate once every listed controller has acknowledged.
func (e *Engine) tryCertify(state *slotState) {
	slot, wave, layout := state.getSlot(), state.work.certifier, e.getWaveLayout(state)
	isRequired := func(position int) bool {
		id := layout.GetOccupant(position)
		return state.roster.Lists(id) || !wave.hasEnded && e.isAwaited(state, id)
	}
	// A late certificate would compete with the next slot's decision, and could expire
	// before it is repaired. The next wave replaces it, unless the waves keep failing.
	actSlot := max(slot+1, e.timing.GetActSlot(e.now))
	isLate := e.now > wave.endAt+e.timing.Hop || actSlot.GetStart() > e.lease.rules.GetExpiry(slot)
	isTooLate := isLate && slot-e.gossip.newestAnchor <= maxUncertifiedSlots+e.timing.CertificateLag
	if wave.hasCertified || isTooLate || e.now+e.timing.Spread >= e.lease.rules.GetExpiry(slot) || !e.isClockVerified() || wave.tally.IsMissing(isRequired) {
		return
	}
	missing := e.listMissing(state)
	if len(missing) > e.topology.Cluster.MaxExcluded {
		return
	}
	statement := wave.tally.Merge()
	wave.hasCertified = true
	certificate := &wire.Certificate{Anchor: slot, ActSlot: actSlot, Levels: statement.Levels, Present: state.roster.Unlisted.Toggle(missing)}
	// Near the end of the wave, totals would make the certificate arrive after everyone has asked for it.
	if e.now < wave.endAt-e.timing.Hop || e.now > wave.endAt+e.timing.Hop {
		total := getTotal(&statement)
		wave.published = &total
		certificate.Totals = append(e.takeQueuedTotals(wire.MaxTotals-1), wire.Total{Slot: slot - 1, Counts: total})
	}
	e.sendToChildren(layout, &e.topology.Tree.Root, certificate)
}
