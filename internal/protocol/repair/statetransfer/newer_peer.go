package statetransfer

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// A peer that announces newer data than a read can get prevents a start from copies, tokens or a resume command. The
// announcement need not be authentic, because an old configuration lacks the keys of a running cluster. So it has no
// other effect. The controllers pass it on in their disk status. See journal/bugs/sp1-second-cluster.md.

// recentListenPeriods is for how many times getListenSlots an announcement shows that its sender still runs.
const recentListenPeriods = 4

// minListenSlots allows for a peer that notices the stall only after this controller's start.
const minListenSlots = 12

// getListenSlots returns the slots after the start in which every running controller sends two announcements or more.
func (t *Transfer) getListenSlots() int {
	return max(minListenSlots, startDelaySlots+2*getStallPeriod(t.log.Terms.GetCurrent()))
}

func (t *Transfer) isListening() bool { return t.slotCount <= t.getListenSlots() }

func (t *Transfer) isNewer(version model.DataVersion) bool {
	return version.Epoch > t.Configuration.Epoch || version.Slot != 0 && version.Slot > t.GetNewestStateSlot()
}

// HasNewerPeer reports whether a peer has announced data during this stall that the controller has not read since.
func (t *Transfer) HasNewerPeer() bool { return t.isNewer(t.newerPeer.DataVersion) }

func (t *Transfer) isNewerPeerRunning() bool {
	return t.HasNewerPeer() && t.newerPeer.AgeSlots < recentListenPeriods*t.getListenSlots()
}

// ObserveAnnouncement takes what a probe states about the data of its sender.
func (t *Transfer) ObserveAnnouncement(sender model.NodeID, probe *wire.Probe, isAuthentic bool) {
	version := probe.Announced
	canFetch := isAuthentic && version.Epoch > t.Configuration.Epoch
	hasSameConfiguration := isAuthentic && t.Configuration == (wire.ConfigurationID{Epoch: version.Epoch, ShortHash: probe.AnnouncedHash})
	// Only an announcement to a member states an origin. Those to the committees do not show that the other members get any.
	if hasSameConfiguration && probe.Origin != 0 {
		t.announcements.silentSlotCount = 0
	}
	if canFetch || hasSameConfiguration {
		// Under its own configuration, the sender answers a read.
		version.Slot = 0
	}
	if t.ObserveNewerPeer(model.NewerPeer{ID: sender, DataVersion: version}) && canFetch {
		// The reply names the configuration to fetch.
		t.ctx.Send(sender, budget.Probe, &wire.Probe{Term: t.log.Terms.GetCurrent().ID, IsTermQuery: true})
	}
}

// ObserveNewerPeer takes an announcement, which another controller can have passed on, and reports whether it is newer.
func (t *Transfer) ObserveNewerPeer(peer model.NewerPeer) (isNewer bool) {
	if !t.schedule.IsStalled() || !t.isNewer(peer.DataVersion) {
		return false
	}
	// A read can overtake the lower of two versions, and must then still wait for the higher one.
	known := t.newerPeer
	isMoreRecent := peer.AgeSlots <= known.AgeSlots
	if !t.HasNewerPeer() || isMoreRecent && (peer.Compare(known.DataVersion) >= 0 || known.AgeSlots > t.getListenSlots()) {
		t.newerPeer = peer
		t.publishNewerPeer()
	}
	return true
}

// ObserveUnavailableEpoch takes an epoch that no peer has served as the announcement of a peer that has fallen silent.
// An earlier resume command ends, because it was not given to continue without that epoch.
func (t *Transfer) ObserveUnavailableEpoch(epoch uint32) {
	t.ObserveNewerPeer(model.NewerPeer{ID: t.ctx.ID, DataVersion: model.DataVersion{Epoch: epoch}, AgeSlots: model.MaxNewerPeerAgeSlots})
	t.isResuming = false
}

// updateNewerPeer runs once per slot.
func (t *Transfer) updateNewerPeer() {
	if t.newerPeer.AgeSlots = min(t.newerPeer.AgeSlots+1, model.MaxNewerPeerAgeSlots); !t.schedule.IsStalled() {
		t.newerPeer = model.NewerPeer{}
	}
	t.publishNewerPeer()
}

func (t *Transfer) publishNewerPeer() {
	var published model.NewerPeer
	if t.HasNewerPeer() {
		// Each hop adds to the age, so that the controllers do not keep each other's entries recent.
		published = t.newerPeer
		published.AgeSlots = min(published.AgeSlots+1, model.MaxNewerPeerAgeSlots)
	}
	t.log.SetNewerPeer(published)
}

// DescribeNewerPeer names the peer for which a start waits and the remedy, or returns "".
func (t *Transfer) DescribeNewerPeer() string {
	if !t.HasNewerPeer() {
		return ""
	}
	peer, alternative := t.newerPeer, "It has fallen silent. If it cannot be started, `gridpact resume` continues without its data"
	if t.isNewerPeerRunning() {
		alternative = "While it runs, `gridpact resume` is refused"
	}
	return fmt.Sprintf("controller %d has announced newer data, of epoch %d, that the acceptors cannot read: their "+
		"configuration lacks its key or address, or they are no members. Restart them with its cluster key, and with the "+
		"output of its `gridpact config show` as their cluster file. Add new sites with `gridpact config apply` at a member. %s",
		peer.ID, peer.Epoch, alternative)
}
