package certification

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

// A parent repeats the decision to a leaf whose acknowledgement is overdue. That repairs the loss of
// either datagram, and shows that a leaf that stays silent has been so since this moment.
//
// With direct answers, relays are polled too. The child then also answers the certifiers, and its parent reports at
// once. The poll and that answer take two hops, as a relay's report does through the head, so the loss costs no time.

// getAckDueTime returns when the schedule expects the acknowledgement of the child at index.
func (c *collector) getAckDueTime(layout *overlay.Layout, index int) time.Duration {
	child, queueTime := layout.Positions[index], layout.Timing.Core.SerializationDelay
	if c.hasDirectAnswers {
		// A needless poll causes a further report of each collector above the child.
		queueTime *= timeconst.QueuedDatagrams
	}
	return c.startedAt + child.Arrival - layout.Positions[c.position].Arrival + child.AckTime + child.Hop + queueTime
}

// listUnpolled returns the silent children that were not polled yet: those that are overdue at now, and when the next one is.
func (c *collector) listUnpolled(layout *overlay.Layout, now time.Duration) (overdue []int, nextDue time.Duration) {
	position, nextDue := layout.Positions[c.position], model.Never
	for _, index := range position.Children {
		child := layout.Positions[index]
		isPollable := child.IsLeaf() || c.pollsRelays
		if !isPollable || c.tally.Covers(index) || slices.Contains(c.polled, index) || !layout.Roster.Lists(layout.GetOccupant(index)) {
			continue
		}
		if dueAt := c.getAckDueTime(layout, index) + c.jitter; dueAt <= now {
			overdue = append(overdue, index)
		} else {
			nextDue = min(nextDue, dueAt)
		}
	}
	return overdue, nextDue
}

// isExplainedByLoss reports whether loss explains the silence of the overdue and the polled children.
// A polled child that has acknowledged since counts only against maxPolledChildren.
func (c *collector) isExplainedByLoss(overdue []int) bool {
	silentCount := len(overdue)
	for _, index := range c.polled {
		if !c.tally.Covers(index) {
			silentCount++
		}
	}
	return !c.exceedsLoss && silentCount <= maxLostLeaves && len(c.polled)+len(overdue) <= maxPolledChildren
}

func (a *Acknowledger) schedulePoll(entry *decisions.Entry, role int, source *collector) {
	layout := a.schedule.GetLayout(entry.GetSlot())
	// One timer serves the leaves that are due within timeconst.PollBatchTime.
	if _, nextDue := source.listUnpolled(layout, 0); nextDue != model.Never {
		a.SetTimer(getPollTimer(role), entry.GetSlot(), max(nextDue, a.ctx.Now+timeconst.PollBatchTime))
	}
}

func (a *Acknowledger) pollChildren(entry *decisions.Entry, role int, source *collector) {
	layout, class := a.schedule.GetLayout(entry.GetSlot()), a.schedule.GetClass(entry.GetSlot())
	overdue, _ := source.listUnpolled(layout, a.ctx.Now)
	isLoss := source.isExplainedByLoss(overdue)
	// More silent leaves than loss explains are probably late. Polls would add to the load, so they wait until no more acknowledgements arrive.
	if !isLoss && len(overdue) > 0 && len(overdue) != source.overdueCount {
		source.overdueCount = len(overdue)
		a.SetTimer(getPollTimer(role), entry.GetSlot(), a.ctx.Now+a.schedule.Backoff.GetDelay(layout.Positions[source.position].AckTime, 0))
		return
	}
	source.polled, source.exceedsLoss = append(source.polled, overdue...), !isLoss
	for _, index := range overdue {
		id, poll := layout.GetOccupant(index), buildPoll(entry)
		poll.AsksForDirectAnswer = source.isRedirected(layout, index)
		// Two polls at once make a second loss harmless.
		if a.ctx.Send(id, class, poll); isLoss && hasRoomForPolls(layout.Positions[index]) {
			a.ctx.SendCopies(id, class, poll, 1)
		}
	}
	if a.schedulePoll(entry, role, source); source.hasDirectAnswers && isLoss && len(overdue) > 0 {
		a.advanceCollector(entry, role, source)
	}
}

// resumePolls ends the postponement of the polls once loss explains the children that are still overdue.
func (a *Acknowledger) resumePolls(entry *decisions.Entry, role int, source *collector) {
	if source.overdueCount == 0 || !source.hasDirectAnswers {
		return
	}
	overdue, _ := source.listUnpolled(a.schedule.GetLayout(entry.GetSlot()), a.ctx.Now)
	if source.isExplainedByLoss(overdue) {
		source.overdueCount = 0
		a.schedulePoll(entry, role, source)
	}
}

// isRedirected reports whether the collector asks the child at index for a direct answer.
// The certifiers' budgets have no room for more answers than loss explains.
func (c *collector) isRedirected(layout *overlay.Layout, index int) bool {
	return c.hasDirectAnswers && !c.exceedsLoss && slices.Contains(c.polled, index) &&
		layout.Timing.CanAnswerDirectly(layout.Positions[index])
}

// awaitsChild reports whether source lacks the acknowledgement of a child that no direct answer replaces.
func (a *Acknowledger) awaitsChild(entry *decisions.Entry, source *collector) bool {
	layout := a.schedule.GetLayout(entry.GetSlot())
	return slices.ContainsFunc(layout.Positions[source.position].Children, func(index int) bool {
		return !source.tally.Covers(index) && !source.isRedirected(layout, index) &&
			(!layout.Positions[index].IsLeaf() || a.isAwaited(entry, layout.GetOccupant(index)))
	})
}

// AnswerCertifiers answers a poll that asks for a direct answer, as if each certifier had sent it. It sends nothing
// that would arrive after the certifiers start their own polls. When many links are slow, only those keep within the budget.
func (a *Acknowledger) AnswerCertifiers(entry *decisions.Entry) {
	timing := &a.schedule.GetLayout(entry.GetSlot()).Timing
	if a.ctx.Now+a.schedule.GetOwnPath().GetHop(timing.Core) > entry.GetSlot().GetStart()+timing.Announce+timing.AckTimeout {
		return
	}
	for _, certifier := range a.schedule.GetRoles(entry.GetSlot() + 1).GetCertifiers() {
		a.AnswerPoll(certifier, entry)
	}
}
