package consensus_test

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// The round search runs the real Acceptor and Coordinator through on-time
// rounds. Any sender may crash during any send, which then reaches any subset of
// its receivers. The senders of a round are, in order: the acceptors (reports),
// the sources (a proposal or a roster draft) and the coordinators.
const (
	maxAcceptors   = 7
	maxControllers = 12
	maxSetSize     = 5
	setSize        = consensus.CoordinatorsPerRound
	// roundLimit ends a run that does not decide.
	roundLimit = 12
	// Up to lastEagerRound a coordinator may propose after any quorum of its reports. Later it waits for all.
	lastEagerRound = 2
	// commonSetpoint is what all coordinators of a round are offered. The values of earlier rounds are renumbered to lie below it.
	commonSetpoint = 16
)

const (
	defectTwoCoordinators defect = "two_coordinators"
	defectNoRotation      defect = "no_rotation"
	defectNoEarlyStopping defect = "no_early_stopping"
	defectRetainedOffers  defect = "retained_offers"
	defectAlwaysEager     defect = "always_eager"
)

type roundConfig struct {
	acceptorCount, maxCrashes int
	// preparedSetSize is the number of coordinators of round 1.
	preparedSetSize int
	// controllerCount, if not 0, makes every controller a source. The first acceptorCount are also acceptors, and
	// coordinators holds those of each round. If it is 0, each controller has one role.
	controllerCount int
	coordinators    [roundLimit + 1][maxSetSize]int
	defect          defect
}

// compactVote holds a ballot, and the setpoint that stands for a value. With ballot 0,
// value is the best unmatched proposal of round 1, which the acceptor's promises pass on, or 0.
type compactVote struct{ ballot, value uint8 }

func newValue(setpoint uint8) model.Value {
	return model.Value{Proposal: model.Proposal{Kilowatts: uint32(setpoint), Present: true}}
}

// turn is the state of one of the round's coordinators.
type turn struct {
	// missedReports is a mask of acceptors.
	missedReports, offer uint8
	// After the gather, the coordinator either has a decision, or a mask of setpoints that it can propose.
	hasDecision bool
	candidates  uint32
	proposed    uint8
}

type roundState struct {
	round, senderIndex, crashCount uint8
	// isPrepared is false if round 1 has a gather. It then has three coordinators, and leaves no unmatched proposals.
	isPrepared bool
	// crashed is a mask of controllers.
	crashed uint16
	votes   [maxAcceptors]compactVote
	turns   [maxSetSize]turn
	// unmatched holds the best unmatched proposal that each controller has received as a coordinator of any round.
	unmatched [maxControllers]uint8
}

type roundSearch struct {
	roundConfig
	quorum  int
	visited map[roundState]struct{}
	// worstRounds[f] is the latest deciding round among the runs with f crashes.
	worstRounds []int
}

// searchWorstRounds returns the latest deciding round for each number of crashes, and the number of states.
func searchWorstRounds(config roundConfig) (worstRounds []int, stateCount int) {
	search := &roundSearch{roundConfig: config, quorum: config.acceptorCount/2 + 1, visited: map[roundState]struct{}{}, worstRounds: make([]int, config.maxCrashes+1)}
	search.visitState(roundState{round: 1, isPrepared: true})
	if config.preparedSetSize == setSize {
		search.visitState(roundState{round: 1})
	}
	return search.worstRounds, len(search.visited)
}

func (s *roundSearch) getCoordinator(round uint8, index int) int {
	if s.controllerCount == 0 {
		return s.acceptorCount + index
	}
	return s.coordinators[round][index]
}

func (s *roundSearch) getSetSize(round uint8) int {
	if round == 1 {
		return s.preparedSetSize
	}
	return setSize
}

// getSources returns the range of the sources' IDs. Two sources can give three coordinators each a different value.
func (s *roundSearch) getSources() (first, count int) {
	if s.controllerCount == 0 {
		return s.acceptorCount + maxSetSize, 2
	}
	return 0, s.controllerCount
}

func (r *roundState) hasCrashed(id int) bool { return r.crashed>>id&1 == 1 }

// visitCrashes visits each subset of receiverCount receivers that id can reach before it crashes.
func (s *roundSearch) visitCrashes(state roundState, id, receiverCount int, record func(next *roundState, reached uint8)) {
	if state.hasCrashed(id) || int(state.crashCount) == s.maxCrashes {
		return
	}
	state.crashed |= 1 << id
	state.crashCount++
	if s.acceptorCount-bits.OnesCount16(state.crashed&(1<<s.acceptorCount-1)) < s.quorum {
		return
	}
	for reached := range uint8(1) << receiverCount {
		next := state
		record(&next, reached)
		s.visitState(next)
	}
}

func (s *roundSearch) recordDecision(state roundState) {
	s.worstRounds[state.crashCount] = max(s.worstRounds[state.crashCount], int(state.round))
}

func (s *roundSearch) visitState(state roundState) {
	if _, found := s.visited[state]; found {
		return
	}
	s.visited[state] = struct{}{}
	firstSource, sourceCount := s.getSources()
	index := int(state.senderIndex)
	state.senderIndex++
	switch {
	case state.round == roundLimit:
		s.recordDecision(state)
	case index < s.acceptorCount:
		s.sendReports(state, index)
	case index < s.acceptorCount+sourceCount:
		s.sendOffers(state, firstSource+index-s.acceptorCount)
	case index == s.acceptorCount+sourceCount:
		s.finishGather(state)
	case index <= s.acceptorCount+sourceCount+s.getSetSize(state.round):
		s.runCoordinator(state, index-s.acceptorCount-sourceCount-1)
	default:
		s.finishRound(state)
	}
}

func (s *roundSearch) sendReports(state roundState, acceptor int) {
	receiverCount := setSize
	if state.round == 1 {
		receiverCount = 0
	}
	record := func(next *roundState, reached uint8) {
		for index := range receiverCount {
			next.turns[index].missedReports |= (^reached >> index & 1) << acceptor
		}
	}
	s.visitCrashes(state, acceptor, receiverCount, record)
	if state.hasCrashed(acceptor) {
		record(&state, 0)
	}
	s.visitState(state)
}

// sendOffers gives a new highest value to the coordinators that a crashing source reaches.
// A source that survives reaches all alike, so its value is part of the round's common value.
func (s *roundSearch) sendOffers(state roundState, source int) {
	setpoint := uint8(commonSetpoint + 1)
	for _, own := range state.turns {
		setpoint = max(setpoint, own.offer+1)
	}
	s.visitCrashes(state, source, s.getSetSize(state.round), func(next *roundState, reached uint8) {
		for index := range next.turns {
			if reached>>index&1 == 1 {
				next.turns[index].offer = setpoint
			}
		}
	})
	s.visitState(state)
}

func (s *roundSearch) getVote(state *roundState, acceptor int) model.Vote {
	vote := model.Vote{Slot: exploredSlot}
	if held := state.votes[acceptor]; held.ballot != 0 {
		vote.Accepted, vote.Value = model.Ballot(held.ballot), newValue(held.value)
	}
	return vote
}

func (s *roundSearch) newCoordinator(state *roundState, reporters uint8) *consensus.Coordinator {
	coordinator := consensus.NewCoordinator(s.quorum)
	for acceptor := range s.acceptorCount {
		if reporters>>acceptor&1 == 0 {
			continue
		}
		vote := s.getVote(state, acceptor)
		report := consensus.Report{Round: int(state.round), Binding: true, Accepted: vote.Accepted, Value: vote.Value}
		if held := state.votes[acceptor]; held.ballot == 0 && held.value != 0 {
			report.Predecessor = consensus.Predecessor{Slot: exploredSlot, Ballot: consensus.PreparedBallot, Value: newValue(held.value)}
		}
		coordinator.HandleReport(model.NodeID(acceptor), report)
	}
	return coordinator
}

// listCandidates returns the mask of the setpoints that a coordinator can propose. The
// common value differs from all votes, as when a proposal or a roster draft arrives late.
func (s *roundSearch) listCandidates(state *roundState, id int, offer, reporters uint8) (candidates uint32) {
	freeValue := newValue(max(commonSetpoint, offer))
	if state.round == 1 {
		return 1 << freeValue.Kilowatts
	}
	isEager := state.round <= lastEagerRound || s.defect == defectAlwaysEager
	for subset := reporters; subset != 0; subset = (subset - 1) & reporters {
		if subset != reporters && (!isEager || bits.OnesCount8(subset) != s.quorum) {
			continue
		}
		coordinator := s.newCoordinator(state, subset)
		selectValue := func() (model.Value, bool) {
			if unmatched := max(state.unmatched[id], uint8(coordinator.GetPredecessor().Value.Kilowatts)); unmatched != 0 {
				return newValue(unmatched), true
			}
			return freeValue, true
		}
		if value, _, ok := coordinator.Propose(int(state.round), selectValue); ok {
			candidates |= 1 << value.Kilowatts
		}
	}
	return candidates
}

func (s *roundSearch) finishGather(state roundState) {
	for index, own := range state.turns[:s.getSetSize(state.round)] {
		id, next, reporters := s.getCoordinator(state.round, index), turn{}, (uint8(1)<<s.acceptorCount-1)&^own.missedReports
		coordinator := s.newCoordinator(&state, reporters)
		if _, _, isChosen := coordinator.GetChosen(); isChosen {
			next.hasDecision = s.defect != defectNoEarlyStopping || int(state.round) > s.maxCrashes
		}
		next.candidates = s.listCandidates(&state, id, own.offer, reporters)
		if s.controllerCount != 0 {
			state.unmatched[id] = max(state.unmatched[id], uint8(coordinator.GetPredecessor().Value.Kilowatts))
		}
		if s.defect == defectRetainedOffers {
			next.offer = own.offer
		}
		state.turns[index] = next
	}
	s.visitState(state)
}

// runCoordinator announces or proposes. An announcement that crashes reaches nobody, which is the latest outcome.
func (s *roundSearch) runCoordinator(state roundState, index int) {
	id, own := s.getCoordinator(state.round, index), state.turns[index]
	state.turns[index] = turn{offer: own.offer}
	switch {
	case state.hasCrashed(id) || s.defect == defectTwoCoordinators && index == 0:
		s.visitState(state)
	case own.hasDecision:
		s.recordDecision(state)
		s.visitCrashes(state, id, 0, func(*roundState, uint8) {})
	default:
		for candidates := own.candidates; candidates != 0; candidates &= candidates - 1 {
			state.turns[index].proposed = uint8(bits.TrailingZeros32(candidates))
			s.visitState(state)
			// listNextVotes chooses the acceptors that the proposal reaches.
			s.visitCrashes(state, id, 0, func(*roundState, uint8) {})
		}
	}
}

// listNextVotes returns the votes that an acceptor can hold after it misses any of the crashed coordinators'
// proposals. A reproposal gives it another acceptor's vote, which is one of them.
func (s *roundSearch) listNextVotes(state *roundState, id int) (votes []compactVote) {
	ballot := consensus.GetGatheredBallot(int(state.round))
	if state.round == 1 {
		ballot = consensus.PreparedBallot
	}
	for missed := range 1 << s.getSetSize(state.round) {
		next, acceptor := state.votes[id], consensus.NewAcceptor(s.preparedSetSize, []model.Vote{s.getVote(state, id)})
		if state.round > 1 {
			acceptor.Promise(exploredSlot, int(state.round))
		}
		for index, sent := range state.turns {
			if sent.proposed == 0 || missed>>index&1 == 1 && state.hasCrashed(s.getCoordinator(state.round, index)) {
				continue
			}
			if vote, ok := acceptor.HandleProposal(exploredSlot, index, ballot, newValue(sent.proposed)); ok {
				next = compactVote{uint8(vote.Accepted), uint8(vote.Value.Kilowatts)}
			} else if state.isPrepared && next.ballot == 0 {
				next.value = max(next.value, sent.proposed)
			}
		}
		if !slices.Contains(votes, next) {
			votes = append(votes, next)
		}
	}
	return votes
}

// finishRound delivers the proposals to the acceptors, and starts the next round.
func (s *roundSearch) finishRound(state roundState) {
	start := roundState{round: state.round + 1, crashCount: state.crashCount, crashed: state.crashed}
	for id := range s.controllerCount {
		if !state.hasCrashed(id) {
			start.unmatched[id] = state.unmatched[id]
		}
	}
	for index, sent := range state.turns[:setSize] {
		start.turns[index].offer = sent.offer
	}
	successors := []roundState{start}
	for id := range s.acceptorCount {
		if state.hasCrashed(id) {
			continue
		}
		var extended []roundState
		for _, vote := range s.listNextVotes(&state, id) {
			for _, next := range successors {
				next.votes[id] = vote
				extended = append(extended, next)
			}
		}
		successors = extended
	}
	for _, next := range successors {
		if s.controllerCount == 0 {
			s.replaceSingleRoleControllers(&next)
		}
		next.renumberVotes()
		s.visitState(next)
	}
}

// renumberVotes keeps only the order of the ballots and of the values.
func (r *roundState) renumberVotes() {
	var ballots, values uint32
	for _, vote := range r.votes {
		ballots, values = ballots|1<<vote.ballot, values|1<<vote.value
	}
	for _, value := range r.unmatched {
		values |= 1 << value
	}
	getRank := func(set uint32, member uint8) uint8 { return uint8(bits.OnesCount32(set >> 1 & (1<<member - 1))) }
	for id, vote := range r.votes {
		r.votes[id] = compactVote{getRank(ballots, vote.ballot), getRank(values, vote.value)}
	}
	for id, value := range r.unmatched {
		r.unmatched[id] = getRank(values, value)
	}
}

// replaceSingleRoleControllers reuses the IDs of the coordinators and sources for
// the next round's, and sorts the acceptors, which are interchangeable.
func (s *roundSearch) replaceSingleRoleControllers(state *roundState) {
	var votes []compactVote
	for id := range s.acceptorCount {
		if !state.hasCrashed(id) {
			votes = append(votes, state.votes[id])
		}
	}
	slices.SortFunc(votes, func(a, b compactVote) int {
		return cmp.Or(cmp.Compare(a.ballot, b.ballot), cmp.Compare(a.value, b.value))
	})
	state.votes = [maxAcceptors]compactVote{}
	copy(state.votes[:], votes)
	crashedCoordinators := state.crashed & ((1<<setSize - 1) << s.acceptorCount)
	state.crashed = 1<<s.acceptorCount - 1<<len(votes)
	if s.defect == defectNoRotation {
		state.crashed |= crashedCoordinators
	}
}
