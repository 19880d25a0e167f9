package certification_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func TestDraftIsNotRepeatedAfterAnUnknownRoster(t *testing.T) {
	for _, test := range []struct{ hasNewerRoster, expectsRepetition bool }{{false, true}, {true, false}} {
		f := newCertifier(roster.Set{5}, nil)
		f.acknowledgeGroups(0)
		if f.RunUntil((slot + 3).GetStart(), f); test.hasNewerRoster {
			decide := componenttest.NewDecide(slot+2, 100, f.Topology.Initial)
			decide.Value.Roster = roster.Name{Anchor: slot + 1, ActionDelay: 1, Lookback: 1}.GetID()
			f.Learn(decide)
		}
		componenttest.TakeSent[*wire.Draft](f.Fixture)
		f.RunUntil((slot + 30).GetStart(), f)
		if sent := componenttest.TakeSent[*wire.Draft](f.Fixture); (len(sent.To) > 0) != test.expectsRepetition {
			t.Errorf("%+v: %d drafts were sent", test, len(sent.To))
		}
	}
}
