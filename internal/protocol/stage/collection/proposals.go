package collection

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// getFirstSlot returns the slot of the next cut-off.
func (c *Collection) getFirstSlot() model.Slot {
	// An offeredSlot that is further ahead predates a step of the clock.
	if c.ctx.Slot < c.offeredSlot && c.offeredSlot <= c.ctx.Slot+timeconst.MaxLeadSlots {
		return c.offeredSlot + 1
	}
	return c.ctx.Slot + 1
}

// precedesNamedSlot reports whether a client was told a later first slot than slot, before the stride fell.
// The controller then offers nothing in slot. A namedSlot that is further ahead predates a step of the clock.
func (c *Collection) precedesNamedSlot(slot model.Slot) bool {
	return slot < c.namedSlot && c.namedSlot <= model.MaxStride.RoundUp(slot)
}

// GetClockBound returns the error of this controller's clock for which the GetNewestCutOffSlot of others allows.
func (c *Collection) GetClockBound() time.Duration {
	members := c.schedule.GetLayout(c.ctx.Slot).Roster
	return c.schedule.Topology.GetTopologyOf(members).GetClockBound(c.ctx.Slot, members, c.ctx.ID)
}

// GetNewestCutOffSlot returns the newest slot whose cut-off any controller can have passed, by a clock that is within its bound.
func (c *Collection) GetNewestCutOffSlot() (slot model.Slot) {
	layout := c.schedule.GetLayout(c.ctx.Slot)
	topology := c.schedule.Topology.GetTopologyOf(layout.Roster)
	latestTime := c.ctx.Now + c.GetClockBound()
	for index := range layout.Positions {
		if position := layout.Positions[index]; !position.IsHead() {
			slot = max(slot, model.GetSlot(latestTime+topology.GetClockBound(c.ctx.Slot, layout.Roster, layout.GetOccupant(index))+position.Lead))
		}
	}
	return slot
}

// SetProposal replaces a source's proposal from the next cut-off. Its slots count from the next instance.
func (c *Collection) SetProposal(request model.ProposalRequest) (first, last model.Slot, err error) {
	if instance := c.decisions.GetNextInstance(c.getFirstSlot() - 1); !c.precedesNamedSlot(instance) {
		c.namedSlot = instance
	}
	first, request.Delay = c.namedSlot, (model.GetSlot(c.ctx.Now) - model.GetSlot(c.ctx.Now-request.Delay)).GetStart()
	return first, first + model.Slot(request.SlotCount) - 1, c.requests.SetProposal(request, c.getFirstSlot(), first)
}

// WithdrawProposal ends a source's proposal from the next cut-off, and returns the last slot for which it can stand.
func (c *Collection) WithdrawProposal(source model.Source) (last model.Slot, err error) {
	return c.getFirstSlot() - 1, c.requests.WithdrawProposal(source, c.getFirstSlot())
}

// HasNewProposal reports whether the controller has proposed another value for slot than for the instance before.
func (c *Collection) HasNewProposal(slot model.Slot) bool {
	return c.offeredSlot == slot && c.isProposalNew
}

// wasProposalLost reports whether the controller repeats a proposal for slot that exceeds the setpoint of the previous
// instance. If that has a setpoint at all, few controllers do. Narrow trunks have so few relays that one mass failure
// often takes both of a controller's, and delays that decision too. An earlier one then stands in for it, provided
// that three quarters of the collectors' budgets hold an offer of every controller.
func (c *Collection) wasProposalLost(slot model.Slot, layout *overlay.Layout) bool {
	previous := c.decisions.FindDecided(c.decisions.GetPreviousInstance(slot))
	hasRoom := len(layout.Positions) <= len(layout.Collectors)*layout.Timing.Core.Budget*3/4
	if previous == nil && hasRoom && c.schedule.Topology.HasNarrowTrunks() {
		previous = c.decisions.FindDecided(c.decisions.NewestDecided)
	}
	return c.offeredSlot == slot && !c.isProposalNew && previous != nil && previous.Value.Present &&
		c.lastProposal.Kilowatts > previous.Value.Kilowatts
}

// takeOffer passes the cut-off of slot. It returns the controller's own offer, and whether that needs a second path.
// One that does not comes from a controller that proposed in the last slot too, and either is one of many below the
// last setpoint, has changed to less than that, or ties with it. That is the bulk of a busy slot, and it seldom matters.
func (c *Collection) takeOffer(slot model.Slot) (offer shedding.Offer, needsBackup bool) {
	if !c.decisions.IsInstance(slot) || c.precedesNamedSlot(slot) {
		return offer, false
	}
	previous := c.lastProposal
	if c.offeredSlot != c.decisions.GetPreviousInstance(slot) {
		previous = model.Proposal{}
	}
	submission := c.requests.PassCutOff(slot, previous, c.decisions.GetActionDelay()+1)
	offer, proposal := submission.Offer, submission.Proposal
	c.isProposalNew = proposal.Present && proposal != previous
	if c.offeredSlot, c.lastProposal = slot, proposal; proposal.Present {
		c.ctx.Emit(model.Event{Kind: model.EventProposed, Slot: slot, Decision: model.Decision{Proposal: proposal}})
	}
	winner := c.decisions.GetPredecessor(slot).Value.Proposal
	isRunnerUp := submission.IsRedundant || winner.Present && winner.Proposer != c.ctx.ID &&
		(proposal.Kilowatts < winner.Kilowatts && proposal != previous || proposal.Kilowatts == winner.Kilowatts && c.schedule.Topology.Cluster.GetConfirmationCount() == 1)
	return offer, offer.HasCommand() || proposal.Present && (!previous.Present || !isRunnerUp || c.schedule.IsActiveHubSilent())
}
