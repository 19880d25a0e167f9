package groups

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// recordLifetimeSlots exceeds the lifetime of a command, so that its origin can see the record of a last attempt.
	recordLifetimeSlots = model.CommandLifetimeSlots + 8
	// maxRecords bounds recentCommands.records.
	maxRecords = 16
)

// issueSlots has the newest Command.issued of the applied orders and raises, and that of the releases. 0 is "none".
type issueSlots struct{ raised, released model.Slot }

func (s issueSlots) join(other issueSlots) issueSlots {
	return issueSlots{max(s.raised, other.raised), max(s.released, other.released)}
}

func (s issueSlots) removeExpired(slot model.Slot) issueSlots {
	for _, issued := range []*model.Slot{&s.raised, &s.released} {
		// A slot that is still ahead precedes a backward step of the clocks.
		if slot >= *issued+recordLifetimeSlots || *issued > slot {
			*issued = 0
		}
	}
	return s
}

// record holds the issueSlots of one group.
type record struct {
	group model.GroupID
	issueSlots
}

// recentCommands orders the releases against the orders and raises, for as long as an older command can arrive.
type recentCommands struct {
	// records is ascending by group.
	records []record
	// overflow joins the records that have exceeded maxRecords, and applies to every group without one. That can
	// refuse a delayed command that conflicts with none, but never admits one that does.
	overflow issueSlots
}

func (r *recentCommands) isEmpty() bool { return len(r.records) == 0 && r.overflow == issueSlots{} }

func (r *recentCommands) findRecord(group model.GroupID) (index int, isFound bool) {
	return slices.BinarySearchFunc(r.records, group, func(entry record, group model.GroupID) int {
		return cmp.Compare(entry.group, group)
	})
}

// getSlots returns upper bounds of the issueSlots of group.
func (r *recentCommands) getSlots(group model.GroupID) issueSlots {
	if index, isFound := r.findRecord(group); isFound {
		return r.records[index].issueSlots
	}
	return r.overflow
}

// addCommand returns r after command has been applied.
func (r recentCommands) addCommand(command *Command) recentCommands {
	r.records = slices.Clone(r.records)
	for group := range command.groups.ListIDs() {
		index, isFound := r.findRecord(group)
		if !isFound {
			r.records = slices.Insert(r.records, index, record{group, r.overflow})
		}
		r.records[index].issueSlots = r.records[index].join(command.getIssueSlots())
	}
	for len(r.records) > maxRecords {
		oldest := slices.MinFunc(r.records, func(a, b record) int {
			return cmp.Compare(max(a.raised, a.released), max(b.raised, b.released))
		})
		r.overflow = r.overflow.join(oldest.issueSlots)
		r.records = slices.DeleteFunc(r.records, func(entry record) bool { return entry == oldest })
	}
	return r
}

func (r recentCommands) removeExpired(slot model.Slot) (remaining recentCommands) {
	remaining.overflow = r.overflow.removeExpired(slot)
	for _, entry := range r.records {
		entry.issueSlots = entry.removeExpired(slot)
		if entry.issueSlots != (issueSlots{}) {
			remaining.records = append(remaining.records, entry)
		}
	}
	return remaining
}
