package certification

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/broadcast"
	"github.com/mistral-grid/gridpact/internal/protocol/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/lease"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/step"
	"github.com/mistral-grid/gridpact/internal/protocol/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const (
	timerPoll step.TimerKind = iota
	timerDraft
	timerVerdictEnd
	timerNextVerdictEnd
)

// certifierSlot is the root of one acknowledgement round. The three certifiers work independently.
type certifierSlot struct {
	// anchor is nil until the round has started here. Until then early holds the acknowledgements.
	anchor *decisions.Entry
	early  []receivedAck
	layout *overlay.Layout
	index  int
	tally  *knowledge.Tally
	// announcedAt estimates when the heads announced the decision, plus the delay that a large roster adds.
	announcedAt  time.Duration
	hasCertified bool
	// publishedTotal is the datagram count of the total that this certifier has offered.
	publishedTotal uint32
	polling
	drafting
}

// Certifier is a controller's part in the rounds that it certifies.
type Certifier struct {
	step.Timers
	ctx       *step.Context
	decisions *decisions.Table
	schedule  *schedule.Schedule
	log       *votelog.Log
	slots     step.SlotStates[certifierSlot]
	// Flaps observes every roster, so that any controller can draft the next.
	Flaps roster.FlapTracker
	// CertifyCensus returns the census that a certificate carries, given the merged one. By default it carries none.
	CertifyCensus func(anchor *decisions.Entry, merged shedding.Census) shedding.Census
}

// NewCertifier returns a certifier that drafts within the guard of log.
func NewCertifier(ctx *step.Context, slotSchedule *schedule.Schedule, log *votelog.Log) *Certifier {
	return &Certifier{ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, log: log,
		CertifyCensus: func(*decisions.Entry, shedding.Census) shedding.Census { return shedding.Census{} }}
}

// StartSlot drops old state.
func (c *Certifier) StartSlot() { c.slots.Retain(c.schedule.IsActive) }

// HandleTimer runs a timer that is due.
func (c *Certifier) HandleTimer(timer step.Timer) {
	round := c.slots.Find(timer.Slot)
	if round == nil {
		return
	}
	switch timer.Kind {
	case timerPoll:
		c.pollMissing(round)
	case timerDraft:
		// A certificate that is due must not queue behind the drafts.
		c.tryCertify(round)
		c.draftRoster(round)
	case timerVerdictEnd:
		c.tryCertify(round)
		c.scheduleNextVerdictEnd(round)
	case timerNextVerdictEnd:
		c.tryCertify(round)
		c.publishFinalTotal(round)
	}
}

// StartRound begins the round of a slot whose decision and roster the controller holds, if it is a certifier.
func (c *Certifier) StartRound(anchor *decisions.Entry) {
	slot := anchor.GetSlot()
	if previous := c.slots.Find(slot - 1); previous != nil && previous.anchor != nil {
		c.tryCertify(previous)
	}
	index := slices.Index(c.schedule.GetRoles(slot+1).GetCertifiers(), c.ctx.ID)
	if index < 0 || !c.decisions.MatchesSchedule(anchor.Roster) || !isCurrent(c.ctx, c.schedule, anchor) || c.slots.Get(slot).anchor != nil {
		return
	}
	round, layout := c.slots.Get(slot), c.schedule.GetLayout(slot)
	timing := &layout.Timing
	round.anchor, round.layout, round.index, round.tally = anchor, layout, index, knowledge.NewTally(0, len(layout.Positions))
	round.announcedAt = max(c.ctx.Now-layout.GetPosition(c.ctx.ID).Arrival, slot.GetStart()+timing.Announce) + broadcast.GetExtraDelay(c.schedule, anchor)
	// A decision that a repair brought must not delay the polls.
	for _, early := range round.early {
		if early.ack.ForGroup {
			round.announcedAt = min(round.announcedAt, max(c.ctx.Now-timing.AckTime, slot.GetStart()+timing.Announce))
		}
	}
	round.pendingAckCount = 2 * len(layout.Heads)
	c.SetTimer(timerPoll, slot, round.announcedAt+timing.AckTimeout)
	c.SetTimer(timerVerdictEnd, slot, timing.GetVerdictEnd(anchor.GetDueSlot()))
	c.scheduleDraft(round, round.announcedAt+timing.AckTimeout)
	for _, early := range round.early {
		c.HandleAck(early.from, early.ack)
	}
	round.early = nil
}

// HandleAck takes an acknowledgement for an active anchor.
func (c *Certifier) HandleAck(from model.NodeID, ack *wire.Ack) {
	round := c.slots.Find(ack.Anchor)
	if round == nil && !ack.ForGroup && len(ack.Requests) == 0 {
		return
	}
	if round = c.slots.Get(ack.Anchor); round.anchor == nil {
		if len(round.early) < maxEarlyAcks {
			round.early = append(round.early, receivedAck{from, ack})
		}
		return
	}
	round.pendingAckCount = max(0, round.pendingAckCount-1)
	if first, end := getRange(round.layout, from, ack); round.tally.Add(first, end, &ack.Statement) {
		c.tryCertify(round)
	}
}

// isAwaited reports whether a verdict of slot waits for a controller until its end. It
// does for one that has only just been unlisted, which may merely be paused.
func (c *Certifier) isAwaited(slot model.Slot, id model.NodeID) bool {
	members, previous := c.decisions.GetDecidedRoster(slot), c.decisions.GetDecidedRoster(slot-1)
	return members == nil || previous == nil || members.Lists(id) || previous.Lists(id)
}

// listOccupants returns the controllers at positions, which can include heads.
func (r *certifierSlot) listOccupants(positions []int) roster.Set {
	var ids []model.NodeID
	for _, index := range positions {
		if !r.layout.Positions[index].IsHead() {
			ids = append(ids, r.layout.GetOccupant(index))
		}
	}
	return roster.NewSet(ids)
}

// findExclusions returns the missing controllers and the time until which one of them can hold a lease. It returns false if one of
// them must be waited for. A certificate for the verdict of next, the slot after the anchor, can exclude those whom next unlists.
func (c *Certifier) findExclusions(round *certifierSlot, next *decisions.Entry) (missing roster.Set, notBefore time.Duration, ok bool) {
	slot, timing := round.anchor.GetSlot(), &round.layout.Timing
	isExcusedBy := func(entry *decisions.Entry, id model.NodeID) bool {
		return entry != nil && !entry.Roster.Lists(id) && (c.ctx.Now >= timing.GetVerdictEnd(entry.GetDueSlot()) || !c.isAwaited(entry.GetSlot(), id))
	}
	if round.tally.IsMissing(func(index int) bool {
		id := round.layout.GetOccupant(index)
		return !round.layout.Positions[index].IsHead() && !isExcusedBy(round.anchor, id) && !isExcusedBy(next, id)
	}) {
		return nil, 0, false
	}
	missing = round.listOccupants(round.tally.ListMissing())
	listed := slices.DeleteFunc(slices.Clone(missing), round.anchor.Roster.Unlisted.Contains)
	notBefore = lease.GetLastLeaseEnd(c.decisions, round.anchor, missing.Toggle(listed))
	if len(listed) > 0 {
		notBefore = max(notBefore, lease.GetLastLeaseEnd(c.decisions, next, listed))
	}
	return missing, notBefore - slot.GetStart(), len(missing) <= c.schedule.Topology.Cluster.MaxExcluded
}

// tryCertify offers the certificate to the heads once every controller has acknowledged or may be counted out. It is for the anchor's own
// verdict while there is time. Otherwise, and for a steady anchor, it is for that of the next slot.
func (c *Certifier) tryCertify(round *certifierSlot) {
	anchor, timing := round.anchor, &round.layout.Timing
	slot, dueSlot := anchor.GetSlot(), anchor.GetDueSlot()
	// Only a timely anchor is certain to be covered by the lookback of later slots.
	if round.hasCertified || !anchor.IsTimely {
		return
	}
	var next *decisions.Entry
	if isLate := func() bool { return c.ctx.Now > timing.GetVerdictEnd(dueSlot)+overlay.SkewAllowance/2 }; anchor.IsSteady || isLate() {
		slot, dueSlot = slot+1, dueSlot+1
		if entry := c.decisions.FindDecided(slot); entry != nil && entry.Roster != nil && entry.IsTimely {
			next, dueSlot = entry, entry.GetDueSlot()
		}
		if isLate() {
			return
		}
	}
	missing, notBefore, ok := c.findExclusions(round, next)
	// A certificate that some controllers could use only after the boundary would divide the outputs.
	if !ok || anchor.GetSlot().GetStart()+notBefore+timing.Uncertainty > dueSlot.GetStart() {
		return
	}
	round.hasCertified = true
	statement := round.tally.Merge()
	verdict := &wire.Verdict{Slot: slot, ToHead: true, Totals: round.takeTotal(&statement), Certificate: wire.Certificate{
		Anchor: anchor.GetSlot(), Levels: statement.Levels, Toggles: anchor.Roster.Unlisted.Toggle(missing), NotBefore: (notBefore + time.Millisecond - 1).Truncate(time.Millisecond),
		Census: c.CertifyCensus(anchor, statement.Census),
	}}
	broadcast.LimitTotals(timing, verdict)
	c.ctx.SendToAll(c.schedule.GetRoles(slot).Heads, c.schedule.GetClass(slot), verdict)
}

func (c *Certifier) scheduleNextVerdictEnd(round *certifierSlot) {
	slot := round.anchor.GetSlot()
	c.SetTimer(timerNextVerdictEnd, slot, round.layout.Timing.GetVerdictEnd(round.anchor.GetDueSlot()+1))
}

// takeTotal returns the cost of the slot before the anchor, if it counts more than what was offered before.
func (r *certifierSlot) takeTotal(statement *knowledge.Statement) []wire.Total {
	if statement.Counts.Datagrams <= r.publishedTotal {
		return nil
	}
	r.publishedTotal = statement.Counts.Datagrams
	var positions []int
	for _, offset := range slices.Concat(statement.Missing, statement.Uncounted) {
		positions = append(positions, int(offset))
	}
	return []wire.Total{{Slot: r.anchor.GetSlot() - 1, Counts: statement.Counts, Toggles: r.anchor.Roster.Unlisted.Toggle(r.listOccupants(positions))}}
}

// publishFinalTotal offers a total that no certificate carried, or that late acknowledgements completed, for a later verdict.
func (c *Certifier) publishFinalTotal(round *certifierSlot) {
	statement := round.tally.Merge()
	verdict := &wire.Verdict{Slot: c.ctx.Slot + 1, ToHead: true, Totals: round.takeTotal(&statement)}
	if broadcast.LimitTotals(&round.layout.Timing, verdict); len(verdict.Totals) > 0 {
		c.ctx.SendToAll(c.schedule.GetRoles(verdict.Slot).Heads, c.schedule.GetClass(verdict.Slot), verdict)
	}
}
