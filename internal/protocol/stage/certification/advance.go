package certification

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/liveness/lease"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// The advance falls only after minLateChangeCount changes have missed their due time within congestionSlots. A burst of crashes causes fewer.
const minLateChangeCount = 6

// Each certifier of a slot that may act early sends either an early certificate or a postponement, and never both.

// schedulePostponement opens that choice for a round that has just started.
func (c *Certifier) schedulePostponement(round *certifierSlot) {
	anchor, slot := round.anchor, round.anchor.GetSlot()
	// The guard keeps a restarted certifier from choosing again, and the anchor's roster gives each index to one controller.
	round.mayActEarly = c.decisions.MayActEarly(anchor) && c.log.Guard.Permits(slot) &&
		slices.Index(c.schedule.Topology.GetRoles(slot+1, anchor.Roster).GetCertifiers(), c.ctx.ID) == round.index
	if round.mayActEarly {
		c.SetTimer(timerPostpone, slot, c.getEarlyVerdictEnd(round))
	}
}

func (c *Certifier) getEarlyVerdictEnd(round *certifierSlot) time.Duration {
	return round.layout.Timing.GetEarlyVerdictEnd(round.anchor.GetDueTime()) + timeconst.SkewAllowance/2 - c.getSendDelay(round)
}

// chooseEarlyAction reports whether every controller can receive and use verdict, which is offered now, before its anchor is due.
func (c *Certifier) chooseEarlyAction(round *certifierSlot, verdict *wire.Verdict) bool {
	anchor, timing := round.anchor, &round.layout.Timing
	if !round.mayActEarly {
		return false
	}
	sizeDelay := timing.GetSpreadDelay(max(0, wire.MeasureBody(verdict.Slot, verdict)-model.TypicalPayloadBytes))
	isInTime := verdict.Slot == anchor.GetSlot() && c.ctx.Now+sizeDelay <= c.getEarlyVerdictEnd(round)
	isUsable := anchor.GetSlot().GetStart()+verdict.Certificate.NotBefore <= anchor.GetDueTime()-timing.Uncertainty
	if !isInTime || !isUsable || !lease.CanActEarly(c.decisions, anchor) {
		c.postponeAction(round)
		return false
	}
	round.mayActEarly = false
	return true
}

// postponeAction tells the heads that this certifier offers no early certificate, unless it has made its choice.
func (c *Certifier) postponeAction(round *certifierSlot) {
	slot := round.anchor.GetSlot()
	heads, class := c.schedule.GetRoles(slot).Heads, c.schedule.GetClass(slot)
	// The certificate and the draft need the budget more.
	if round.mayActEarly && c.ctx.Governor.GetRemaining(class) >= 3*len(heads) {
		c.ctx.SendToAll(heads, class, &wire.Postponement{Slot: slot, ToHead: true, Index: round.index})
	}
	round.mayActEarly = false
}

// listAdvances returns the advances that the cluster tries under timing, in order.
func listAdvances(timing *overlay.Timing) [3]time.Duration {
	return [...]time.Duration{timing.GetAdvance(), (timing.GetAdvance() / 2).Truncate(time.Millisecond), 0}
}

// chooseAdvance returns the roster.Name.Advance of draft, whose name has its final action delay. That gives the scheduled
// action time, unless changes often miss it, as on slow hosts. Each miss costs the broadcast of a postponement. So the
// cluster then takes the next of listAdvances, and tries the scheduled time again once in marginPeriodSlots.
func (c *Certifier) chooseAdvance(name roster.Name, base, draft *roster.Roster) time.Duration {
	timing := &c.schedule.Topology.GetTree(name.Anchor, draft).Timing
	if name.ActionDelay != timing.ActionDelay {
		return 0
	}
	advances, index := listAdvances(timing), c.findAdvanceIndex(base)
	if name.Anchor%marginPeriodSlots <= timeconst.ConditionPeriod {
		index = 0
	}
	for ; index < len(advances)-1; index++ {
		switch counts := c.countChanges(advances[index+1], advances[index]); {
		case counts.late < minLateChangeCount || 4*counts.late <= counts.total:
			return advances[index]
		case 4*counts.afterBoundary > counts.late:
			// Crashes and pauses would miss a smaller advance too.
			return 0
		}
	}
	return 0
}

// changeCounts counts changes of the output: all, those that acted after their due time, and those that acted after their boundary.
type changeCounts struct{ total, late, afterBoundary int }

// countChanges counts the marked changes within congestionSlots whose advance is above low, and at most high.
func (c *Certifier) countChanges(low, high time.Duration) (counts changeCounts) {
	for slot := c.ctx.Slot; slot > c.ctx.Slot-congestionSlots; slot-- {
		entry := c.decisions.FindDecided(slot)
		if entry == nil || entry.Level == 0 || !entry.IsTimely || !c.decisions.MayChangeOutput(slot) ||
			entry.GetAdvance() <= low || entry.GetAdvance() > high {
			continue
		}
		if counts.total++; entry.GetApplyTime() > entry.GetDueTime() {
			counts.late++
		}
		if entry.GetApplyTime() > entry.GetDueBoundary() {
			counts.afterBoundary++
		}
	}
	return counts
}

// findAdvanceIndex returns the index in listAdvances of the advance of members, or 0 if its action delay is not the scheduled one.
func (c *Certifier) findAdvanceIndex(members *roster.Roster) int {
	name := members.GetName()
	timing := &c.schedule.Topology.GetTree(c.ctx.Slot, members).Timing
	// An ID can state a rounded advance, or none.
	for index, advance := range listAdvances(timing) {
		if name.Advance = advance; name.ActionDelay == timing.ActionDelay && name.GetID() == members.ID {
			return index
		}
	}
	return 0
}
