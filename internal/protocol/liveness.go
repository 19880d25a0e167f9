package protocol

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

type leaseState struct {
	rules knowledge.LeaseRules
	// firstSlot is the first slot that may grant a lease. It is 0 until the clock was verified once.
	firstSlot model.Slot
	// end is the Unix time at which the lease ends, and monotonicEnd the same
	// instant on the monotonic clock, so that no clock step can extend the lease.
	end, monotonicEnd time.Duration
	// wasLive and reportedEnd are what the last events said.
	wasLive     bool
	reportedEnd time.Duration
}

func (e *Engine) isClockVerified() bool {
	return e.survey.frame.Verifies(e.instant, e.timing.ClockError)
}

// awaitsFloor reports whether a controller outside the committee has not read the horizon yet.
// It takes no lease meanwhile, so that it can coordinate within a second of becoming live.
func (e *Engine) awaitsFloor() bool { return e.acceptor == nil && !e.guard.HasFloor() }

// isLiveAt computes liveness from the clocks, so it holds at the first instruction after a pause.
func (e *Engine) isLiveAt(now model.Instant) bool {
	return now.Wall < e.lease.end && now.Monotonic < e.lease.monotonicEnd && e.survey.frame.Verifies(now, e.timing.ClockError)
}

// renewLease takes the lease from the newest slot that grants one.
func (e *Engine) renewLease() {
	lease := &e.lease
	if e.isClockVerified() && !e.awaitsFloor() {
		if lease.firstSlot == 0 {
			lease.firstSlot = lease.rules.GetFirstLeaseSlot(e.now - e.getMinUptime())
		}
		for slot := model.GetSlot(e.now); slot >= lease.firstSlot && slot.GetStart()+lease.rules.Duration > max(e.now, lease.end); slot-- {
			if end, isGranted := lease.rules.GetLeaseEnd(e.id, slot, e.getDecidedRoster); isGranted {
				lease.end, lease.monotonicEnd = end, e.convertToMonotonic(end)
			}
		}
	}
	e.updateLiveness()
}

// updateLiveness emits the events for a change of liveness or of the lease.
func (e *Engine) updateLiveness() {
	lease, isLive := &e.lease, e.isLiveAt(e.instant)
	switch {
	case isLive && !lease.wasLive:
		e.emit(model.Event{Kind: model.EventLive, Slot: e.slot})
	case !isLive && lease.wasLive:
		e.emit(model.Event{Kind: model.EventFenced, Slot: e.slot, At: min(e.instant.Monotonic, lease.monotonicEnd), Reason: e.explainFence(e.instant)})
		lease.reportedEnd = 0
	}
	lease.wasLive = isLive
	if isLive && lease.reportedEnd != lease.end {
		lease.reportedEnd = lease.end
		e.emit(model.Event{Kind: model.EventLease, Slot: e.slot, Until: lease.monotonicEnd})
		e.setTimer(timerLeaseEnd, 0, lease.end)
	}
}

// explainFence says in plain words why the controller is not live at now.
func (e *Engine) explainFence(now model.Instant) string {
	frame, bound := &e.survey.frame, e.timing.ClockError
	slot := model.GetSlot(e.getProtocolTime(now))
	switch {
	case !frame.Measured && e.transport.counters.ReceivedDatagrams == 0:
		return "the clock is not verified: no acceptor has answered; check the network, and that all controllers have the same key and configuration"
	case !frame.IsCurrent(now):
		return "the clock is not verified: no majority of the acceptors is reachable with clocks that agree"
	case !frame.Verifies(now, bound):
		return fmt.Sprintf("the clock is not verified: it differs from the acceptors' by %v, give or take %v, and the limit is %v",
			(now.Wall - frame.EstimateTime(now)).Round(time.Millisecond), (frame.GetWidth() / 2).Round(time.Millisecond), bound.Round(time.Millisecond))
	case e.awaitsFloor():
		return fmt.Sprintf("the controller has started, and fewer than %d acceptors have reported their horizon since", e.topology.Quorums.GetHorizonQuorum())
	case e.slots.newestDecided == 0:
		return "no decision has arrived since the start"
	case e.slots.newestDecided < slot-e.timing.LeaseChain-1:
		return fmt.Sprintf("the lease has expired: no decision has arrived for %v; this controller is cut off or was paused, or the cluster has no quorum",
			(slot - e.slots.newestDecided - 1).GetStart())
	case !e.rosters.newest.Lists(e.id):
		return "the roster does not list this controller, because its acknowledgements were missing or late; it is listed again once they arrive"
	case slot <= e.lease.firstSlot:
		return "the controller has just started, and waits until certificates from before the start have expired"
	default:
		return "the lease has expired: it needs consecutive recent decisions that list this controller"
	}
}

// getVerifiedTime returns the wall clock if it is verified, and else the
// committee's time. A controller with a wrong clock is fenced but listed, so
// every deeper mark of the others waits for its marks.
func (e *Engine) getVerifiedTime() (now time.Duration, isVerified bool) {
	frame := &e.survey.frame
	if e.isClockVerified() || !frame.Measured {
		return e.now, frame.Measured
	}
	estimate := model.Instant{Wall: frame.EstimateTime(e.instant), Monotonic: e.instant.Monotonic}
	return estimate.Wall, frame.Verifies(estimate, e.timing.ClockError)
}
