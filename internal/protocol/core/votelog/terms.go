package votelog

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/succession"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/terms"
)

// termState is the part of a Log that a change of the committee needs.
type termState struct {
	Terms *terms.Table
	seal  succession.Acceptor
	// writtenSeal is the last seal that this process has passed to the disk.
	writtenSeal model.Seal
	// syncedTerm is the newest term that the disk is known to hold.
	syncedTerm model.TermID
	// handover is the state from which handoverTerm may continue.
	handover     consensus.Predecessor
	handoverTerm model.TermID
}

// IsAcceptor reports whether the controller is in the committee of the current term.
func (l *Log) IsAcceptor() bool {
	return l.Acceptor != nil && l.Terms.GetCurrent().IsAcceptor(l.ctx.ID)
}

// CanVoteIn is CanVote for an acceptor of slot that no seal keeps from it.
func (l *Log) CanVoteIn(slot model.Slot) bool {
	return l.CanVote() && l.Terms.Find(slot).IsAcceptor(l.ctx.ID) && !l.IsSealed(slot) && !l.Terms.IsOutdated() && l.IsTermSynced(slot)
}

// IsTermSynced reports whether the next process will know every term that begins by the slot after slot.
func (l *Log) IsTermSynced(slot model.Slot) bool {
	newest := l.Terms.GetNewest()
	return newest.ID == l.syncedTerm || slot+1 < newest.FirstSlot
}

// HandleTermSync records that the disk holds all terms.
func (l *Log) HandleTermSync() { l.syncedTerm = l.Terms.GetNewest().ID }

// ObserveDecidedHorizon takes the horizon that the votes for a decided slot have stored.
func (l *Log) ObserveDecidedHorizon(slot, horizon model.Slot) {
	if newest := l.Terms.GetNewest(); slot < newest.FirstSlot {
		horizon = min(horizon, newest.GetInheritedHorizon())
	}
	l.ObserveHorizon(horizon)
}

// IsSealed reports whether the acceptor waits for the successor of its term before it acts in slot.
func (l *Log) IsSealed(slot model.Slot) bool { return l.seal.IsSealed(l.Terms.GetNewest().ID, slot) }

// AdoptConfigurations updates the terms, and reports whether the newest one has changed.
func (l *Log) AdoptConfigurations(configurations []*model.Configuration) (hasNewTerm bool) {
	previous := l.Terms.GetNewest()
	l.Terms.SetConfigurations(configurations)
	newest := l.Terms.GetNewest()
	if l.Terms.HasAcceptor(l.ctx.ID) {
		l.createAcceptor()
	}
	if newest.ID != previous.ID {
		// No horizon read completes after the next term has begun, so no earlier process has acted in that term.
		l.guard.LimitSuspension(newest.FirstSlot - 1)
		if l.guard.LimitHorizon(newest.GetInheritedHorizon()); newest.IsAcceptor(l.ctx.ID) && l.CanVote() {
			l.CreateVoteLog(func() {})
		}
	}
	return !newest.HasSameCommittee(previous)
}

func (l *Log) createAcceptor() {
	if l.Acceptor == nil {
		l.Acceptor = consensus.NewAcceptor(consensus.CoordinatorsPerRound, nil)
		l.Acceptor.RaiseRecoveryPromise(l.writtenRecoveryState.Promise)
	}
}

// CreateVoteLog gives a member of a coming committee a vote log, so that it counts for that committee's
// quorums after a restart. It requires a floor and a disk that has caught up. run is called after the sync.
func (l *Log) CreateVoteLog(run func()) {
	l.createAcceptor()
	l.Persist(l.startFloor+1, nil, run)
}

// PrepareToJoin gives an empty vote log to a controller that is no member yet, so that it does not count as a lost disk if it is added as an acceptor.
// It waits for the floor, which shows that no later term has begun, in which the controller could have voted.
func (l *Log) PrepareToJoin() {
	if l.guard.HasFloor() && l.Failure == nil && !l.disk.State.HasVoteLog() && !l.Terms.GetCurrent().IsAcceptor(l.ctx.ID) {
		l.createAcceptor()
		l.FinishCatchUp(consensus.Predecessor{}, model.DiskUnconfirmed)
	}
}

// GetSeal returns the seal of the current term, which a horizon read passes on, or none.
func (l *Log) GetSeal() model.Seal {
	if seal := l.seal.GetSeal(); seal.Term == l.Terms.GetCurrent().ID {
		return seal
	}
	return model.Seal{}
}

// RestoreSeal takes the stored seal, or one from a reply to the horizon read. It ignores those that arrive after that read.
func (l *Log) RestoreSeal(found model.Seal) {
	if !l.guard.HasFloor() {
		l.seal.RestoreSeal(found)
		l.Terms.EnterTerm(found.Term)
	}
}

// ForgetMissingTerms forgets the terms that peers have stated and the table lacks. That of the seal stays entered.
func (l *Log) ForgetMissingTerms() {
	if l.Terms.IsOutdated() {
		l.Terms.ForgetMissingTerms()
		l.Terms.EnterTerm(l.seal.GetSeal().Term)
	}
}

// HandleSealRequest answers a request about the newest term, once the answer is synced. It requires CanVote.
func (l *Log) HandleSealRequest(request succession.Request, sendReply func(succession.Reply)) {
	// Each promise and each vote has raised the horizon to its slot.
	lastActedSlot := max(l.Horizon, l.guard.GetFloor())
	// A horizon from under a wrong clock would postpone the start slot by as much.
	if l.Terms.IsOutdated() || lastActedSlot.GetStart() > l.ctx.Now+clock.MaxHorizonLead {
		return
	}
	reply := l.seal.HandleRequest(l.Terms.GetNewest().ID, request, lastActedSlot)
	if reply.Seal != l.writtenSeal {
		l.writtenSeal, l.ctx.Effects.Seal = reply.Seal, reply.Seal
		l.requestSync(nil)
	}
	l.Persist(0, nil, func() { sendReply(reply) })
}

// FinishHandover takes the state from which the newest term may continue.
func (l *Log) FinishHandover(state consensus.Predecessor) {
	l.handover, l.handoverTerm = state, l.Terms.GetNewest().ID
}

// ApplyHandover returns what a promise for slot reports in place of newest, the newest state that the acceptor knows.
// It returns false if the previous committee may hold a newer state, so that the acceptor must not promise.
func (l *Log) ApplyHandover(slot model.Slot, newest consensus.Predecessor) (consensus.Predecessor, bool) {
	term := l.Terms.Find(slot)
	if term != nil && succession.CoversEarlierTerms(newest, term.FirstSlot) {
		return newest, true
	}
	return l.handover, term != nil && term.ID == l.handoverTerm && l.handover.Slot < slot
}
