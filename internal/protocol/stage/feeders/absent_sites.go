package feeders

import (
	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
)

// This file connects allocation.AbsentLedger to the certificates, and to the register that stores its rows.

// Register gives access to the register of inhibits.
type Register interface {
	// FindSnapshot returns that of the newest decision, or nil if the controller lacks it.
	FindSnapshot() *register.Snapshot
	// SelectKeeper returns the keeper of slot, whose roster is members.
	SelectKeeper(committee []model.NodeID, members *roster.Roster, slot model.Slot) model.NodeID
}

// absentSites caches the result of Fleet.ListAbsentSites.
type absentSites struct {
	fleet           *allocation.Fleet
	unlisted, sites roster.Set
}

// ConnectRegister must precede the first decision.
func (f *Feeders) ConnectRegister(register Register) { f.register = register }

// ListAbsentRows is allocation.AbsentLedger.ListRows.
func (f *Feeders) ListAbsentRows() (rows []model.AbsentRow, isCurrent bool) {
	return f.ledger.ListRows()
}

// listAbsentSites takes an entry for which decodeAllocation succeeds.
func (f *Feeders) listAbsentSites(entry *decisions.Entry) roster.Set {
	fleet, unlisted := f.findFleet(entry), entry.Roster.Unlisted
	if fleet != f.absent.fleet || !unlisted.Equals(f.absent.unlisted) {
		f.absent = absentSites{fleet, unlisted, fleet.ListAbsentSites(unlisted)}
	}
	return f.absent.sites
}

// selectKeeper returns the acceptor that adds the rows to its acknowledgement of entry, if entry lists it.
func (f *Feeders) selectKeeper(entry *decisions.Entry) model.NodeID {
	committee := f.decisions.FindTopology(entry.Value.Epoch).Committee
	return f.register.SelectKeeper(committee, entry.Roster, entry.GetSlot())
}

// observeAbsence passes a timely decision to the ledger, which only an acceptor has.
func (f *Feeders) observeAbsence(entry *decisions.Entry, decision allocation.Decision) {
	if f.decisions.Topology.IsAcceptor(f.ctx.ID) {
		f.ledger.ObserveDecision(decision, f.listAbsentSites(entry))
	} else {
		f.ledger = allocation.AbsentLedger{}
	}
}

// addAbsence adds to the site's report for anchor its own change, and at the keeper the rows.
func (f *Feeders) addAbsence(report *allocation.Report, anchor *decisions.Entry, decision allocation.Decision) {
	absent := f.listAbsentSites(anchor)
	report.Change = f.changes.StateChange(f.fleet, decision, absent, report.OffKilowatts)
	if f.decisions.FindTopology(anchor.Value.Epoch).IsAcceptor(f.ctx.ID) && f.selectKeeper(anchor) == f.ctx.ID {
		report.AddReport(f.ledger.StateLoad(f.findFleet(anchor), decision, absent))
	}
}

// updateLedger takes the complete sum of anchor, which can be provisional.
func (f *Feeders) updateLedger(anchor *decisions.Entry, decision allocation.Decision, sum allocation.Report) {
	absent := f.listAbsentSites(anchor)
	f.changes.ObserveCertificate(decision.Slot, absent, sum.IsProvisional)
	if !f.decisions.Topology.IsAcceptor(f.ctx.ID) {
		return
	}
	input := allocation.LedgerInput{Fleet: f.findFleet(anchor), Decision: decision, Absent: absent, Report: sum}
	if snapshot := f.register.FindSnapshot(); snapshot != nil {
		input.Stored = &allocation.StoredRows{Rows: snapshot.ListAbsentRows(), ResetSlot: snapshot.GetResetSlot()}
	}
	f.ledger.ObserveCertificate(input)
}
