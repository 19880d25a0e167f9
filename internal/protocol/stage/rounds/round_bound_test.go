package rounds_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/rounds"
)

// newSmallTopology has 7 acceptors, all of which coordinate too.
func newSmallTopology() *overlay.Topology { return overlay.NewTopology(model.NewCluster(7, 3, 1)) }

func TestOwnLateProposalIsMatchedByOneThatIsSentAHopLater(t *testing.T) {
	topology := newSmallTopology()
	f := newAcceptorOf(topology, componenttest.GetRoles(topology, slot).Coordinators[0], true)
	timing := f.Schedule.GetTiming()
	f.RunUntil(slot.GetStart()+timing.Collect+timing.Hop, f)
	f.receiveProposal(f.ID, 0, 200)
	if f.RunUntil(f.Now+2*timing.Hop, f); !f.receiveProposal(f.roles.Coordinators[1], 1, 200) {
		t.Error("the acceptor has ended round 1, expected a vote")
	}
}

func TestWaitingAcceptorJoinsTheRoundThatAnotherHasPromised(t *testing.T) {
	for _, isBinding := range []bool{false, true} {
		f := newAcceptor(true)
		roundStart := f.Schedule.GetTiming().GetRoundStart(slot, 2)
		f.Decisions.Load(slot - 1).Record.DecidedAt = roundStart
		if sent := f.takeReports(roundStart); len(sent.To) > 0 {
			t.Fatalf("reports=%+v, expected none after a late previous decision", sent.Messages)
		}
		f.ObserveReport(&wire.Report{Slot: slot, Report: consensus.Report{Round: 3, Binding: isBinding}})
		if sent := f.takeReports(f.Now); slices.Equal(sent.To, f.roles.GetCoordinators(3)) != isBinding {
			t.Errorf("isBinding=%t: reports to %v, expected those of round 3 only after a promise", isBinding, sent.To)
		}
	}
}

func TestVoteOfALaterRoundReachesItsProposersOnlyInASmallCluster(t *testing.T) {
	for topology, expectedCount := range map[*overlay.Topology]int{newSmallTopology(): 6, componenttest.NewTopology(): 3} {
		f := newAcceptorOf(topology, topology.Committee[0], true)
		for index, id := range f.roles.GetCoordinators(3) {
			f.HandlePropose(id, &wire.Propose{Slot: slot, Index: index, Ballot: consensus.GetGatheredBallot(3), Value: componenttest.NewDecide(slot, 200, topology.Initial).Value})
		}
		if sent, expected := f.takeReports(f.Now), slices.Concat(f.roles.GetCoordinators(4), f.roles.GetCoordinators(3))[:expectedCount]; !slices.Equal(sent.To, expected) {
			t.Errorf("controllers=%d: reports to %v, expected %v", topology.Cluster.GetSize(), sent.To, expected)
		}
	}
}

func TestVoteIsRepeatedOnlyOnceItsDecisionIsOverdue(t *testing.T) {
	f := newAcceptor(true)
	timing := f.Schedule.GetTiming()
	f.RunUntil(timing.GetRoundStart(slot, 2)-timing.Spread-timing.RoundTrip, f)
	f.receiveMatchingProposals()
	dueAt := f.Now + timing.VoteTime + timing.Spread + timing.Hop
	if sent := f.takeReports(dueAt - 1); !slices.Equal(sent.To, f.roles.Heads) {
		t.Errorf("reports to %v before the decision is due, expected only the heads %v", sent.To, f.roles.Heads)
	}
	if sent := f.takeReports(dueAt); !slices.Equal(sent.To, f.roles.GetCoordinators(3)) {
		t.Errorf("reports to %v, expected round 3's coordinators %v", sent.To, f.roles.GetCoordinators(3))
	}
}

func TestCoordinatorWaitsForRaisesIfAnotherIsUnlisted(t *testing.T) {
	for _, unlisted := range []roster.Set{nil, {2}} {
		f := &coordinatorFixture{Fixture: componenttest.New(overlay.NewTopology(model.NewCluster(3, 1, 1)), 0)}
		f.log = f.NewLog()
		f.log.ObserveHorizon(slot)
		f.Coordinator = rounds.NewCoordinator(f.Context, f.Schedule, f.log, &f.Frame, f.Stubs, stableEpochs{f.Stubs})
		f.Learn(componenttest.NewDecide(slot-1, 100, f.NewRoster(slot-2, 1, roster.Roster{Unlisted: unlisted})))
		f.receiveOffers(1, 0)
		collectAt := slot.GetStart() + f.Schedule.GetTiming().Collect
		earlyCount, lateCount := len(f.takeProposals(collectAt-1).To), len(f.takeProposals(collectAt).To)
		if (earlyCount > 0) != (unlisted == nil) || earlyCount+lateCount == 0 {
			t.Errorf("unlisted=%v: %d proposals before Collect and %d at it, expected early ones only if all are listed", unlisted, earlyCount, lateCount)
		}
	}
}
