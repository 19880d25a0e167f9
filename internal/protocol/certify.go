package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const (
	// minPollRounds is how often a certifier polls before it closes the wave, however late the wave is.
	minPollRounds = 2
	// maxUncertifiedSlots is how long the cluster goes without a certificate before late ones are sent.
	maxUncertifiedSlots = 3
)

// certifierWave is the root of one acknowledgement wave. The three certifiers work independently.
type certifierWave struct {
	index int
	tally *knowledge.Tally
	// startedAt estimates when the coordinators announced the decision, plus the delay that a large roster delta adds.
	startedAt, closeAt time.Duration
	// topAckCount is how many acknowledgements came from the top level.
	topAckCount            int
	pollRounds             int
	pollCounts             map[int]int
	isClosed, hasCertified bool
	// published is the total that this certifier's certificate carried, or nil.
	published *model.Counts
}

func (e *Engine) startCertifier(state *slotState, layout *overlay.Layout) {
	index := slices.Index(layout.Certifiers, e.id)
	if index < 0 {
		return
	}
	slot, root := state.getSlot(), &e.topology.Tree.Root
	wave := &certifierWave{index: index, tally: knowledge.NewTally(0, root.End), pollCounts: map[int]int{}}
	stretch := e.getDecideStretch(state)
	announcedAt := e.now - e.topology.Cluster.Link.Delay - time.Duration(len(root.Children)+1)*(e.timing.Gap+stretch)
	wave.startedAt = announcedAt + time.Duration(root.Serializations)*stretch
	firstPoll := wave.startedAt + root.AckTimeout
	wave.closeAt = max(slot.GetStart()+e.timing.Close, firstPoll+minPollRounds*e.timing.RoundTrip)
	state.work.certifier = wave
	e.setTimer(timerPoll, slot, firstPoll)
	e.setTimer(timerTotals, slot, wave.closeAt+settleSlots*model.SlotDuration)
}

// tallyAtRoot adds an acknowledgement for the positions [first, end).
func (e *Engine) tallyAtRoot(state *slotState, first, end int, ack *wire.Ack) {
	wave := state.work.certifier
	if e.topology.Tree.Positions[first].Parent == overlay.RootPosition {
		wave.topAckCount = min(wave.topAckCount+1, (maxPartialAcks+1)*len(e.topology.Tree.Root.Children))
	}
	if wave.tally.Add(first, end, &ack.Statement) {
		e.tryCertify(state)
	}
}

// isAwaited reports whether the wave waits for a controller until it closes. It
// does for one that has only just been unlisted, which may merely be paused.
func (e *Engine) isAwaited(state *slotState, id model.NodeID) bool {
	previous := e.getDecidedRoster(state.getSlot() - 1)
	return state.roster.Lists(id) || previous == nil || previous.Lists(id)
}

func (e *Engine) pollOrClose(state *slotState) {
	slot, wave := state.getSlot(), state.work.certifier
	if e.now >= wave.closeAt && wave.pollRounds >= minPollRounds {
		wave.isClosed = true
		e.tryCertify(state)
		e.draftRoster(state)
		return
	}
	hasPolled := e.pollMissing(state)
	if wave.pollRounds++; !hasPolled {
		wave.pollRounds = minPollRounds
	}
	next := e.now + e.timing.RoundTrip
	if wave.pollRounds >= minPollRounds && (!hasPolled || next+e.timing.RoundTrip-e.timing.Hop/2 > wave.closeAt) {
		next = max(wave.closeAt, next-e.timing.Hop/2)
	}
	e.setTimer(timerPoll, slot, next)
}

// pollMissing asks the awaited controllers directly, as many as one round trip
// and the budget allow. It reports whether any was missing.
func (e *Engine) pollMissing(state *slotState) bool {
	wave, layout, tree := state.work.certifier, e.getWaveLayout(state), &e.topology.Tree
	missing := slices.DeleteFunc(wave.tally.ListMissing(), func(position int) bool { return !e.isAwaited(state, layout.GetOccupant(position)) })
	// A relay answers for many. A listed leaf whose parent has answered was already retried.
	getPriority := func(position int) int {
		switch {
		case !tree.IsLeaf(position):
			return 0
		case wave.hasParentReported(tree, position) && state.roster.Lists(layout.GetOccupant(position)):
			return 2
		default:
			return 1
		}
	}
	slices.SortStableFunc(missing, func(a, b int) int {
		return cmp.Or(cmp.Compare(wave.pollCounts[a], wave.pollCounts[b]), cmp.Compare(getPriority(a), getPriority(b)))
	})
	class, poll := e.getClass(state.getSlot()), buildBareDecide(state)
	poll.Poll = true
	// The egress keeps room for the certificate and the drafts, and the ingress for late acknowledgements.
	governor, topCount := &e.transport.governor, len(tree.Root.Children)
	room := min(governor.GetRemaining(class)-topCount-layout.GetFirstOrdinal(draftRounds+1), governor.GetIngressRemaining()-(maxPartialAcks+1)*topCount+wave.topAckCount) - leafDatagrams
	quota := min(int(e.timing.RoundTrip/e.timing.Gap), room/max(1, minPollRounds+1-wave.pollRounds))
	for _, position := range missing[:max(0, min(quota, len(missing)))] {
		wave.pollCounts[position]++
		e.sendCall(layout.GetOccupant(position), class, poll)
	}
	return len(missing) > 0
}

func (w *certifierWave) hasParentReported(tree *overlay.Tree, position int) bool {
	parent := tree.Positions[position].Parent
	return parent == overlay.RootPosition || w.tally.Covers(parent)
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
		return state.roster.Lists(id) || !wave.isClosed && e.isAwaited(state, id)
	}
	// A late certificate would compete with the next slot's decision, and could expire
	// before it is repaired. The next wave replaces it, unless the waves keep failing.
	actSlot := max(slot+1, e.timing.GetActSlot(e.now))
	isLate := e.now > wave.closeAt+e.timing.Hop || actSlot.GetStart() > e.lease.rules.GetExpiry(slot)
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
	// Near the close, totals would make the certificate arrive after everyone has asked for it.
	if e.now < wave.closeAt-e.timing.Hop || e.now > wave.closeAt+e.timing.Hop {
		total := getTotal(&statement)
		wave.published = &total
		certificate.Totals = append(e.takeQueuedTotals(wire.MaxTotals-1), wire.Total{Slot: slot - 1, Counts: total})
	}
	e.sendToChildren(layout, &e.topology.Tree.Root, certificate)
}
