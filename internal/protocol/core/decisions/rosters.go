package decisions

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const cachedRosters = 24

type rosters struct {
	// cache holds the lists seen lately, most recently used last.
	cache []*roster.Roster
	parts wire.RosterAssembler
	// newest is the roster of newestSlot, the newest slot whose list is known.
	newest     *roster.Roster
	newestSlot model.Slot
	// transitions is that of the newest roster that had any, in this or an earlier process.
	transitions model.Transitions
	// rejected is the topology of a cluster file that has turned out not to be in force, or nil.
	rejected *overlay.Topology
}

// GetNewestRoster returns the newest known list, and the slot that decided it.
func (t *Table) GetNewestRoster() (*roster.Roster, model.Slot) { return t.newest, t.newestSlot }

// GetActionDelay returns that of the newest known list.
func (t *Table) GetActionDelay() model.Slot { return roster.ParseActionDelay(t.newest.ID) }

// FindRoster returns the list that id names, or nil.
func (t *Table) FindRoster(id model.RosterID) *roster.Roster {
	if id == t.Topology.Initial.ID {
		return t.Topology.Initial
	}
	if name := roster.ParseID(id); name.IsSelfContained() {
		return name.GetInitial()
	}
	for _, members := range slices.Backward(t.cache) {
		if members.ID == id {
			return members
		}
	}
	return roster.ParseID(id).FindInitial(t.transitions)
}

// RememberRoster makes a list known to FindRoster.
func (w *Writer) RememberRoster(members *roster.Roster) {
	w.cache = slices.DeleteFunc(w.cache, func(other *roster.Roster) bool { return other.ID == members.ID })
	if len(w.cache) == cachedRosters {
		w.cache = slices.Delete(w.cache, 0, 1)
	}
	w.cache = append(w.cache, members)
}

// LearnRoster takes a list from a message, and reports whether it is new.
func (w *Writer) LearnRoster(message *wire.Roster) bool {
	if message = w.parts.AddMessage(message); message == nil {
		return false
	}
	base := &roster.Roster{Digest: message.Digest}
	if message.BaseID != roster.UnknownID {
		base = w.FindRoster(message.BaseID)
	}
	if base == nil || message.ID == roster.UnknownID || w.FindRoster(message.ID) != nil {
		return false
	}
	if message.Conversion == 0 {
		w.RememberRoster(base.ApplyDelta(message.ID, message.Delta))
		return true
	}
	next := w.FindTopologyByHash(message.Conversion)
	// A joining controller can have bound base to its cluster file, whose members are not those of the previous epoch.
	if next == nil || base.Topology == nil || !w.MatchesSchedule(base) {
		return false
	}
	members := next.ConvertRoster(&next.GetTopologyOf(base).Cluster, base).ApplyDelta(message.ID, message.Delta)
	members.Digest, members.Topology = message.Digest, next
	w.RememberRoster(members)
	return true
}

// DescribeRoster returns the message that defines members for a holder of base. With a nil base it is complete.
func DescribeRoster(members, base *roster.Roster) *wire.Roster {
	if base != nil && base.Digest == members.Digest {
		return &wire.Roster{ID: members.ID, BaseID: base.ID, Delta: members.GetDelta(base)}
	}
	// An epoch's first roster has another tree, so it must be short enough to share the decision's datagram.
	if next, isBound := members.Topology.(*overlay.Topology); isBound && next.GetShortHash() != 0 && base != nil && base.Topology != nil && !base.GetName().IsInitial() {
		converted := next.ConvertRoster(&next.GetTopologyOf(base).Cluster, base)
		return &wire.Roster{ID: members.ID, BaseID: base.ID, Digest: members.Digest, Conversion: next.GetShortHash(), Delta: members.GetDelta(converted)}
	}
	return &wire.Roster{ID: members.ID, Digest: members.Digest, Delta: members.GetDelta(&roster.Roster{})}
}

// GetDecidedRoster returns the roster decided in slot, or nil.
func (t *Table) GetDecidedRoster(slot model.Slot) *roster.Roster {
	if entry := t.FindDecided(slot); entry != nil {
		return entry.Roster
	}
	return nil
}

// ResolveRoster finds the list that a decided slot names, and reports whether it has just become known.
func (w *Writer) ResolveRoster(entry *Entry) bool {
	if !entry.HasValue() || entry.Roster != nil {
		return false
	}
	members, topology := w.FindRoster(entry.Value.Roster), w.FindTopology(entry.Value.Epoch)
	if members == nil || topology == nil {
		return false
	}
	isValidated := members == w.newest && members.Topology == topology
	if !isValidated && !hasOnlyMembers(members, &topology.Cluster) {
		return false
	}
	if members.Topology != nil && members.Topology != topology {
		members = new(*members)
	}
	members.Topology, entry.Roster = topology, members
	w.RememberRoster(entry.Roster)
	if entry.GetSlot() > w.newestSlot {
		w.newest, w.newestSlot = entry.Roster, entry.GetSlot()
		w.storeTransitions()
	}
	return true
}

func hasOnlyMembers(members *roster.Roster, cluster *model.Cluster) bool {
	return !slices.ContainsFunc(members.Unlisted, func(id model.NodeID) bool { return !cluster.IsMember(id) }) &&
		!slices.ContainsFunc(members.Conditions, func(entry roster.Entry) bool { return !cluster.IsMember(entry.ID) })
}

// MatchesSchedule reports whether members was drafted under this controller's schedule.
func (t *Table) MatchesSchedule(members *roster.Roster) bool {
	topology := t.Topology.GetTopologyOf(members)
	return members.Digest == topology.Initial.Digest && topology != t.rejected
}

// AdoptTopology takes the topology of the configuration in force.
func (w *Writer) AdoptTopology(topology *overlay.Topology) {
	if w.rejected == topology {
		w.rejected = nil
	}
	if w.Topology = topology; w.newestSlot == 0 {
		w.newest = topology.Initial
	}
}

// RejectTopology ends the roles and leases under the rosters that were bound to the present topology.
func (w *Writer) RejectTopology() { w.rejected = w.Topology }
