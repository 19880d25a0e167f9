package actuation_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestEnteringShadowModeIsAChangeOfTheOutput(t *testing.T) {
	f := newFixture(t)
	f.Decisions.Topology.Cluster.Policy.IsShadow = true
	for _, decided := range []model.Slot{slot + 1, slot + 2} {
		f.decideSlot(decided, 100, 1)
		f.certifySlot(decided, decided+1)
		testutil.RequireEqual(t, "ChangedAt", f.readOutput(decided+1).ChangedAt, (slot + 2).GetStart())
	}
}
