package certification_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestCrashesThatThePreviousMarkCountsOutRaiseNoActionDelay(t *testing.T) {
	const markedCount, crashPeriod, lateAge = 60, 10, 4
	f := newSlowCertifier(200, roster.Slowdown{Delay: 10}, markedCount)
	var excluded roster.Set
	for age := model.Slot(markedCount); age > 0; age-- {
		actSlot := slot - age + f.layout.Timing.ActionDelay
		switch age % crashPeriod {
		case lateAge + 1:
			excluded = excluded.Union(roster.Set{model.NodeID(age)})
		case lateAge:
			actSlot++
		}
		f.Decisions.Mark(&wire.Certificate{Anchor: slot - age, Levels: knowledge.Levels{1}}, excluded, actSlot.GetStart())
	}
	f.acknowledgeGroups(0)
	testutil.RequireEqual(t, "action delay", f.takeNextRoster().GetName().ActionDelay, f.layout.Timing.ActionDelay)
}
