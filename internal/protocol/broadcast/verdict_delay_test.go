package broadcast_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/broadcast"
	"github.com/mistral-grid/gridpact/internal/protocol/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

func TestRelayForwardsAVerdictAfterItsOfferUnlessTheVerdictIsDue(t *testing.T) {
	for _, test := range []struct {
		actionDelay model.Slot
		offset      time.Duration
		isDeferred  bool
	}{{2, 255 * time.Millisecond, true}, {2, 200 * time.Millisecond, false}, {1, 255 * time.Millisecond, false}} {
		topology := componenttest.NewTopology()
		f := componenttest.New(topology, componenttest.FindRelay(topology))
		relay := broadcast.New(f.Context, f.Schedule)
		f.Learn(componenttest.NewDecide(componenttest.Slot, 200, f.NewRoster(componenttest.Slot-1, test.actionDelay, roster.Roster{})))
		f.SetTime(componenttest.Slot.GetStart() + test.offset)
		relay.HandleVerdict(0, &wire.Verdict{Slot: componenttest.Slot})
		immediateCount := len(componenttest.TakeSent[*wire.Verdict](f).To)
		f.RunUntil(f.Now+model.SlotDuration/5, relay)
		sentCount := immediateCount + len(componenttest.TakeSent[*wire.Verdict](f).To)
		if childCount := len(componenttest.GetLayout(topology).GetPosition(f.ID).Children); sentCount != childCount || (immediateCount == 0) != test.isDeferred {
			t.Errorf("%+v: immediateCount=%d sentCount=%d, expected one verdict for each of %d children", test, immediateCount, sentCount, childCount)
		}
	}
}
