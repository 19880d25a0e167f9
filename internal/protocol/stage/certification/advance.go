package certification

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/liveness/lease"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// minLateChangeCount changes of the output that miss their due time within congestionSlots end the advance. A burst of crashes causes fewer.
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

// chooseAdvance returns the roster.Name.Advance of draft, whose name has its final action delay. That gives the
// scheduled action time, unless changes often miss it, because each miss costs the broadcast of a postponement.
// The cluster then uses the whole action delay, and tries the scheduled time again once in marginPeriodSlots.
func (c *Certifier) chooseAdvance(name roster.Name, base, draft *roster.Roster) time.Duration {
	timing := &c.schedule.Topology.GetTree(name.Anchor, draft).Timing
	isRetryDue := name.Anchor%marginPeriodSlots <= timeconst.ConditionPeriod
	if name.ActionDelay != timing.ActionDelay || c.hasDroppedAdvance(base) && !isRetryDue || c.countLateChanges() >= minLateChangeCount {
		return 0
	}
	return timing.GetAdvance()
}

// countLateChanges returns how many changes of the output within congestionSlots were marked to act after their due time.
func (c *Certifier) countLateChanges() (count int) {
	for slot := c.ctx.Slot; slot > c.ctx.Slot-congestionSlots; slot-- {
		if entry := c.decisions.FindDecided(slot); entry != nil && entry.Level > 0 && entry.IsTimely {
			if entry.GetApplyTime() > entry.GetDueTime() && c.decisions.MayChangeOutput(slot) {
				count++
			}
		}
	}
	return count
}

// hasDroppedAdvance reports whether members has the scheduled action delay, but not an advance that its ID could state.
func (c *Certifier) hasDroppedAdvance(members *roster.Roster) bool {
	name := members.GetName()
	timing := &c.schedule.Topology.GetTree(c.ctx.Slot, members).Timing
	if name.Advance != 0 || name.ActionDelay != timing.ActionDelay {
		return false
	}
	name.Advance = timing.GetAdvance()
	return name.GetID() != members.ID
}
