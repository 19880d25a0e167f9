package protocol

import "github.com/mistral-grid/gridpact/internal/protocol/model"

type proposalState struct {
	kilowatts   uint32
	first, last model.Slot
	// previous is what the controller offered in previousSlot.
	previous     model.Proposal
	previousSlot model.Slot
}

// SetProposal replaces the proposal from the next cut-off. The caller validates the arguments.
func (e *Engine) SetProposal(now model.Instant, request model.ProposalRequest, output *Effects) (first, last model.Slot, err error) {
	e.beginCall(now, output)
	kilowatts, slotCount := request.Kilowatts, request.SlotCount
	e.proposal.kilowatts, e.proposal.first, e.proposal.last = kilowatts, e.slot+1, e.slot+model.Slot(slotCount)
	return e.proposal.first, e.proposal.last, nil
}

// WithdrawProposal ends the proposal from the next cut-off, and returns the last slot for which one can stand.
func (e *Engine) WithdrawProposal(now model.Instant, _ model.Source, output *Effects) model.Slot {
	e.beginCall(now, output)
	e.proposal.last = 0
	return e.slot
}

// SubmitCommand starts an operator's command. EventCommandDone reports its end under the returned ID.
func (e *Engine) SubmitCommand(now model.Instant, _ model.Command, output *Effects) (uint64, error) {
	e.beginCall(now, output)
	return 0, model.ErrRefused
}

// takeProposal returns the proposal for the current slot, and whether it needs
// a second path to the coordinators. The only proposal that does not is a
// changed one, below the last winner, from a controller that proposed in the
// last slot too: that is the bulk of a busy slot, and it seldom wins.
func (e *Engine) takeProposal() (proposal model.Proposal, needsBackup bool) {
	state := &e.proposal
	if e.slot < state.first || e.slot > state.last {
		return model.Proposal{}, false
	}
	proposal = model.Proposal{Kilowatts: state.kilowatts, Proposer: e.id, Present: true}
	e.emit(model.Event{Kind: model.EventProposed, Slot: e.slot, Decision: model.Decision{Proposal: proposal}})
	winner := e.loadSlotState(e.slot - 1).record.Proposal
	needsBackup = state.previousSlot != e.slot-1 || state.previous == proposal || winner.Proposer == e.id || !winner.Exceeds(proposal)
	state.previous, state.previousSlot = proposal, e.slot
	return proposal, needsBackup
}
