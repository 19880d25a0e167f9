package sealing

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/epochs"
)

func TestWaitForAnotherLeaderIgnoresAStepOfTheClock(t *testing.T) {
	topology := overlay.NewTopology(model.NewCluster(3, 1, 1))
	for _, offset := range []time.Duration{0, time.Hour, -time.Hour} {
		for _, id := range topology.Committee {
			f := componenttest.New(topology, id)
			tracker := epochs.NewTracker(f.Context, catalog.New(id, topology, nil, nil), model.ProtocolVersion)
			next := *tracker.Catalog.GetCurrent().Configuration
			next.Epoch = 2
			pending := catalog.NewItem(next)
			tracker.AddItem(pending)
			tracker.ObserveTimely(f.Slot, model.EpochState{Stage: model.StageSealing, Hash: pending.Hash}, true)
			tracker.HandleSync(f.Effects.ConfigurationSequence)
			s := New(f.Context, f.Schedule, f.NewLog(), tracker, func(model.Instant) bool { return true })
			f.Slot, f.Now, f.Instant.Wall = f.Slot+model.Slot(offset/model.SlotDuration), f.Now+offset, f.Now+offset
			s.yieldToLeader((id+1)%3, 1)
			// The acceptor's turn comes within three slots of the timeout.
			timeout, waited := (silentSweeps+1)*s.getSweepSlots(), model.Slot(0)
			for s.attempt == nil && waited < timeout+3 {
				waited++
				f.SetTime((componenttest.Slot + waited).GetStart())
				s.StartSlot()
			}
			if s.attempt == nil || waited < timeout {
				t.Errorf("offset=%v id=%d: isLeading=%t after %d slots, expected to lead after at least %d", offset, id, s.attempt != nil, waited, timeout)
			}
		}
	}
}
