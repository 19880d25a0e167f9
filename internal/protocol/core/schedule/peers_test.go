package schedule_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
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

func TestMissingRosterIsAlsoPulledFromAcceptorsThatTheOutdatedOneUnlists(t *testing.T) {
	f := componenttest.New(componenttest.NewTopology(), 199)
	holder := f.Topology.Committee[0]
	f.Learn(componenttest.NewDecide(f.Slot-50, 0, f.NewRoster(f.Slot-51, 1, roster.Roster{Unlisted: roster.Set{holder}})))
	unknown := &roster.Roster{ID: roster.Name{Anchor: f.Slot - 40, ActionDelay: 1, Lookback: 1}.GetID()}
	f.Learn(componenttest.NewDecide(f.Slot-f.Schedule.GetStaleAge(), 0, unknown))
	for range 1000 {
		if f.Schedule.ChooseIdlePeer() == holder {
			return
		}
	}
	t.Errorf("acceptor=%d was never chosen, expected it within 1,000 draws", holder)
}
