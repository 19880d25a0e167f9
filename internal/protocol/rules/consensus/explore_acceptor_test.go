package consensus_test

import (
	"fmt"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// reply is a message of an acceptor. In recovery, report holds only the vote of a promise.
type reply struct {
	report consensus.Report
	// scheduleIndex selects the receivers of report, and their indexes.
	scheduleIndex             int
	recoveryBallot            model.Ballot
	isRecoveryVote, restarted bool
	evidence                  model.VoteEvidence
}

// acceptorProcess drives a real Acceptor as the engine does.
type acceptorProcess struct {
	acceptor               *consensus.Acceptor
	guard                  *consensus.Guard
	log                    []model.Vote
	replies                []reply
	restarted, hasLostDisk bool
}

type acceptorInput func(*acceptorProcess)

// historyID identifies the acceptor states that have the same replies, log and fault flags.
type historyID int32

// acceptorHistory keeps one input sequence, from which replayInputs rebuilds the real state.
type acceptorHistory struct {
	inputs                 []acceptorInput
	replies                []reply
	logLength              int
	restarted, hasLostDisk bool
}

// acceptorStep is possible once the proposals in required have been sent.
type acceptorStep struct {
	required  proposalSet
	successor historyID
}

// acceptorModel enumerates and caches the steps of one acceptor.
type acceptorModel struct {
	config            agreementConfig
	histories         []acceptorHistory
	historyIDs        map[string]historyID
	steps             map[historyID][]acceptorStep
	deliverySequences [][]proposal
}

func newAcceptorModel(config agreementConfig) *acceptorModel {
	m := &acceptorModel{config: config, historyIDs: map[string]historyID{}, steps: map[historyID][]acceptorStep{}, deliverySequences: listDeliverySequences(config)}
	m.internHistory(nil, m.replayInputs(nil))
	return m
}

func (m *acceptorModel) newAcceptor(log []model.Vote) *consensus.Acceptor {
	if m.config.defect == defectTwoOfFive {
		return consensus.NewAcceptor(consensus.CoordinatorsPerRound, log)
	}
	return consensus.NewAcceptor(m.config.getSetSize(consensus.PreparedBallot), log)
}

func (m *acceptorModel) replayInputs(inputs []acceptorInput) *acceptorProcess {
	process := &acceptorProcess{acceptor: m.newAcceptor(nil), guard: newGuard(false)}
	for _, input := range inputs {
		input(process)
	}
	return process
}

func (m *acceptorModel) internHistory(inputs []acceptorInput, process *acceptorProcess) historyID {
	key := fmt.Sprint(process.replies, process.log, process.restarted, process.hasLostDisk)
	id, found := m.historyIDs[key]
	if !found {
		id = historyID(len(m.histories))
		m.historyIDs[key] = id
		m.histories = append(m.histories, acceptorHistory{inputs, process.replies, len(process.log), process.restarted, process.hasLostDisk})
	}
	return id
}

func (p *acceptorProcess) sendReply(sent reply) {
	// A recovery leader reads one promise per acceptor, so a repeated one adds no behavior.
	isRepeated := func(earlier reply) bool {
		return earlier == sent || sent.recoveryBallot != 0 && !sent.isRecoveryVote && earlier.recoveryBallot == sent.recoveryBallot
	}
	if !slices.ContainsFunc(p.replies, isRepeated) {
		p.replies = append(p.replies, sent)
	}
}

func (p *acceptorProcess) sendReport(round, scheduleIndex int, vote model.Vote) {
	p.sendReply(reply{scheduleIndex: scheduleIndex, report: consensus.Report{Round: round, Binding: true, Accepted: vote.Accepted, Value: vote.Value}})
}

func (p *acceptorProcess) appendVotes(votes ...model.Vote) {
	p.log = slices.Compact(append(p.log, votes...))
}

// newRestart keeps the first keptCount records of the log.
func (m *acceptorModel) newRestart(keptCount int) acceptorInput {
	return func(p *acceptorProcess) {
		p.restarted, p.hasLostDisk = true, p.hasLostDisk || keptCount < len(p.log)
		p.log = p.log[:keptCount]
		p.acceptor = m.newAcceptor(p.log)
		p.guard = newGuard(m.config.defect != defectNoAcceptorFloor)
	}
}

// newPromiseRequest is a round's timeout, or a recovery leader's prepare request.
func (m *acceptorModel) newPromiseRequest(ballot model.Ballot, scheduleIndex int) acceptorInput {
	return func(p *acceptorProcess) {
		if consensus.IsRecoveryBallot(ballot) {
			if runs, ok := p.acceptor.PrepareRange(exploredSlot, 1, ballot); ok {
				if m.config.defect != defectUnsyncedRecovery {
					// NewAcceptor restores the promise from a vote that has it.
					p.appendVotes(model.Vote{Slot: exploredSlot, Promised: p.acceptor.GetRecoveryPromise().Ballot, Accepted: runs[0].Accepted, Value: runs[0].Value, Evidence: runs[0].Evidence})
				}
				report := consensus.Report{Accepted: runs[0].Accepted, Value: runs[0].Value}
				p.sendReply(reply{report: report, evidence: runs[0].Evidence, recoveryBallot: ballot, restarted: !p.guard.IsAboveFloor(exploredSlot)})
			}
		} else if ballot != consensus.PreparedBallot && p.guard.Permits(exploredSlot) {
			if vote, ok := p.acceptor.Promise(exploredSlot, consensus.GetRound(ballot)); ok {
				p.sendReport(consensus.GetRound(ballot), scheduleIndex, vote)
			}
		}
	}
}

// newDelivery delivers a proposal. If the acceptor votes, its report follows the schedule with scheduleIndex.
func (m *acceptorModel) newDelivery(delivered proposal, scheduleIndex int) acceptorInput {
	ballot, value := m.config.ballots[delivered.ballotIndex], exploredValues[delivered.valueIndex]
	nextRound, index := consensus.GetRound(ballot)+1, delivered.index
	isReproposal := index == reproposalIndex || m.config.defect == defectOneOfThree
	if m.config.defect == defectTwoOfFive {
		index %= consensus.CoordinatorsPerRound
	}
	if !slices.Contains(m.config.ballots, consensus.GetGatheredBallot(nextRound)) {
		scheduleIndex = 0 // No coordinator proposes in nextRound, so its schedule has no effect.
	}
	return func(p *acceptorProcess) {
		if consensus.IsRecoveryBallot(ballot) {
			disk := consensus.Reply{Restarted: !p.guard.IsAboveFloor(exploredSlot)}
			if votes, ok := p.acceptor.AcceptRange(exploredSlot, []consensus.Run{{Count: 1, Value: value}}, ballot, disk); ok {
				p.appendVotes(votes...)
				p.sendReply(reply{report: consensus.Report{Value: value}, recoveryBallot: ballot, isRecoveryVote: true, restarted: disk.Restarted})
			}
			return
		}
		var vote model.Vote
		var hasVoted bool
		switch {
		case !p.guard.Permits(exploredSlot):
		case isReproposal:
			vote, hasVoted = p.acceptor.Accept(exploredSlot, ballot, value)
		default:
			vote, hasVoted = p.acceptor.HandleProposal(exploredSlot, index, ballot, value)
		}
		if hasVoted {
			p.appendVotes(vote)
			p.sendReport(nextRound, scheduleIndex, vote)
		}
	}
}

// appendSteps applies inputs, with or without a restart before them, and appends
// the steps that yield a new reply. Input without a reply is invisible to
// others, so a later step can deliver it instead.
func (m *acceptorModel) appendSteps(steps []acceptorStep, id historyID, required proposalSet, inputs []acceptorInput) []acceptorStep {
	history := m.histories[id]
	prefixes := [][]acceptorInput{nil}
	for keptCount := 0; m.config.restartLimit > 0 && !history.restarted && keptCount <= history.logLength; keptCount++ {
		prefixes = append(prefixes, []acceptorInput{m.newRestart(keptCount)})
	}
	for _, prefix := range prefixes {
		allInputs := slices.Concat(history.inputs, prefix, inputs)
		// Several replies are the same as several steps.
		if process := m.replayInputs(allInputs); len(process.replies) == len(history.replies)+1 {
			successor := m.internHistory(allInputs, process)
			if !slices.ContainsFunc(steps, func(step acceptorStep) bool { return step.successor == successor && step.required&^required == 0 }) {
				steps = append(steps, acceptorStep{required, successor})
			}
		}
	}
	return steps
}

// listSteps returns every step from id, whichever proposals are sent.
func (m *acceptorModel) listSteps(id historyID) []acceptorStep {
	steps, found := m.steps[id]
	if found {
		return steps
	}
	for scheduleIndex := range m.config.getSchedules() {
		for _, ballot := range m.config.ballots {
			steps = m.appendSteps(steps, id, 0, []acceptorInput{m.newPromiseRequest(ballot, scheduleIndex)})
		}
		for _, sequence := range m.deliverySequences {
			var required proposalSet
			var inputs []acceptorInput
			for _, delivered := range sequence {
				required, inputs = required|delivered.getBit(), append(inputs, m.newDelivery(delivered, scheduleIndex))
			}
			steps = m.appendSteps(steps, id, required, inputs)
		}
	}
	m.steps[id] = steps
	return steps
}

// listDeliverySequences returns, shortest first, each proposal, each pair with repetition, and for
// each ballot every assignment of values to three or more indexes, with and without a duplicate.
func listDeliverySequences(config agreementConfig) (sequences [][]proposal) {
	var singles []proposal
	for ballotIndex, ballot := range config.ballots {
		assignments := [][]proposal{nil}
		for index := range config.getSetSize(ballot) {
			sent := []proposal{{ballotIndex, index, 0}, {ballotIndex, index, 1}}
			for _, prefix := range assignments {
				assignments = append(assignments, slices.Concat(prefix, sent[:1]), slices.Concat(prefix, sent[1:]))
			}
			singles = append(singles, sent...)
		}
		for _, assignment := range assignments[1:] {
			sequences = append(sequences, assignment, slices.Concat(assignment[:1], assignment))
		}
		if !consensus.IsRecoveryBallot(ballot) {
			sequences = append(sequences, []proposal{{ballotIndex, reproposalIndex, 0}}, []proposal{{ballotIndex, reproposalIndex, 1}})
		}
	}
	for _, first := range singles {
		for _, second := range singles {
			sequences = append(sequences, []proposal{first, second})
		}
	}
	slices.SortStableFunc(sequences, func(a, b []proposal) int { return len(a) - len(b) })
	return sequences
}

func (m *acceptorModel) isWithinFaultLimits(acceptors [acceptorCount]historyID) bool {
	restartCount, lostDiskCount := 0, 0
	for _, id := range acceptors {
		if m.histories[id].restarted {
			restartCount++
		}
		if m.histories[id].hasLostDisk {
			lostDiskCount++
		}
	}
	return restartCount <= m.config.restartLimit && lostDiskCount <= m.config.lostDiskLimit
}

func (m *acceptorModel) describeState(state clusterState) string {
	var text strings.Builder
	fmt.Fprintf(&text, "ballots: %v\nproposals: %+v\n", m.config.ballots, state.proposals.listProposals())
	for index, id := range state.acceptors {
		fmt.Fprintf(&text, "acceptor %d: hasLostDisk=%t replies=%+v\n", index, m.histories[id].hasLostDisk, m.histories[id].replies)
	}
	return text.String()
}
