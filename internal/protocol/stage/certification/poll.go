package certification

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// polling is a certifier's direct requests to the controllers that are missing.
type polling struct {
	// pendingAckCount is how many acknowledgements can still arrive in this slot: from the heads, and as replies to polls.
	pendingAckCount int
	// overflowCount is how often more polls were due than the budget allowed. Until overflowEnd, such polls wait.
	overflowCount int
	overflowEnd   time.Duration
	// polls is indexed by position.
	polls       map[int]poll
	delegations []delegation
	// unreachableCells holds the positions of the cells of which neither hub answers.
	unreachableCells []int
	// failedCollectors are the positions that had not reported when a child's answer to a poll covered the
	// child. Such a position can have received the acknowledgements of its other children too, and crashed.
	failedCollectors []int
	// bypassedCollectors are the positions that have not sent the decision to some child, so they failed before that.
	bypassedCollectors []int
}

// poll describes the polls that were sent to one position.
type poll struct {
	count           int
	firstAt, lastAt time.Duration
}

func (r *certifierSlot) hasParentReported(index int) bool {
	return r.tally.Covers(r.layout.Positions[index].Parent)
}

// countExpectedAcks returns how many acknowledgements a polled position can send. The relay of a silent head also bypasses it.
func (r *certifierSlot) countExpectedAcks(index int) int {
	position := r.layout.Positions[index]
	if !position.IsLeaf() && r.layout.Positions[position.Parent].IsHead() && !r.hasParentReported(index) && r.polls[index].count == 0 {
		return 2
	}
	return 1
}

// getBypassReserve returns the ingress budget that polls leave to bypasses. The relays of a silent head
// bypass it with each further acknowledgement of their subtrees. The usual margin covers one such head.
func (r *certifierSlot) getBypassReserve() int {
	silentCount, budget := 0, r.layout.Timing.Core.Budget
	for _, head := range r.layout.Heads {
		if !r.tally.Covers(head) {
			silentCount++
		}
	}
	relaysPerHead := r.layout.CountRelays() / len(r.layout.Heads)
	return min(max(0, silentCount-1)*relaysPerHead, budget/3)
}

// getAnswerTime returns when the answer to the first poll of a position is overdue, or model.Never.
func (r *certifierSlot) getAnswerTime(index int) time.Duration {
	if sent := r.polls[index]; sent.count > 0 {
		return sent.firstAt + r.layout.Timing.GetPollRoundTrip(r.layout.Positions[index])
	}
	return model.Never
}

// countScheduledPolls returns how many polls a missing position gets a round trip apart. Those of all
// certifiers take at most an eighth of its link's capacity, because they queue ahead of the next slot's decision.
func (c *Certifier) countScheduledPolls(round *certifierSlot, index int) int {
	return max(1, min(2*round.layout.Timing.RepairAttempts, round.layout.Positions[index].Capacity/(8*overlay.CertifierCount)))
}

// hasRoomForPolls reports whether the link of position carries two polls of its parent and one of each certifier at once,
// beside its own repairs.
func hasRoomForPolls(position *overlay.Position) bool {
	return !position.IsNarrow && (!position.IsSlow || position.Capacity >= 8*overlay.CertifierCount)
}

// getPollTime returns the earliest time of the next poll of a missing position, or model.Never.
func (c *Certifier) getPollTime(round *certifierSlot, index int) time.Duration {
	position, sent := round.layout.Positions[index], round.polls[index]
	roundTrip, verdictEnd := round.layout.Timing.GetPollRoundTrip(position), round.layout.Timing.GetVerdictEnd(round.anchor.GetDueBoundary())
	// On a small link the certifiers take turns, because one certificate suffices.
	var turnDelay time.Duration
	if !hasRoomForPolls(position) {
		turnDelay = time.Duration(round.index) * roundTrip
	}
	switch {
	case position.IsEdge && slices.Contains(round.unreachableCells, position.Parent):
		return model.Never
	case sent.count == 0 && !round.hasParentReported(index):
		// The report of a head is due only now.
		pollAt := round.announcedAt + round.layout.Timing.AckTimeout + round.layout.Timing.Hop
		if c.isAwaited(round, position.Parent) {
			// The parent's answer can cover the position, if the budget has room for that poll.
			pollAt = min(round.getAnswerTime(position.Parent), pollAt+4*round.layout.Positions[position.Parent].Hop)
		}
		return max(pollAt+turnDelay, round.getDelegationEnd(index))
	case sent.count == 0 && !hasRoomForPolls(position):
		return round.announcedAt + round.layout.Timing.AckTimeout + turnDelay
	case sent.count < c.countScheduledPolls(round, index):
		return sent.lastAt + roundTrip
	case sent.lastAt+roundTrip < round.draftAt && c.canUnlistBeforeTimeout(round, index):
		// The intervals double until the draft, so that only an outage of nearly that whole time costs the lease.
		return max(sent.lastAt+roundTrip, min(2*sent.lastAt-sent.firstAt+roundTrip, round.draftAt-roundTrip))
	case sent.lastAt+2*roundTrip <= verdictEnd && position.IsLossy:
		// After an outage, this is the last answer that the anchor's own verdict can use.
		return verdictEnd - roundTrip
	case sent.lastAt+roundTrip < round.getTimeout(index):
		// A controller whose link was down, unlike a paused one, has lost the earlier polls.
		return max(sent.lastAt+roundTrip, round.getTimeout(index)-roundTrip)
	default:
		return model.Never
	}
}

// limitOverflow returns how many of the due polls to send if they exceed the remaining budget.
// Most of so many controllers are merely late, so the budget is kept for those that stay missing.
func (c *Certifier) limitOverflow(round *certifierSlot, due []int, awaitedCount, remaining int) int {
	if c.ctx.Now < round.overflowEnd {
		return 0
	}
	round.overflowEnd = c.ctx.Now + c.schedule.Backoff.GetDelay(round.layout.Timing.RoundTrip, round.overflowCount)
	round.overflowCount++
	quota := (remaining + 3) / 4
	// While polls cannot complete the round, only those are sent that can cover leaves or start a timeout.
	isDispensable := func(index int) bool {
		return round.layout.Positions[index].IsLeaf() && round.getTimeout(index) != model.Never
	}
	if count := slices.IndexFunc(due, isDispensable); count >= 0 && awaitedCount > round.layout.Timing.Core.Budget {
		return min(quota, count)
	}
	return quota
}

// decayRequestCounts starts a slot's budget. Half of the earlier requests count against it, because answers can be late.
func (c *Certifier) decayRequestCounts() {
	if c.requestCount == 0 {
		return
	}
	c.requestCount /= 2
	for slot := c.ctx.Slot; c.schedule.IsActive(slot); slot-- {
		if round := c.slots.Find(slot); round != nil {
			round.pendingAckCount /= 2
		}
	}
}

// laterReportsPerHead is how many batches of late acknowledgements a head reports in the rest of a slot.
const laterReportsPerHead = 2

// countGroups returns the number of groups that include any of positions, which are in ascending order.
func (r *certifierSlot) countGroups(positions []int) int {
	return len(slices.CompactFunc(slices.Clone(positions), func(a, b int) bool { return r.layout.Positions[a].Group == r.layout.Positions[b].Group }))
}

// countAffordableRequests returns how many more polls and delegations the budget allows now, in both directions.
func (c *Certifier) countAffordableRequests(round *certifierSlot, awaited []int) int {
	timing, class := &round.layout.Timing, c.schedule.GetClass(round.anchor.GetSlot())
	// The certificate and the draft are reserved, and a sixteenth of the budget for other duties.
	reserved := len(round.layout.Heads) + c.schedule.Topology.PreparedSetSize + overlay.CertifierCount
	ingressRemaining := c.ctx.Governor.GetIngressRemaining() - round.pendingAckCount - round.getBypassReserve()
	// In a later slot, the answers share the ingress with that slot's decision, and with late bypasses.
	if c.ctx.Slot > round.anchor.GetSlot() && timing.ActionDelay > 2 && !timing.HasTightBudget {
		ingressRemaining -= timing.Core.Budget / 16
	}
	// By then pendingAckCount has been used up, but each head that lacks a controller keeps reporting.
	if c.ctx.Slot > round.anchor.GetSlot() && !timing.HasTightBudget {
		ingressRemaining -= laterReportsPerHead * round.countGroups(awaited)
	}
	remaining := min(c.ctx.Governor.GetRemaining(class)-reserved, ingressRemaining) - timing.Core.Budget/16
	// Where few links are fit for the roles, the answers can arrive with the votes and acknowledgements of a head.
	if !timing.HasTightBudget {
		spareBudget := max(c.schedule.GetSpareBudget(c.ctx.ID)-timing.Core.Budget/8, timing.Core.Budget/5)
		remaining = min(remaining, spareBudget-c.requestCount)
	}
	remaining = min(remaining, c.schedule.Topology.GetTrunkPollLimit()-c.requestCount)
	// The backoff of an outage on fast links shows no queue. Running controllers behind dead relays would time out unpolled.
	followsOutage := round.anchor.Roster.GetName().HasCommitteeRoles() && !timing.HasTightBudget && c.schedule.GetMeasuredSlowdown() == roster.Slowdown{}
	if remaining = max(0, remaining); !followsOutage {
		return c.schedule.Backoff.LimitCount(remaining)
	}
	return remaining
}

// comparePollPriority orders first polls before repetitions. Relays come next, because their answers cover their
// leaves, and then the positions with the latest timeouts, such as those that only a poll starts.
func (r *certifierSlot) comparePollPriority(a, b int) int {
	return cmp.Or(
		cmp.Compare(r.polls[a].count, r.polls[b].count),
		cmp.Compare(len(r.layout.Positions[b].Children), len(r.layout.Positions[a].Children)),
		cmp.Compare(r.getTimeout(b), r.getTimeout(a)),
	)
}

// pollMissing polls the awaited controllers that are due, as many as one round trip and the budget allow.
func (c *Certifier) pollMissing(round *certifierSlot) {
	slot, layout, timing := round.anchor.GetSlot(), round.layout, &round.layout.Timing
	awaited := c.listAwaited(round)
	if len(awaited) == 0 || !isCurrent(c.ctx, c.schedule, round.anchor) {
		return
	}
	isEarly := func(index int) bool { return c.getPollTime(round, index) > c.ctx.Now }
	due, remaining := slices.DeleteFunc(slices.Clone(awaited), isEarly), c.countAffordableRequests(round, awaited)
	if slices.ContainsFunc(due, round.isOrphanedEdge) {
		reportCount := reportsPerDelegation * c.delegateCells(round, due, max(1, remaining/(reportsPerDelegation+1)))
		round.pendingAckCount, c.requestCount = round.pendingAckCount+reportCount, c.requestCount+reportCount
		// Only a standby hub makes the first poll of an orphaned edge site.
		due = slices.DeleteFunc(due, func(index int) bool {
			return isEarly(index) || round.isOrphanedEdge(index) && round.polls[index].count == 0
		})
		remaining = max(0, remaining-reportCount)
	}
	// The other half is a margin for the bypasses of a further round, which the controller can certify too.
	if len(due) > remaining/2 && c.mayDelegate(round) {
		reportCount := reportsPerDelegation * c.delegatePolls(round, due, (remaining+1)/(reportsPerDelegation+1))
		round.pendingAckCount, c.requestCount = round.pendingAckCount+reportCount, c.requestCount+reportCount
		due, remaining = slices.DeleteFunc(due, isEarly), remaining-reportCount
	}
	slices.SortStableFunc(due, round.comparePollPriority)
	class, request := c.schedule.GetClass(slot), buildPoll(round.anchor)
	quota, sendTime, resumeAt := len(due), c.ctx.Now, c.ctx.Now
	if quota > remaining {
		quota, resumeAt = c.limitOverflow(round, due, len(awaited), remaining), c.ctx.Now+timing.RoundTrip
	}
	for _, index := range due[:min(quota, int(timing.RoundTrip/max(1, timing.Core.SerializationDelay)))] {
		ackCount := round.countExpectedAcks(index)
		if remaining -= ackCount; remaining < 0 {
			resumeAt = max(resumeAt, c.ctx.Now+timing.RoundTrip)
			break
		}
		sent := round.polls[index]
		round.polls[index] = poll{sent.count + 1, cmp.Or(sent.firstAt, sendTime), sendTime}
		round.pendingAckCount, c.requestCount = round.pendingAckCount+ackCount, c.requestCount+1
		c.ctx.Send(layout.GetOccupant(index), class, request)
		// The answers are larger than the polls, and queue on the ingress.
		sendTime += timing.Core.SerializationDelay * 3 / 2
	}
	nextAt := model.Never
	for _, index := range awaited {
		nextAt = min(nextAt, c.getPollTime(round, index))
	}
	if nextAt != model.Never {
		c.SetTimer(timerPoll, slot, max(nextAt, sendTime, resumeAt))
	}
	c.tryCertify(round)
}
