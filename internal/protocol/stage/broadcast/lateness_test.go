package broadcast_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/broadcast"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestPullOnALossyLinkAllowsForLatenessInEverySecondSlot(t *testing.T) {
	const slotCount, lateness = 6, 5 * time.Millisecond
	cluster := model.NewCluster(200, 6, 5)
	cluster.Link.LossPercent = 2
	topology := overlay.NewTopology(cluster)
	f := &fixture{Fixture: componenttest.New(topology, componenttest.FindLeaf(topology)), layout: componenttest.GetLayout(topology)}
	f.Broadcast = broadcast.New(f.Context, f.Schedule, f.Stubs)
	f.Decide(slot-1, 100)
	f.StartSlot()
	for index := range model.Slot(slotCount) {
		f.takePulls(f.getDueTime(slot+index)+time.Duration(index%2)*lateness, wire.ItemDecision)
		f.Forward(f.Schedule.GetRoles(slot + index).Heads[0], f.Decide(slot+index, 100))
	}
	pullAt := f.getDueTime(slot+slotCount) + lateness
	testutil.RequireEqual(t, "early pull count", len(f.takePulls(pullAt-1, wire.ItemDecision).To), 0)
	testutil.RequireEqual(t, "pull count", len(f.takePulls(pullAt, wire.ItemDecision).To), 2)
}

func TestPullOnATightBudgetAllowsForTheLongestCollection(t *testing.T) {
	cluster := model.NewCluster(20, 2, 2)
	cluster.Link.BudgetPerSlot = 32
	f := componenttest.New(overlay.NewTopology(cluster), 0)
	subject, layout := broadcast.New(f.Context, f.Schedule, f.Stubs), componenttest.GetLayout(f.Topology)
	f.Decide(slot-1, 100)
	subject.StartSlot()
	pullAt := slot.GetStart() + layout.Timing.GetPullOffset(layout.GetPosition(f.ID)) + layout.Timing.CollectLimit - layout.Timing.Collect
	for _, end := range []time.Duration{pullAt - 1, pullAt} {
		f.RunUntil(end, subject)
		testutil.RequireEqual(t, "hasPulled", len(componenttest.TakeSent[*wire.Pull](f).To) > 0, end == pullAt)
	}
}

func TestAnnouncerSendsTheDecisionToEachReceiverOnce(t *testing.T) {
	f := newFixture(findHead)
	decide := componenttest.NewDecide(slot, 200, f.Topology.Initial)
	decide.Round = 3
	entry := f.Learn(decide)
	f.Announce(entry, 0)
	f.Forward(f.ID, entry)
	receivers := slices.DeleteFunc(componenttest.TakeSent[*wire.Decide](f.Fixture).To, func(id model.NodeID) bool { return id == f.ID })
	testutil.RequireEqual(t, "message count", len(receivers), len(roster.NewSet(receivers)))
}
