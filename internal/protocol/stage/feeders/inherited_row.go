package feeders

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// A site without its record asks the keeper for its row, which its return deletes. It does not wait for the answer:
// without one, other sites replace its open feeders.

const (
	// maxRowRequestCount bounds the requests of one process.
	maxRowRequestCount = 4
	// maxRequestingSiteCount bounds the requests that the keeper gets in one slot. If more sites are absent, none asks.
	maxRequestingSiteCount = 16
)

// requestRow takes each timely decision that does not list the site.
func (f *Feeders) requestRow(entry *decisions.Entry) {
	needsRow := f.site.NeedsRow(f.observed.StartSlot) && f.observed.OutputKilowatts > 0 && f.fleet.HasFeeders(f.ctx.ID)
	if !needsRow || f.rowRequestCount == maxRowRequestCount || len(f.listAbsentSites(entry)) > maxRequestingSiteCount {
		return
	}
	if f.ctx.Send(f.selectKeeper(entry), budget.Recovery, &wire.RowRequest{}) {
		f.rowRequestCount++
	}
}

// HandleRowRequest answers only at the keeper, and only with a row that has off load.
func (f *Feeders) HandleRowRequest(from model.NodeID) {
	entry := f.findObservedEntry()
	if entry == nil || f.selectKeeper(entry) != f.ctx.ID {
		return
	}
	row, isKnown := f.ledger.ComputeSiteRow(f.fleet, from)
	if isKnown {
		f.ctx.Reply(from, budget.Reply, &wire.RowAnswer{Row: row})
	}
}

// HandleRowAnswer ignores the row of another order, whose window can be one of another table.
func (f *Feeders) HandleRowAnswer(message *wire.RowAnswer) {
	row := message.Row
	if f.findObservedEntry() != nil && row.OrderSlot == f.observed.StartSlot &&
		slices.Equal(row.Sites, []model.NodeID{f.ctx.ID}) {
		f.site.InheritRow(row)
		f.hasNewInput = true
	}
}
