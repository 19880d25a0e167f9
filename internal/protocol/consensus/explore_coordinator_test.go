package consensus_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// valueSet has one bit per index of exploredValues.
type valueSet uint8

const allValues valueSet = 1<<len(exploredValues) - 1

// outcome is everything that coordinators and closing leaders can do with a set of replies.
type outcome struct {
	proposals proposalSet
	decided   valueSet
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
	case defectPlainClosingQuorum:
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

// getOutcome unites the outcomes of all sequences of three replies, which is the largest quorum.
// Each acceptor may also have sent a non-binding report, which changes no state.
func (m *coordinatorModel) getOutcome(acceptors [acceptorCount]historyID) outcome {
	result, found := m.stateOutcomes[acceptors]
	if found {
		return result
	}
	var available []uint16
	for sender, id := range acceptors {
		nonBinding := reply{report: consensus.Report{Round: 2, Binding: m.config.defect == defectAllReportsBinding}}
		for _, sent := range append([]reply{nonBinding}, m.acceptors.histories[id].replies...) {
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
				result.proposals |= part.proposals
				result.decided |= part.decided
			}
		}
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
	if value, ok := m.newCoordinator(0, 0, sequence).GetChosen(); ok {
		result.decided |= 1 << m.getValueIndex(value)
	}
	for ballotIndex, ballot := range m.config.ballots {
		if consensus.IsClosingBallot(ballot) {
			m.evaluateClosing(ballotIndex, sequence, &result)
			continue
		}
		for member := range membersPerBallot {
			for valueIndex := range exploredValues {
				if value, ok := m.proposeOnce(ballot, member, valueIndex, sequence); ok {
					result.proposals |= proposal{ballotIndex, member, m.getValueIndex(value)}.getBit()
				}
			}
		}
	}
	return result
}

// newCoordinator delivers the reports of other rounds, and those of round that name a set with member.
func (m *coordinatorModel) newCoordinator(round, member int, sequence []receivedReply) *consensus.Coordinator {
	coordinator := consensus.NewCoordinator(m.quorums.Majority)
	for _, received := range sequence {
		report := received.report
		isAddressed := report.Round != round || member == 0 || report.Roster == model.RosterID(member/3)
		if m.config.defect == defectNoSetNaming {
			report.Roster, isAddressed = 0, true
		}
		if isAddressed && received.closingBallot == 0 {
			coordinator.HandleReport(received.sender, report)
		}
	}
	return coordinator
}

// proposeOnce returns what member proposes, and checks that a second attempt is refused.
func (m *coordinatorModel) proposeOnce(ballot model.Ballot, member, freeValueIndex int, sequence []receivedReply) (model.Value, bool) {
	round := consensus.GetRound(ballot)
	coordinator := m.newCoordinator(round, member, sequence)
	propose := func(freeValue model.Value) (model.Value, bool) {
		if ballot != consensus.PreparedBallot {
			return coordinator.Propose(round, &freeValue)
		}
		return freeValue, (member < consensus.CoordinatorsPerRound || m.config.defect == defectRivalPreparedSets) && coordinator.ProposePrepared()
	}
	value, ok := propose(exploredValues[freeValueIndex])
	if _, repeated := propose(exploredValues[1-freeValueIndex]); repeated {
		m.t.Fatalf("ballot=%d: a coordinator proposed twice after %+v", ballot, sequence)
	}
	return value, ok
}

// evaluateClosing delivers the promises in sequence to a leader in the prepare
// phase, and the votes to a leader in the accept phase for each value.
func (m *coordinatorModel) evaluateClosing(ballotIndex int, sequence []receivedReply, result *outcome) {
	ballot := m.config.ballots[ballotIndex]
	preparing := consensus.NewCloser(m.quorums, ballot, exploredSlot, 1)
	var accepting [len(exploredValues)]*consensus.Closer
	for valueIndex, value := range exploredValues {
		accepting[valueIndex] = consensus.NewCloser(m.quorums, ballot, exploredSlot, 1)
		for sender := range model.NodeID(acceptorCount) {
			accepting[valueIndex].HandlePromise(sender, false, []consensus.Run{{Count: 1, Accepted: consensus.PreparedBallot, Value: value}})
		}
	}
	for _, received := range sequence {
		valueIndex := m.getValueIndex(received.report.Value)
		switch {
		case received.closingBallot != ballot:
		case received.isClosingVote:
			if closer := accepting[valueIndex]; closer.HandleAccepted(received.sender, received.restarted) {
				result.decided |= 1 << m.getValueIndex(closer.Runs[0].Value)
			}
		case preparing.HandlePromise(received.sender, received.restarted, []consensus.Run{{Count: 1, Accepted: received.report.Accepted, Value: received.report.Value}}):
			result.proposals |= proposal{ballotIndex, 0, m.getValueIndex(preparing.Runs[0].Value)}.getBit()
		}
	}
	for _, vote := range preparing.ListChosen() {
		result.decided |= 1 << m.getValueIndex(vote.Value)
	}
}
