package certification

import (
	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/liveness/absence"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// isLeaving reports whether slot, whose roster is members, is among the first of a planned absence of id. Collectors and
// certifiers wait for such a controller, because a certificate that counted it out would wait for the end of its last lease.
func isLeaving(table *decisions.Table, slot model.Slot, members *roster.Roster, id model.NodeID) bool {
	return members.GetAbsence(id) != 0 && absence.IsListedIn(table, id, slot-members.GetName().Lookback, slot-1)
}

// isAwaited reports whether a collector waits for id.
func (a *Acknowledger) isAwaited(anchor *decisions.Entry, id model.NodeID) bool {
	return anchor.Roster.Lists(id) || isLeaving(a.decisions, anchor.GetSlot(), anchor.Roster, id)
}

// isAbsentLeaf reports whether the controller has left the roster, and collects for no other, as it can have to in a small
// cluster. It then does not acknowledge, so that work on its host or link cannot lower the levels of a certificate.
func (a *Acknowledger) isAbsentLeaf(anchor *decisions.Entry) bool {
	if anchor.Roster.GetAbsence(a.ctx.ID) == 0 || !a.reporter.IsAbsent() {
		return false
	}
	// A controller that has just started has taken its group from the initial roster.
	slot, group := anchor.GetSlot(), a.slots.Get(anchor.GetSlot()).group
	return (group < 0 || a.schedule.GetHead(slot, group) != a.ctx.ID) && a.schedule.GetLayout(slot).GetPosition(a.ctx.ID).IsLeaf()
}
