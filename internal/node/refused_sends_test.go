package node_test

import (
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/mistral-grid/gridpact/internal/node"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// refusingTransport refuses every datagram once isRefusing is set.
type refusingTransport struct {
	node.Transport
	isRefusing              atomic.Bool
	sentCount, refusedCount atomic.Uint64
}

func (r *refusingTransport) Send(now model.Instant, address netip.AddrPort, datagram *protocol.Datagram) bool {
	if r.isRefusing.Load() {
		r.refusedCount.Add(1)
		return false
	}
	isAccepted := r.Transport.Send(now, address, datagram)
	if isAccepted {
		r.sentCount.Add(1)
	}
	return isAccepted
}

func TestCountsOmitDatagramsThatTheTransportRefuses(t *testing.T) {
	cluster, disk := newDiskTest(t)
	transport := &refusingTransport{}
	controller := cluster.startMemoryController(disk, true, func(host *node.Host) { transport.Transport, host.Transport = host.Transport, transport })
	transport.isRefusing.Store(true)
	testutil.WaitUntil(t, conditionTimeout, "a datagram is refused", func() bool { return transport.refusedCount.Load() > 0 })
	status, err := controller.GetStatus(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "sent datagrams", status.Counters.SentDatagrams, transport.sentCount.Load())
}
