package sim

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// hostBusyTime is for how long after a slot boundary, at which all of them wake, the controllers of one host compete for its cores.
const hostBusyTime = 25 * time.Millisecond

// hostRunTime is for how long a process runs once it is scheduled.
const hostRunTime = 100 * time.Microsecond

// delayEvent requeues an event that would wake a process on a busy host, and reports whether it has. The checker sees the delay.
func (s *shard) delayEvent(host *controller, next event) bool {
	running := host.process
	if running == nil || next.kind != eventDelivery && (next.kind != eventWake || running.wakeAt != s.now) {
		return false
	}
	if s.now > running.scheduledAt+hostRunTime && host.clock.getInstant(s.now).Wall%model.SlotDuration < hostBusyTime {
		maxDelay := scenario.ConvertMilliseconds(s.scenario.Simulator.HostDelayMs)
		running.scheduledAt = s.now + maxDelay/3 + s.drawDuration(maxDelay*2/3)
		s.advanceTraffic(host)
		host.traffic.HostDelay = max(host.traffic.HostDelay, running.scheduledAt-s.now)
	}
	if s.now >= running.scheduledAt {
		return false
	}
	if next.at = running.scheduledAt; next.kind == eventWake {
		// The timer follows the queued datagrams.
		next.at++
		running.wakeAt = next.at
	} else {
		s.packets.packets[next.reference].socketWait = next.at - s.now
	}
	s.queue.push(next)
	return true
}
