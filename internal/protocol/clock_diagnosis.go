package protocol

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
)

func (e *Engine) explainUnverifiedClock(now model.Instant) string {
	frame, limit := e.clock.GetFrame(), e.clock.GetBound()
	switch step := e.clock.GetStep(now); {
	case !frame.Measured && e.transport.GetCounters().ReceivedDatagrams == 0:
		return "no acceptor has answered; check the network, and that all controllers have the same key and configuration. " +
			"A site needs its own private key, a cluster file with the public keys in force, and to be added with gridpact config apply"
	case !frame.IsCurrent(now):
		return "no majority of the acceptors is reachable with clocks that agree, so the cluster may have no quorum" + e.explainWrongAcceptorClocks()
	case frame.Refutes(now, timeconst.ClockTolerance):
		limit = timeconst.ClockTolerance
	case step != 0:
		return fmt.Sprintf("it has stepped or drifted by %v, and the round trips to the acceptors do not show that this was a correction; if the clock is right now, a restart of this controller ends the wait", step.Round(time.Millisecond))
	case frame.Contests(now, timeconst.ClockTolerance):
		return fmt.Sprintf("no majority of the acceptors has answered with a clock within %v of it; check this host's clock and theirs, and start those that are down", timeconst.ClockTolerance)
	}
	return fmt.Sprintf("it differs from the acceptors' by %v, give or take %v, and the limit is %v",
		(now.Wall - frame.EstimateTime(now)).Round(time.Millisecond), (frame.GetWidth() / 2).Round(time.Millisecond), limit.Round(time.Millisecond))
}

func (e *Engine) explainWrongAcceptorClocks() string {
	ids := e.clock.ListWrongClocks()
	if len(ids) == 0 {
		return ""
	}
	return fmt.Sprintf("; check the clocks of acceptors %v", ids)
}

func (e *Engine) getNewestVotedSlot() model.Slot {
	return max(e.clock.GetKnownHorizon(), e.log.Guard.GetFloor(), e.decisions.NewestDecided)
}

// hasFutureVotes reports whether the acceptors have voted in slots that no restart explains, so that the time has gone back since.
func (e *Engine) hasFutureVotes(now model.Instant) bool {
	return e.getNewestVotedSlot().GetStart() > e.clock.GetProtocolTime(now)+clock.MaxHorizonLead
}

// explainFutureVotes gives the remedy for both causes, because no controller can tell whether the clocks are behind now or were ahead before.
func (e *Engine) explainFutureVotes(now model.Instant) string {
	formatTime := func(unixTime time.Duration) string { return time.Unix(0, int64(unixTime)).UTC().Format(time.RFC3339) }
	votedUntil, reading, subject := e.getNewestVotedSlot().GetStart(), e.clock.GetProtocolTime(now), "this host's clock reads"
	if reading != now.Wall {
		subject = "their clocks read"
	}
	reason := fmt.Sprintf("the acceptors have voted up to %s, but %s %s; ", formatTime(votedUntil), subject, formatTime(reading))
	if reading < clock.EarliestSetTime {
		return reason + "set the clocks, and voting resumes by itself"
	}
	return reason + fmt.Sprintf("if that is behind the true time, set the clocks, and voting resumes by itself; only if it is the true time, the clocks were ahead, "+
		"and nobody votes for another %v, unless all controllers are stopped and repaired with gridpact rewind", (votedUntil-reading).Round(time.Second))
}

// hasFutureDecision reports whether the time has gone back to slot from a later one that is decided.
func (e *Engine) hasFutureDecision(slot model.Slot) bool { return e.decisions.NewestDecided > slot+1 }

func (e *Engine) explainStepBack(slot model.Slot) string {
	return fmt.Sprintf("the acceptors' clocks have stepped back, and nothing is decided for another %v, until they have passed the last decided slot", (e.decisions.NewestDecided - slot).GetStart())
}
