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

// announcementState schedules a controller's own announcements.
type announcementState struct {
	// silentSlotCount counts the slots of this stall since a peer has announced the controller's configuration,
	// or has confirmed that it is in force.
	silentSlotCount int
	// extraTurn counts the announcements to members that getExtraCount has added.
	extraTurn model.Slot
	// prefixTurn counts the announcements of announceToPrefixes.
	prefixTurn int
	// dueTerms is the queue of the terms whose committee is due for an announcement. It holds no term twice.
	dueTerms []model.TermID
	// committeeTurns counts the announcements to the committee of each term.
	committeeTurns map[model.TermID]int
}

// announceCluster sends this slot's announcements. In epoch 1, every configuration has all members and their keys.
func (t *Transfer) announceCluster() {
	if t.Configuration.Epoch <= 1 {
		return
	}
	if t.ctx.Slot%announcementPeriodSlots == 0 {
		t.announceToMember(t.ctx.Slot/announcementPeriodSlots, budget.CatchUp)
	}
	state := &t.announcements
	if !t.schedule.IsStalled() || t.slotCount <= startDelaySlots {
		state.silentSlotCount, state.dueTerms = 0, nil
		return
	}
	state.silentSlotCount++
	extraCount := t.getExtraCount()
	t.announceToCommittees(max(extraCount, 1))
	for range extraCount {
		t.announceToMember(state.extraTurn, budget.Recovery)
		state.extraTurn++
	}
	if extraCount > 0 && state.silentSlotCount > 2*announcementPeriodSlots {
		t.announceToPrefixes()
	}
}

// announceToPrefixes sweeps the lowest 16, 64, 256, ... IDs, up to half of all. The members of an earlier epoch are such
// a prefix, and a sweep of a much larger cluster can outlast their listening time. It sends at most one datagram per
// prefix and slot, because all members do so at the end of an outage in which each was isolated.
func (t *Transfer) announceToPrefixes() {
	const minPrefixSize = 16
	cluster, state, prefixCount := t.log.Terms.GetCurrent().Cluster, &t.announcements, 0
	for minPrefixSize<<(2*prefixCount) <= cluster.GetSize()/2 {
		prefixCount++
	}
	for range min(prefixCount, t.ctx.Governor.GetRemaining(budget.Recovery)/2) {
		prefixSize := minPrefixSize << (2 * (state.prefixTurn % prefixCount))
		// An odd stride visits each ID. This one is near the golden section, which spreads the turns of consecutive IDs evenly.
		stride := prefixSize*5/8 | 1
		receiver := model.NodeID((int(t.ctx.ID) + state.prefixTurn/prefixCount*stride) % prefixSize)
		if state.prefixTurn++; cluster.IsMember(receiver) || isBeforeAllMembers(cluster, receiver) {
			t.sendAnnouncement(receiver, budget.Recovery, 0)
		}
	}
}

// getExtraCount returns how many announcements the controller sends in this slot in place of absent members.
// While all members run, it is 0, because each receives one per period. Otherwise it grows until one arrives.
func (t *Transfer) getExtraCount() int {
	const maxExponent = 8
	exponent := min(t.announcements.silentSlotCount-announcementPeriodSlots, maxExponent)
	// A read needs the whole budget of its class.
	if exponent <= 0 || t.read != nil || t.handover != nil {
		return 0
	}
	size := t.log.Terms.GetCurrent().Cluster.GetSize()
	return min(1<<(2*exponent), t.ctx.Governor.GetRemaining(budget.Recovery)/2, (size+announcementPeriodSlots-1)/announcementPeriodSlots)
}

// ObserveConfirmation takes a peer's statement that configuration was in force in confirmedSlot. If slots are being
// decided in the controller's own configuration, their members announce it, and need no substitute. A removed
// acceptor learns that only in this way, because it receives neither decisions nor the members' announcements.
func (t *Transfer) ObserveConfirmation(configuration wire.ConfigurationID, confirmedSlot model.Slot) {
	if configuration == t.Configuration && confirmedSlot >= t.ctx.Slot-t.schedule.GetStaleAge() {
		t.announcements.silentSlotCount = 0
	}
}

// announceToMember sends to the member that has turn, if that can lack the controller's data.
// In each turn, the controllers have different receivers, so each absent member gets one datagram.
func (t *Transfer) announceToMember(turn model.Slot, class budget.Class) {
	// The stride is prime, so that a range of absent members does not have several turns in a row.
	const stride = 10_007
	cluster := t.log.Terms.GetCurrent().Cluster
	size := model.Slot(cluster.GetSize())
	receiver := model.NodeID((model.Slot(t.ctx.ID) + 1 + turn*stride%max(size-1, 1)) % size)
	members, _ := t.schedule.Decisions.GetNewestRoster()
	if cluster.IsMember(receiver) && (!members.Lists(receiver) || t.schedule.IsStalled()) {
		origin, _ := t.schedule.Decisions.History.GetOldestSlot()
		t.sendAnnouncement(receiver, class, origin)
	} else if isBeforeAllMembers(cluster, receiver) {
		t.sendAnnouncement(receiver, class, 0)
	}
}

// isBeforeAllMembers reports whether id is among removed sites that can be all members of an earlier epoch, whose configuration has nobody else to ask.
func isBeforeAllMembers(cluster *model.Cluster, id model.NodeID) bool {
	lowest := findLowestMember(cluster)
	return id < lowest && lowest >= model.MinControllers
}

// announceToCommittees includes each earlier committee, because a backup of its term makes that the one that listens.
// It divides the periods by rateFactor. A term that the budget refuses keeps its position in the queue.
func (t *Transfer) announceToCommittees(rateFactor int) {
	state, current, stored := &t.announcements, t.log.Terms.GetCurrent(), t.log.Terms.ListTerms()
	for _, term := range slices.Backward(stored) {
		turn, period := t.ctx.Slot+model.Slot(t.ctx.ID), model.Slot(max(getStallPeriod(term)/rateFactor, 1))
		if term.ID <= current.ID && (turn+model.Slot(current.ID-term.ID))%period == 0 && !slices.Contains(state.dueTerms, term.ID) {
			state.dueTerms = append(state.dueTerms, term.ID)
		}
	}
	for ; len(state.dueTerms) > 0; state.dueTerms = state.dueTerms[1:] {
		id := state.dueTerms[0]
		if index := slices.IndexFunc(stored, func(term *terms.Term) bool { return term.ID == id }); index >= 0 {
			committee := stored[index].Committee
			if !t.sendAnnouncement(committee[(state.committeeTurns[id]+int(t.ctx.ID))%len(committee)], budget.CatchUp, 0) {
				return
			}
			state.committeeTurns[id]++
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
		t.sendAnnouncement(reader, budget.Reply, 0)
	}
}

// sendAnnouncement reports false if the budget refuses the datagram.
func (t *Transfer) sendAnnouncement(receiver model.NodeID, class budget.Class, origin model.Slot) bool {
	return receiver == t.ctx.ID || t.ctx.Send(receiver, class, &wire.Probe{
		Term: t.log.Terms.GetCurrent().ID, IsTermQuery: true, Origin: origin,
		Announced:     model.DataVersion{Epoch: t.Configuration.Epoch, Slot: t.getOwnStateSlot()},
		AnnouncedHash: t.Configuration.ShortHash,
	})
}
