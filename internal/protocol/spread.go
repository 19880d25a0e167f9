package protocol

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// maxDeltaMembers keeps a Decide with a roster delta inside one datagram.
const maxDeltaMembers = 500

// spreading is the progress of a decision through this controller.
type spreading struct {
	hasForwarded bool
	pullCount    int
	subscribers  []subscriber
}

// buildDecide attaches the roster as a delta from the previous slot's, if it changed.
func (e *Engine) buildDecide(state *slotState) *wire.Decide {
	decide := &wire.Decide{Slot: state.getSlot(), Hops: state.getNextHops(), Value: state.getValue(), Round: state.record.Round}
	base := e.getDecidedRoster(decide.Slot - 1)
	if base == nil {
		base = &initialRoster
	}
	if state.roster != nil && state.roster.ID != base.ID {
		delta := state.roster.Toggle(base)
		if len(delta.Unlisted)+len(delta.Suspect)+len(delta.Weak) <= maxDeltaMembers {
			decide.HasDelta, decide.BaseID, decide.Delta = true, base.ID, *delta
		}
	}
	return decide
}

// announceDecision is a coordinator's broadcast of a chosen value.
func (e *Engine) announceDecision(state *slotState, value model.Value, round int) {
	slot := state.getSlot()
	e.learnDecision(state, model.Decision{Proposal: value.Proposal, Round: uint8(round)}, value.Roster)
	hasRoster := e.resolveRoster(state)
	layout, decide := e.getSpreadLayout(slot), e.buildDecide(state)
	e.sendToChildren(layout, &e.topology.Tree.Root, decide)
	e.sendToAll(layout.Certifiers, e.getClass(slot), decide)
	e.recordTurn(slot, round)
	e.forwardDecision(state, hasRoster)
}

func (e *Engine) sendToChildren(layout *overlay.Layout, position *overlay.Position, message wire.Message) {
	for _, child := range position.Children {
		e.sendCall(layout.GetOccupant(child), e.getClass(layout.Slot), message)
	}
}

func (e *Engine) handleDecide(from model.NodeID, state *slotState, decide *wire.Decide) {
	slot := state.getSlot()
	state.observeHops(decide.Hops)
	e.learnDecision(state, model.Decision{Proposal: decide.Value.Proposal, Round: decide.Round}, decide.Value.Roster)
	if base := e.rosters.find(decide.BaseID); decide.HasDelta && base != nil && state.roster == nil {
		delta := decide.Delta
		delta.ID = decide.Value.Roster
		e.handleRosterList(from, state, &wire.RosterList{Slot: slot, Roster: *base.Toggle(&delta)})
	}
	e.advanceDecision(state)
	if decide.Retry {
		e.link.retryScore++
	}
	// A controller without the roster knows no parent, so it answers the sender.
	if decide.Poll || decide.Retry || state.roster == nil {
		e.sendReply(from, e.getClass(slot), e.buildAck(state))
	}
	if state.roster == nil && decide.Value.Roster != roster.UnknownID {
		e.sendCall(from, e.getClass(slot), &wire.Pull{Slot: slot, WantsRoster: true})
	}
}

// advanceDecision does what the decision and its roster newly allow.
func (e *Engine) advanceDecision(state *slotState) {
	if state.isDecided {
		e.forwardDecision(state, e.resolveRoster(state))
	}
}

// forwardDecision passes the decision down the tree. A decision does not wait
// for its roster: it first takes the previous roster's tree, which is nearly the
// same, and takes its own once the list is known.
func (e *Engine) forwardDecision(state *slotState, hasNewRoster bool) {
	slot, work := state.getSlot(), &state.work.spreading
	if work.hasForwarded && !hasNewRoster {
		return
	}
	work.hasForwarded = true
	layout := e.getSpreadLayout(slot)
	if _, position := e.getOwnPosition(layout); len(position.Children) > 0 {
		e.sendToChildren(layout, position, e.buildDecide(state))
	}
	for _, id := range e.takeSubscribers(&work.subscribers) {
		e.sendReply(id, e.getClass(slot), e.buildDecide(state))
	}
	if hasNewRoster {
		e.startWave(state)
	}
}
