package statetransfer_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/repair/statetransfer"
)

// measurePoll returns the most requests in one slot of a restarted acceptor that nobody answers,
// and how many controllers it asks while it defers its promises.
func measurePoll(topology *overlay.Topology) (peakCount, askedCount int) {
	f := componenttest.New(topology, topology.Committee[0])
	log := f.NewLog()
	transfer, asked := statetransfer.New(f.Context, f.Schedule, log), map[model.NodeID]bool{}
	for transfer.StartPoll(); log.DefersPromises(); f.RunUntil((f.Slot + 1).GetStart(), transfer) {
		receivers := componenttest.TakeSent[*wire.StateRequest](f).To
		peakCount = max(peakCount, len(receivers))
		for _, id := range receivers {
			asked[id] = true
		}
	}
	return peakCount, len(asked)
}

func TestNarrowTrunkSpreadsThePollOfARestartedAcceptorWithoutShorteningIt(t *testing.T) {
	widePeakCount, wideAskedCount := measurePoll(overlay.NewTopology(model.NewCluster(300, 30, 6)))
	narrowPeakCount, narrowAskedCount := measurePoll(componenttest.NewTrunkTopology())
	// A quarter of a slot at 1 Mbit/s is 7,812 bytes. Twelve acceptors share it, and a request and a reply have about 162.
	const maxRequestCount = 4
	if narrowPeakCount == 0 || narrowPeakCount > maxRequestCount || widePeakCount <= maxRequestCount {
		t.Errorf("requests per slot: narrow=%d wide=%d, expected 1 to %d, and more", narrowPeakCount, widePeakCount, maxRequestCount)
	}
	if narrowAskedCount < wideAskedCount {
		t.Errorf("asked before the first promise: narrow=%d, expected at least wide=%d", narrowAskedCount, wideAskedCount)
	}
}
