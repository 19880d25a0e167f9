package ledger

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const cachedRosters = 24

type rosters struct {
	// cache holds the lists seen lately, most recently used last.
	cache []*roster.Roster
	// newest is the roster of newestSlot, the newest slot whose list is known.
	newest     *roster.Roster
	newestSlot model.Slot
}

// GetNewestRoster returns the newest known list, and the slot that decided it.
func (l *Ledger) GetNewestRoster() (*roster.Roster, model.Slot) { return l.newest, l.newestSlot }

// GetActionDelay returns that of the newest known list.
func (l *Ledger) GetActionDelay() model.Slot { return l.newest.GetName().ActionDelay }

// FindRoster returns the list that id names, or nil.
func (l *Ledger) FindRoster(id model.RosterID) *roster.Roster {
	if id == l.Topology.Initial.ID {
		return l.Topology.Initial
	}
	if name := roster.ParseID(id); name.IsInitial() {
		return name.GetInitial()
	}
	for _, members := range slices.Backward(l.cache) {
		if members.ID == id {
			return members
		}
	}
	return nil
}

// RememberRoster makes a list known to FindRoster.
func (l *Ledger) RememberRoster(members *roster.Roster) {
	l.cache = slices.DeleteFunc(l.cache, func(other *roster.Roster) bool { return other.ID == members.ID })
	if len(l.cache) == cachedRosters {
		l.cache = slices.Delete(l.cache, 0, 1)
	}
	l.cache = append(l.cache, members)
}

// LearnRoster takes a list from a message, and reports whether it is new.
func (l *Ledger) LearnRoster(message *wire.Roster) bool {
	base := &roster.Roster{Digest: message.Digest}
	if message.BaseID != roster.UnknownID {
		base = l.FindRoster(message.BaseID)
	}
	if base == nil || message.ID == roster.UnknownID || l.FindRoster(message.ID) != nil {
		return false
	}
	l.RememberRoster(base.ApplyDelta(message.ID, message.Delta))
	return true
}

// DescribeRoster returns the message that defines members for a holder of base. With a nil base it is complete.
func DescribeRoster(members, base *roster.Roster) *wire.Roster {
	if base == nil || base.Digest != members.Digest {
		return &wire.Roster{ID: members.ID, Digest: members.Digest, Delta: members.GetDelta(&roster.Roster{})}
	}
	return &wire.Roster{ID: members.ID, BaseID: base.ID, Delta: members.GetDelta(base)}
}

// GetDecidedRoster returns the roster decided in slot, or nil.
func (l *Ledger) GetDecidedRoster(slot model.Slot) *roster.Roster {
	if entry := l.FindDecided(slot); entry != nil {
		return entry.Roster
	}
	return nil
}

// ResolveRoster finds the list that a decided slot names, and reports whether it has just become known.
func (l *Ledger) ResolveRoster(entry *Entry) bool {
	if !entry.HasValue() || entry.Roster != nil {
		return false
	}
	if entry.Roster = l.FindRoster(entry.Value.Roster); entry.Roster == nil {
		return false
	}
	l.RememberRoster(entry.Roster)
	if entry.GetSlot() > l.newestSlot {
		hasChanged := l.newest != entry.Roster
		if l.newest, l.newestSlot = entry.Roster, entry.GetSlot(); hasChanged {
			l.updateTiming()
		}
	}
	return true
}

// IsNative reports whether members was drafted under this controller's schedule.
func (l *Ledger) IsNative(members *roster.Roster) bool {
	return members.Digest == l.Topology.Initial.Digest
}
