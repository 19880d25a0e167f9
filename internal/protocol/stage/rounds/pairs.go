package rounds

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// In the prepared ballot, an addressee passes the value to its partner, both sync, and the partner reports both votes. The partner
// votes as it would after a reproposal, and a vote is reported only after its own sync. So agreement does not rest on who is paired.

// sendToPartner reports false if the acceptor has no partner in slot.
func (a *Acceptor) sendToPartner(slot model.Slot, stage wire.PairStage, value model.Value) bool {
	if !a.schedule.IsActive(slot) {
		return false
	}
	partner, found := a.schedule.GetRoles(slot).FindPartner(a.ctx.ID)
	if found {
		a.ctx.Send(partner, a.schedule.GetClass(slot), &wire.PairVote{Slot: slot, Hops: a.decisions.Load(slot).GetNextHops(), Stage: stage, Value: value, IsSteady: a.slots.Get(slot).isSteady})
	}
	return found
}

// HandlePairVote takes an addressee's message for an active slot, and reports whether the acceptor has voted in response.
func (a *Acceptor) HandlePairVote(from model.NodeID, pair *wire.PairVote) (hasVoted bool) {
	slot, state := pair.Slot, a.slots.Get(pair.Slot)
	switch term := a.log.Terms.Find(slot); {
	case !term.IsAcceptor(from):
	case pair.Stage != wire.PairUnmatched:
		hasVoted = a.handleProposal(from, &wire.Propose{Slot: slot, Hops: pair.Hops, Ballot: consensus.PreparedBallot, Value: pair.Value, IsReproposal: true, IsSteady: pair.IsSteady}, true)
		if report := state.vote; pair.Stage == wire.PairSynced && a.log.CanVote() && report.Accepted == consensus.PreparedBallot && report.Value == pair.Value {
			state.isPaired = false
			a.log.Persist(0, nil, func() { a.sendReport(slot, report, slices.Index(term.Committee, from)+1) })
		}
	case state.vote.Accepted == 0 && a.schedule.RunsRounds(slot):
		state.unmatched.Merge(consensus.Predecessor{Slot: slot, Ballot: consensus.PreparedBallot, Value: pair.Value})
		a.openRound(slot, 2)
	}
	return hasVoted
}

// setPairTimeout schedules reportAlone for round 2, or for when the decision is overdue if the vote was cast too late for that.
func (a *Acceptor) setPairTimeout(slot model.Slot) {
	timing := a.schedule.GetTiming()
	a.SetTimer(timerPair, slot, max(timing.GetRoundStart(slot, 2), a.ctx.Now+timing.VoteTime+timing.Spread))
}

// reportAlone reports a vote that was cast in a pair, once, because the other member may have failed.
func (a *Acceptor) reportAlone(slot model.Slot) {
	if state := a.slots.Get(slot); state.isPaired && a.log.CanVote() {
		report := state.vote
		state.isPaired = false
		a.log.Persist(0, nil, func() { a.sendReport(slot, report, 0) })
	}
}
