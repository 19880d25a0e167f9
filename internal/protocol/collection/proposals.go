package collection

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// getFirstSlot returns the slot of the next cut-off.
func (c *Collection) getFirstSlot() model.Slot {
	if c.offeredSlot == c.ctx.Slot+1 {
		return c.offeredSlot + 1
	}
	return c.ctx.Slot + 1
}

// SetProposal replaces a source's proposal from the next cut-off.
func (c *Collection) SetProposal(request model.ProposalRequest) (first, last model.Slot, err error) {
	first = c.getFirstSlot()
	last = first + model.Slot(request.SlotCount) - 1
	return first, last, c.proposer.Set(request, first, last)
}

// WithdrawProposal ends a source's proposal and holds from the next cut-off, and returns the last slot for which one can stand.
func (c *Collection) WithdrawProposal(source model.Source) model.Slot {
	c.proposer.Withdraw(source, c.getFirstSlot())
	return c.getFirstSlot() - 1
}

// SubmitCommand offers an operator's command from the next cut-off.
func (c *Collection) SubmitCommand(command model.Command) (uint64, error) {
	return c.proposer.Submit(command, c.getFirstSlot())
}

// ObserveValue shows the proposer a decided value from which all later slots derive.
func (c *Collection) ObserveValue(slot model.Slot, value model.Value) {
	for _, id := range c.proposer.Observe(slot, value) {
		c.ctx.Emit(model.Event{Kind: model.EventCommandDone, Slot: slot, CommandID: id})
	}
}

// takeOffer passes the cut-off of slot. It returns the controller's own offer, and whether that needs a second path.
// One that does not comes from a controller that proposed in the last slot too, and either has changed to
// less than the last winner or ties with it. That is the bulk of a busy slot, and it seldom matters.
func (c *Collection) takeOffer(slot model.Slot) (offer shedding.Offer, needsBackup bool) {
	offer = c.proposer.BuildOffer(slot)
	proposal, previous := offer.GetHighest(), c.lastProposal
	if c.offeredSlot != slot-1 {
		previous = model.Proposal{}
	}
	c.offeredSlot, c.lastProposal = slot, proposal
	if !proposal.Present {
		return offer, offer.HasNotices()
	}
	c.ctx.Emit(model.Event{Kind: model.EventProposed, Slot: slot, Decision: model.Decision{Proposal: proposal}})
	winner := c.decisions.GetPredecessor(slot).Value.Proposal
	isRunnerUp := winner.Present && winner.Proposer != c.ctx.ID &&
		(proposal.Kilowatts < winner.Kilowatts && proposal != previous || proposal.Kilowatts == winner.Kilowatts && c.schedule.Topology.Cluster.Policy.ConfirmationCount <= 1)
	return offer, !previous.Present || !isRunnerUp || offer.HasNotices()
}

// CancelCommand stops offering a command.
func (c *Collection) CancelCommand(id uint64) { c.proposer.Cancel(id) }
