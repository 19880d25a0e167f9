package protocol

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
)

func (e *Engine) pollOrEndWave(state *slotState) {
	slot, wave := state.getSlot(), state.work.certifier
	if e.now >= wave.endAt && wave.pollRounds >= minPollRounds {
		wave.hasEnded = true
		e.tryCertify(state)
		e.draftRoster(state)
		return
	}
	hasPolled := e.pollMissing(state)
	if wave.pollRounds++; !hasPolled {
		wave.pollRounds = minPollRounds
	}
	next := e.now + e.timing.RoundTrip
	if wave.pollRounds >= minPollRounds && (!hasPolled || next+e.timing.RoundTrip-e.timing.Hop/2 > wave.endAt) {
		next = max(wave.endAt, next-e.timing.Hop/2)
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
	// The egress reserves datagrams for the certificate and the drafts, and the ingress for late acknowledgements.
	governor, topCount := &e.transport.governor, len(tree.Root.Children)
	remaining := min(governor.GetRemaining(class)-topCount-layout.GetFirstOrdinal(draftRounds+1), governor.GetIngressRemaining()-wave.pendingAckCount) - leafDatagrams
	quota := min(int(e.timing.RoundTrip/e.timing.Gap), remaining/max(1, minPollRounds+1-wave.pollRounds))
	for _, position := range missing[:max(0, min(quota, len(missing)))] {
		wave.pollCounts[position]++
		wave.pendingAckCount++
		e.sendCall(layout.GetOccupant(position), class, poll)
	}
	return len(missing) > 0
}

func (w *certifierWave) hasParentReported(tree *overlay.Tree, position int) bool {
	parent := tree.Positions[position].Parent
	return parent == overlay.RootPosition || w.tally.Covers(parent)
}
