// Package certification proves that every live controller holds a slot's decision: acknowledgements
// go up the tree, the certifiers turn them into a certificate and the next roster, and each controller marks the slots.
package certification

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/broadcast"
)

const (
	maxEarlyAcks = 64
	// maxLostLeaves is how many silent leaves of one parent loss explains. More are probably late.
	maxLostLeaves = 2
	// maxPolledChildren adds one child that was polled although its acknowledgement was only late.
	maxPolledChildren = maxLostLeaves + 1
)

// A controller can collect as a relay and as a head. The timers' kinds are 2*role and 2*role+1.
const (
	roleRelay = iota
	roleHead
	roleCount
)

const (
	timerBypass = step.TimerKind(2*roleCount) + iota
	timerAggregate
)

func getAckTimer(role int) step.TimerKind  { return step.TimerKind(2 * role) }
func getPollTimer(role int) step.TimerKind { return step.TimerKind(2*role + 1) }

// Reporter supplies what an acknowledgement states besides the levels.
type Reporter struct {
	// GetSent returns what the controller sent in slot, and false unless that is exact and final.
	GetSent      func(slot model.Slot) (model.Counts, bool)
	GetCondition func() roster.Condition
	// GetCensus returns what the controller states about the standing requests. Every statement that covers the controller must hold it.
	GetCensus func(anchor *decisions.Entry) shedding.Census
	// GetFeederReport returns the loads that the controller states, which are summed.
	GetFeederReport func(anchor *decisions.Entry) allocation.Report
	// GetReadiness is called only for an anchor that names a change of the configuration.
	GetReadiness func(anchor *decisions.Entry) knowledge.Readiness
	// IsAbsent reports whether a planned absence is in effect and goes on. It is called only for an anchor whose roster records that.
	IsAbsent func() bool
}

// collector merges the acknowledgements below one position.
type collector struct {
	position int
	tally    *knowledge.Tally
	// startedAt is when the decision arrived, plus the delay that a large roster adds.
	startedAt time.Duration
	polled    []int
	// ackCount counts the acknowledgements sent, the last of them at lastAckAt.
	ackCount  int
	lastAckAt time.Duration
	// overdueCount is how many leaves were overdue when their polls were last postponed.
	overdueCount int
	// jitter is how long after an acknowledgement is due its sender is polled.
	jitter           time.Duration
	hasDirectAnswers bool
	// pollsRelays is set if relays are polled like leaves, and exceedsLoss once more children were polled than loss explains.
	pollsRelays, exceedsLoss bool
	// isSettled is set once the collector waits for no child, and isComplete once it lacks no awaited controller.
	isSettled, isComplete bool
}

// receivedAck is an acknowledgement with its sender.
type receivedAck struct {
	from model.NodeID
	ack  *wire.Ack
}

type acknowledgerSlot struct {
	hasStarted bool
	// isSkipped is set while the controller holds a decision that it need not acknowledge. group is its index as a head, or -1.
	isSkipped  bool
	group      int
	collectors [roleCount]*collector
	// early arrived before the slot's layout was known.
	early []receivedAck
	bypassing
	aggregators []*aggregator
	// answered are the controllers whose polls were answered at answeredAt, or within a hop of it.
	answered   []model.NodeID
	answeredAt time.Duration
	// subscribers are the certifiers that have polled this relay while its subtree was incomplete.
	subscribers []model.NodeID
}

// Acknowledger is a controller's part in the acknowledgement rounds, as a leaf, a relay or a head.
type Acknowledger struct {
	step.Timers
	ctx       *step.Context
	decisions *decisions.Table
	schedule  *schedule.Schedule
	marker    *Marker
	reporter  Reporter
	slots     step.SlotStates[acknowledgerSlot]
	// undecidedCounts holds the slots whose counts the controller has stated before it had their decision.
	undecidedCounts step.SlotStates[struct{}]
	// jitter is the decaying maximum that measureJitter has found.
	jitter time.Duration
	// roundRequestCount counts the results of TakeRoundRequest that were true since the controller last needed no round.
	roundRequestCount int
	// delegatedLeafCount is how many leaves the controller has polled for certifiers in the current slot.
	delegatedLeafCount int
}

// NewAcknowledger returns an acknowledger that states the levels that marker has marked.
func NewAcknowledger(ctx *step.Context, slotSchedule *schedule.Schedule, marker *Marker, reporter Reporter) *Acknowledger {
	return &Acknowledger{ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, marker: marker, reporter: reporter}
}

// StartSlot drops old state. A controller whose acknowledgements are too slow to get it listed tells the certifiers of its link directly.
func (a *Acknowledger) StartSlot() {
	a.slots.Retain(a.schedule.IsActive)
	a.delegatedLeafCount = 0
	a.jitter -= a.jitter / jitterDecayDivisor
	a.undecidedCounts.Retain(a.decisions.IsInWindow)
	members, _ := a.decisions.GetNewestRoster()
	if members.Lists(a.ctx.ID) || a.schedule.IsStalled() || a.ctx.Slot%2 != 0 || !a.decisions.IsInstance(a.ctx.Slot) || members.GetAbsence(a.ctx.ID) != 0 && a.reporter.IsAbsent() {
		return
	}
	ack := &wire.Ack{Anchor: a.ctx.Slot, Statement: knowledge.NewReturningStatement(a.ctx.ID)}
	a.addCondition(&ack.Statement, members)
	// Certifier.listSilent would otherwise drop the recorded slowdown.
	recorded := members.Conditions.Find(a.ctx.ID)
	isRenewalDue := recorded.Slowdown != (roster.Slowdown{}) && a.ctx.Slot%timeconst.ConditionPeriod == 0
	if isRenewalDue && len(ack.Requests) == 0 {
		ack.Requests = roster.Entries{{ID: a.ctx.ID, Condition: recorded}}
	}
	if isRenewalDue || len(ack.Requests) > 0 && ack.Requests[0].Slowdown.Exceeds(members.GetSlowdown(a.ctx.ID)) {
		a.ctx.SendToAll(a.schedule.GetRoles(a.ctx.Slot+1).GetCertifiers(), a.schedule.GetClass(a.ctx.Slot), ack)
	}
}

// HandleTimer runs a timer that is due.
func (a *Acknowledger) HandleTimer(timer step.Timer) {
	state, entry, role := a.slots.Find(timer.Slot), a.decisions.FindDecided(timer.Slot), int(timer.Kind/2)
	switch {
	case state == nil || entry == nil:
	case timer.Kind == timerBypass:
		a.bypassAsLeaf(entry)
	case timer.Kind == timerAggregate:
		a.runAggregators(entry)
	case timer.Kind == getAckTimer(role):
		a.sendMerged(entry, state.collectors[role])
	default:
		a.pollChildren(entry, role, state.collectors[role])
	}
}

// isCurrent reports whether the round of anchor can still yield a certificate or timely counts.
// While no slot is marked, a late decision has a round too, because only a draft can correct the roster.
func isCurrent(ctx *step.Context, slotSchedule *schedule.Schedule, anchor *decisions.Entry) bool {
	maxAge := max(anchor.GetDueSlot()-anchor.GetSlot(), slotSchedule.GetTiming().ActionDelay) + 1
	return ctx.Slot <= anchor.GetSlot()+maxAge || ctx.Slot <= model.GetSlot(anchor.Record.DecidedAt)+maxAge && slotSchedule.Overload.AreRolesFailing()
}

// StartRound begins the round of a slot whose decision and roster the controller holds. group is its index as a head, or -1.
func (a *Acknowledger) StartRound(entry *decisions.Entry, group int) {
	state := a.slots.Get(entry.GetSlot())
	if state.isSkipped, state.group = entry.SkipsAckRound(), group; !state.isSkipped {
		a.sendFirstAcks(entry)
	}
}

// JoinSkippedRound takes part in a round that other controllers run. They can disagree on whether a slot is steady, because no vote covers that.
func (a *Acknowledger) JoinSkippedRound(slot model.Slot) {
	if state := a.slots.Get(slot); state.isSkipped {
		state.isSkipped = false
		a.sendFirstAcks(a.decisions.Load(slot))
	}
}

// sendFirstAcks acknowledges as a leaf, and starts the controller's collectors.
func (a *Acknowledger) sendFirstAcks(entry *decisions.Entry) {
	slot, layout, state := entry.GetSlot(), a.schedule.GetLayout(entry.GetSlot()), a.slots.Get(entry.GetSlot())
	// A controller that cannot use certificates would hold up everyone's deeper marks, so it lets itself be unlisted.
	if state.hasStarted || !isCurrent(a.ctx, a.schedule, entry) || !a.marker.CanMark() || a.isAbsentLeaf(entry) {
		return
	}
	state.hasStarted = true
	own, index := &wire.Ack{Anchor: slot, Statement: a.buildOwnStatement(entry)}, layout.GetIndex(a.ctx.ID)
	// Under another schedule, the positions of a merged statement would name the wrong controllers.
	matchesSchedule := a.decisions.MatchesSchedule(entry.Roster)
	if matchesSchedule && state.group >= 0 {
		neutral := knowledge.NewNeutralStatement()
		a.startCollector(entry, roleHead, layout.Heads[state.group], &neutral)
	}
	if position := layout.Positions[index]; position.IsLeaf() || !matchesSchedule {
		parent, class := a.schedule.GetOccupant(slot, layout, position.Parent), a.schedule.GetClass(slot)
		a.ctx.Reply(parent, a.schedule.GetEssentialClass(slot), own)
		if a.needsAckCopies(entry) {
			a.ctx.SendCopies(parent, class, own, position.AckCopies)
		}
		a.scheduleBypass(own)
	} else {
		a.startCollector(entry, roleRelay, index, &own.Statement)
	}
	for _, early := range state.early {
		a.HandleAck(early.from, early.ack)
	}
	state.early = nil
}

// needsAckCopies reports whether the round of entry is worth Position.AckCopies. A metered link omits them in
// a steady slot, and that of an edge site unless the output changes.
func (a *Acknowledger) needsAckCopies(entry *decisions.Entry) bool {
	switch {
	case !a.schedule.GetOwnPath().IsMetered:
		return true
	case a.schedule.IsEdge():
		return a.decisions.HasUnappliedChange(entry.GetSlot())
	default:
		return !entry.IsSteady
	}
}

func (a *Acknowledger) startCollector(entry *decisions.Entry, role, index int, own *knowledge.Statement) {
	layout := a.schedule.GetLayout(entry.GetSlot())
	started := &collector{position: index, tally: knowledge.NewTally(index, layout.Positions[index].End), startedAt: a.ctx.Now + broadcast.GetExtraDelay(a.schedule, entry)}
	a.slots.Get(entry.GetSlot()).collectors[role] = started
	started.pollsRelays = a.mayPollRelays(entry, &layout.Timing, layout.Positions[index])
	if started.hasDirectAnswers = a.mayAskForDirectAnswers(entry, &layout.Timing, layout.Positions[index]); started.hasDirectAnswers {
		started.jitter = a.jitter
	}
	started.tally.Add(index, index+1, own)
	a.schedulePoll(entry, role, started)
	a.advanceCollector(entry, role, started)
}

// IsReturning reports whether the controller is back after an absence for which no round waits.
func (a *Acknowledger) IsReturning(entry *decisions.Entry) bool {
	slot := entry.GetSlot()
	markAge := slot - a.decisions.GetMarkAgeOrigin(a.marker.NewestAnchor)
	return a.decisions.GetDecidedRoster(slot-1) == nil && markAge > timeconst.ReturningSlots && (entry.Roster == nil || !entry.Roster.Lists(a.ctx.ID))
}

func (a *Acknowledger) buildOwnStatement(entry *decisions.Entry) (statement knowledge.Statement) {
	anchor := entry.GetSlot()
	// The levels of a controller that has just returned would hold up everyone's marks.
	if a.IsReturning(entry) {
		statement = knowledge.NewReturningStatement(a.ctx.ID)
		a.addCondition(&statement, entry.Roster)
		statement.Sums = knowledge.Sums{}
		return statement
	}
	statement.Levels, statement.Census = a.decisions.GetLevels(anchor), a.reporter.GetCensus(entry)
	a.addCondition(&statement, entry.Roster)
	a.addCounts(&statement, anchor)
	statement.Feeders = a.reporter.GetFeederReport(entry)
	if entry.Value.Epoch.Stage != model.StageStable {
		statement.Readiness = a.reporter.GetReadiness(entry)
	}
	return statement
}

// addCondition adds the request and the vote by which members would come to agree with what the controller measures.
func (a *Acknowledger) addCondition(statement *knowledge.Statement, members *roster.Roster) {
	if members == nil {
		return
	}
	measured := a.reporter.GetCondition()
	if request, isNeeded := members.GetRequest(a.ctx.ID, measured, a.schedule.Topology.Cluster.CountMembers(), a.schedule.Topology.IsAcceptor(a.ctx.ID)); isNeeded || roster.IsNeededFastLink(measured.Slowdown, members.Network, &a.schedule.Topology.Cluster) {
		statement.Requests = roster.Entries{{ID: a.ctx.ID, Condition: request}}
	}
	if len(statement.Returning) == 0 {
		statement.Votes = roster.NewVote(measured.Slowdown, members.Network, &a.schedule.Topology.Cluster, a.schedule.Topology.IsAcceptor(a.ctx.ID))
	}
}

// AnswerPoll states what the controller can: about its subtree if it is a relay, and else about itself.
func (a *Acknowledger) AnswerPoll(to model.NodeID, entry *decisions.Entry) {
	a.JoinSkippedRound(entry.GetSlot())
	state := a.slots.Get(entry.GetSlot())
	if a.ctx.Now > state.answeredAt+a.schedule.GetTiming().Hop {
		state.answered, state.answeredAt = nil, a.ctx.Now
	}
	// The polls that were queued during a pause arrive together. More than one answer to each sender would delay the next slot's acknowledgement.
	if !a.marker.CanMark() || slices.Contains(state.answered, to) {
		return
	}
	state.answered = append(state.answered, to)
	// An answer that overtakes a bypass must not suggest that the parent has lost acknowledgements, which delays timeouts.
	ack := &wire.Ack{Anchor: entry.GetSlot(), IsBypass: state.hasBypassed}
	if relay := state.collectors[roleRelay]; relay != nil {
		ack.ForSubtree, ack.Statement = true, a.mergeStatements(relay.tally)
		a.subscribeCertifier(entry, to, ack)
	} else {
		ack.Statement = a.buildOwnStatement(entry)
	}
	a.ctx.Reply(to, a.schedule.GetEssentialClass(entry.GetSlot()), ack)
	// If a child has bypassed this relay, only the parent can count it once. A steady round would lose the counts of several slots.
	if slot := entry.GetSlot(); entry.IsSteady && ack.ForSubtree && state.collectors[roleRelay].ackCount > 0 && len(state.answered) == 1 {
		layout := a.schedule.GetLayout(slot)
		if parent := a.schedule.GetOccupant(slot, layout, layout.GetPosition(a.ctx.ID).Parent); parent != to {
			a.ctx.Send(parent, a.schedule.GetClass(slot), ack)
		}
	}
}

// HandleAck takes an acknowledgement for an active anchor. It is from a child, or from a grandchild that bypasses its parent.
func (a *Acknowledger) HandleAck(from model.NodeID, ack *wire.Ack) {
	if ack.ForSubtree {
		a.JoinSkippedRound(ack.Anchor)
	}
	state := a.slots.Get(ack.Anchor)
	if !state.hasStarted {
		if len(state.early) < a.getMaxEarlyAcks() {
			state.early = append(state.early, receivedAck{from, ack})
		}
		return
	}
	entry, layout := a.decisions.Load(ack.Anchor), a.schedule.GetLayout(ack.Anchor)
	first, end := getScope(from, ack).getRange(layout)
	if first >= 0 && ack.Leaves.Count == 0 && layout.Positions[first].IsLeaf() {
		a.handleLeafAck(entry, first, ack)
	}
	for role, target := range state.collectors {
		if target == nil || ack.ForGroup || first <= target.position {
			continue
		}
		if !target.tally.Covers(first) {
			a.measureJitter(layout, target, first)
		}
		if target.tally.Add(first, end, &ack.Statement) {
			a.resumePolls(entry, role, target)
			a.advanceCollector(entry, role, target)
		}
	}
}

// advanceCollector acknowledges as soon as every listed controller below has, and otherwise at the deadline. Later acknowledgements
// are forwarded in batches, which bounds the load on the parent.
func (a *Acknowledger) advanceCollector(entry *decisions.Entry, role int, source *collector) {
	slot, layout := entry.GetSlot(), a.schedule.GetLayout(entry.GetSlot())
	switch {
	case !source.isComplete && !source.tally.IsMissing(func(index int) bool { return a.isAwaited(entry, layout.GetOccupant(index)) }):
		source.isSettled, source.isComplete = true, true
		a.CancelTimer(getAckTimer(role), slot)
		a.CancelTimer(getPollTimer(role), slot)
		a.sendMerged(entry, source)
	case !source.isSettled && source.hasDirectAnswers && !a.awaitsChild(entry, source):
		source.isSettled = true
		a.CancelTimer(getAckTimer(role), slot)
		// This early report must not delay the batch that is due at AckTimeout.
		lastAckAt := source.lastAckAt
		a.sendMerged(entry, source)
		source.lastAckAt = lastAckAt
	case !a.HasTimer(getAckTimer(role), slot):
		// After a complete acknowledgement, only unlisted controllers add to it. They are listed again if it reaches the draft.
		interval := layout.Timing.RoundTrip
		if source.isComplete {
			interval /= 4
		}
		reportAt := max(source.startedAt+layout.Positions[source.position].AckTimeout, a.ctx.Now+layout.Timing.Hop/2, source.lastAckAt+interval<<min(source.ackCount, 2))
		a.SetTimer(getAckTimer(role), slot, a.limitReportTime(entry, layout, source, reportAt))
	}
}

func (a *Acknowledger) mergeStatements(tally *knowledge.Tally) knowledge.Statement {
	statement := tally.Merge()
	statement.Readiness.TrimHolders(a.schedule.Topology.Cluster.MaxFaults)
	return statement
}

// sendMerged acknowledges to the parent. The first acknowledgement answers the parent's Decide.
func (a *Acknowledger) sendMerged(entry *decisions.Entry, source *collector) {
	slot, layout, class := entry.GetSlot(), a.schedule.GetLayout(entry.GetSlot()), a.schedule.GetEssentialClass(entry.GetSlot())
	position := layout.Positions[source.position]
	ack := &wire.Ack{Anchor: slot, ForSubtree: !position.IsHead(), ForGroup: position.IsHead(), Statement: a.mergeStatements(source.tally)}
	source.lastAckAt = a.ctx.Now
	if ack.ForSubtree {
		a.reportToSubscribers(entry, ack)
	}
	switch source.ackCount++; {
	case position.IsHead():
		ack.Group = position.Group
		a.reportToHeads(entry, layout, source, ack)
		a.ctx.SendToAll(a.schedule.GetRoles(slot+1).GetCertifiers(), class, ack)
	case source.ackCount == 1:
		parent := a.schedule.GetOccupant(slot, layout, position.Parent)
		if a.ctx.Reply(parent, class, ack); layout.Timing.HasRelayAckCopies() && !entry.IsSteady {
			a.ctx.SendCopies(parent, a.schedule.GetClass(slot), ack, 1)
		}
		a.bypassAsRelay(ack)
	default:
		a.ctx.Send(a.schedule.GetOccupant(slot, layout, position.Parent), class, ack)
	}
}

func buildPoll(entry *decisions.Entry) *wire.Decide {
	poll := broadcast.BuildDecide(entry)
	poll.IsPoll = true
	return poll
}
