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

// listUnpolled returns the silent leaves that were not polled yet: those that are overdue at now, and when the next one is.
func (c *collector) listUnpolled(layout *overlay.Layout, now time.Duration) (overdue []int, nextDue time.Duration) {
	position, nextDue := &layout.Positions[c.position], model.Never
	for _, index := range position.Children {
		child := &layout.Positions[index]
		if !child.IsLeaf() || c.tally.Covers(index) || slices.Contains(c.polled, index) || !layout.Roster.Lists(layout.GetOccupant(index)) {
			continue
		}
		if dueAt := c.startedAt + child.Arrival - position.Arrival + child.AckTime + child.Hop + layout.Timing.Core.SerializationDelay; dueAt <= now {
			overdue = append(overdue, index)
		} else {
			nextDue = min(nextDue, dueAt)
		}
	}
	return overdue, nextDue
}

func (a *Acknowledger) schedulePoll(entry *decisions.Entry, role int, source *collector) {
	layout := a.schedule.GetLayout(entry.GetSlot())
	// One timer serves the leaves that are due within timeconst.PollBatchTime.
	if _, nextDue := source.listUnpolled(layout, 0); nextDue != model.Never {
		a.SetTimer(getPollTimer(role), entry.GetSlot(), max(nextDue, a.ctx.Now+timeconst.PollBatchTime))
	}
}

func (a *Acknowledger) pollLeaves(entry *decisions.Entry, role int, source *collector) {
	layout, class := a.schedule.GetLayout(entry.GetSlot()), a.schedule.GetClass(entry.GetSlot())
	overdue, _ := source.listUnpolled(layout, a.ctx.Now)
	isLoss := len(source.polled)+len(overdue) <= maxLostLeaves
	// More silent leaves than loss explains are probably late. Polls would add to the load, so they wait until no more acknowledgements arrive.
	if !isLoss && len(overdue) > 0 && len(overdue) != source.overdueCount {
		source.overdueCount = len(overdue)
		a.SetTimer(getPollTimer(role), entry.GetSlot(), a.ctx.Now+a.schedule.Backoff.GetDelay(layout.Positions[source.position].AckTime, 0))
		return
	}
	for _, index := range overdue {
		id, poll := layout.GetOccupant(index), buildPoll(entry)
		// Two polls at once make a second loss harmless.
		if a.ctx.Send(id, class, poll); isLoss && !layout.Positions[index].IsNarrow {
			a.ctx.SendCopies(id, class, poll, 1)
		}
	}
	source.polled = append(source.polled, overdue...)
	a.schedulePoll(entry, role, source)
}
