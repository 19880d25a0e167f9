package statetransfer

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// Acceptors with empty disks have only their cluster file. The cluster can since have added members that they
// cannot ask. So those members announce the cluster, from which the acceptors then fetch its configuration.

const announcementPeriodSlots = 4

// announceCluster tells one absent member that the cluster has data. The members take turns, so each absent one gets a datagram per period.
func (t *Transfer) announceCluster() {
	term := t.log.Terms.GetCurrent()
	if t.Configuration.Epoch <= 1 || t.ctx.Slot%announcementPeriodSlots != 0 {
		return
	}
	// The stride is prime, so that a range of absent members does not have several turns in a row.
	const stride = 10_007
	size := model.Slot(term.Cluster.GetSize())
	receiver := model.NodeID((model.Slot(t.ctx.ID) + 1 + t.ctx.Slot/announcementPeriodSlots*stride%max(size-1, 1)) % size)
	if members, _ := t.schedule.Decisions.GetNewestRoster(); term.Cluster.IsMember(receiver) && (!members.Lists(receiver) || t.schedule.IsStalled()) {
		origin, _ := t.schedule.Decisions.History.GetOldestSlot()
		t.ctx.Send(receiver, budget.CatchUp, &wire.Probe{Term: term.ID, IsTermQuery: true, Origin: origin})
	}
}
