package protocol

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// A coordinator that no vote binds selects the highest offer and the best roster draft.

// roundOffers is what a coordinator has collected for its current round. It is
// not kept for the next: a proposal that only this coordinator holds, from a
// sender that died, would divide the coordinators of every round.
type roundOffers struct {
	offerTally
	// hasFirstRoundResult is set if highest includes what a coordinator of round 1 collected.
	hasFirstRoundResult bool
}

func (e *Engine) considerDraft(state *slotState, draft *wire.RosterList) {
	if work := e.enterCoordinatorRound(state, 0); work.draft == nil || draft.Rank > work.draft.Rank {
		work.draft = draft
	}
}

func (e *Engine) handleTopOffer(from model.NodeID, state *slotState, offer *wire.Offer) {
	work := e.enterCoordinatorRound(state, offer.Round)
	if offer.Round < work.round {
		return
	}
	work.addOffer(from, offer)
	e.tryPropose(state)
}

// selectValueOrWait returns what to propose if no vote forces a value, or nil while offers can still arrive.
func (e *Engine) selectValueOrWait(state *slotState) *model.Value {
	slot, work := state.getSlot(), state.work.coordinator
	members, deadline := e.getRoundRoster(slot), slot.GetStart()+e.timing.Collect
	// In a gathered round 1, the offers queue behind the acceptors' reports.
	if count := min(work.firstRoundReportCount, len(e.topology.Committee)); count > 0 {
		deadline = max(deadline, slot.GetStart()+e.timing.Reoffer+time.Duration(count)*e.timing.Gap)
	}
	if work.round > 1 {
		deadline = e.timing.GetRoundStart(slot, work.round) + e.timing.Reoffer
	}
	deadline += e.getRefusalDelay(slot, work.highest)
	if e.now < deadline && !work.hasFirstRoundResult && !work.isComplete(e.topology.GetLayout(slot-1, members), &e.topology.Tree.Root) {
		e.setTimer(timerPropose, slot, deadline)
		return nil
	}
	if work.draft != nil && work.round == 1 {
		members = &work.draft.Roster
	}
	// On a starved host no offer may have arrived. The coordinator's own proposal is then better than a refusal.
	if !work.highest.Present && work.round == 1 {
		return &model.Value{Proposal: state.work.collection.highest, Roster: members.ID}
	}
	return &model.Value{Proposal: work.highest, Roster: members.ID}
}

// getRefusalDelay returns how much longer a coordinator waits for offers while highest is absent.
// Silence right after a slot with proposals is more likely lateness than their end.
func (e *Engine) getRefusalDelay(slot model.Slot, highest model.Proposal) time.Duration {
	if !highest.Present && e.loadSlotState(slot-1).record.Present {
		return e.timing.RoundTrip
	}
	return 0
}
