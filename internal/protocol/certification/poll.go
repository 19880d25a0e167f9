package certification

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
)

// reservedDatagrams is what a certifier keeps of its budget for its other duties, besides the certificate and the drafts.
const reservedDatagrams = 8

// polling is a certifier's direct requests to the controllers that are missing.
type polling struct {
	// pendingAckCount is how many acknowledgements can still arrive: from the heads, and as replies to polls.
	pendingAckCount int
	pollRounds      int
	polls           map[int]poll
}

type poll struct {
	count   int
	firstAt time.Duration
}

func (r *certifierSlot) hasParentReported(index int) bool {
	return r.tally.Covers(r.layout.Positions[index].Parent)
}

// pollMissing asks the awaited controllers, as many as one round trip and the budget allow.
func (c *Certifier) pollMissing(round *certifierSlot) {
	slot, layout, timing := round.anchor.GetSlot(), round.layout, &round.layout.Timing
	missing := slices.DeleteFunc(round.tally.ListMissing(), func(index int) bool {
		return layout.Positions[index].IsHead() || !c.isAwaited(slot, layout.GetOccupant(index))
	})
	if round.hasCertified || len(missing) == 0 {
		return
	}
	// There is one round more than the schedule sets aside.
	remainingRounds := 2*timing.RepairAttempts + 1 - round.pollRounds
	if round.pollRounds++; remainingRounds > 1 {
		c.SetTimer(timerPoll, slot, c.ctx.Now+timing.RoundTrip)
	}
	// A relay answers for many. A listed leaf whose parent has answered was already polled.
	getPriority := func(index int) int {
		switch {
		case !layout.Positions[index].IsLeaf():
			return 0
		case round.hasParentReported(index) && layout.Roster.Lists(layout.GetOccupant(index)):
			return 2
		default:
			return 1
		}
	}
	missing = slices.DeleteFunc(missing, func(index int) bool { return round.isAnswerPending(index, c.ctx.Now) })
	// If most leaves are silent, they are late, and their answers to polls would be as late.
	if leaves := slices.DeleteFunc(slices.Clone(missing), func(index int) bool { return getPriority(index) == 0 }); c.schedule.Topology.Cluster.MaxExcluded < len(leaves) && len(layout.Positions) < 2*len(leaves) {
		missing = slices.DeleteFunc(missing, func(index int) bool { return getPriority(index) > 0 })
	}
	slices.SortStableFunc(missing, func(a, b int) int {
		return cmp.Or(cmp.Compare(round.polls[a].count, round.polls[b].count), cmp.Compare(getPriority(a), getPriority(b)))
	})
	class, request := c.schedule.GetClass(slot), buildPoll(round.anchor)
	reserved := len(layout.Heads) + c.schedule.Topology.PreparedSetSize + overlay.CertifierCount
	remaining := min(c.ctx.Governor.GetRemaining(class)-reserved, c.ctx.Governor.GetIngressRemaining()-round.pendingAckCount) - reservedDatagrams
	quota := min(int(timing.RoundTrip/max(1, timing.Core.SerializationDelay)), (remaining+remainingRounds-1)/min(2, remainingRounds))
	if round.polls == nil {
		round.polls = map[int]poll{}
	}
	for rank, index := range missing[:max(0, min(quota, len(missing)))] {
		sent := round.polls[index]
		round.polls[index] = poll{sent.count + 1, cmp.Or(sent.firstAt, c.ctx.Now+time.Duration(rank)*timing.Core.SerializationDelay*3/2)}
		round.pendingAckCount++
		c.ctx.Send(layout.GetOccupant(index), class, request)
	}
}

// isAnswerPending reports whether the round trip of the polls to a position can still be under way.
func (r *certifierSlot) isAnswerPending(index int, now time.Duration) bool {
	sent := r.polls[index]
	return sent.count > 0 && now+overlay.SkewAllowance < sent.firstAt+time.Duration(sent.count)*2*r.layout.Positions[index].Hop
}
