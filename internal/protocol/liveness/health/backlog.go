package health

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// GetBacklog returns how long it takes until both queues of the link are known to be empty, if nothing
// more is sent or arrives. A datagram in the ingress queue is assumed to be at most twice as long as a typical one.
func (m *LinkMeter) GetBacklog() time.Duration {
	return max(0, max(m.egressFreeAt, m.lastArrival+2*m.schedule.GetOwnPath().SerializationDelay)-m.ctx.Instant.Monotonic)
}

// PostponeEgress records that the host has given the queued datagrams to the link later than assumed, by delay.
func (m *LinkMeter) PostponeEgress(delay time.Duration) {
	m.egressFreeAt += delay
	m.observeHostWait(delay)
}

func (m *LinkMeter) observeHostWait(wait time.Duration) {
	m.schedule.Host.ObserveWait(wait)
	m.peakHostWait = max(m.peakHostWait, min(wait, model.SlotDuration))
}
