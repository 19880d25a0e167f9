package broadcast_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/liveness/lease"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/broadcast"
)

func TestRelayPullsAVerdictInTimeForItsSlowChildren(t *testing.T) {
	topology := componenttest.NewCellularTopology()
	layout := componenttest.GetLayout(topology)
	relay := layout.GetOccupant(layout.Positions[layout.Heads[0]].Children[0])
	f := &fixture{Fixture: componenttest.New(topology, relay), layout: layout}
	f.Broadcast = broadcast.New(f.Context, f.Schedule, f.Stubs)
	entry := f.Learn(componenttest.NewDecide(slot, 200, topology.Initial))
	f.Forward(0, entry)
	if pulls := f.takePulls(entry.GetDueSlot().GetStart()-2*layout.Timing.SlowestHop, wire.ItemVerdict); len(pulls.To) == 0 {
		t.Error("no pull, expected one before the children's own repairs")
	}
}

func TestVerdictIsPulledUntilItsCertificateExpiresUnderARaisedActionDelay(t *testing.T) {
	const actionDelay = 3
	f := newFixture(componenttest.FindLeaf)
	entry := f.Learn(componenttest.NewDecide(slot, 200, f.NewRoster(slot-1, actionDelay, roster.Roster{})))
	f.Forward(0, entry)
	f.takePulls(entry.GetDueSlot().GetStart(), wire.ItemVerdict)
	for end := entry.GetDueSlot() + 1; end.GetStart() <= lease.GetExpiry(entry); end++ {
		if pulls := f.takePulls(end.GetStart(), wire.ItemVerdict); len(pulls.To) == 0 {
			t.Errorf("no pull in the slot before %d, expected some until the expiry", end)
		}
	}
}
