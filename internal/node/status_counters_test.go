package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/node"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// pausableTransport skips the iterations of the event loop while isPaused is set.
type pausableTransport struct {
	node.Transport
	isPaused atomic.Bool
}

func (p *pausableTransport) Run(handle func(bool) bool) error {
	return p.Transport.Run(func(isReadable bool) bool {
		for p.isPaused.Load() {
			time.Sleep(time.Millisecond)
		}
		return handle(isReadable)
	})
}

func TestStatusThatStartsASlotCountsOnlySentDatagrams(t *testing.T) {
	cluster, disk := newDiskTest(t)
	transport := new(pausableTransport)
	controller := cluster.startMemoryController(disk, true, func(host *node.Host) { transport.Transport, host.Transport = host.Transport, transport })
	transport.isPaused.Store(true)
	defer transport.isPaused.Store(false)
	for range 8 {
		time.Sleep(model.SlotDuration)
		status, err := controller.GetStatus(t.Context())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "sent bytes in the usage", status.Host.Usage.Today.Sent+status.Host.Usage.Yesterday.Sent, status.Counters.SentBytes)
	}
}
