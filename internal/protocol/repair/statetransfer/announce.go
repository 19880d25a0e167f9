package statetransfer

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/terms"
)

// Acceptors with empty or restored disks have only an old configuration. The cluster can since have added members,
// or changed addresses and keys, so that they cannot ask those. So the members announce which data they hold.

const (
	announcementPeriodSlots = 4
	// maxStallPeriodSlots bounds getStallPeriod, and so the time for which a start listens.
	maxStallPeriodSlots = 32
)

// getStallPeriod returns the slots between a controller's announcements to the committee of term during a stall.
// Together they are about one datagram per slot and acceptor.
func getStallPeriod(term *terms.Term) int {
	return min(max(term.Cluster.CountMembers()/len(term.Committee), 1), maxStallPeriodSlots)
}

// announceCluster sends this slot's announcements. In epoch 1, every configuration has all members and their keys.
func (t *Transfer) announceCluster() {
	if t.Configuration.Epoch <= 1 {
		return
	}
	term := t.log.Terms.GetCurrent()
	if t.schedule.IsStalled() && t.slotCount > startDelaySlots {
		t.announceToCommittees()
	}
	if t.ctx.Slot%announcementPeriodSlots != 0 {
		return
	}
	// The members take turns, so each absent one gets a datagram per period.
	// The stride is prime, so that a range of absent members does not have several turns in a row.
	const stride = 10_007
	size := model.Slot(term.Cluster.GetSize())
	receiver := model.NodeID((model.Slot(t.ctx.ID) + 1 + t.ctx.Slot/announcementPeriodSlots*stride%max(size-1, 1)) % size)
	members, _ := t.schedule.Decisions.GetNewestRoster()
	if term.Cluster.IsMember(receiver) && (!members.Lists(receiver) || t.schedule.IsStalled()) {
		origin, _ := t.schedule.Decisions.History.GetOldestSlot()
		t.sendAnnouncement(receiver, origin)
	} else if lowest := findLowestMember(term.Cluster); receiver < lowest && lowest >= model.MinControllers {
		// These removed sites can be all members of an earlier epoch, whose configuration has nobody else to ask.
		t.sendAnnouncement(receiver, 0)
	}
}

// announceToCommittees includes each earlier committee, because a backup of its term makes that the one that listens.
func (t *Transfer) announceToCommittees() {
	current := t.log.Terms.GetCurrent()
	for _, term := range slices.Backward(t.log.Terms.ListTerms()) {
		turn, period := t.ctx.Slot+model.Slot(t.ctx.ID), model.Slot(getStallPeriod(term))
		if term.ID <= current.ID && (turn+model.Slot(current.ID-term.ID))%period == 0 {
			t.sendAnnouncement(term.Committee[(turn/period+model.Slot(t.ctx.ID))%model.Slot(len(term.Committee))], 0)
		}
	}
}

// findLowestMember returns the member that was added first, because IDs are assigned in ascending order.
func findLowestMember(cluster *model.Cluster) (id model.NodeID) {
	for !cluster.IsMember(id) {
		id++
	}
	return id
}

// AnswerUnknownReader tells the sender of a state request that gets no reply, because it is not authentic or not from
// a member, that this controller has data. It sends one datagram per slot at most.
func (t *Transfer) AnswerUnknownReader(reader model.NodeID) {
	if t.unknownReaderSlot != t.ctx.Slot && t.getOwnStateSlot() != 0 {
		t.unknownReaderSlot = t.ctx.Slot
		t.sendAnnouncement(reader, 0)
	}
}

func (t *Transfer) sendAnnouncement(receiver model.NodeID, origin model.Slot) {
	if receiver != t.ctx.ID {
		t.ctx.Send(receiver, budget.CatchUp, &wire.Probe{
			Term: t.log.Terms.GetCurrent().ID, IsTermQuery: true, Origin: origin,
			Announced:     model.DataVersion{Epoch: t.Configuration.Epoch, Slot: t.getOwnStateSlot()},
			AnnouncedHash: t.Configuration.ShortHash,
		})
	}
}
