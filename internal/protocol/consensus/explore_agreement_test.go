package consensus_test

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The agreement search visits every state of one slot with three acceptors, and
// runs the real Acceptor, Coordinator, Closer and Guard for each step. A sent
// message stays available to every later step, which covers loss, duplication
// and reordering.
// An acceptor may time out into any round at any time.
const (
	acceptorCount = 3
	exploredSlot  = model.Slot(100)
	// membersPerBallot holds two rival sets, {0, 1, 2} and {0, 3, 4}. A closing leader is member 0.
	membersPerBallot = 5
)

// exploredValues starts with the value that closing chooses for a slot without votes.
var exploredValues = [2]model.Value{{}, {Proposal: model.Proposal{Kilowatts: 500, Present: true}}}

// defect names one rule that the harness breaks, through a parameter or by changing messages.
type defect string

const (
	defectOneOfThree         defect = "one_of_three"
	defectNoSetNaming        defect = "no_set_naming"
	defectRivalPreparedSets  defect = "rival_prepared_sets"
	defectMinorityQuorum     defect = "minority_quorum"
	defectAllReportsBinding  defect = "all_reports_binding"
	defectNoAcceptorFloor    defect = "no_acceptor_floor"
	defectNoCoordinatorFloor defect = "no_coordinator_floor"
	defectPlainClosingQuorum defect = "plain_closing_quorum"
	defectReusedClosing      defect = "reused_closing_ballot"
	defectUnsyncedClosing    defect = "unsynced_closing_promise"
	defectTooManyLostDisks   defect = "too_many_lost_disks"
)

type agreementConfig struct {
	// ballots is ascending, with at most 6 entries.
	ballots []model.Ballot
	// restartLimit bounds the acceptors that restart, once each, and lostDiskLimit those with an old or empty disk.
	restartLimit, lostDiskLimit int
	defect                      defect
}

// proposal is a coordinator's message, or a closing leader's accept request.
type proposal struct{ ballotIndex, member, valueIndex int }

// proposalSet has one bit per proposal.
type proposalSet uint64

func (p proposal) getBit() proposalSet {
	return 1 << ((p.ballotIndex*membersPerBallot+p.member)*len(exploredValues) + p.valueIndex)
}

func (s proposalSet) listProposals() []proposal {
	var proposals []proposal
	for ; s != 0; s &= s - 1 {
		index := bits.TrailingZeros64(uint64(s))
		proposals = append(proposals, proposal{index / 2 / membersPerBallot, index / 2 % membersPerBallot, index % 2})
	}
	return proposals
}

func (s proposalSet) hasProposed(ballotIndex, member int) bool {
	return s&(proposal{ballotIndex, member, 0}.getBit()|proposal{ballotIndex, member, 1}.getBit()) != 0
}

// clusterState holds the acceptors in sorted order, because they are interchangeable.
type clusterState struct {
	acceptors            [acceptorCount]historyID
	proposals            proposalSet
	coordinatorRestarted bool
}

type agreementSearch struct {
	config       agreementConfig
	acceptors    *acceptorModel
	coordinators *coordinatorModel
}

// newGuard returns the guard of a controller that has or has not restarted since exploredSlot.
func newGuard(floorCoversSlot bool) *consensus.Guard {
	guard, floor := &consensus.Guard{}, exploredSlot-1
	if floorCoversSlot {
		floor = exploredSlot
	}
	guard.SetFloor(floor)
	guard.RaiseHorizon(exploredSlot)
	return guard
}

func (s *agreementSearch) mayProposeAfterRestart(ballot model.Ballot) bool {
	if consensus.IsClosingBallot(ballot) {
		return s.config.defect == defectReusedClosing
	}
	return newGuard(s.config.defect != defectNoCoordinatorFloor).Permits(exploredSlot)
}

// sendProposals adds proposals to state, if each member may still propose in its ballot.
func (s *agreementSearch) sendProposals(state clusterState, proposals proposalSet) (clusterState, bool) {
	for _, sent := range proposals.listProposals() {
		// Members 1 and 2 are interchangeable, as are 3 and 4, so the lower one proposes first.
		if (sent.member == 2 || sent.member == 4) && !state.proposals.hasProposed(sent.ballotIndex, sent.member-1) {
			return state, false
		}
		if state.proposals.hasProposed(sent.ballotIndex, sent.member) {
			if state.coordinatorRestarted || !s.mayProposeAfterRestart(s.config.ballots[sent.ballotIndex]) {
				return state, false
			}
			state.coordinatorRestarted = true
		}
		state.proposals |= sent.getBit()
	}
	return state, true
}

// visitSuccessors sends a proposal in the step that first delivers it. That loses
// no behavior, because the set of possible proposals only grows.
func (s *agreementSearch) visitSuccessors(state clusterState, possible proposalSet, visit func(clusterState)) {
	for index, id := range state.acceptors {
		for _, step := range s.acceptors.listSteps(id) {
			unsent := step.required &^ state.proposals
			if unsent&^possible != 0 {
				continue
			}
			next, ok := s.sendProposals(state, unsent)
			next.acceptors[index] = step.successor
			slices.Sort(next.acceptors[:])
			if ok && s.acceptors.isWithinFaultLimits(next.acceptors) {
				visit(next)
			}
		}
	}
}

// searchDisagreement returns the number of states visited, and the messages of a state with two decisions, if any.
func searchDisagreement(t *testing.T, config agreementConfig) (stateCount int, counterexample string) {
	t.Helper()
	acceptors := newAcceptorModel(config)
	search := &agreementSearch{config, acceptors, newCoordinatorModel(t, config, acceptors)}
	queue, visited := []clusterState{{}}, map[clusterState]struct{}{{}: {}}
	var everDecided valueSet
	for len(queue) > 0 {
		state := queue[0]
		queue = queue[1:]
		outcome := search.coordinators.getOutcome(state.acceptors)
		if outcome.decided == allValues {
			return len(visited), acceptors.describeState(state)
		}
		everDecided |= outcome.decided
		search.visitSuccessors(state, outcome.proposals, func(next clusterState) {
			if _, found := visited[next]; !found {
				visited[next] = struct{}{}
				queue = append(queue, next)
			}
		})
	}
	if everDecided != allValues {
		t.Fatalf("decided value set=%02b over all states, expected each value to be decided in some state", everDecided)
	}
	return len(visited), ""
}

var (
	preparedBallot = consensus.PreparedBallot
	round1Ballot   = consensus.GetGatheredBallot(1)
	round2Ballot   = consensus.GetGatheredBallot(2)
	round3Ballot   = consensus.GetGatheredBallot(3)
	closingBallot1 = consensus.GetClosingBallot(exploredSlot+10, 2)
	closingBallot2 = consensus.GetClosingBallot(exploredSlot+11, 1)
)

func TestExploreAgreement(t *testing.T) {
	for name, config := range map[string]agreementConfig{
		"prepared_and_gathered_round_1": {ballots: []model.Ballot{preparedBallot, round1Ballot}, restartLimit: 3, lostDiskLimit: 3},
		"three_rounds":                  {ballots: []model.Ballot{preparedBallot, round2Ballot, round3Ballot}},
		"two_rounds_then_closing":       {ballots: []model.Ballot{preparedBallot, round2Ballot, closingBallot1}, restartLimit: 1, lostDiskLimit: 1},
		"two_closing_leaders":           {ballots: []model.Ballot{preparedBallot, closingBallot1, closingBallot2}, restartLimit: 1, lostDiskLimit: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stateCount, counterexample := searchDisagreement(t, config)
			if counterexample != "" {
				t.Fatalf("two values are decided:\n%s", counterexample)
			}
			t.Logf("states=%d", stateCount)
		})
	}
}

func TestExploreAgreementRejectsDefects(t *testing.T) {
	twoRounds := []model.Ballot{preparedBallot, round2Ballot}
	oneLeader := []model.Ballot{preparedBallot, closingBallot1}
	twoLeaders := []model.Ballot{preparedBallot, closingBallot1, closingBallot2}
	for _, config := range []agreementConfig{
		{defect: defectOneOfThree, ballots: twoRounds},
		{defect: defectNoSetNaming, ballots: []model.Ballot{round1Ballot, round2Ballot}},
		{defect: defectRivalPreparedSets, ballots: twoRounds},
		{defect: defectMinorityQuorum, ballots: twoRounds},
		{defect: defectAllReportsBinding, ballots: twoRounds},
		{defect: defectNoAcceptorFloor, ballots: twoRounds, restartLimit: 1, lostDiskLimit: 1},
		{defect: defectNoCoordinatorFloor, ballots: twoRounds},
		{defect: defectPlainClosingQuorum, ballots: oneLeader, restartLimit: 1, lostDiskLimit: 1},
		{defect: defectReusedClosing, ballots: twoLeaders},
		{defect: defectUnsyncedClosing, ballots: twoLeaders, restartLimit: 2},
		{defect: defectTooManyLostDisks, ballots: oneLeader, restartLimit: 2, lostDiskLimit: 2},
	} {
		t.Run(string(config.defect), func(t *testing.T) {
			t.Parallel()
			if stateCount, counterexample := searchDisagreement(t, config); counterexample == "" {
				t.Fatalf("config=%+v: all %d states agree, expected a disagreement", config, stateCount)
			}
		})
	}
}
