package certification_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/broadcast"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// listOrphans returns the leaves of componenttest.FindRelay, and their range.
func listOrphans(topology *overlay.Topology) ([]model.NodeID, wire.LeafRange) {
	children := componenttest.GetLayout(topology).GetPosition(componenttest.FindRelay(topology)).Children
	return componenttest.ListOccupants(topology, children...), wire.NewLeafRange(children[0], children[0]+len(children))
}

func findLastOrphan(topology *overlay.Topology) model.NodeID {
	orphans, _ := listOrphans(topology)
	return orphans[len(orphans)-1]
}

func findLastLeaf(topology *overlay.Topology) model.NodeID {
	layout := componenttest.GetLayout(topology)
	return layout.GetOccupant(len(layout.Positions) - 1)
}

func TestLastSiblingMergesTheBypassesUnlessTheParentRuns(t *testing.T) {
	for _, hasParentSent := range []bool{false, true} {
		f, bypass := newAcknowledger(findLastOrphan), newAck()
		orphans, leaves := listOrphans(f.Topology)
		f.StartRound(f.Decide(slot, 200), -1)
		f.takeAcks()
		bypass.IsBypass = true
		for _, id := range orphans[1 : len(orphans)-1] {
			f.HandleAck(id, bypass)
		}
		if hasParentSent {
			f.ObserveSender(componenttest.FindRelay(f.Topology), slot, broadcast.OriginPush)
		}
		f.RunUntil((slot + 2).GetStart(), f)
		sent := f.takeAcks()
		if hasParentSent {
			testutil.RequireEqual(t, "bypass count", len(sent.To), 0)
			continue
		}
		testutil.RequireEqual(t, "receivers", sent.To, []model.NodeID{f.Schedule.GetHead(slot, f.position.Group)})
		if ack := sent.Messages[0]; !ack.IsBypass || ack.Leaves != leaves || !slices.Equal(ack.Missing, []uint16{0}) {
			t.Errorf("ack=%+v, expected a bypass of leaves=%v with missing=[0]", ack, leaves)
		}
	}
}

func TestDelegatedPollsAreMergedAndRepeatedOnce(t *testing.T) {
	const certifier = 199
	f := newAcknowledger(findLastLeaf)
	orphans, leaves := listOrphans(f.Topology)
	f.ObserveSender(f.Schedule.GetOccupant(slot, f.Schedule.GetLayout(slot), f.position.Parent), slot, broadcast.OriginPush)
	f.StartRound(f.Decide(slot, 200), -1)
	f.HandleDelegation(certifier, &wire.Delegation{Anchor: slot, Leaves: leaves})
	testutil.RequireEqual(t, "polled", roster.NewSet(componenttest.TakeSent[*wire.Decide](f.Fixture).To), roster.NewSet(slices.Clone(orphans)))
	f.acknowledgeFrom(orphans[1:])
	f.RunUntil((slot + 2).GetStart(), f)
	sent := componenttest.TakeSent[wire.Message](f.Fixture)
	testutil.RequireEqual(t, "receivers", sent.To, []model.NodeID{certifier, orphans[0]})
	if ack := sent.Messages[0].(*wire.Ack); ack.Levels != (knowledge.Levels{1}) || !slices.Equal(ack.Missing, []uint16{0}) {
		t.Errorf("ack=%+v, expected the levels of the answers and missing=[0]", ack)
	}
}

func TestDelegationOfAnInvalidRangeIsIgnored(t *testing.T) {
	f := newAcknowledger(componenttest.FindLeaf)
	_, leaves := listOrphans(f.Topology)
	first, end := leaves.GetBounds()
	f.StartRound(f.Decide(slot, 200), -1)
	for _, invalid := range []wire.LeafRange{{}, wire.NewLeafRange(first-1, end), wire.NewLeafRange(5000, 5003)} {
		f.HandleDelegation(0, &wire.Delegation{Anchor: slot, Leaves: invalid})
		if polled := componenttest.TakeSent[*wire.Decide](f.Fixture).To; len(polled) > 0 {
			t.Errorf("leaves=%v: polls to %v, expected none", invalid, polled)
		}
	}
}

func TestDelegationsTakeAtMostAThirdOfTheBudget(t *testing.T) {
	f := newAcknowledger(findLastLeaf)
	_, leaves := listOrphans(f.Topology)
	f.StartRound(f.Decide(slot, 200), -1)
	pollCount := 0
	for certifier := range model.NodeID(20) {
		f.HandleDelegation(certifier, &wire.Delegation{Anchor: slot, Leaves: leaves})
		pollCount += len(componenttest.TakeSent[*wire.Decide](f.Fixture).To)
	}
	if limit := f.Governor.GetBudget() / 3; pollCount == 0 || pollCount > limit {
		t.Errorf("pollCount=%d, expected 1 to %d", pollCount, limit)
	}
}
