package consensus

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestLateVotePrecedesOnlySlotsWithoutAPromiseOrRead(t *testing.T) {
	acceptor := NewAcceptor(CoordinatorsPerRound, nil)
	acceptor.Promise(10, 1)
	testutil.RequireEqual(t, "vote precedes slot 9", acceptor.PrecedesSlotsUntil(8, 10), true)
	testutil.RequireEqual(t, "vote precedes slots 9 to 11", acceptor.PrecedesSlotsUntil(8, 12), false)
	acceptor.SupersedeBefore(10)
	testutil.RequireEqual(t, "vote precedes slot 9 after a read", acceptor.PrecedesSlotsUntil(8, 10), false)
}

func TestDecisionImpliesSlotsOnlyWithAQuorumOfPrecedingVotes(t *testing.T) {
	coordinator := NewCoordinator(2)
	for id, report := range []Report{{}, {IsLate: true}, {IsLate: true, PrecedesImplied: true}} {
		report.Accepted = PreparedBallot
		coordinator.HandleReport(model.NodeID(id), report)
		testutil.RequireEqual(t, "implies slots", coordinator.ImpliesSlots(), id == 2)
	}
}
