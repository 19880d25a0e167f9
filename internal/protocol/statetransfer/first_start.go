package statetransfer

import (
	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// Acceptors with empty disks have only their cluster file. The cluster can since have raised max_faults, or added
// members that they cannot ask. So those members announce the cluster, and a first start without tokens waits for that.

const (
	announcementPeriodSlots = 4
	announcementWaitSlots   = 3 * announcementPeriodSlots
)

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

// showsFirstStart reports whether too many controllers have no data for a loss of their disks.
func (t *Transfer) showsFirstStart(r *read) bool {
	// All but max_excluded controllers have stored each applied slot, and no epoch's max_faults is a majority.
	cluster, disk := r.term.Cluster, t.log.GetDiskStatus()
	witnessQuorum := min(max(cluster.MaxExcluded+cluster.MaxFaults, cluster.CountMembers()/2)+1, cluster.CountMembers())
	return !r.hasData && !disk.HasData && disk.State != model.DiskLost && r.noDataCount >= witnessQuorum && r.tally.CountAnswers() >= r.term.Quorums.GetHorizonQuorum()
}

// confirmFirstStart takes a read that shows a first start, and reports whether that read is over. Only one that began after the wait for announcements is proof.
func (t *Transfer) confirmFirstStart(r *read) (isOver bool) {
	if t.firstStartSlotCount == 0 {
		t.firstStartSlotCount = t.slotCount + announcementWaitSlots
	}
	if r.startSlotCount >= t.firstStartSlotCount {
		t.log.FinishCatchUp(consensus.Predecessor{}, model.DiskCurrent)
	}
	return t.slotCount >= t.firstStartSlotCount
}
