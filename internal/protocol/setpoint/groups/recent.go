package groups

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// recordLifetimeSlots exceeds the lifetime of a command, so that its origin can see the record of a last attempt.
	recordLifetimeSlots = model.CommandLifetimeSlots + 8
	// maxSeparateRecords bounds the records that are not encoded with an order.
	maxSeparateRecords = 16
)

// issueSlots has the newest Command.issued of the applied orders and raises, and that of the releases. 0 is "none".
type issueSlots struct{ raised, released model.Slot }

func (s issueSlots) join(other issueSlots) issueSlots {
	return issueSlots{max(s.raised, other.raised), max(s.released, other.released)}
}

// isExpired is also true for a slot that is still ahead, because that precedes a backward step of the clocks.
func isExpired(issued, slot model.Slot) bool {
	return slot >= issued+recordLifetimeSlots || issued > slot
}

// record has the newest Command.issued of one group's releases, or else that of its orders and raises.
type record struct {
	group     model.GroupID
	isRelease bool
	issued    model.Slot
}

func compareRecords(a, b record) int {
	return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(packBit(a.isRelease, 1), packBit(b.isRelease, 1)))
}

func (r record) getIssueSlots() issueSlots {
	if r.isRelease {
		return issueSlots{released: r.issued}
	}
	return issueSlots{raised: r.issued}
}

// recentCommands orders the releases against the orders and raises, for as long as an older command can arrive.
type recentCommands struct {
	// records is in the order of compareRecords.
	records []record
	// overflow joins the records that have exceeded maxSeparateRecords, and applies to every group. That can
	// refuse a delayed command that conflicts with none, but never admits one that does.
	overflow issueSlots
}

func (r *recentCommands) isEmpty() bool { return len(r.records) == 0 && r.overflow == issueSlots{} }

// getIssued returns record.issued, or 0 without a record.
func (r *recentCommands) getIssued(group model.GroupID, isRelease bool) model.Slot {
	index, isFound := slices.BinarySearchFunc(r.records, record{group: group, isRelease: isRelease}, compareRecords)
	if !isFound {
		return 0
	}
	return r.records[index].issued
}

// getSlots returns upper bounds of the issueSlots of group.
func (r *recentCommands) getSlots(group model.GroupID) issueSlots {
	return r.overflow.join(issueSlots{r.getIssued(group, false), r.getIssued(group, true)})
}

// addCommand returns r after command has been applied.
func (r recentCommands) addCommand(command *Command) recentCommands {
	r.records = slices.Clone(r.records)
	for group := range command.groups.ListIDs() {
		added := record{group, command.isRelease(), command.issued}
		if index, isFound := slices.BinarySearchFunc(r.records, added, compareRecords); isFound {
			r.records[index].issued = max(r.records[index].issued, added.issued)
		} else {
			r.records = slices.Insert(r.records, index, added)
		}
	}
	return r
}

// removeExpired returns a copy of r that shares no memory with it.
func (r recentCommands) removeExpired(slot model.Slot) (remaining recentCommands) {
	if !isExpired(r.overflow.raised, slot) {
		remaining.overflow.raised = r.overflow.raised
	}
	if !isExpired(r.overflow.released, slot) {
		remaining.overflow.released = r.overflow.released
	}
	for _, entry := range r.records {
		if !isExpired(entry.issued, slot) {
			remaining.records = append(remaining.records, entry)
		}
	}
	return remaining
}

// listSeparateRecords omits the records of the orders and raises of groups that have an order. So relays that
// keep repeating their raises never fill the overflow, which would refuse the releases of other groups.
func (s *State) listSeparateRecords() []record {
	return slices.DeleteFunc(slices.Clone(s.recent.records), func(entry record) bool {
		return !entry.isRelease && len(s.ListOrders(entry.group)) > 0
	})
}

// limitRecords moves the oldest separate records into the overflow. It modifies s.recent.records in place.
func (s *State) limitRecords() {
	separate := s.listSeparateRecords()
	slices.SortStableFunc(separate, func(a, b record) int { return cmp.Compare(a.issued, b.issued) })
	for _, entry := range separate[:max(0, len(separate)-maxSeparateRecords)] {
		s.recent.overflow = s.recent.overflow.join(entry.getIssueSlots())
	}
	s.recent.records = slices.DeleteFunc(s.recent.records, func(entry record) bool {
		return s.recent.overflow.join(entry.getIssueSlots()) == s.recent.overflow
	})
}
