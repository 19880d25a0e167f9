package consensus_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// The search of stored votes runs the ballots of one slot in ascending order, each with every quorum of promises and
// every set of voters. Then all acceptors restart: some stay absent, and t others can have old disks.
// The states are grouped by the votes that can be read. Recovery must close the slot exactly if all states of a group
// lead to the same decision.
const maxSearchedAcceptors = 5

const maxReadableBallot = 4

// voteID is an index into storedVoteSearch.votes. 0 is no vote.
type voteID uint16

// acceptorVotes holds an acceptor's last vote, and the one that recovery reads from it.
type acceptorVotes struct{ last, readable voteID }

type storedVoteState struct {
	// acceptors holds the absent ones, then those that can have old disks, then the others.
	acceptors [maxSearchedAcceptors]acceptorVotes
	// votedValues holds the value of each readable round ballot that has a vote. An adoption copies any of them.
	votedValues [maxReadableBallot + 1]valueSet
}

type storedVoteSearch struct {
	quorums      consensus.Quorums
	absentCount  int
	oldDiskCount int
	states       map[storedVoteState]bool
	votes        []model.Vote
	voteIDs      map[model.Vote]voteID
}

// countUnreliable returns how many acceptors can have cast a vote that recovery does not read.
func (s *storedVoteSearch) countUnreliable() int { return s.absentCount + s.oldDiskCount }

func (s *storedVoteSearch) internVote(vote model.Vote) voteID {
	if _, found := s.voteIDs[vote]; !found {
		s.voteIDs[vote], s.votes = voteID(len(s.votes)), append(s.votes, vote)
	}
	return s.voteIDs[vote]
}

// addState sorts each class of acceptors, because its members are interchangeable.
func (s *storedVoteSearch) addState(state storedVoteState) {
	start := 0
	for _, end := range []int{s.absentCount, s.countUnreliable(), s.quorums.CommitteeSize} {
		slices.SortFunc(state.acceptors[start:end], func(a, b acceptorVotes) int {
			return cmp.Or(cmp.Compare(a.last, b.last), cmp.Compare(a.readable, b.readable))
		})
		start = end
	}
	s.states[state] = true
}

func (s *storedVoteSearch) findHighestVote(state storedVoteState, acceptorMask uint) (highest voteID) {
	for index, acceptor := range state.acceptors {
		if acceptorMask>>index&1 == 1 && s.votes[acceptor.last].Accepted > s.votes[highest].Accepted {
			highest = acceptor.last
		}
	}
	return highest
}

func getValueSet(value model.Value) valueSet { return 1 << slices.Index(exploredValues[:], value) }

// findProposableValues returns the values of a next ballot whose promises come from the first acceptorCount acceptors.
func (s *storedVoteSearch) findProposableValues(state storedVoteState, acceptorCount int) (values valueSet) {
	for mask := range uint(1) << acceptorCount {
		if bits.OnesCount(mask) != s.quorums.Majority {
			continue
		}
		highest := s.findHighestVote(state, mask)
		if highest == 0 {
			return allValues
		}
		values |= getValueSet(s.votes[highest].Value)
	}
	return values
}

func (s *storedVoteSearch) restoreAcceptor(id voteID) *consensus.Acceptor {
	return consensus.NewAcceptor(consensus.CoordinatorsPerRound, s.votes[id:id+1])
}

func castVote(acceptor *consensus.Acceptor, ballot model.Ballot, value model.Value) (vote model.Vote, hasVoted bool) {
	if !consensus.IsRecoveryBallot(ballot) {
		return acceptor.Accept(exploredSlot, ballot, value)
	}
	votes, ok := acceptor.AcceptRange(exploredSlot, []consensus.Run{{Count: 1, Value: value}}, ballot, consensus.Reply{})
	return votes[0], ok
}

// searchedBallot is a ballot in which the first voterCount acceptors can vote.
type searchedBallot struct {
	ballot     model.Ballot
	voterCount int
	// isUnreadable keeps its votes off all disks that recovery reads.
	isUnreadable bool
	// isAdoptable records its value in storedVoteState.votedValues.
	isAdoptable bool
}

// addSuccessors proposes value to each subset of the voters.
func (s *storedVoteSearch) addSuccessors(state storedVoteState, searched searchedBallot, value model.Value) {
	successors := []storedVoteState{state}
	for index, acceptor := range state.acceptors[:searched.voterCount] {
		vote, hasVoted := castVote(s.restoreAcceptor(acceptor.last), searched.ballot, value)
		if !hasVoted {
			continue
		}
		id := s.internVote(vote)
		for _, successor := range successors {
			if searched.isAdoptable {
				successor.votedValues[searched.ballot] = getValueSet(value)
			}
			if successor.acceptors[index].last = id; index < s.countUnreliable() {
				successors = append(successors, successor)
			}
			if successor.acceptors[index].readable = id; !searched.isUnreadable && index >= s.absentCount {
				successors = append(successors, successor)
			}
		}
	}
	for _, successor := range successors {
		s.addState(successor)
	}
}

func (s *storedVoteSearch) takeStates() []storedVoteState {
	states := slices.Collect(maps.Keys(s.states))
	clear(s.states)
	return states
}

func (s *storedVoteSearch) runBallot(searched searchedBallot) {
	for _, state := range s.takeStates() {
		for _, value := range exploredValues {
			if s.findProposableValues(state, s.quorums.CommitteeSize)&getValueSet(value) != 0 {
				s.addSuccessors(state, searched, value)
			}
		}
	}
}

// runAdoption lets each running acceptor copy the vote of any adoptable ballot, or none, after its restart.
func (s *storedVoteSearch) runAdoption() {
	for index := s.absentCount; index < s.quorums.CommitteeSize; index++ {
		for state := range maps.Clone(s.states) {
			readable := state.acceptors[index].readable
			for ballot, values := range state.votedValues {
				if values == 0 {
					continue
				}
				value := exploredValues[bits.TrailingZeros(uint(values))]
				predecessor := consensus.Predecessor{Slot: exploredSlot, Ballot: model.Ballot(ballot), Value: value}
				if copied, hasChanged := s.restoreAcceptor(readable).Adopt(predecessor, false); hasChanged {
					state.acceptors[index].readable = s.internVote(copied)
					s.states[state] = true
				}
			}
		}
	}
}

// findChosenValues returns what a leader proves from the votes of restarted acceptors.
func (s *storedVoteSearch) findChosenValues(readable []voteID) (values valueSet, promises []consensus.Run) {
	leader := consensus.NewRecoveryLeader(s.quorums, s.quorums.CommitteeSize, recoveryBallot2, exploredSlot, 1)
	for index, id := range readable {
		runs, _ := s.restoreAcceptor(id).PrepareRange(exploredSlot, 1, leader.Ballot)
		leader.HandlePromise(model.NodeID(index), consensus.Reply{Restarted: true}, exploredSlot, runs)
		promises = append(promises, runs...)
	}
	for _, vote := range leader.ListChosen() {
		values |= getValueSet(vote.Value)
	}
	return values, promises
}

// groupOutcomes returns, for each sorted list of readable votes, the values that a further unreadable ballot can decide.
func (s *storedVoteSearch) groupOutcomes() map[[maxSearchedAcceptors]voteID]valueSet {
	outcomes := map[[maxSearchedAcceptors]voteID]valueSet{}
	for state := range s.states {
		var readable [maxSearchedAcceptors]voteID
		for index, acceptor := range state.acceptors {
			readable[index] = acceptor.readable
		}
		slices.Sort(readable[:s.quorums.CommitteeSize])
		outcomes[readable] |= s.findProposableValues(state, s.countUnreliable())
	}
	return outcomes
}

type storedVoteConfig struct {
	acceptorCount, absentCount int
	lastReadableBallot         model.Ballot
	hasAdoption, hasRecovery   bool
	// extraOldDiskCount is the number of old disks beyond t. The guarantees allow them if over t controllers have the decision.
	extraOldDiskCount int
}

func searchStoredVotes(config storedVoteConfig) *storedVoteSearch {
	s := &storedVoteSearch{
		quorums: consensus.NewQuorums(config.acceptorCount, config.acceptorCount/2), absentCount: config.absentCount,
		oldDiskCount: config.acceptorCount/2 + config.extraOldDiskCount,
		states:       map[storedVoteState]bool{{}: true}, votes: []model.Vote{{}}, voteIDs: map[model.Vote]voteID{},
	}
	for ballot := range config.lastReadableBallot {
		s.runBallot(searchedBallot{ballot: ballot + 1, voterCount: config.acceptorCount, isAdoptable: config.hasAdoption})
	}
	// This ballot stands for all later rounds.
	lastBallot := consensus.GetGatheredBallot(consensus.MaxRound)
	s.runBallot(searchedBallot{ballot: lastBallot, voterCount: s.countUnreliable(), isUnreadable: true})
	if config.hasRecovery {
		s.runBallot(searchedBallot{ballot: recoveryBallot1, voterCount: config.acceptorCount})
	}
	s.runAdoption()
	return s
}

// listUnprovenGroups returns the promises of the groups with one outcome in which the slot stays pending.
// It fails the test if recovery closes a slot with another outcome than all states of its group have.
func listUnprovenGroups(t *testing.T, config storedVoteConfig) (unproven [][]consensus.Run) {
	search := searchStoredVotes(config)
	outcomes, pendingCount := search.groupOutcomes(), 0
	for readable, expected := range outcomes {
		if expected == allValues {
			expected, pendingCount = 0, pendingCount+1
		}
		actual, promises := search.findChosenValues(readable[config.absentCount:config.acceptorCount])
		if actual == 0 && expected != 0 {
			slices.SortFunc(promises, func(a, b consensus.Run) int { return cmp.Compare(a.Accepted, b.Accepted) })
			unproven = append(unproven, promises)
		} else if actual != expected {
			t.Fatalf("promises=%+v: chosen value set=%02b, expected %02b", promises, actual, expected)
		}
	}
	if pendingCount == 0 || pendingCount == len(outcomes) {
		t.Errorf("pendingCount=%d of %d groups, expected both pending and closed ones", pendingCount, len(outcomes))
	}
	t.Logf("states=%d groups=%d pending=%d", len(search.states), len(outcomes), pendingCount)
	return unproven
}

func TestExploreStoredVotes(t *testing.T) {
	for _, config := range []storedVoteConfig{
		{acceptorCount: 3, absentCount: 1, lastReadableBallot: 4, hasRecovery: true},
		{acceptorCount: 5, absentCount: 1, lastReadableBallot: 3},
		{acceptorCount: 5, absentCount: 2, lastReadableBallot: 3},
		{acceptorCount: 5, absentCount: 1, lastReadableBallot: 1, hasAdoption: true, hasRecovery: true},
		{acceptorCount: 5, absentCount: 1, lastReadableBallot: 2, hasAdoption: true},
		{acceptorCount: 5, absentCount: 2, lastReadableBallot: 2, hasAdoption: true},
		{acceptorCount: 3, absentCount: 1, lastReadableBallot: 3, hasAdoption: true, hasRecovery: true},
		{acceptorCount: 3, absentCount: 1, lastReadableBallot: 4, hasAdoption: true, extraOldDiskCount: 1},
	} {
		t.Run(fmt.Sprint(config), func(t *testing.T) {
			t.Parallel()
			for _, promises := range listUnprovenGroups(t, config) {
				t.Errorf("promises=%+v leave the slot pending, expected a chosen value", promises)
			}
		})
	}
}
