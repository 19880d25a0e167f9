package protocol

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/health"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/votelog"
)

const (
	reasonUnlisted = "the roster does not list this controller, because its acknowledgements were missing or late; it is listed again once they arrive"
	// futureFloorSlots is the distance of the floor from which no restart explains it.
	futureFloorSlots = 40
)

// explainFence says in plain words why the controller is not live at now.
func (e *Engine) explainFence(now model.Instant) string {
	frame, bound := e.clock.GetFrame(), e.clock.GetBound()
	slot := model.GetSlot(e.clock.GetProtocolTime(now))
	members, _ := e.decisions.GetNewestRoster()
	switch {
	case !frame.Measured && e.transport.GetCounters().ReceivedDatagrams == 0:
		return "the clock is not verified: no acceptor has answered; check the network, and that all controllers have the same key and configuration"
	case !frame.IsCurrent(now):
		return "the clock is not verified: no majority of the acceptors is reachable with clocks that agree"
	case !frame.Verifies(now, bound):
		return fmt.Sprintf("the clock is not verified: it differs from the acceptors' by %v, give or take %v, and the limit is %v",
			(now.Wall - frame.EstimateTime(now)).Round(time.Millisecond), (frame.GetWidth() / 2).Round(time.Millisecond), bound.Round(time.Millisecond))
	case e.log.Guard.GetFloor() > slot+futureFloorSlots:
		return e.explainFutureFloor(slot)
	case e.clock.AwaitsFloor():
		return fmt.Sprintf("the controller has started, and fewer than %d acceptors have reported their horizon since", e.schedule.Topology.Quorums.GetHorizonQuorum())
	case e.decisions.NewestDecided == 0:
		return "no decision has arrived since the start" + e.explainStall(now)
	case e.decisions.NewestDecided < slot-e.decisions.GetActionDelay()-1:
		return fmt.Sprintf("the lease has expired: no decision has arrived for %v%s", (slot - e.decisions.NewestDecided - 1).GetStart(), e.explainStall(now))
	case !members.Lists(e.ctx.ID):
		return reasonUnlisted
	case slot <= e.clock.GetStartSlot()+members.GetName().Lookback+2:
		return "the controller has just started, and waits until certificates from before the start have expired"
	default:
		return "the lease has expired: it needs consecutive recent decisions that list this controller"
	}
}

// explainStall names the most specific known cause for which nothing is decided.
func (e *Engine) explainStall(now model.Instant) string {
	report := e.clock.LastDiskReport
	isReported := report.ReceivedAt != 0 && now.Monotonic-report.ReceivedAt < health.ProblemRetention
	switch slowSync := e.log.GetSlowSync(now.Monotonic); {
	case slowSync > model.DecisionDeadline/2:
		return fmt.Sprintf("; this acceptor's disk takes %v to sync a vote, and the others' may too", slowSync.Round(time.Millisecond))
	case isReported && report.HasFailed:
		return fmt.Sprintf("; acceptor %d reports that its disk has failed, and others may have too", report.Acceptor)
	case isReported && report.SyncDuration > model.DecisionDeadline/2:
		return fmt.Sprintf("; acceptor %d reports that its disk takes %v to sync a vote, and the others' may too", report.Acceptor, report.SyncDuration.Round(time.Millisecond))
	case e.decisions.NewestDecided == 0:
		return ""
	default:
		return "; this controller is cut off or was paused, or the cluster has no quorum"
	}
}

func (e *Engine) explainFutureFloor(slot model.Slot) string {
	floor := e.log.Guard.GetFloor()
	return fmt.Sprintf("the acceptors' clocks were ahead, and they have voted up to %s; nobody votes for another %v, unless all controllers are stopped and repaired with gridpact rewind",
		time.Unix(0, int64(floor.GetStart())).UTC().Format(time.RFC3339), (floor - slot).GetStart().Round(time.Second))
}

// explainDisarming says why a live controller is not armed.
func (e *Engine) explainDisarming() string {
	members, _ := e.decisions.GetNewestRoster()
	if limit := e.schedule.Topology.Cluster.MaxExcluded; len(members.Unlisted) > limit {
		return fmt.Sprintf("no setpoint can be applied: %d controllers are down, cut off or configured differently, and max_excluded is %d", len(members.Unlisted), limit)
	}
	return "no setpoint can be applied: no recent certificate has arrived, because the acknowledgements of some controllers are missing or late"
}

func (e *Engine) explainAbstention(now model.Instant, slot model.Slot) string {
	switch topology := e.schedule.Topology; {
	case e.log.Failure != nil:
		return fmt.Sprintf("the disk failed, and this controller does not vote until it can be written again: %v", e.log.Failure)
	case e.log.IsStalled(now.Monotonic):
		return fmt.Sprintf("the disk has not confirmed a sync for over %v", votelog.StalledSync)
	case e.log.Acceptor == nil:
		return ""
	case !e.log.Guard.HasFloor():
		return fmt.Sprintf("after a start, %d of the %d acceptors must answer before this one votes", topology.Quorums.GetHorizonQuorum(), len(topology.Committee))
	case e.log.Guard.GetFloor() > slot+futureFloorSlots:
		return e.explainFutureFloor(slot)
	case !e.log.Guard.IsAboveFloor(slot):
		return "this controller may have voted in the current slot before its start, and waits for a later one"
	default:
		return ""
	}
}
