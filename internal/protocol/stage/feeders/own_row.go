package feeders

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// A site in maintenance runs, but is in no certificate. If a crew closes one of its breakers, its row would count load
// that is not off. So such a site states its own row to the keeper. It repeats that, and needs no answer.

const (
	// ownRowDelaySlots of an absence pass before a site states a row without a closing. A returning site is listed
	// earlier.
	ownRowDelaySlots = 40
	// The period of the repetitions doubles from one slot up to maxOwnRowPeriodSlots.
	maxOwnRowPeriodSlots = 128
)

// ownRowSender is the zero value while the site is listed.
type ownRowSender struct {
	// offKilowatts and openKilowatts are the loads at the start of the absence, or in the last message.
	offKilowatts, openKilowatts int64
	nextSlot, periodSlots       model.Slot
}

// sendOwnRow runs once in each slot.
func (f *Feeders) sendOwnRow() {
	sender := &f.ownRow
	if f.isListed || !f.fleet.HasFeeders(f.ctx.ID) {
		*sender = ownRowSender{}
		return
	}
	entry := f.findObservedEntry()
	if entry == nil || f.observed.Slot+maxCertificateAgeSlots < f.ctx.Slot {
		return
	}
	row := f.site.ComputeOwnRow(f.ctx.Instant.Monotonic, f.observed.State)
	openKilowatts := row.OffKilowatts + row.StrandedKilowatts
	if sender.nextSlot == 0 {
		sender.offKilowatts, sender.openKilowatts = max(row.OffKilowatts, f.plannedReport.OffKilowatts), openKilowatts
		sender.nextSlot, sender.periodSlots = f.ctx.Slot+ownRowDelaySlots, 1
	}
	// The end of an order turns off load into stranded load, which the rows show by themselves.
	hasClosed := openKilowatts < sender.openKilowatts ||
		row.OffKilowatts < sender.offKilowatts && f.observed.StartSlot == f.planned.StartSlot
	if hasClosed {
		sender.nextSlot, sender.periodSlots = f.ctx.Slot, 1
	}
	if f.ctx.Slot < sender.nextSlot {
		return
	}
	message := &wire.OwnRow{Row: row, PeakKilowatts: f.changes.GetPeakKilowatts(f.fleet)}
	if f.ctx.Send(f.selectKeeper(entry), budget.Recovery, message) {
		sender.offKilowatts, sender.openKilowatts = row.OffKilowatts, openKilowatts
		sender.nextSlot = f.ctx.Slot + sender.periodSlots
		sender.periodSlots = min(2*sender.periodSlots, maxOwnRowPeriodSlots)
	}
}

// HandleOwnRow ignores a row at any acceptor but the keeper. The others take it from the register.
func (f *Feeders) HandleOwnRow(from model.NodeID, message *wire.OwnRow) {
	entry := f.findObservedEntry()
	if entry != nil && f.selectKeeper(entry) == f.ctx.ID && slices.Equal(message.Row.Sites, []model.NodeID{from}) {
		f.ledger.ReplaceOwnRow(f.fleet, message.Row, message.PeakKilowatts)
	}
}
