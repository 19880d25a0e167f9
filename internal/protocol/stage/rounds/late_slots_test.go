package rounds_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/rounds"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// getFirstPromiseTime returns when an acceptor without a proposal ends round 1.
func (f *acceptorFixture) getFirstPromiseTime() time.Duration {
	return f.Schedule.GetTiming().GetRoundStart(slot, 2) + 2*timeconst.SkewAllowance
}

func TestAcceptorWhoseClockIsAheadVotesForTheLatestProposal(t *testing.T) {
	f := newAcceptor(true)
	f.takeReports(f.getFirstPromiseTime() - 1)
	testutil.RequireEqual(t, "hasVoted", f.receiveMatchingProposals(), true)
}

func TestAcceptorJoinsRound2AfterTheSecondPromise(t *testing.T) {
	f := newAcceptor(true)
	for _, expected := range []int{0, consensus.CoordinatorsPerRound} {
		f.ObserveReport(&wire.Report{Slot: slot, Report: consensus.Report{Round: 2, Binding: true}})
		testutil.RequireEqual(t, "report count", len(f.takeReports(f.Now).To), expected)
	}
}

func TestQuorumOfPromisesDoesNotOvertakeTheVotesOfRound1(t *testing.T) {
	f := newCoordinator(2)
	timing := f.Schedule.GetTiming()
	f.SetTime(timing.GetRoundStart(slot, 2))
	voteEnd := f.Now + 2*timing.VoteHop
	f.receiveReports(f.getQuorum()[:1], f.newVote(2, 200))
	f.receiveReports(f.getQuorum()[1:], consensus.Report{Round: 2, Binding: true})
	isGathered := func(propose *wire.Propose) bool { return !propose.IsReproposal }
	for _, end := range []time.Duration{voteEnd - 1, voteEnd} {
		testutil.RequireEqual(t, "hasProposed", slices.ContainsFunc(f.takeProposals(end).Messages, isGathered), end == voteEnd)
	}
}

func TestOnlyALateDecisionGoesDirectlyToItsVoters(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		f := newCoordinator(2)
		if isLate {
			f.SetTime((slot + 1).GetStart())
		}
		f.receiveReports(f.getQuorum(), f.newVote(2, 200))
		if receivers := f.Announcements[0].DirectReceivers; slices.Equal(receivers, f.getQuorum()) != isLate {
			t.Errorf("isLate=%t: directReceivers=%v", isLate, receivers)
		}
	}
}

func TestProposalInABacklogAddressesTheWholeCommittee(t *testing.T) {
	f := newCoordinator(1)
	f.Decisions.Load(slot-1).Record.DecidedAt++
	f.receiveOffers(1, 0)
	testutil.RequireEqual(t, "proposal count", len(f.takeProposals(slot.GetStart()+f.Schedule.GetTiming().Collect).To), len(f.Topology.Committee))
}

func TestProposalAddressesAllUnlistedAcceptorsIfTheQuorumNeedsOne(t *testing.T) {
	topology := componenttest.NewTopology()
	majority := topology.Quorums.Majority
	for _, listedCount := range []int{majority, majority - 1} {
		var f *coordinatorFixture
		newFixture := func(id model.NodeID) {
			f = &coordinatorFixture{Fixture: componenttest.New(topology, id)}
			f.Learn(componenttest.NewDecide(slot-1, 100, f.NewRoster(slot-9, 1, roster.Roster{Unlisted: roster.NewSet(topology.Committee[listedCount:])})))
		}
		newFixture(0)
		newFixture(f.Schedule.GetRoles(slot).Coordinators[0])
		f.Coordinator = rounds.NewCoordinator(f.Context, f.Schedule, f.NewLog(), &f.Frame, f.Stubs, stableEpochs{f.Stubs})
		f.StartSlot()
		f.receiveOffers(1, 0)
		receivers := f.takeProposals(slot.GetStart() + f.Schedule.GetTiming().Collect).To
		if len(receivers) < majority || (len(receivers) == len(topology.Committee)) != (listedCount < majority) {
			t.Errorf("listedCount=%d: receivers=%v, expected a majority of %d, and the whole committee only if fewer are listed", listedCount, receivers, majority)
		}
	}
}
