package record

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// commandKey identifies a command, because a slot applies at most one, and can also complete a partial release.
type commandKey struct {
	slot     int64
	originID int
	action   client.AuditAction
}

// CommandCopies holds the entries in which controllers have logged the commands that another one received.
type CommandCopies map[commandKey]client.AuditEntry

// AddEntry takes an entry with an Origin. Of each command it keeps the one that is closest in time to its slot.
func (c CommandCopies) AddEntry(entry client.AuditEntry) {
	key := commandKey{entry.Slot, entry.Origin.ID, entry.Action}
	getDistance := func(entry client.AuditEntry) time.Duration {
		return (time.Duration(entry.Time.UnixNano()) - model.Slot(entry.Slot).GetStart()).Abs()
	}
	if held, found := c[key]; !found || getDistance(entry) < getDistance(held) {
		c[key] = entry
	}
}

// CompleteRequests sets the outcome of each command whose origin did not log that it was decided.
// It returns the copies of the commands that requests lacks, ascending by slot.
func (c CommandCopies) CompleteRequests(requests []Request) (missing []client.AuditEntry) {
	unmatched, undecided := maps.Clone(c), []*Request{}
	for index := range requests {
		if request := &requests[index]; request.Outcome == client.AuditDecided && request.Action != client.AuditConfigure {
			delete(unmatched, commandKey{request.Slot, request.Site.ID, request.Action})
		} else if IsCommand(&request.AuditEntry) && request.Outcome != client.AuditRefused {
			undecided = append(undecided, request)
		}
	}
	compareSlots := func(a, b client.AuditEntry) int { return cmp.Compare(a.Slot, b.Slot) }
	for _, entry := range slices.SortedFunc(maps.Values(unmatched), compareSlots) {
		index := slices.IndexFunc(undecided, func(request *Request) bool { return request.isDecidedBy(&entry) })
		if index < 0 {
			missing = append(missing, entry)
			continue
		}
		request := undecided[index]
		request.Outcome, request.Slot, request.Error = client.AuditDecided, entry.Slot, ""
		request.setLastEntry(&entry)
	}
	return missing
}

// isDecidedBy reports whether entry is the copy of this command, which has no known outcome.
func (r *Request) isDecidedBy(entry *client.AuditEntry) bool {
	age := model.Slot(entry.Slot) - model.GetSlot(time.Duration(r.Time.UnixNano()))
	maxAge := model.Slot(model.CommandLifetimeSlots)
	if entry.Action == client.AuditReleaseAbsent {
		maxAge += shedding.GetPartialReleaseSlots(roster.MaxActionDelay)
	}
	return r.Outcome != client.AuditDecided && r.Site.ID == entry.Origin.ID && r.Source == entry.Source &&
		r.hasArgumentsOf(entry) && age >= 0 && age <= maxAge
}
