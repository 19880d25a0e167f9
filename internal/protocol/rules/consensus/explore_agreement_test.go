package consensus_test

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// The agreement search visits every state of one slot with three acceptors, and runs the real
// Acceptor, Coordinator, RecoveryLeader and Guard for each step. A sent message stays available to
// every later step, which covers loss, duplication and reordering. An acceptor may time out
// into any round at any time, and may follow any schedule in each report.
const (
	acceptorCount = 3
	exploredSlot  = model.Slot(100)
	// coordinatorCount is the number of controllers that the schedules name. Controller 0 also leads recovery.
	coordinatorCount = 5
	// reproposalIndex stands for a reproposal, whose sender needs no index.
	reproposalIndex = coordinatorCount
	indexCount      = reproposalIndex + 1
	maxBallots      = 3
)

// schedule holds the controller that has each index in a round.
type schedule [consensus.CoordinatorsPerRound]int

var (
	// competingSchedules are symmetric in the indexes 1 and 2.
	competingSchedules = []schedule{{0, 1, 2}, {0, 3, 4}}
	// permutedSchedules name four controllers twice each, under different indexes.
	permutedSchedules = []schedule{{0, 1, 2}, {1, 0, 3}, {2, 3, 4}}
)

// exploredValues starts with the value that recovery chooses for a slot without votes.
var exploredValues = [2]model.Value{{}, {Proposal: model.Proposal{Kilowatts: 500, Present: true}}}

// defect names one rule that the harness breaks, through a parameter or by changing messages.
type defect string

const (
	defectOneOfThree              defect = "one_of_three"
	defectTwoOfFive               defect = "two_of_five"
	defectAnnouncersCoordinate    defect = "announcers_coordinate"
	defectMixedIndexes            defect = "quorum_of_mixed_indexes"
	defectCompetingPreparedSets   defect = "competing_prepared_sets"
	defectVotesGroupedByBallot    defect = "votes_grouped_by_ballot"
	defectReproposedWithoutVote   defect = "reproposed_without_a_vote"
	defectReproposedInLaterBallot defect = "reproposed_in_a_later_ballot"
	defectMinorityQuorum          defect = "minority_quorum"
	defectAllReportsBinding       defect = "all_reports_binding"
	defectRepeatedVoteBinding     defect = "repeated_vote_binding"
	defectNoAcceptorFloor         defect = "no_acceptor_floor"
	defectNoCoordinatorFloor      defect = "no_coordinator_floor"
	defectPlainRecoveryQuorum     defect = "plain_recovery_quorum"
	defectReusedRecovery          defect = "reused_recovery_ballot"
	defectUnsyncedRecovery        defect = "unsynced_recovery_promise"
	defectTooManyLostDisks        defect = "too_many_lost_disks"
	defectWitnessesNotAsked       defect = "witnesses_not_asked"
)

type agreementConfig struct {
	// ballots is ascending, with at most maxBallots entries.
	ballots []model.Ballot
	// restartLimit bounds the acceptors that restart, once each, and lostDiskLimit those with an old or empty disk.
	restartLimit, lostDiskLimit int
	// witnessCount controllers outside the committee store a value that the rounds choose, before recovery starts.
	witnessCount                                                    int
	hasFivePrepared, hasCompetingPreparedSets, hasPermutedSchedules bool
	defect                                                          defect
}

func (c *agreementConfig) getSchedules() []schedule {
	if c.hasPermutedSchedules {
		return permutedSchedules
	}
	return competingSchedules
}

// getSetSize returns the number of coordinator indexes of ballot.
func (c *agreementConfig) getSetSize(ballot model.Ballot) int {
	switch {
	case consensus.IsRecoveryBallot(ballot):
		return 1
	case ballot == consensus.PreparedBallot && c.hasFivePrepared:
		return coordinatorCount
	default:
		return consensus.CoordinatorsPerRound
	}
}

// proposal is a coordinator's message, or a recovery leader's accept request.
type proposal struct{ ballotIndex, index, valueIndex int }

// proposalSet has one bit per proposal.
type proposalSet uint64

func (p proposal) getBit() proposalSet {
	return 1 << ((p.ballotIndex*indexCount+p.index)*len(exploredValues) + p.valueIndex)
}

func (s proposalSet) getFirst() proposal {
	bit := bits.TrailingZeros64(uint64(s))
	return proposal{bit / 2 / indexCount, bit / 2 % indexCount, bit % 2}
}

func (s proposalSet) listProposals() (proposals []proposal) {
	for ; s != 0; s &= s - 1 {
		proposals = append(proposals, s.getFirst())
	}
	return proposals
}

func (s proposalSet) hasIndex(ballotIndex, index int) bool {
	return s&(proposal{ballotIndex, index, 0}.getBit()|proposal{ballotIndex, index, 1}.getBit()) != 0
}

// clusterState holds the acceptors in sorted order, because they are interchangeable.
type clusterState struct {
	acceptors [acceptorCount]historyID
	proposals proposalSet
	// senders holds, for each ballot, the mask of the controllers that have proposed.
	senders              [maxBallots]uint8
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
	if consensus.IsRecoveryBallot(ballot) {
		return s.config.defect == defectReusedRecovery
	}
	return newGuard(s.config.defect != defectNoCoordinatorFloor).Permits(exploredSlot)
}

// sendProposals visits each way in which controllers that may still propose in their ballots can add unsent to state.
func (s *agreementSearch) sendProposals(state clusterState, unsent proposalSet, possible *outcome, visit func(clusterState)) {
	if unsent == 0 {
		visit(state)
		return
	}
	sent, rest := unsent.getFirst(), unsent&(unsent-1)
	if sent.index == reproposalIndex {
		// Any controller may repropose a value any number of times, so a reproposal changes no state.
		if possible.reproposals&sent.getBit() != 0 {
			s.sendProposals(state, rest, possible, visit)
		}
		return
	}
	// Of two interchangeable indexes, the lower one proposes first.
	if sent.index >= 2 && !s.config.hasPermutedSchedules && !state.proposals.hasIndex(sent.ballotIndex, sent.index-1) {
		return
	}
	for id, proposals := range possible.proposals {
		next, hasProposed := state, state.senders[sent.ballotIndex]>>id&1 == 1
		if proposals&sent.getBit() == 0 || hasProposed && (state.coordinatorRestarted || !s.mayProposeAfterRestart(s.config.ballots[sent.ballotIndex])) {
			continue
		}
		next.proposals, next.coordinatorRestarted = next.proposals|sent.getBit(), state.coordinatorRestarted || hasProposed
		next.senders[sent.ballotIndex] |= 1 << id
		s.sendProposals(next, rest, possible, visit)
	}
}

// visitSuccessors sends a proposal in the step that first delivers it. That loses
// no behavior, because the set of possible proposals only grows.
func (s *agreementSearch) visitSuccessors(state clusterState, possible *outcome, visit func(clusterState)) {
	available := state.proposals | possible.reproposals
	for _, proposals := range possible.proposals {
		available |= proposals
	}
	for index, id := range state.acceptors {
		for _, step := range s.acceptors.listSteps(id) {
			if step.required&^available != 0 {
				continue
			}
			next := state
			next.acceptors[index] = step.successor
			if slices.Sort(next.acceptors[:]); s.acceptors.isWithinFaultLimits(next.acceptors) {
				s.sendProposals(next, step.required&^state.proposals, possible, visit)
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
		search.visitSuccessors(state, &outcome, func(next clusterState) {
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
	preparedBallot  = consensus.PreparedBallot
	round1Ballot    = consensus.GetGatheredBallot(1)
	round2Ballot    = consensus.GetGatheredBallot(2)
	round3Ballot    = consensus.GetGatheredBallot(3)
	recoveryBallot1 = consensus.GetRecoveryBallot(exploredSlot+10, 2)
	recoveryBallot2 = consensus.GetRecoveryBallot(exploredSlot+11, 1)
)

func TestExploreAgreement(t *testing.T) {
	for name, config := range map[string]agreementConfig{
		"prepared_and_gathered_round_1": {ballots: []model.Ballot{preparedBallot, round1Ballot}, restartLimit: 3, lostDiskLimit: 3},
		"three_rounds":                  {ballots: []model.Ballot{preparedBallot, round2Ballot, round3Ballot}},
		"two_rounds_then_recovery":      {ballots: []model.Ballot{preparedBallot, round2Ballot, recoveryBallot1}, restartLimit: 1, lostDiskLimit: 1},
		"two_recovery_leaders":          {ballots: []model.Ballot{preparedBallot, recoveryBallot1, recoveryBallot2}, restartLimit: 1, lostDiskLimit: 1},
		"five_prepared_coordinators":    {ballots: []model.Ballot{preparedBallot, round2Ballot}, hasFivePrepared: true, restartLimit: 3, lostDiskLimit: 3},
		"permuted_schedules":            {ballots: []model.Ballot{round1Ballot, round2Ballot}, hasPermutedSchedules: true},
		"two_values_in_one_ballot":      {ballots: []model.Ballot{preparedBallot}, hasCompetingPreparedSets: true},
		"all_disks_lost_with_witnesses": {ballots: []model.Ballot{preparedBallot, recoveryBallot1}, restartLimit: 3, lostDiskLimit: 3, witnessCount: 2},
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
	oneLeader := []model.Ballot{preparedBallot, recoveryBallot1}
	twoLeaders := []model.Ballot{preparedBallot, recoveryBallot1, recoveryBallot2}
	for _, config := range []agreementConfig{
		{defect: defectOneOfThree, ballots: twoRounds},
		{defect: defectTwoOfFive, ballots: twoRounds, hasFivePrepared: true},
		{defect: defectAnnouncersCoordinate, ballots: []model.Ballot{round1Ballot, round2Ballot}},
		{defect: defectMixedIndexes, ballots: []model.Ballot{round1Ballot, round2Ballot}, hasPermutedSchedules: true},
		{defect: defectCompetingPreparedSets, ballots: twoRounds, hasCompetingPreparedSets: true},
		{defect: defectVotesGroupedByBallot, ballots: []model.Ballot{preparedBallot}, hasCompetingPreparedSets: true},
		{defect: defectReproposedWithoutVote, ballots: twoRounds},
		{defect: defectReproposedInLaterBallot, ballots: []model.Ballot{preparedBallot, round2Ballot, round3Ballot}},
		{defect: defectRepeatedVoteBinding, ballots: []model.Ballot{preparedBallot, round2Ballot, round3Ballot}},
		{defect: defectWitnessesNotAsked, ballots: oneLeader, restartLimit: 3, lostDiskLimit: 3, witnessCount: 2},
		{defect: defectMinorityQuorum, ballots: twoRounds},
		{defect: defectAllReportsBinding, ballots: twoRounds},
		{defect: defectNoAcceptorFloor, ballots: twoRounds, restartLimit: 1, lostDiskLimit: 1},
		{defect: defectNoCoordinatorFloor, ballots: twoRounds},
		{defect: defectPlainRecoveryQuorum, ballots: oneLeader, restartLimit: 1, lostDiskLimit: 1},
		{defect: defectReusedRecovery, ballots: twoLeaders},
		{defect: defectUnsyncedRecovery, ballots: twoLeaders, restartLimit: 2},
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
