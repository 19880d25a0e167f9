package broadcast_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

func TestVerdictRetriesAskThePeersThatHavePulled(t *testing.T) {
	f, livePeers := newFixture(componenttest.FindLeaf), []model.NodeID{198, 199}
	f.Forward(0, f.Decide(slot, 200))
	for _, id := range livePeers {
		f.HandlePull(id, &wire.Pull{Slot: slot})
	}
	pulls := f.takePulls((slot + 3).GetStart(), wire.ItemVerdict)
	for _, id := range livePeers {
		if !slices.Contains(pulls.To, id) {
			t.Errorf("pulls to %v, expected one to controller=%d", pulls.To, id)
		}
	}
}
