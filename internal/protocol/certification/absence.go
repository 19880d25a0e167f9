package certification

import (
	"github.com/mistral-grid/gridpact/internal/protocol/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// isAwaited reports whether a collector waits for id. It does in the first slot of a planned absence
// too, because a certificate that counted the controller out would wait for the end of its last lease.
func (a *Acknowledger) isAwaited(anchor *decisions.Entry, id model.NodeID) bool {
	if anchor.Roster.Lists(id) {
		return true
	}
	previous := a.decisions.GetDecidedRoster(anchor.GetSlot() - 1)
	return anchor.Roster.GetAbsence(id) != 0 && previous != nil && previous.Lists(id)
}

// isAbsentLeaf reports whether the controller has left the roster, and collects for no other, as it can have to in a small
// cluster. It then does not acknowledge, so that work on its host or link cannot lower the levels of a certificate.
func (a *Acknowledger) isAbsentLeaf(anchor *decisions.Entry) bool {
	slot := anchor.GetSlot()
	return anchor.Roster.GetAbsence(a.ctx.ID) != 0 && a.reporter.HasLeft() && a.slots.Get(slot).group < 0 && a.schedule.GetLayout(slot).GetPosition(a.ctx.ID).IsLeaf()
}
