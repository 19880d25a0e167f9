package protocol

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// dispatch and runTimer are the entry tables: every message and every timer starts in one of them.

// handleForSlot calls handle if slot is active, and ignores the message otherwise.
func handleForSlot[M any](e *Engine, handle func(*Engine, model.NodeID, *slotState, M), from model.NodeID, slot model.Slot, message M) {
	if e.isActive(slot) {
		handle(e, from, e.loadSlotState(slot), message)
	}
}

func (e *Engine) dispatch(from model.NodeID, message wire.Message) {
	switch m := message.(type) {
	case *wire.Offer:
		handleForSlot(e, (*Engine).handleOffer, from, m.Slot, m)
	case *wire.Propose:
		handleForSlot(e, (*Engine).handlePropose, from, m.Slot, m)
	case *wire.Report:
		handleForSlot(e, (*Engine).handleReport, from, m.Slot, m)
	case *wire.Horizon:
		e.guard.RaiseHorizon(m.Slot)
	case *wire.Decide:
		handleForSlot(e, (*Engine).handleDecide, from, m.Slot, m)
	case *wire.Pull:
		handleForSlot(e, (*Engine).handlePull, from, m.Slot, m)
	case *wire.Ack:
		handleForSlot(e, (*Engine).handleAck, from, m.Anchor, m)
	case *wire.Certificate:
		handleForSlot(e, (*Engine).handleCertificate, from, m.Anchor, m)
	case *wire.Totals:
		e.queueTotals(m.Totals...)
	case *wire.RosterList:
		handleForSlot(e, (*Engine).handleRosterList, from, m.Slot, m)
	case *wire.Probe:
		e.handleProbe(from, m)
	case *wire.ProbeReply:
		e.handleProbeReply(from, m)
	case *wire.LinkTest:
		e.handleLinkTest(from, m)
	case *wire.Fetch:
		e.sendHistory(from, m.Last, m.Count)
	case *wire.Batch:
		e.handleBatch(m)
	case *wire.Close:
		e.handleClose(from, m)
	case *wire.CloseReply:
		e.handleCloseReply(from, m)
	}
}

func (e *Engine) runTimer(due timer) {
	switch due.kind {
	case timerCertificatePull:
		e.pullCertificate()
	case timerLeaseEnd:
		e.updateLiveness()
	case timerSurvey:
		e.runSurvey()
	case timerCatchUp:
		e.fetchHistory()
	case timerClosing:
		e.sendClosingRequests()
	case timerLinkTest:
		e.runLinkTest()
	case timerProblemReport:
		e.reportRosterProblems()
	default:
		if e.isActive(due.slot) {
			e.runSlotTimer(due.kind, e.loadSlotState(due.slot))
		}
	}
}

func (e *Engine) runSlotTimer(kind timerKind, state *slotState) {
	switch kind {
	case timerOffer:
		e.forwardOffer(state)
	case timerReoffer:
		e.repeatOffer(state)
	case timerPropose:
		e.tryPropose(state)
	case timerHorizon:
		e.announceHorizon(state)
	case timerReport:
		e.openCurrentRound(state)
	case timerEarlyReport:
		e.openRound(state, 2)
	case timerPull:
		e.pullDecision(state)
	case timerRetry:
		e.retrySilentLeaves(state)
	case timerAck:
		e.sendAck(state)
	case timerPoll:
		e.pollOrEndWave(state)
	case timerTotals:
		e.passOnTotals(state)
	case timerMaturity:
		e.useCertificate(state)
	default:
		panic("run slot timer: kind belongs to the controller")
	}
}
