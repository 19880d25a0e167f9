package protocol

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const (
	// maxDraftAge is how many slots after its wave a draft can still be proposed.
	maxDraftAge = 4
	// draftRounds is how many rounds' coordinators receive a changed roster.
	// Round 1 proposes it, and round 2 or 3 announces it.
	draftRounds = 3
)

// draftRoster sends the roster that follows from a wave that has ended to the next
// slot's coordinators. They prefer the newest wave, and then the first certifier.
func (e *Engine) draftRoster(state *slotState) {
	anchor, wave, target := state.getSlot(), state.work.certifier, e.slot+1
	// The guard keeps a restarted certifier from giving one ID to a second roster.
	if !e.guard.Permits(anchor) || target <= anchor || target-anchor > maxDraftAge {
		return
	}
	statement := wave.tally.Merge()
	draft := roster.Draft(state.roster, roster.GetID(anchor, wave.index), &e.topology.Cluster, roster.Observation{
		Missing:       slices.DeleteFunc(e.listMissing(state), statement.Returning.Contains),
		IsSilentEarly: func(id model.NodeID) bool { return e.isSilentEarly(state, id) },
		WasAsked:      func(id model.NodeID) bool { return e.wasAsked(state, id) },
		WeakToggles:   statement.WeakToggles,
		Damped:        e.rosters.flaps.ListDamped(),
	})
	layout := e.getRoundLayout(target)
	receivers := slices.Clone(layout.GetCoordinators(1))
	for round := 2; round <= draftRounds && draft != state.roster; round++ {
		receivers = append(receivers, layout.GetCoordinators(round)...)
	}
	rank := uint8(maxDraftAge-(target-anchor)+1)*overlay.CertifierCount - uint8(wave.index)
	e.sendToAll(roster.NewSet(receivers), e.getClass(target), &wire.RosterList{Slot: target, Rank: rank, Roster: *draft})
}

// repeatDraft sends a proposed draft to the next round's coordinators if it prefers none of them. They
// were then probably down when it was drafted, and would announce a roster that nobody can get from them.
func (e *Engine) repeatDraft(state *slotState, proposed model.RosterID) {
	slot, work := state.getSlot(), state.work.coordinator
	if work.draft == nil || work.draft.Roster.ID != proposed || proposed == e.getRoundRoster(slot).ID {
		return
	}
	if announcers := e.getRoundLayout(slot).GetCoordinators(work.proposedRound + 1); !slices.ContainsFunc(announcers, work.draft.Roster.IsPreferred) {
		e.sendToAll(announcers, e.getClass(slot), work.draft)
	}
}

// wasAsked reports whether a poll or a working parent has asked a missing controller.
func (e *Engine) wasAsked(state *slotState, id model.NodeID) bool {
	wave, position := state.work.certifier, e.getWaveLayout(state).GetPosition(id)
	return wave.pollCounts[position] > 0 || wave.hasParentReported(&e.topology.Tree, position)
}

// isSilentEarly reports whether a missing controller, if it is only paused,
// will answer before the next wave ends. That holds if its acknowledgement
// was due early enough, and its parent was there to miss it.
func (e *Engine) isSilentEarly(state *slotState, id model.NodeID) bool {
	wave, tree := state.work.certifier, &e.topology.Tree
	index := e.getWaveLayout(state).GetPosition(id)
	position := &tree.Positions[index]
	dueAt := wave.startedAt + position.Arrival + position.AckTimeout
	if tree.IsLeaf(index) {
		// The last chance of a leaf is its parent's retry.
		dueAt = wave.startedAt + e.timing.Spread + e.timing.RoundTrip
	}
	nextWaveEnd := (state.getSlot() + 1).GetStart() + e.timing.WaveEnd
	return wave.hasParentReported(tree, index) && dueAt+model.ToleratedPause+e.timing.Hop <= nextWaveEnd
}
