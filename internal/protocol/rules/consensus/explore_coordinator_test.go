package consensus_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// valueSet has one bit per index of exploredValues.
type valueSet uint8

const allValues valueSet = 1<<len(exploredValues) - 1

// outcome is everything that coordinators and recovery leaders can do with a set of replies.
type outcome struct {
	proposals   [coordinatorCount]proposalSet
	reproposals proposalSet
	decided     valueSet
	// witnessed is what the recovery leader can propose if the witnesses lack the decision.
	witnessed proposalSet
	// isChosenInRound is set if a quorum has voted in one ballot of the rounds.
	isChosenInRound bool
}

func (o *outcome) add(other outcome) {
	for id, proposals := range other.proposals {
		o.proposals[id] |= proposals
	}
	o.reproposals |= other.reproposals
	o.decided |= other.decided
	o.witnessed |= other.witnessed
	o.isChosenInRound = o.isChosenInRound || other.isChosenInRound
}

type receivedReply struct {
	sender model.NodeID
	reply
}

// coordinatorModel evaluates and caches outcomes. Receiving has no visible
// effect, so a coordinator receives all its replies in the step in which it acts.
type coordinatorModel struct {
	t                *testing.T
	config           agreementConfig
	quorums          consensus.Quorums
	acceptors        *acceptorModel
	replies          []receivedReply
	replyIndexes     map[receivedReply]uint16
	sequenceOutcomes map[uint64]outcome
	replySetOutcomes map[string]outcome
	stateOutcomes    map[[acceptorCount]historyID]outcome
}

func newCoordinatorModel(t *testing.T, config agreementConfig, acceptors *acceptorModel) *coordinatorModel {
	quorums := consensus.NewQuorums(acceptorCount, 1)
	switch config.defect {
	case defectMinorityQuorum:
		quorums.Majority--
	case defectPlainRecoveryQuorum:
		quorums.MaxFaults = 0
	default:
	}
	return &coordinatorModel{
		t: t, config: config, quorums: quorums, acceptors: acceptors, replyIndexes: map[receivedReply]uint16{},
		sequenceOutcomes: map[uint64]outcome{}, replySetOutcomes: map[string]outcome{}, stateOutcomes: map[[acceptorCount]historyID]outcome{},
	}
}

func (m *coordinatorModel) internReply(received receivedReply) uint16 {
	index, found := m.replyIndexes[received]
	if !found {
		index = uint16(len(m.replies))
		m.replyIndexes[received], m.replies = index, append(m.replies, received)
	}
	return index
}

// addNonBinding adds the reports that change no state: one that only states a horizon, and the repeat of a vote of round 1.
func (m *coordinatorModel) addNonBinding(replies []reply) []reply {
	all := append([]reply{{report: consensus.Report{Round: 2, Binding: m.config.defect == defectAllReportsBinding}}}, replies...)
	for _, sent := range replies {
		if sent.report.Round == 2 && sent.report.Accepted != 0 && slices.Contains(m.config.ballots, round3Ballot) {
			sent.report.Round, sent.report.Binding, sent.scheduleIndex = 3, m.config.defect == defectRepeatedVoteBinding, 0
			all = append(all, sent)
		}
	}
	return all
}

// getOutcome unites the outcomes of all sequences of three replies, which is the largest quorum.
func (m *coordinatorModel) getOutcome(acceptors [acceptorCount]historyID) outcome {
	result, found := m.stateOutcomes[acceptors]
	if found {
		return result
	}
	var available []uint16
	for sender, id := range acceptors {
		for _, sent := range m.addNonBinding(m.acceptors.histories[id].replies) {
			available = append(available, m.internReply(receivedReply{model.NodeID(sender), sent}))
		}
	}
	slices.Sort(available)
	setKey := fmt.Sprint(available)
	if result, found = m.replySetOutcomes[setKey]; !found {
		result = m.evaluateReplySet(available)
	}
	m.replySetOutcomes[setKey], m.stateOutcomes[acceptors] = result, result
	return result
}

func (m *coordinatorModel) evaluateReplySet(available []uint16) (result outcome) {
	for _, first := range available {
		for _, second := range available {
			for _, third := range available {
				key := uint64(first)<<32 | uint64(second)<<16 | uint64(third)
				part, found := m.sequenceOutcomes[key]
				if !found {
					part = m.evaluateSequence([]receivedReply{m.replies[first], m.replies[second], m.replies[third]})
					m.sequenceOutcomes[key] = part
				}
				result.add(part)
			}
		}
	}
	if !result.isChosenInRound {
		result.proposals[0] |= result.witnessed
	}
	return result
}

// getValueIndex also checks validity: no other value than a proposed one may appear.
func (m *coordinatorModel) getValueIndex(value model.Value) int {
	index := slices.Index(exploredValues[:], value)
	if index < 0 {
		m.t.Fatalf("value=%+v, expected one of %+v", value, exploredValues)
	}
	return index
}

func (m *coordinatorModel) evaluateSequence(sequence []receivedReply) (result outcome) {
	announcer := m.newCoordinator(0, sequence)
	if value, _, isChosen := announcer.GetChosen(); isChosen {
		result.decided, result.isChosenInRound = 1<<m.getValueIndex(value), true
	}
	for ballotIndex, ballot := range m.config.ballots {
		if consensus.IsRecoveryBallot(ballot) {
			m.evaluateRecovery(ballotIndex, sequence, &result)
			continue
		}
		result.reproposals |= m.listReproposals(ballotIndex, announcer)
		for id := range coordinatorCount {
			for valueIndex := range exploredValues {
				if value, index, ok := m.proposeOnce(ballot, id, valueIndex, sequence); ok {
					result.proposals[id] |= proposal{ballotIndex, index, m.getValueIndex(value)}.getBit()
				}
			}
		}
	}
	return result
}

func (m *coordinatorModel) listReproposals(ballotIndex int, announcer *consensus.Coordinator) proposalSet {
	ballot := m.config.ballots[ballotIndex]
	if m.config.defect == defectReproposedWithoutVote && ballot == consensus.PreparedBallot {
		return proposal{ballotIndex, reproposalIndex, 0}.getBit() | proposal{ballotIndex, reproposalIndex, 1}.getBit()
	}
	if m.config.defect == defectReproposedInLaterBallot {
		ballot = consensus.PreparedBallot
	}
	if value, isAccepted := announcer.FindAccepted(ballot); isAccepted {
		return proposal{ballotIndex, reproposalIndex, m.getValueIndex(value)}.getBit()
	}
	return 0
}

// newCoordinator delivers the reports to a controller. One that a schedule does not name gets them as an announcer.
func (m *coordinatorModel) newCoordinator(id int, sequence []receivedReply) *consensus.Coordinator {
	coordinator, firstIndex, firstValues := consensus.NewCoordinator(m.quorums.Majority), -1, map[model.Ballot]model.Value{}
	for _, received := range sequence {
		if received.recoveryBallot != 0 {
			continue
		}
		report := received.report
		switch report.Index = slices.Index(m.config.getSchedules()[received.scheduleIndex][:], id); {
		case report.Index < 0 && m.config.defect == defectAnnouncersCoordinate:
			report.Index = getCompetingIndex(id)
		case report.Index < 0:
			report.Index = consensus.CoordinatorsPerRound
		case firstIndex < 0:
			firstIndex = report.Index
		case m.config.defect == defectMixedIndexes:
			report.Index = firstIndex
		}
		if first, found := firstValues[report.Accepted]; found && m.config.defect == defectVotesGroupedByBallot {
			report.Value = first
		}
		firstValues[report.Accepted] = report.Value
		coordinator.HandleReport(received.sender, report)
	}
	return coordinator
}

// getCompetingIndex returns the index that a controller has in the competingSchedules that name it.
func getCompetingIndex(id int) int {
	return max(slices.Index(competingSchedules[0][:], id), slices.Index(competingSchedules[1][:], id))
}

// proposeOnce returns what a controller proposes, and checks that a second attempt is refused.
func (m *coordinatorModel) proposeOnce(ballot model.Ballot, id, freeValueIndex int, sequence []receivedReply) (model.Value, int, bool) {
	coordinator := m.newCoordinator(id, sequence)
	propose := func(freeValue model.Value) (model.Value, int, bool) {
		switch {
		case ballot != consensus.PreparedBallot:
			return coordinator.Propose(consensus.GetRound(ballot), func() (model.Value, bool) { return freeValue, true })
		case m.config.hasCompetingPreparedSets:
			return freeValue, getCompetingIndex(id), coordinator.ProposePrepared()
		default:
			return freeValue, id, id < m.config.getSetSize(ballot) && coordinator.ProposePrepared()
		}
	}
	value, index, ok := propose(exploredValues[freeValueIndex])
	if _, _, repeated := propose(exploredValues[1-freeValueIndex]); repeated {
		m.t.Fatalf("ballot=%d: a coordinator proposed twice after %+v", ballot, sequence)
	}
	return value, index, ok
}

// evaluateRecovery delivers the promises in sequence to a leader in the prepare
// phase, and the votes to a leader in the accept phase for each value.
func (m *coordinatorModel) evaluateRecovery(ballotIndex int, sequence []receivedReply, result *outcome) {
	ballot := m.config.ballots[ballotIndex]
	clusterSize := acceptorCount + m.config.witnessCount
	if m.config.defect == defectWitnessesNotAsked || m.config.defect == defectPlainRecoveryQuorum {
		clusterSize = 0
	}
	preparing := consensus.NewRecoveryLeader(m.quorums, clusterSize, ballot, exploredSlot, 1)
	var accepting [len(exploredValues)]*consensus.RecoveryLeader
	for valueIndex, value := range exploredValues {
		accepting[valueIndex] = consensus.NewRecoveryLeader(m.quorums, clusterSize, ballot, exploredSlot, 1)
		for sender := range model.NodeID(acceptorCount) {
			accepting[valueIndex].HandlePromise(sender, consensus.Reply{}, exploredSlot, []consensus.Run{{Count: 1, Accepted: consensus.PreparedBallot, Value: value}})
		}
	}
	for _, received := range sequence {
		valueIndex := m.getValueIndex(received.report.Value)
		runs := []consensus.Run{{Count: 1, Accepted: received.report.Accepted, Value: received.report.Value, Evidence: received.evidence}}
		switch {
		case received.recoveryBallot != ballot:
		case received.isRecoveryVote:
			if leader := accepting[valueIndex]; leader.HandleAccepted(received.sender, consensus.Reply{Restarted: received.restarted}) {
				result.decided |= 1 << m.getValueIndex(leader.Runs[0].Value)
			}
		case preparing.HandlePromise(received.sender, consensus.Reply{Restarted: received.restarted}, exploredSlot, runs):
			result.proposals[0] |= proposal{ballotIndex, 0, m.getValueIndex(preparing.Runs[0].Value)}.getBit()
		}
	}
	for witness := range model.NodeID(m.config.witnessCount) {
		if preparing.HandleWitness(acceptorCount+witness, consensus.Reply{}) {
			result.witnessed |= proposal{ballotIndex, 0, m.getValueIndex(preparing.Runs[0].Value)}.getBit()
		}
	}
	for _, vote := range preparing.ListChosen() {
		result.decided |= 1 << m.getValueIndex(vote.Value)
	}
}
