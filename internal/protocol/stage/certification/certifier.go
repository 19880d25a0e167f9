package certification

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/liveness/lease"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/broadcast"
)

const (
	timerPoll step.TimerKind = iota
	timerDraft
	timerExpiry
	timerCertify
	timerFinalTotal
	timerRepeatDraft
)

// certifierSlot is the root of one acknowledgement round. The three certifiers work independently.
type certifierSlot struct {
	ackRound
	// early holds the acknowledgements until the round is open.
	early []receivedAck
	index int
	// announcedAt estimates when the heads announced the decision, plus the delay that a large roster adds.
	announcedAt  time.Duration
	hasCertified bool
	// isVerdictIssued is set if the heads have issued the anchor's verdict with an earlier certificate.
	isVerdictIssued bool
	// pauseAllowance is that of the anchor's epoch.
	pauseAllowance time.Duration
	// timedOut are the controllers whose timeout has expired, in this round or in one from which it inherits.
	timedOut roster.Set
	// inheritedTimeouts are those of timedOut that an earlier round has reported.
	inheritedTimeouts roster.Set
	// lateAckCount counts the acknowledgements that covered a position after the end of the anchor's verdict, the last of them at lastLateAckAt.
	lateAckCount  int
	lastLateAckAt time.Duration
	// lastAckAt is when an acknowledgement has last covered a position, of those for which isLatenessSample held.
	lastAckAt time.Duration
	// publishedSize is how many controllers the totals count that this certifier has offered.
	publishedSize int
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
	// pending is the last draft that was sent, or nil once it is obsolete.
	pending *sentDraft
	// requestCount is how many answers the recent polls and delegations of all rounds can cause.
	requestCount int
	// Flaps observes every roster, so that any controller can draft the next.
	Flaps         roster.FlapTracker
	certifyCensus CensusCertifier
	concludeRound RoundConcluder
}

// CensusCertifier returns the census that a certificate carries, given the merged one.
type CensusCertifier func(anchor *decisions.Entry, merged shedding.Census, excluded roster.Set) shedding.Census

// RoundConcluder is epochs.Transitions.ConcludeRound. It is called only for an anchor that names a change of the configuration.
type RoundConcluder func(
	anchor *decisions.Entry, target model.Slot, readiness knowledge.Readiness, ackCount int, base, draft *roster.Roster,
) model.EpochState

// NewCertifier returns a certifier that drafts within the guard of log.
func NewCertifier(
	ctx *step.Context, slotSchedule *schedule.Schedule, log *votelog.Log,
	certifyCensus CensusCertifier, concludeRound RoundConcluder,
) *Certifier {
	return &Certifier{
		ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, log: log,
		certifyCensus: certifyCensus, concludeRound: concludeRound,
	}
}

// StartSlot drops old state, and schedules the repetition of a pending draft.
func (c *Certifier) StartSlot() {
	c.decayRequestCounts()
	if c.slots.Retain(c.schedule.IsActive); c.pending != nil {
		c.SetTimer(timerRepeatDraft, 0, c.ctx.Slot.GetStart()+model.SlotDuration/4)
	}
}

// HandleTimer runs a timer that is due.
func (c *Certifier) HandleTimer(timer step.Timer) {
	round := c.slots.Find(timer.Slot)
	if round == nil && timer.Kind != timerRepeatDraft {
		return
	}
	switch timer.Kind {
	case timerRepeatDraft:
		c.repeatDraft()
	case timerPoll:
		c.pollMissing(round)
	case timerDraft:
		c.draftRoster(round)
	case timerExpiry:
		c.expireTimeouts(round)
	case timerCertify:
		c.tryCertify(round)
	case timerFinalTotal:
		c.publishFinalTotal(round)
	}
}

// StartRound begins the round of a slot whose decision and roster the controller holds, if it is a certifier.
func (c *Certifier) StartRound(anchor *decisions.Entry) {
	slot := anchor.GetSlot()
	if previous := c.slots.Find(c.decisions.GetPreviousInstance(slot)); previous != nil && previous.anchor != nil {
		c.tryCertify(previous)
	}
	if c.passOnTimeouts(anchor); !anchor.SkipsAckRound() {
		c.openRound(anchor)
	}
}

// joinSkippedRound opens the round of a steady slot once all heads have reported in it. Another certifier then
// runs that round, and only a certifier with the same acknowledgements can contradict its draft.
func (c *Certifier) joinSkippedRound(slot model.Slot, round *certifierSlot) {
	anchor := c.decisions.FindDecided(slot)
	if !anchor.SkipsAckRound() || anchor.Roster == nil {
		return
	}
	for group := range c.schedule.GetLayout(slot).Heads {
		if !slices.ContainsFunc(round.early, func(early receivedAck) bool { return early.ack.ForGroup && early.ack.Group == group }) {
			return
		}
	}
	c.openRound(anchor)
}

func (c *Certifier) openRound(anchor *decisions.Entry) {
	slot := anchor.GetSlot()
	index := slices.Index(c.schedule.GetRoles(slot+1).GetCertifiers(), c.ctx.ID)
	if index < 0 || !c.decisions.MatchesSchedule(anchor.Roster) || !isCurrent(c.ctx, c.schedule, anchor) || c.slots.Get(slot).anchor != nil {
		return
	}
	round, layout := c.slots.Get(slot), c.schedule.GetLayout(slot)
	timing := &layout.Timing
	round.ackRound, round.index = newAckRound(anchor, layout), index
	round.pauseAllowance = c.schedule.Topology.GetTopologyOf(anchor.Roster).Cluster.GetPauseAllowance()
	round.announcedAt = max(c.ctx.Now-layout.GetPosition(c.ctx.ID).Arrival, slot.GetStart()+timing.Announce) + broadcast.GetExtraDelay(c.schedule, anchor)
	// A decision that a repair brought must not delay the polls.
	for _, early := range round.early {
		if early.ack.ForGroup {
			round.announcedAt = min(round.announcedAt, max(c.ctx.Now-timing.AckTime, slot.GetStart()+timing.Announce))
		}
	}
	round.pendingAckCount, round.polls = 2*len(layout.Heads), map[int]poll{}
	c.SetTimer(timerPoll, slot, round.announcedAt+timing.AckTimeout)
	c.SetTimer(timerFinalTotal, slot, timing.GetVerdictEnd(anchor.GetDueBoundary()+model.SlotDuration))
	c.scheduleDraft(round, round.announcedAt+timing.AckTimeout)
	for _, early := range round.early {
		c.HandleAck(early.from, early.ack)
	}
	round.early = nil
}

// HandleAck takes an acknowledgement for an active anchor.
func (c *Certifier) HandleAck(from model.NodeID, ack *wire.Ack) {
	round := c.slots.Find(ack.Anchor)
	if round == nil && !ack.ForGroup && !ack.IsBypass && len(ack.Requests) == 0 {
		return
	}
	if round = c.slots.Get(ack.Anchor); round.anchor == nil {
		if len(round.early) < maxEarlyAcks {
			round.early = append(round.early, receivedAck{from, ack})
		}
		c.joinSkippedRound(ack.Anchor, round)
		return
	}
	first, end := getScope(from, ack).getRange(round.layout)
	if round.recordDelegatedPolls(from, ack.Leaves); ack.ForGroup || round.polls[first].count > 0 {
		round.pendingAckCount = max(0, round.pendingAckCount-1)
	}
	isLatenessSample := c.isLatenessSample(round, first, end, ack.Missing)
	if round.tally.Add(first, end, &ack.Statement) {
		if isLatenessSample {
			round.lastAckAt = c.ctx.Now
		}
		// The children of a crashed relay answer late because they are polled late, and not because their links are slow.
		isPromptAnswer := !ack.ForGroup && round.polls[first].count > 0 && !round.hasParentReported(first) && c.ctx.Now <= round.getAnswerTime(first)+round.layout.Timing.Hop/2
		if c.ctx.Now > round.layout.Timing.GetVerdictEnd(round.anchor.GetDueBoundary()) && !isPromptAnswer {
			round.lateAckCount, round.lastLateAckAt = round.lateAckCount+1, c.ctx.Now
		}
		if ack.ForGroup {
			round.limitAnnouncedAt(c.ctx.Now, first)
		}
		// A bypass that has crossed a poll is no answer to it.
		if parent := round.layout.Positions[first].Parent; ack.IsBypass {
			round.bypassedCollectors = append(round.bypassedCollectors, parent)
		} else if round.polls[first].count > 0 && !round.hasParentReported(first) {
			round.failedCollectors = append(round.failedCollectors, parent)
		}
		c.redraftForSlowLink(round, ack.Requests)
		c.advanceDraft(round)
		c.tryCertify(round)
	} else if ack.Leaves.Count > 0 {
		// The report starts the timeouts of its leaves.
		c.tryCertify(round)
	}
}

// limitAnnouncedAt corrects announcedAt, which is too late if a repair brought the decision. The position head
// has reported at now. If it lacks a listed controller, it has waited for its AckTimeout.
// With direct answers it can have waited two hops less, which its own hop and the one in GetLastAckOffset cover.
func (r *certifierSlot) limitAnnouncedAt(now time.Duration, head int) {
	isListedBelow := func(index int) bool {
		return index > head && index < r.layout.Positions[head].End && r.layout.Roster.Lists(r.layout.GetOccupant(index))
	}
	if r.tally.IsMissing(isListedBelow) {
		r.announcedAt = min(r.announcedAt, max(now-r.layout.Positions[head].AckTimeout, r.anchor.GetSlot().GetStart()+r.layout.Timing.Announce))
	}
}

// isSlow reports whether more acknowledgements were late than losses and a pause explain.
func (r *certifierSlot) isSlow() bool { return r.lateAckCount > maxLostLeaves }

// expectsSlowRound reports whether the next round will be late too. After several pauses, unlike on slow links, it will not.
func (c *Certifier) expectsSlowRound(round *certifierSlot, statement *knowledge.Statement) bool {
	return round.isSlow() && (len(statement.Requests) > 0 || round.lateAckCount > c.schedule.Topology.Cluster.MaxFaults/2)
}

// getNextInstance returns the instance after the anchor. If the anchor is timely, no slot in between can be.
func (r *certifierSlot) getNextInstance() model.Slot {
	return decisions.GetInstanceAfter(r.anchor.GetSlot(), &r.anchor.Value)
}

// findNextEntry returns the instance after the anchor, or nil unless it is timely and its roster is known.
func (c *Certifier) findNextEntry(round *certifierSlot) *decisions.Entry {
	if entry := c.decisions.FindDecided(round.getNextInstance()); entry != nil && entry.Roster != nil && entry.IsTimely {
		return entry
	}
	return nil
}

// verdictTarget is the verdict that carries a certificate.
type verdictTarget struct {
	slot   model.Slot
	dueAt  time.Duration
	timing *overlay.Timing
}

func (v verdictTarget) getEnd() time.Duration { return v.timing.GetVerdictEnd(v.dueAt) }

// getSendDelay returns what a slowdown adds to the way to the heads, if the certifier has measured it and the roster lacks it.
func (c *Certifier) getSendDelay(round *certifierSlot) time.Duration {
	own, core := c.schedule.GetOwnPath(), round.layout.Timing.Core
	return max(0, own.GetHop(core)-round.layout.Timing.Hop+time.Duration(len(round.layout.Heads))*(own.SerializationDelay-core.SerializationDelay))
}

// selectVerdict returns the verdict for a certificate that is sent at sendTime. It is the anchor's while there
// is time. Otherwise, and for a steady anchor, it is the next slot's. ok is false if sendTime is too late for both.
func (c *Certifier) selectVerdict(round *certifierSlot, sendTime time.Duration) (target verdictTarget, ok bool) {
	sendTime += c.getSendDelay(round)
	target = verdictTarget{round.anchor.GetSlot(), round.anchor.GetDueBoundary(), &round.layout.Timing}
	if !round.anchor.IsSteady && !round.isVerdictIssued && sendTime <= target.getEnd()+timeconst.SkewAllowance/2 {
		return target, true
	}
	target.slot, target.dueAt = round.getNextInstance(), target.dueAt+(round.getNextInstance()-target.slot).GetStart()
	if next := c.decisions.FindDecided(target.slot); next != nil && next.HasValue() {
		target.dueAt, target.timing = next.GetDueBoundary(), &c.schedule.GetLayout(target.slot).Timing
	}
	// Links that are slower than scheduled would not carry a second verdict in time.
	if round.isSlow() {
		return target, sendTime <= target.getEnd()
	}
	return target, sendTime <= target.timing.GetSecondVerdictEnd(target.dueAt)
}

// buildCertificate returns the strongest certificate that counts out the missing controllers. It returns false if some controllers
// could use that only after target is due, which would divide the outputs.
func (c *Certifier) buildCertificate(round *certifierSlot, statement *knowledge.Statement, target verdictTarget) (wire.Certificate, bool) {
	anchor, missing := round.anchor, round.listMissing()
	certificate := wire.Certificate{Anchor: anchor.GetSlot(), Levels: statement.Levels, Toggles: anchor.Roster.Unlisted.Toggle(missing)}
	certificate.Census, certificate.Feeders = c.certifyCensus(anchor, statement.Census, missing), statement.Feeders
	certificate.Lateness = round.measureLateness()
	notBefore, limit := lease.GetLastLeaseEnd(c.decisions, anchor, missing), target.dueAt-round.layout.Timing.Uncertainty
	if listed := slices.DeleteFunc(slices.Clone(missing), anchor.Roster.Unlisted.Contains); len(listed) > 0 {
		next := c.findNextEntry(round)
		if target.slot > anchor.GetSlot() && next != nil && next.Roster.Unlisted.Includes(listed) && lease.GetLastLeaseEnd(c.decisions, next, listed) <= limit {
			notBefore = max(notBefore, lease.GetLastLeaseEnd(c.decisions, next, listed))
		} else {
			// This is a timeout certificate. A listed controller can be live, but only if it holds the anchor's decision.
			certificate.Levels = knowledge.Levels{1}
		}
	}
	certificate.NotBefore = getOffsetRoundedUp(anchor.GetSlot(), notBefore)
	return certificate, notBefore <= limit
}

// assertCertificate panics unless certificate may go into the verdict of slot.
func (r *certifierSlot) assertCertificate(certificate *wire.Certificate, slot model.Slot) {
	listed := slices.DeleteFunc(r.listMissing(), r.anchor.Roster.Unlisted.Contains)
	if !r.timedOut.Includes(listed) {
		panic(fmt.Sprintf("certification: anchor=%d counts out the listed controllers %v, expected only those of timedOut=%v", certificate.Anchor, listed, r.timedOut))
	}
	if len(listed) > 0 && slot == certificate.Anchor && certificate.Levels != (knowledge.Levels{1}) {
		panic(fmt.Sprintf("certification: anchor=%d counts out the listed controllers %v with levels=%v, expected only depth 1 of the anchor", slot, listed, certificate.Levels))
	}
}

// isOvertaken reports whether anchor is from an outage, and a later slot is marked already. The certificate
// of anchor would act before that slot, and the controllers that have just returned could not use it in time.
func (c *Certifier) isOvertaken(anchor *decisions.Entry) bool {
	return isLaterSlotMarked(c.ctx, c.decisions, anchor.GetSlot()) && c.hasTooManyAbsent(anchor)
}

// tryCertify offers the certificate to the heads once the round waits for no controller.
func (c *Certifier) tryCertify(round *certifierSlot) {
	if round.hasCertified {
		return
	}
	if round.tally.IsMissing(func(index int) bool { return c.isAwaited(round, index) }) {
		c.scheduleExpiry(round)
		return
	}
	anchor := round.anchor
	target, ok := c.selectVerdict(round, c.ctx.Now)
	slot := target.slot
	// Only a timely anchor is certain to be covered by the lookback of later slots.
	if !ok || !anchor.IsTimely || len(anchor.Roster.OmitInTransition(round.listMissing())) > c.schedule.Topology.GetTopologyOf(anchor.Roster).Cluster.MaxExcluded {
		return
	}
	if c.isOvertaken(anchor) {
		return
	}
	// The heads ignore a slot that is more than one ahead.
	if slot > max(c.ctx.Slot, anchor.GetSlot())+1 {
		c.SetTimer(timerCertify, anchor.GetSlot(), (slot-1).GetStart()+round.layout.Timing.Uncertainty)
		return
	}
	statement := round.tally.Merge()
	certificate, ok := c.buildCertificate(round, &statement, target)
	if !ok {
		if slot == anchor.GetSlot() {
			c.SetTimer(timerCertify, slot, target.getEnd()+timeconst.SkewAllowance)
		}
		return
	}
	round.assertCertificate(&certificate, slot)
	round.hasCertified = true
	verdict := &wire.Verdict{Slot: slot, ToHead: true, IsUrgent: slot > anchor.GetSlot() && c.expectsSlowRound(round, &statement), Certificate: certificate}
	// The totals of the steady slots before a change would delay its certificate. publishFinalTotal offers them later.
	if slot > anchor.GetSlot() || !c.decisions.FindDecided(anchor.GetSlot()-1).SkipsAckRound() {
		verdict.Totals = c.takeTotals(round, &statement)
	}
	broadcast.LimitTotals(round.layout, verdict)
	c.ctx.SendToAll(c.schedule.GetRoles(slot).Heads, c.schedule.GetClass(slot), verdict)
	if verdict.IsUrgent {
		c.ctx.SendToAll(c.schedule.GetRoles(slot+1).GetCertifiers(), c.schedule.GetClass(slot), verdict)
	}
	c.repeatLateCertificate(round, verdict, target)
}

// repeatLateCertificate sends the heads a copy of a certificate that polls have completed within a hop of the end of target.
// The other certifiers can miss that verdict, and one lost datagram would then leave a whole group without the certificate.
func (c *Certifier) repeatLateCertificate(round *certifierSlot, verdict *wire.Verdict, target verdictTarget) {
	heads, class := c.schedule.GetRoles(target.slot).Heads, c.schedule.GetClass(target.slot)
	isLate := target.slot == round.anchor.GetSlot() && len(round.polls) > 0 && c.ctx.Now+target.timing.Hop > target.getEnd()
	if !isLate || target.timing.HasTightBudget || c.ctx.Governor.GetRemaining(class) < 3*len(heads) {
		return
	}
	for _, head := range heads {
		c.ctx.SendCopies(head, class, verdict, 1)
	}
}

// HandleCandidate takes what another certifier has offered to the heads of an active slot. They issue an urgent certificate at once. The slot's
// own would then be a second verdict, whose loss no controller can notice, so it goes into the next slot's verdict instead.
func (c *Certifier) HandleCandidate(offered *wire.Verdict) {
	if previous := c.decisions.FindDecided(c.decisions.GetPreviousInstance(offered.Slot)); offered.IsUrgent && (previous == nil || previous.Level == 0) {
		c.slots.Get(offered.Slot).isVerdictIssued = true
	}
}
