package protocol

import (
	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// returnFetchSlots covers the slots whose marks can still be outstanding when a controller returns.
const returnFetchSlots = wire.MaxBatchRuns

// spreading is the progress of a decision through this controller.
type spreading struct {
	hasForwarded, rosterFollows bool
	pullCount                   int
	subscribers                 []subscriber
}

// learnDecision records the outcome of a slot in the window, and reports whether it is new.
func (e *Engine) learnDecision(state *slotState, decision model.Decision, rosterID model.RosterID) bool {
	slot := state.getSlot()
	if state.isDecided {
		if state.rosterID == roster.UnknownID {
			state.rosterID = rosterID
		}
		return false
	}
	decision.HasOutput, decision.OutputKilowatts = decision.Present, decision.Kilowatts
	state.isDecided, state.record.Decision, state.rosterID = true, decision, rosterID
	e.output.Records = append(e.output.Records, state.record)
	event := model.Event{Kind: model.EventDecided, Slot: slot, Decision: decision, Hops: state.hops}
	if members := e.rosters.find(rosterID); members != nil {
		event.Excluded = members.Unlisted
	}
	e.emit(event)
	e.slots.newestDecided = max(e.slots.newestDecided, slot)
	if decision.Round > 0 {
		e.guard.RaiseHorizon(slot + e.timing.HorizonLead)
	}
	e.cancelConsensusTimers(slot)
	e.extendHistory(slot)
	e.abandonClosing(slot)
	if slot == e.slot-1 {
		e.updateOutput(e.now)
	}
	return true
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
		e.sendCall(from, e.getClass(slot), &wire.Pull{Slot: slot, RequestsRoster: true})
	}
	if isNew && e.isReturning(state) && !e.loadSlotState(slot-1).isDecided {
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
