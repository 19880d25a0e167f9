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
)

// takeNextRoster returns the draft of the round, or the anchor's roster if the round sends none.
func (f *certifierFixture) takeNextRoster() *roster.Roster {
	f.RunUntil((slot + f.layout.Timing.ActionDelay + 1).GetStart(), f)
	if sent := componenttest.TakeSent[*wire.Roster](f.Fixture); len(sent.To) > 0 {
		return f.layout.Roster.ApplyDelta(sent.Messages[0].ID, sent.Messages[0].Delta)
	}
	return f.layout.Roster
}

func TestLinksThatLoseMoreThanDeclaredLengthenTheLeases(t *testing.T) {
	for lossyCount, expected := range map[model.NodeID]model.Slot{2: 1, 3: 2} {
		f, ack := newSlowCertifier(200, roster.Slowdown{}, 1), newAck()
		for id := range lossyCount {
			ack.Requests = append(ack.Requests, roster.Entry{ID: id, Condition: roster.Condition{Defects: roster.DefectLoss}})
		}
		f.HandleAck(findLeafID(), ack)
		f.acknowledgeGroups(0, findLeafID())
		if actual := f.takeNextRoster().GetName().ActionDelay; actual != expected {
			t.Errorf("lossyCount=%d: action delay=%d, expected %d", lossyCount, actual, expected)
		}
	}
}

func TestRelaysAreUnlistedIfTheirSubtreesExceedMaxExcluded(t *testing.T) {
	f := newSlowCertifier(1000, roster.Slowdown{Delay: 25}, 1)
	var relays, silent []model.NodeID
	for _, head := range f.layout.Heads {
		relay := f.layout.Positions[head].Children[0]
		relays = append(relays, f.layout.GetOccupant(relay))
		for index := relay; index < f.layout.Positions[relay].End; index++ {
			silent = append(silent, f.layout.GetOccupant(index))
		}
	}
	f.HandleTimeout(&wire.Timeout{Anchor: slot, IDs: roster.NewSet(silent)})
	f.acknowledgeGroups(0, silent...)
	if unlisted := f.takeNextRoster().Unlisted; len(unlisted) != len(relays) || !unlisted.Includes(roster.NewSet(relays)) {
		t.Errorf("unlisted=%v of %d silent controllers, expected the relays %v", unlisted, len(silent), relays)
	}
}

func TestSingleLateMarksOfCrashesRaiseNoActionDelayOnTightLinks(t *testing.T) {
	const markedCount = 60
	f := newSlowCertifier(200, roster.Slowdown{Serialization: 72}, markedCount)
	for age := model.Slot(markedCount); age > 0; age-- {
		actSlot := slot - age + f.layout.Timing.ActionDelay
		if age%3 == 0 {
			actSlot++
		}
		f.Decisions.Mark(&wire.Certificate{Anchor: slot - age, Levels: knowledge.Levels{1}}, roster.Set{model.NodeID(age)}, actSlot.GetStart())
	}
	f.acknowledgeGroups(0)
	if actual := f.takeNextRoster().GetName().ActionDelay; actual != f.layout.Timing.ActionDelay {
		t.Errorf("actionDelay=%d, expected %d", actual, f.layout.Timing.ActionDelay)
	}
}

func TestActionDelayStopsRisingOnceMarksAreOnTime(t *testing.T) {
	const markedCount, congestionAge, actionDelay = 40, 10, 6
	for _, test := range []struct {
		lateAges []model.Slot
		expected model.Slot
	}{
		{[]model.Slot{9, 8}, actionDelay},
		{[]model.Slot{6}, actionDelay},
		{[]model.Slot{5}, actionDelay},
		{[]model.Slot{4}, actionDelay},
		{[]model.Slot{3}, actionDelay},
		{[]model.Slot{6, 5, 4, 3, 2, 1}, actionDelay + 1},
	} {
		f := newCertifierWithActionDelay(overlay.NewTopology(model.NewCluster(200, 6, 5)), roster.Slowdown{Serialization: 36}, actionDelay, markedCount)
		for age := model.Slot(markedCount); age > 0; age-- {
			actSlot := slot - age + actionDelay
			if age >= congestionAge || slices.Contains(test.lateAges, age) {
				actSlot++
			}
			f.Decisions.Mark(&wire.Certificate{Anchor: slot - age, Levels: knowledge.Levels{1}}, nil, actSlot.GetStart())
		}
		f.acknowledgeGroups(0)
		if actual := f.takeNextRoster().GetName().ActionDelay; actual != test.expected {
			t.Errorf("lateAges=%v: actionDelay=%d, expected %d", test.lateAges, actual, test.expected)
		}
	}
}

func TestLateMarksRaiseTheActionDelayOnlyIfTheRatesPermitQueues(t *testing.T) {
	const unmarkedCount = 40
	for name, test := range map[string]struct {
		slowdown           roster.Slowdown
		trunkKbitPerSecond float64
		isRaised           bool
	}{
		"long links":               {slowdown: roster.Slowdown{Delay: 25}},
		"long links, fast trunks":  {slowdown: roster.Slowdown{Delay: 25}, trunkKbitPerSecond: 100_000},
		"long links, slow trunks":  {slowdown: roster.Slowdown{Delay: 25}, trunkKbitPerSecond: 1000, isRaised: true},
		"long links at 300 kbit/s": {slowdown: roster.Slowdown{Delay: 25, Serialization: 10}, isRaised: true},
	} {
		cluster := model.NewCluster(200, 6, 5)
		cluster.TrunkKbitPerSecond = test.trunkKbitPerSecond
		topology := overlay.NewTopology(cluster)
		timing := &topology.GetTree(slot, &roster.Roster{Network: test.slowdown}).Timing
		if decisionTime := timing.Announce + timing.Spread; timing.HasTightBudget || decisionTime <= model.DecisionDeadline {
			t.Fatalf("%s: HasTightBudget=%t, decisionTime=%v, expected ample budgets and a missed deadline", name, timing.HasTightBudget, decisionTime)
		}
		f := newCertifierWithActionDelay(topology, test.slowdown, timing.ActionDelay, unmarkedCount)
		f.acknowledgeGroups(0)
		if actual := f.takeNextRoster().GetName().ActionDelay; actual > timing.ActionDelay != test.isRaised {
			t.Errorf("%s: actionDelay=%d, scheduled=%d, expected isRaised=%t", name, actual, timing.ActionDelay, test.isRaised)
		}
	}
}

func TestActionDelayOfAStrideEndsWithItOnAmpleRates(t *testing.T) {
	topology, slowdown := overlay.NewTopology(model.NewCluster(200, 6, 5)), roster.Slowdown{Delay: 15}
	scheduledDelay := topology.GetTree(slot, &roster.Roster{Network: slowdown}).Timing.ActionDelay
	if scheduledDelay < 2 {
		t.Fatalf("scheduledDelay=%d, expected at least 2", scheduledDelay)
	}
	f := newCertifierWithActionDelay(topology, slowdown, scheduledDelay+roster.GetStrideDelay(model.Stride2), 1)
	f.acknowledgeGroups(0)
	if actual := f.takeNextRoster().GetName().ActionDelay; actual != scheduledDelay {
		t.Errorf("actionDelay=%d, expected %d", actual, scheduledDelay)
	}
}
