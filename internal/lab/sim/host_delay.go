package sim

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// hostBusyTime is for how long after a slot boundary, at which all of them wake, the controllers of one host compete for its cores.
const hostBusyTime = 25 * time.Millisecond

// hostRunTime is for how long a process runs once it is scheduled.
const hostRunTime = 100 * time.Microsecond

// maxStallOffset is the offset in a slot before which nearly all wake-ups occur.
const maxStallOffset = 180 * time.Millisecond

// plannedStall is the longest delay of a process in slot. It applies to the first wake-up from startAt on.
type plannedStall struct {
	slot              model.Slot
	startAt, duration time.Duration
}

// drawWakeDelay returns how late the host wakes a process now. isDelayed is false while no delay model applies.
func (s *shard) drawWakeDelay(host *controller) (delay time.Duration, isDelayed bool) {
	settings := &s.scenario.Simulator
	if settings.HostDelayMs > 0 {
		if host.clock.getInstant(s.now).Wall%model.SlotDuration >= hostBusyTime {
			return 0, false
		}
		maxDelay := scenario.ConvertMilliseconds(settings.HostDelayMs)
		return maxDelay/3 + s.drawDuration(maxDelay*2/3), true
	}
	if s.firstSlot == 0 {
		return 0, false
	}
	stall, slot := &host.process.stall, model.GetSlot(s.now)
	if stall.slot != slot {
		duration := s.scenario.DrawStall(s.random, int(slot-s.firstSlot), host.id)
		*stall = plannedStall{slot: slot, startAt: slot.GetStart() + s.drawDuration(maxStallOffset), duration: duration}
	}
	switch {
	case s.now >= stall.startAt:
		stall.startAt = model.Never
		return stall.duration, true
	case settings.HostTrace != nil && settings.HostTrace.DelaysEveryWake:
		return s.drawDuration(stall.duration), true
	default:
		return 0, true
	}
}

// scheduleProcess sets when a sleeping process runs next, and records the delay.
func (s *shard) scheduleProcess(host *controller) {
	delay, isDelayed := s.drawWakeDelay(host)
	if !isDelayed {
		return
	}
	host.process.scheduledAt = s.now + delay
	s.observeHostDelay(host, delay)
	if delay >= history.MinStallDuration {
		s.addRecord(history.NewHostStallRecord(host.id, s.now+delay, delay))
	}
}

// delayEvent requeues an event that would wake a process on a busy host, and reports whether it has. The checker sees the delay.
func (s *shard) delayEvent(host *controller, next event) bool {
	running := host.process
	if running == nil || next.kind != eventDelivery && (next.kind != eventWake || running.wakeAt != s.now) {
		return false
	}
	if s.now > running.scheduledAt+hostRunTime {
		s.scheduleProcess(host)
	}
	if s.now >= running.scheduledAt {
		return false
	}
	if next.at = running.scheduledAt; next.kind == eventWake {
		// The timer follows the queued datagrams.
		next.at++
		running.wakeAt = next.at
	} else if percent := s.scenario.Simulator.LateTimestampPercent; percent == 0 || 100*s.random.Float64() >= percent {
		s.packets.packets[next.reference].socketWait = next.at - s.now
	}
	s.queue.push(next)
	return true
}
