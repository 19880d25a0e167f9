package protocol

import (
	"cmp"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/replacement"
)

// This file connects a change of the committee to the other components.

// restoreTerms continues from the stored configurations, horizon and seal.
func (e *Engine) restoreTerms(config *Config) {
	termTable := e.log.Terms
	e.log.HandleTermSync()
	e.log.RestoreSeal(config.Seal)
	// The horizon shows that an earlier process has entered the term, whatever the clock reads now.
	if newest := termTable.GetNewest(); config.Horizon+1 >= newest.FirstSlot {
		termTable.EnterTerm(newest.ID)
	}
	termTable.EnterSlot(model.GetSlot(e.ctx.Now))
}

// enterTerm does what the time alone brings about in a new slot.
func (e *Engine) enterTerm() {
	e.updateFetchTimeout()
	e.clock.AdoptCurrentTerm()
	if e.epochs.NeedsPreviousTerm = e.transfer.AwaitsHandover(); e.catalog.GetScheduled() != nil {
		e.epochs.ActivateScheduled(e.schedule.IsStalled())
		e.adoptConfigurations()
	}
}

// adoptTerms follows a change of the catalog.
func (e *Engine) adoptTerms() {
	if e.log.AdoptConfigurations(e.catalog.ListTermConfigurations()) {
		e.coordinator.DropSlotsFrom(e.log.Terms.GetNewest().FirstSlot)
	}
	e.clock.AdoptCurrentTerm()
	if newest := cmp.Or(e.catalog.GetScheduled(), e.catalog.GetCurrent()); newest.Term != 0 {
		e.schedule.AdoptTerm(e.epochs.FindTopologyOf(newest), newest.GetTermFirstSlot())
	}
}

// monitorAcceptors asks the driver to replace dead acceptors. It runs once per slot.
func (e *Engine) monitorAcceptors() {
	current := e.catalog.GetCurrent()
	if current.Cluster.AcceptorTimeout == 0 || !e.schedule.Topology.IsAcceptor(e.ctx.ID) {
		e.monitor = nil
		return
	}
	if e.monitor == nil {
		e.monitor = replacement.NewMonitor(e.ctx.ID)
	}
	if !current.IsCommitted || e.schedule.IsStalled() {
		return
	}
	members, _ := e.decisions.GetNewestRoster()
	view := replacement.View{
		Slot: e.ctx.Slot, Current: current.Configuration, Stage: e.epochs.GetTimelyState().Stage, Members: members,
	}
	e.ctx.Effects.Replacement = e.monitor.ObserveSlot(view)
}

// handleRejected finds out whether a datagram has failed its tag because one of the two controllers has missed a change of the committee.
func (e *Engine) handleRejected(received *wire.Received) {
	if received.HasInvalidTag && !received.HasFullTimestamp && (e.log.Terms.GetCurrent().ID != 0 || e.schedule.IsStalled()) {
		e.clock.QueryTerm(received.Sender)
	}
}

// isFormerAcceptorDuty reports whether a removed controller still sends bundle. The open slots of its committee need its answers, and so its floor and the current term.
func (e *Engine) isFormerAcceptorDuty(bundle *step.Bundle) bool {
	switch message := bundle.GetMessages()[0].(type) {
	case *wire.StateReply, *wire.RecoverReply, *wire.Batch, *wire.RegisterChunk:
		// After the loss of its disk, the controller may not know that it was an acceptor.
		return true
	case *wire.OutputExchange:
		return !message.IsReply
	case *wire.Chunk:
		// Its state replies name its epoch, which restored members can get from nobody else.
		return true
	case *wire.Probe:
		return e.log.Acceptor != nil && (message.IsTermQuery || !e.log.Guard.HasFloor()) || message.IsTermQuery && e.submitter.FindUnconfirmedTerm() != nil
	case *wire.ChunkRequest:
		return e.log.Acceptor != nil && e.log.Terms.IsOutdated()
	default:
		return e.log.Acceptor != nil && bundle.IsReply
	}
}

// explainTermChange says why a change of the committee keeps this acceptor from voting, or returns "".
func (e *Engine) explainTermChange() string {
	const remedy = ". Start the missing ones. If they cannot be started, `gridpact resume` at this controller continues without them"
	switch term := e.log.Terms.GetNewest(); {
	case e.log.IsSealed(e.ctx.Slot):
		return fmt.Sprintf("the committee is being changed, and at least %d of its %d present acceptors "+
			"must answer to complete that, or up to %d if some have restarted%s",
			term.Quorums.Majority, len(term.Committee), term.Quorums.Majority+term.Quorums.GetOldDiskLimit(), remedy)
	case e.log.IsAcceptor() && !e.log.IsTermSynced(e.ctx.Slot):
		return "the committee has changed, and this controller does not vote until its disk has stored the new configuration. Check that the disk has free space"
	case e.transfer.AwaitsHandover():
		return fmt.Sprintf("the committee has changed, and too few acceptors of epoch %d have handed over the output%s", term.ID, remedy)
	default:
		return ""
	}
}

func (e *Engine) isStalledInTermChange() bool {
	return e.schedule.IsStalled() && e.explainTermChange() != ""
}
