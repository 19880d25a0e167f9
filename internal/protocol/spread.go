package protocol

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const (
	// maxDeltaMembers keeps a Decide with a roster delta inside one datagram.
	maxDeltaMembers = 500
	// returnFetchSlots covers the slots whose marks can still be outstanding when a controller returns.
	returnFetchSlots = wire.MaxBatchRuns
)

// spreading is the progress of a decision through this controller.
type spreading struct {
	hasForwarded, rosterFollows bool
	pullCount                   int
	subscribers                 []subscriber
}

// buildBareDecide returns the decision without its roster.
func buildBareDecide(state *slotState) *wire.Decide {
	return &wire.Decide{Slot: state.getSlot(), Hops: state.getNextHops(), Value: state.getValue(), Round: state.record.Round}
}

// buildDecide attaches the roster as a delta from the previous slot's, if it changed.
func (e *Engine) buildDecide(state *slotState) *wire.Decide {
	decide, base := buildBareDecide(state), e.getDecidedRoster(state.getSlot()-1)
	if base == nil {
		base = &initialRoster
	}
	decide.FollowsCertificate = e.isCertificateSpread(state.getSlot() - 1)
	if state.roster != nil && state.roster.ID != base.ID {
		delta := state.roster.GetDelta(base)
		if len(delta.UnlistedToggles)+len(delta.Suspect)+len(delta.WeakToggles) <= maxDeltaMembers {
			decide.HasDelta, decide.BaseID, decide.Delta = true, base.ID, delta
		}
	}
	return decide
}

// getDecideStretch returns how much longer than a typical datagram the slot's Decide takes to
// transmit. Timeouts include it: otherwise a large delta makes sound controllers
// miss their deadlines, which enlarges the next delta.
func (e *Engine) getDecideStretch(state *slotState) time.Duration {
	payloadBytes := e.transport.endpoint.MeasurePayload(e.now, e.buildDecide(state))
	return max(0, e.topology.Cluster.Link.GetSerializationTime(payloadBytes)-e.timing.Gap)
}

// buildUrgentDecide returns the decision for a receiver that lacks it. It leaves
// out a delta that would delay the whole tree by more than one hop.
func (e *Engine) buildUrgentDecide(state *slotState) *wire.Decide {
	if state.roster != nil && e.getDecideStretch(state)*time.Duration(e.topology.Tree.Root.Serializations) <= e.timing.Hop {
		return e.buildDecide(state)
	}
	decide := buildBareDecide(state)
	decide.RosterFollows = state.roster != nil || state.work.spreading.rosterFollows
	return decide
}

// announceDecision is a coordinator's broadcast of a chosen value.
func (e *Engine) announceDecision(state *slotState, value model.Value, round int) {
	slot := state.getSlot()
	e.learnDecision(state, model.Decision{Proposal: value.Proposal, Round: uint8(round)}, value.Roster)
	hasRoster := e.resolveRoster(state)
	if urgent := e.buildUrgentDecide(state); urgent.RosterFollows {
		e.sendToChildren(e.getRoundLayout(slot), &e.topology.Tree.Root, urgent)
	}
	layout, decide := e.getSpreadLayout(slot), e.buildDecide(state)
	e.sendToChildren(layout, &e.topology.Tree.Root, decide)
	for _, id := range layout.Certifiers {
		if e.topology.Tree.Positions[layout.GetPosition(id)].Parent != overlay.RootPosition {
			e.sendCall(id, e.getClass(slot), decide)
		}
	}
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
	isNew := e.learnDecision(state, model.Decision{Proposal: decide.Value.Proposal, Round: decide.Round}, decide.Value.Roster)
	if base := e.rosters.find(decide.BaseID); decide.HasDelta && base != nil && state.roster == nil {
		e.rosters.remember(base.ApplyDelta(decide.Value.Roster, decide.Delta))
	}
	state.work.spreading.rosterFollows = decide.RosterFollows
	if decide.FollowsCertificate {
		e.repairCertificate(slot - 1)
	}
	e.advanceDecision(state)
	if decide.Retry {
		e.link.retryScore++
	}
	if _, canMark := e.getVerifiedTime(); canMark && (decide.Poll || decide.Retry) {
		e.sendReply(from, e.getClass(slot), e.buildAck(state))
	}
	if state.roster == nil && !decide.RosterFollows && decide.Value.Roster != roster.UnknownID {
		e.sendCall(from, e.getClass(slot), &wire.Pull{Slot: slot, WantsRoster: true})
	}
	if isNew && e.isReturning(state) && !e.getSlotState(slot-1).isDecided {
		// Two peers, because a controller without the roster cannot tell which are down.
		e.sendToAll(roster.NewSet([]model.NodeID{e.chooseLeaf(), e.chooseLeaf()}), budget.CatchUp, &wire.Fetch{Last: slot - 1, Count: returnFetchSlots})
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
	isFirstForward := !work.hasForwarded
	work.hasForwarded = true
	layout := e.getSpreadLayout(slot)
	if _, position := e.getOwnPosition(layout); len(position.Children) > 0 {
		decide := e.buildDecide(state)
		decide.RosterFollows = state.roster == nil && work.rosterFollows
		e.sendToChildren(layout, position, decide)
	}
	if receivers := layout.ListCopyReceivers(e.id); isFirstForward && len(receivers) > 0 {
		e.sendToAll(receivers, e.getClass(slot), e.buildUrgentDecide(state))
	}
	for _, id := range e.takeSubscribers(&work.subscribers) {
		e.sendReply(id, e.getClass(slot), e.buildUrgentDecide(state))
	}
	if hasNewRoster {
		e.startWave(state)
	}
}
