package protocol

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/repair/catchup"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const (
	reasonUnlisted = "the roster does not list this controller, because its acknowledgements were missing or late; it is listed again once they arrive"
	// diskReportRetention covers two of the probes that a controller sends while nothing is decided.
	diskReportRetention = 20 * time.Second
)

// explainFence says in plain words why the controller is not live at now.
func (e *Engine) explainFence(now model.Instant) string {
	slot := model.GetSlot(e.clock.GetProtocolTime(now))
	members, _ := e.decisions.GetNewestRoster()
	switch reason := cmp.Or(e.explainConfiguration(), e.explainAbsence()); {
	case reason != "":
		return reason
	case e.hasFutureVotes(now):
		return e.explainFutureVotes(now)
	case !e.clock.IsVerifiedAt(now):
		return "the clock is not verified: " + e.explainUnverifiedClock(now)
	case e.hasFutureDecision(slot):
		return e.explainStepBack(slot)
	case e.clock.HasLastingDiskWait() || e.transfer.AwaitsClocks():
		return cmp.Or(e.explainFutureState(), e.explainDiskWait())
	case e.isStalledInTermChange():
		return e.explainTermChange()
	case e.clock.AwaitsFloor():
		return fmt.Sprintf("the controller has started, and fewer than %d acceptors have reported their horizon since", e.schedule.Topology.Quorums.GetHorizonQuorum())
	case e.decisions.NewestDecided == 0:
		return "no decision has arrived since the start" + e.explainStall(now)
	case e.decisions.NewestDecided < slot-e.decisions.GetActionDelay()-1:
		return fmt.Sprintf("the lease has expired: no decision has arrived for %v%s", (slot - e.decisions.NewestDecided - 1).GetStart(), e.explainStall(now))
	case !members.Lists(e.ctx.ID):
		return reasonUnlisted + e.explainSlowLinks()
	case slot <= e.clock.GetStartSlot()+members.GetName().Lookback+2:
		return "the controller has just started, and waits until certificates from before the start have expired"
	default:
		return "the lease has expired: it needs consecutive recent decisions that list this controller" + e.explainAcceptorDisks(now) + e.explainSlowLinks()
	}
}

// explainStall names the causes for which nothing may be decided. A controller cannot exclude a lost quorum, so it always names that.
func (e *Engine) explainStall(now model.Instant) string {
	return "; this controller is cut off or was paused, or the cluster has no quorum" + e.explainWrongAcceptorClocks() + e.explainAcceptorDisks(now) + e.explainSlowLinks()
}

// explainSlowLinks returns the evidence, if any, that the links do not carry the slots in time.
func (e *Engine) explainSlowLinks() string {
	switch members, _ := e.decisions.GetNewestRoster(); {
	case e.schedule.GetAddedDelay() > 0:
		return fmt.Sprintf("; also, the links are overloaded, which has raised the action delay by %v", e.schedule.GetAddedDelay().GetStart())
	case e.linkMeter.GetSlowdown() != roster.Slowdown{}:
		return "; also, this controller's link is slower than declared"
	case members.Network != roster.Slowdown{}:
		return "; also, most links are slower than declared"
	default:
		return ""
	}
}

func (e *Engine) explainAcceptorDisks(now model.Instant) string {
	report := e.clock.LastDiskReport
	isReported := report.ReceivedAt != 0 && now.Monotonic-report.ReceivedAt < diskReportRetention
	switch slowSync := e.log.GetSlowSync(now.Monotonic); {
	case slowSync > model.DecisionDeadline:
		return fmt.Sprintf("; also, this acceptor's disk takes %v to sync a vote", slowSync.Round(time.Millisecond))
	case isReported && report.HasFailed:
		return fmt.Sprintf("; also, acceptor %d reports that its disk has failed", report.Acceptor)
	case isReported && report.SyncDuration > model.DecisionDeadline:
		return fmt.Sprintf("; also, acceptor %d reports that its disk takes %v to sync a vote", report.Acceptor, report.SyncDuration.Round(time.Millisecond))
	default:
		return ""
	}
}

// explainDisarming says why a live controller is not armed.
func (e *Engine) explainDisarming() string {
	if e.hasFutureDecision(e.ctx.Slot) {
		return e.explainStepBack(e.ctx.Slot)
	}
	members, _ := e.decisions.GetNewestRoster()
	cluster, missingCount := &e.schedule.Topology.Cluster, len(members.OmitInTransition(members.Unlisted))
	if missingCount > cluster.MaxExcluded {
		reason := fmt.Sprintf("no setpoint can be applied: %d controllers are down, cut off or configured differently, and max_excluded is %d",
			len(members.Unlisted), cluster.MaxExcluded)
		if missingCount <= model.GetLargestMinority(cluster.CountMembers()) {
			reason += ". To act without them, although they keep their old outputs, run `" + model.MassLossCommand + "`"
		}
		return reason
	}
	if e.requests.GetObserved().IsUnverified() {
		return "a rise from before the upgrade was never applied, and its request can have ended. Start every controller, " +
			"or let every source write again and run `gridpact release --absent`"
	}
	if e.actuation.IsWithholding() {
		return "no setpoint could be applied for a time, and the output is applied again once a census shows which requests still stand" + e.explainSlowLinks()
	}
	return "no setpoint can be applied: no recent certificate has arrived, because the acknowledgements of some controllers are missing or late" + e.explainSlowLinks()
}

func (e *Engine) explainAbstention(now model.Instant, slot model.Slot) string {
	switch topology := e.schedule.Topology; {
	case e.log.Failure != nil:
		return fmt.Sprintf("the disk failed, and this controller does not vote until it can be written again: %v", e.log.Failure)
	case e.log.IsStalled(now.Monotonic):
		return fmt.Sprintf("the disk has not confirmed a sync for over %v", votelog.StalledSync)
	case !e.log.IsAcceptor():
		return ""
	case e.hasFutureVotes(now):
		return e.explainFutureVotes(now)
	case !e.log.GetDiskStatus().State.HasVoteLog():
		return reasonCatchingUp
	case !e.log.Guard.HasFloor():
		return fmt.Sprintf("after a start, %d of the %d acceptors must answer before this one votes", topology.Quorums.Majority+topology.Quorums.GetOldDiskLimit(), len(topology.Committee))
	case !e.log.Guard.IsAboveFloor(slot):
		return "this controller may have voted in the current slot before its start, and waits for a later one"
	default:
		return e.explainTermChange()
	}
}

// explainPendingSlots describes the newest gap of the history that peers could not fill. explainFence covers the slots after the newest decision.
func (e *Engine) explainPendingSlots() string {
	gaps := slices.DeleteFunc(e.catchUp.ListOpenGaps(), func(gap catchup.Gap) bool {
		return gap.Last >= e.decisions.NewestDecided || gap.Last < e.decisions.History.GetPrunedEnd() || e.schedule.IsActive(gap.Last)
	})
	if len(gaps) == 0 {
		return ""
	}
	last := slices.MaxFunc(gaps, func(a, b catchup.Gap) int { return cmp.Compare(a.Last, b.Last) }).Last
	quorums := cmp.Or(e.log.Terms.Find(last), e.log.Terms.GetCurrent()).Quorums
	return fmt.Sprintf("some slots up to %d are pending, because no peer has supplied their outcome. Recovery needs %d of their %d acceptors, "+
		"up to %d after restarts, and more controllers after a loss of disks. If this lasts, start the missing controllers",
		last, quorums.Majority, quorums.CommitteeSize, quorums.GetRecoveryQuorum(quorums.CommitteeSize, 0))
}
