package overlay

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

// ListDuties returns the slot's coordinators of rounds 1 and 2, its acceptors
// and its relays, under the roster that Status.Unlisted and Status.Weak
// describe. Within a role, the holders are in the order in which they act. The
// relays are those of the slot's own tree, followed by the certifiers.
func (t *Topology) ListDuties(slot model.Slot, unlisted, weak []model.NodeID) []model.Duty {
	layout := t.buildLayout(slot, &roster.Roster{Unlisted: unlisted, Weak: weak})
	var duties []model.Duty
	addDuty := func(id model.NodeID, role model.Role, end time.Duration) {
		if !slices.ContainsFunc(duties, func(duty model.Duty) bool { return duty.ID == id && duty.Role == role }) {
			duties = append(duties, model.Duty{ID: id, Role: role, End: end})
		}
	}
	timing := &t.Timing
	getSendTime := func(count int) time.Duration { return time.Duration(count) * timing.Gap }
	for _, id := range layout.GetCoordinators(1) {
		addDuty(id, model.RoleCoordinator, timing.Collect+getSendTime(t.ProposeFanOut))
	}
	for _, id := range layout.GetCoordinators(2) {
		addDuty(id, model.RoleCoordinator, timing.Announce+getSendTime(len(t.Tree.Root.Children)))
	}
	for index, id := range layout.Acceptors {
		addDuty(id, model.RoleAcceptor, timing.Collect+timing.Hop+getSendTime(index)+hostAllowance)
	}
	for _, index := range t.Tree.relays {
		position := &t.Tree.Positions[index]
		addDuty(layout.GetOccupant(index), model.RoleRelay, timing.Announce+position.Arrival+getSendTime(len(position.Children)))
	}
	for _, id := range layout.Certifiers {
		addDuty(id, model.RoleRelay, timing.WaveEnd)
	}
	return duties
}
