package certification

import (
	"github.com/mistral-grid/gridpact/internal/protocol/absence"
	"github.com/mistral-grid/gridpact/internal/protocol/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// isAwaited reports whether a collector waits for id. It does in the first slots of a planned absence
// too, because a certificate that counted the controller out would wait for the end of its last lease.
func (a *Acknowledger) isAwaited(anchor *decisions.Entry, id model.NodeID) bool {
	slot, members := anchor.GetSlot(), anchor.Roster
	return members.Lists(id) || members.GetAbsence(id) != 0 && absence.IsListedIn(a.decisions, id, slot-members.GetName().Lookback, slot-1)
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
