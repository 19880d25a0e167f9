package rounds

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The coordinators of a round propose at the same time, so one burst of loss on an acceptor's ingress drops all their proposals.
// If the quorum needs every listed acceptor, that fails the round. On long links, the next round ends after the slot is due.

// needsRetransmission reports whether a small committee on long links with spare capacity has lost all its spare acceptors.
func (c *Coordinator) needsRetransmission(slot model.Slot) bool {
	timing, topology := c.schedule.GetTiming(), c.schedule.Topology
	if !timing.AlwaysGathers || timing.Core.HasTightBudget() || timing.Core.HasTightRate() || len(topology.Committee) > maxDirectReceivers {
		return false
	}
	return topology.HasBareQuorum(c.schedule.GetRoles(slot).Source.Roster)
}

func (c *Coordinator) listListedAcceptors(slot model.Slot) []model.NodeID {
	roles := c.schedule.GetRoles(slot)
	return slices.DeleteFunc(slices.Clone(roles.GetAcceptors()), func(id model.NodeID) bool { return !roles.Source.Roster.Lists(id) })
}

// retransmitProposal repeats the message unchanged. An acceptor counts one proposal for each ballot and coordinator index.
func (c *Coordinator) retransmitProposal(slot model.Slot, state *coordinatorSlot) {
	if state.proposedRound == state.round && c.schedule.RunsRounds(slot) && c.log.Guard.Permits(slot) {
		c.ctx.SendToAll(c.listListedAcceptors(slot), c.schedule.GetClass(slot), state.gatheredProposal)
	}
}
