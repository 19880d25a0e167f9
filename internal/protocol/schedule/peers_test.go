package schedule_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

func TestAcceptorsAreAskedOnlyOnceTheRosterHasLongBeenMissing(t *testing.T) {
	f := componenttest.New(componenttest.NewTopology(), 199)
	unknown := &roster.Roster{ID: roster.Name{Anchor: f.Slot - 100, ActionDelay: 1, Lookback: 1}.GetID()}
	for age := range f.Schedule.GetStaleAge() + 1 {
		f.Learn(componenttest.NewDecide(f.Slot-age, 0, unknown))
		hasAskedAcceptor := false
		for range 32 {
			hasAskedAcceptor = hasAskedAcceptor || f.Topology.IsAcceptor(f.Schedule.ChooseIdlePeer())
		}
		if expected := age == f.Schedule.GetStaleAge(); hasAskedAcceptor != expected {
			t.Errorf("after %d slots: hasAskedAcceptor=%t, expected %t", age, hasAskedAcceptor, expected)
		}
	}
}
