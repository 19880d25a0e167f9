package consensus_test

import (
	"math/bits"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The round search runs the real Acceptor and Coordinator through on-time
// rounds. Any sender may crash during any send, which then reaches any subset of
// its receivers. The senders of a round are, in order: the acceptors (reports),
// the sources (a proposal or a roster draft) and the coordinators.
const (
	maxAcceptors = 7
	setSize      = consensus.CoordinatorsPerRound
	// roundLimit ends a run that does not decide.
	roundLimit = 12
	// Up to lastEagerRound a coordinator may propose after any quorum of its reports. Later it waits for all.
	lastEagerRound = 2
	// commonSetpoint is what all coordinators of a round are offered. Votes are renumbered to lie below it.
	commonSetpoint = maxAcceptors + 1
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
	// controllerCount, if not 0, makes every controller a source, and coordinator in cyclic
	// order. The first acceptorCount are also acceptors. If it is 0, each controller has one role.
	controllerCount int
	defect          defect
}

// compactVote holds a ballot, and the setpoint that stands for a value.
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
	candidates  uint16
	proposed    uint8
}

type roundState struct {
	round, senderIndex, crashCount uint8
	// crashed is a mask of controllers.
	crashed uint16
	votes   [maxAcceptors]compactVote
	turns   [setSize]turn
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
	search.visitState(roundState{round: 1})
	return search.worstRounds, len(search.visited)
}

func (s *roundSearch) getCoordinator(round uint8, index int) int {
	if s.controllerCount == 0 {
		return s.acceptorCount + index
	}
	return (int(round-1)*setSize + index) % s.controllerCount
}

// getSources returns the range of the sources' IDs. Two sources can give each coordinator a different value.
func (s *roundSearch) getSources() (first, count int) {
	if s.controllerCount == 0 {
		return s.acceptorCount + setSize, setSize - 1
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
	case index <= s.acceptorCount+sourceCount+setSize:
		s.runCoordinator(state, index-s.acceptorCount-sourceCount-1)
	default:
		s.finishRound(state)
	}
}

func (s *roundSearch) sendReports(state roundState, acceptor int) {
	record := func(next *roundState, reached uint8) {
		for index := range next.turns {
			next.turns[index].missedReports |= (^reached >> index & 1) << acceptor
		}
	}
	s.visitCrashes(state, acceptor, setSize, record)
	if state.hasCrashed(acceptor) {
		record(&state, 0)
	}
	s.visitState(state)
}

// sendOffers gives a new highest value to the coordinators that a crashing source reaches.
// A source that survives reaches all alike, so its value is part of the round's common value.
func (s *roundSearch) sendOffers(state roundState, source int) {
	setpoint := max(commonSetpoint, state.turns[0].offer, state.turns[1].offer, state.turns[2].offer) + 1
	s.visitCrashes(state, source, setSize, func(next *roundState, reached uint8) {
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
		if vote := s.getVote(state, acceptor); reporters>>acceptor&1 == 1 {
			coordinator.HandleReport(model.NodeID(acceptor), consensus.Report{Round: int(state.round), Binding: true, Accepted: vote.Accepted, Value: vote.Value})
		}
	}
	return coordinator
}

// listCandidates returns the mask of the setpoints that a coordinator can propose. The
// common value differs from all votes, as when a proposal or a roster draft arrives late.
func (s *roundSearch) listCandidates(state *roundState, offer, reporters uint8) (candidates uint16) {
	freeValue := newValue(max(commonSetpoint, offer))
	if state.round == 1 {
		return 1 << freeValue.Kilowatts
	}
	isEager := state.round <= lastEagerRound || s.defect == defectAlwaysEager
	for subset := reporters; subset != 0; subset = (subset - 1) & reporters {
		if subset != reporters && (!isEager || bits.OnesCount8(subset) != s.quorum) {
			continue
		}
		if value, ok := s.newCoordinator(state, subset).Propose(int(state.round), &freeValue); ok {
			candidates |= 1 << value.Kilowatts
		}
	}
	return candidates
}

func (s *roundSearch) finishGather(state roundState) {
	for index, own := range state.turns {
		next, reporters := turn{}, (uint8(1)<<s.acceptorCount-1)&^own.missedReports
		if _, isChosen := s.newCoordinator(&state, reporters).GetChosen(); isChosen {
			next.hasDecision = s.defect != defectNoEarlyStopping || int(state.round) > s.maxCrashes
		}
		next.candidates = s.listCandidates(&state, own.offer, reporters)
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
			state.turns[index].proposed = uint8(bits.TrailingZeros16(candidates))
			s.visitState(state)
			// listNextVotes chooses the acceptors that the proposal reaches.
			s.visitCrashes(state, id, 0, func(*roundState, uint8) {})
		}
	}
}

// listNextVotes returns the votes that an acceptor can hold after it misses any of the crashed coordinators' proposals.
func (s *roundSearch) listNextVotes(state *roundState, id int) (votes []compactVote) {
	ballot := consensus.GetGatheredBallot(int(state.round))
	if state.round == 1 {
		ballot = consensus.PreparedBallot
	}
	for missed := range 1 << setSize {
		next, acceptor := state.votes[id], consensus.NewAcceptor(setSize, []model.Vote{s.getVote(state, id)})
		if state.round > 1 {
			acceptor.Promise(exploredSlot, int(state.round))
		}
		for index, sent := range state.turns {
			if sent.proposed == 0 || missed>>index&1 == 1 && state.hasCrashed(s.getCoordinator(state.round, index)) {
				continue
			}
			if vote, ok := acceptor.HandleProposal(exploredSlot, model.NodeID(index), ballot, newValue(sent.proposed)); ok {
				next = compactVote{uint8(vote.Accepted), uint8(vote.Value.Kilowatts)}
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
	for index, sent := range state.turns {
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

// renumberVotes keeps only the order of the ballots and the equality of the values.
func (r *roundState) renumberVotes() {
	var ballots uint16
	var values []uint8
	for _, vote := range r.votes {
		ballots |= 1 << vote.ballot
	}
	for id, vote := range r.votes {
		if vote.ballot == 0 {
			continue
		}
		if !slices.Contains(values, vote.value) {
			values = append(values, vote.value)
		}
		r.votes[id] = compactVote{uint8(bits.OnesCount16(ballots >> 1 & (1<<vote.ballot - 1))), uint8(slices.Index(values, vote.value) + 1)}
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
	slices.SortFunc(votes, func(a, b compactVote) int { return int(a.ballot) - int(b.ballot) })
	state.votes = [maxAcceptors]compactVote{}
	copy(state.votes[:], votes)
	crashedCoordinators := state.crashed & ((1<<setSize - 1) << s.acceptorCount)
	state.crashed = 1<<s.acceptorCount - 1<<len(votes)
	if s.defect == defectNoRotation {
		state.crashed |= crashedCoordinators
	}
}
