package protocol

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// maxOffers bounds a controller's offers in one slot: one on schedule, and later ones that raise it.
const maxOffers = 4

// collection merges the proposals of a subtree. Proposals go up the previous
// slot's tree, which every holder of the previous decision knows at the cut-off.
type collection struct {
	// layout is nil until the slot starts on this controller's clock.
	layout *overlay.Layout
	offerTally
	offered    model.Proposal
	offerCount int
}

func (e *Engine) startCollection(state *slotState) {
	proposal, needsBackup := e.takeProposal()
	if state.isDecided {
		return
	}
	slot, work := state.getSlot(), &state.work.collection
	work.layout = e.topology.GetLayout(slot-1, e.getRoundRoster(slot))
	work.merge(proposal)
	e.forwardOffer(state)
	if backup, exists := e.topology.Tree.GetBackupParent(work.layout.GetPosition(e.id)); exists && needsBackup {
		e.sendCall(work.layout.GetOccupant(backup), e.getClass(slot), &wire.Offer{Slot: slot, Hops: 1, Proposal: proposal, Backup: true})
	}
}

// highestProposal is a running maximum.
type highestProposal struct{ highest model.Proposal }

func (c *highestProposal) merge(proposal model.Proposal) {
	if proposal.Exceeds(c.highest) {
		c.highest = proposal
	}
}

// offerTally merges the offers that a relay or a coordinator receives.
type offerTally struct {
	highestProposal
	completeSenders []model.NodeID
}

func (t *offerTally) addOffer(from model.NodeID, offer *wire.Offer) {
	t.merge(offer.Proposal)
	if offer.Complete && !slices.Contains(t.completeSenders, from) {
		t.completeSenders = append(t.completeSenders, from)
	}
}

// isComplete reports whether every child of position has sent a complete offer. That includes
// unlisted ones: one that has returned offers too, and would divide coordinators that do not wait for it.
func (t *offerTally) isComplete(layout *overlay.Layout, position *overlay.Position) bool {
	return !slices.ContainsFunc(position.Children, func(child int) bool { return !slices.Contains(t.completeSenders, layout.GetOccupant(child)) })
}

func (e *Engine) handleOffer(from model.NodeID, state *slotState, offer *wire.Offer) {
	if state.isDecided {
		return
	}
	state.observeHops(offer.Hops)
	if offer.ToCoordinator {
		e.handleTopOffer(from, state, offer)
		return
	}
	work := &state.work.collection
	work.addOffer(from, offer)
	if work.layout != nil {
		e.forwardOffer(state)
	}
	if !offer.Backup && !offer.HoldsCertificate && e.gossip.newestAnchor == offer.Slot-1 {
		e.sendNewestCertificate(from)
	}
}

// forwardOffer sends the highest proposal up once the subtree is complete or its deadline has come.
func (e *Engine) forwardOffer(state *slotState) {
	slot, work := state.getSlot(), &state.work.collection
	if !work.highest.Exceeds(work.offered) || work.offerCount == maxOffers {
		return
	}
	_, position := e.getOwnPosition(work.layout)
	isComplete := work.isComplete(work.layout, position)
	if deadline := slot.GetStart() + position.OfferDeadline; !isComplete && e.now < deadline {
		e.setTimer(timerOffer, slot, deadline)
		return
	}
	e.cancelTimer(timerOffer, slot)
	work.offered = work.highest
	work.offerCount++
	if position.Parent == overlay.RootPosition {
		e.offerToCoordinators(state, 1, isComplete)
		return
	}
	// The first offer also acknowledges the certificate that the same parent sent.
	holdsCertificate := e.gossip.newestAnchor >= slot-1
	offer := &wire.Offer{Slot: slot, Hops: state.getNextHops(), Proposal: work.highest, Complete: isComplete, HoldsCertificate: holdsCertificate}
	e.send(work.layout.GetOccupant(position.Parent), e.getClass(slot), offer, holdsCertificate && work.offerCount == 1)
}

func (e *Engine) offerToCoordinators(state *slotState, round int, isComplete bool) {
	slot := state.getSlot()
	offer := &wire.Offer{Slot: slot, Hops: state.getNextHops(), Proposal: state.work.collection.highest, ToCoordinator: true, Round: round, Complete: isComplete}
	e.sendToAll(e.getRoundLayout(slot).GetCoordinators(round), e.getClass(slot), offer)
	// The offer arrives ahead of the acceptors' reports, or it would queue behind them.
	e.setTimer(timerReoffer, slot, e.timing.GetRoundStart(slot, round+1)-e.timing.Hop)
}

// repeatOffer gives a top-level relay's result to the coordinators of a later round.
func (e *Engine) repeatOffer(state *slotState) {
	if round := e.timing.GetRound(state.getSlot(), e.now+e.timing.Hop); e.runsRounds(state) && round < consensus.MaxRound {
		e.offerToCoordinators(state, round, true)
	}
}
