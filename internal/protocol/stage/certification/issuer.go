package certification

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/liveness/lease"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/broadcast"
)

// A change of the output waits for no timeout. Its action certificate is issued once every awaited controller has
// acknowledged, or from a deadline on. A controller that lacks the decision has no lease by the time of the action, so
// the acknowledgements only enforce max_excluded, and show that the decision has spread. See journal/action-deadline.md.

const (
	// actionGrid is the period of the instants that late certificates name, so that issuers tend to name the same one.
	actionGrid = 20 * time.Millisecond
	// Until massSilenceWait after the deadline, a certificate leaves out at most one in massSilenceDivisor of the members
	// that the roster lists, or twice max_faults. More are probably behind a short outage, and would miss the action.
	massSilenceDivisor, massSilenceWait = 5, model.SlotDuration
)

// issuePhase is how many silent controllers the issuer of a slot tolerates.
type issuePhase uint8

const (
	// phaseClosed precedes the decision, and is final for a controller that issues nothing.
	phaseClosed issuePhase = iota
	// phaseAwaitsAll lasts until the deadline.
	phaseAwaitsAll
	// phaseAwaitsMost lasts until massSilenceWait after the scheduled deadline.
	phaseAwaitsMost
	// phaseAwaitsMinimum enforces only max_excluded.
	phaseAwaitsMinimum
	phaseIssued
)

// timerNextPhase ends phaseAwaitsAll or phaseAwaitsMost. Only a timer does, so that an issuer that was paused first reads the queued acknowledgements.
const timerNextPhase step.TimerKind = 0

// coverage is all that an issuer needs of an acknowledgement.
type coverage struct {
	ackScope
	missing []uint16
}

type issuerSlot struct {
	ackRound
	// early has arrived in phaseClosed.
	early []coverage
	phase issuePhase
	// isCertifier is unset for a head, which offers the certificate to itself.
	isCertifier bool
}

// Issuer issues the action certificates of the slots in which the controller is a certifier or a head.
type Issuer struct {
	step.Timers
	ctx       *step.Context
	decisions *decisions.Table
	schedule  *schedule.Schedule
	slots     step.SlotStates[issuerSlot]
}

// NewIssuer returns an issuer without a round.
func NewIssuer(ctx *step.Context, slotSchedule *schedule.Schedule) *Issuer {
	return &Issuer{ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule}
}

// StartSlot drops old state.
func (i *Issuer) StartSlot() { i.slots.Retain(i.schedule.IsActive) }

// HandleTimer runs a timer that is due.
func (i *Issuer) HandleTimer(timer step.Timer) {
	round := i.slots.Find(timer.Slot)
	if round == nil || round.phase == phaseIssued {
		return
	}
	round.phase++
	if round.phase == phaseAwaitsMost {
		// An outage that has delayed the decision began before it, so that delay counts toward half of the wait.
		scheduledAt := timer.Slot.GetStart() + round.layout.Timing.ActionDeadline + i.getCluster(round).ActionWait
		i.SetTimer(timerNextPhase, timer.Slot, max(scheduledAt+massSilenceWait, timer.At+massSilenceWait/2))
	}
	i.tryIssue(round)
}

func (i *Issuer) isCertifier(slot model.Slot) bool {
	return slices.Contains(i.schedule.GetRoles(slot+1).GetCertifiers(), i.ctx.ID)
}

// mayBeIssuer reports whether the controller has an issuer's role in slot, as far as it knows the rosters.
func (i *Issuer) mayBeIssuer(slot model.Slot) bool {
	return i.isCertifier(slot) || slices.Contains(i.schedule.GetRoles(slot).Heads, i.ctx.ID)
}

// StartRound begins the round of a slot whose decision and roster the controller holds, if it is an issuer.
func (i *Issuer) StartRound(anchor *decisions.Entry, isHead bool) {
	slot := anchor.GetSlot()
	isCertifier := i.isCertifier(slot)
	if !isHead && !isCertifier || !anchor.IsTimely || !i.decisions.MatchesSchedule(anchor.Roster) {
		return
	}
	layout, need := i.schedule.GetLayout(slot), i.decisions.GetActionNeed(anchor)
	isIssuer := isCertifier || need == decisions.NeedsActionForChange && layout.Timing.HeadsCertify
	if need == decisions.NeedsNoAction || !isIssuer || i.slots.Get(slot).phase != phaseClosed {
		return
	}
	round := i.slots.Get(slot)
	round.phase, round.isCertifier = phaseAwaitsAll, isCertifier
	round.ackRound = newAckRound(anchor, layout)
	// After a late or a long decision, the acknowledgements need their usual time.
	lateness := anchor.Record.DecidedAt - slot.GetStart() - layout.Timing.Announce
	if isHead {
		lateness += broadcast.GetExtraDelay(i.schedule, anchor)
	} else {
		lateness -= layout.GetPosition(i.ctx.ID).Arrival
	}
	deadline := layout.Timing.ActionDeadline + max(0, lateness) + i.getCluster(round).ActionWait
	i.SetTimer(timerNextPhase, slot, slot.GetStart()+deadline)
	for _, received := range round.early {
		i.addCoverage(round, received)
	}
	round.early = nil
}

func (i *Issuer) getCluster(round *issuerSlot) *model.Cluster {
	return &i.schedule.Topology.GetTopologyOf(round.anchor.Roster).Cluster
}

// HandleAck takes an acknowledgement for an active anchor.
func (i *Issuer) HandleAck(from model.NodeID, ack *wire.Ack) {
	if i.slots.Find(ack.Anchor) == nil && (!ack.ForGroup && !ack.IsBypass || !i.mayBeIssuer(ack.Anchor)) {
		return
	}
	i.addCoverage(i.slots.Get(ack.Anchor), coverage{getScope(from, ack), ack.Missing})
}

func (i *Issuer) addCoverage(round *issuerSlot, received coverage) {
	switch round.phase {
	case phaseClosed:
		if len(round.early) < maxEarlyAcks {
			round.early = append(round.early, received)
		}
	case phaseIssued:
	default:
		first, end := received.getRange(round.layout)
		if round.tally.Add(first, end, &knowledge.Statement{Missing: received.missing}) {
			i.tryIssue(round)
		}
	}
}

// tryIssue offers the certificate to the heads once the phase of round tolerates the missing controllers.
func (i *Issuer) tryIssue(round *issuerSlot) {
	anchor, slot, cluster := round.anchor, round.anchor.GetSlot(), i.getCluster(round)
	isAwaited := func(index int) bool {
		return !round.layout.Positions[index].IsHead() && anchor.Roster.Lists(round.layout.GetOccupant(index))
	}
	// Until the deadline a head waits for a certifier, whose two certificates then share their datagrams.
	if round.phase == phaseAwaitsAll && (!round.isCertifier || round.tally.IsMissing(isAwaited)) {
		return
	}
	missing := round.listMissing()
	missingCount, silentCount := len(anchor.Roster.OmitInTransition(missing)), len(missing.Subtract(anchor.Roster.Unlisted))
	maxSilent := max(2*cluster.MaxFaults, cluster.CountMembers()/massSilenceDivisor)
	if missingCount > cluster.MaxExcluded || round.phase == phaseAwaitsMost && silentCount > maxSilent {
		return
	}
	round.phase = phaseIssued
	i.CancelTimer(timerNextPhase, slot)
	leaseEnd, actAt := lease.GetEarlierLeaseEnd(i.decisions, anchor)
	actAt = max(actAt, round.chooseInstant(i.ctx.Now, silentCount > 2*cluster.MaxFaults))
	if actAt >= lease.GetExpiry(anchor) || isLaterSlotMarked(i.ctx, i.decisions, slot) {
		return
	}
	certificate := &wire.ActionCertificate{
		Slot: slot, ToHead: true, NotBefore: getOffsetRoundedUp(slot, leaseEnd), ActAt: getOffsetRoundedUp(slot, actAt), MissingCount: missingCount,
	}
	receivers := []model.NodeID{i.ctx.ID}
	if round.isCertifier {
		receivers = i.schedule.GetRoles(slot).Heads
	}
	i.ctx.SendToAll(receivers, i.schedule.GetClass(slot), certificate)
}

// chooseInstant returns by when a certificate that is issued at now reaches everyone, or the anchor's due time if that is later.
func (r *issuerSlot) chooseInstant(now time.Duration, isTreeBroken bool) time.Duration {
	anchor, timing := r.anchor, &r.layout.Timing
	start, dueAt := anchor.GetSlot().GetStart(), anchor.GetDueTime()
	earliest := now + timing.ActionSpread + timing.GetSpareTime(dueAt-start)/3
	if r.isCertifier && timing.HeadsCertify {
		earliest += timing.Hop
	}
	if earliest <= dueAt {
		return dueAt
	}
	// A subscription delivers the certificate one hop after the tree. After a mass failure, several form a chain.
	earliest += timing.Hop
	if isTreeBroken {
		earliest += timing.RoundTrip
	}
	return dueAt + (earliest - dueAt + actionGrid - 1).Truncate(actionGrid)
}

// getOffsetRoundedUp returns the time from the start of slot until unixTime, in whole milliseconds.
func getOffsetRoundedUp(slot model.Slot, unixTime time.Duration) time.Duration {
	return (unixTime - slot.GetStart() + time.Millisecond - 1).Truncate(time.Millisecond)
}
