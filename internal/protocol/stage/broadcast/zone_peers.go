package broadcast

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

// A late item makes a whole zone pull. On a narrow trunk, those pulls and their answers would delay the next slot too.
// So the controllers ask peers of their own zone, and only a few of them ask another zone. See journal/trunks.md.

// remoteLeavesPerZone is how many leaves of a zone ask another zone in one attempt, on average. They replace failed relays.
const remoteLeavesPerZone = 2

// chooseZonePeer returns the peer with rank in an attempt, unless that peer may be in any zone. The first peer of
// a relay may, because the relay passes the item on. The result is listed, and not in excluded.
func (b *Broadcast) chooseZonePeer(layout *overlay.Layout, rank int, excluded []model.NodeID) (peer model.NodeID, isFound bool) {
	members, own := b.schedule.Topology.ListTrunkMembers(b.ctx.ID), layout.GetPosition(b.ctx.ID)
	if len(members) == 0 || rank == 0 && (!own.IsLeaf() || b.ctx.Random.IntN(len(members)) < remoteLeavesPerZone) {
		return 0, false
	}
	roles := b.schedule.GetRoles(b.ctx.Slot)
	return b.schedule.ChooseZonePeer(
		func(id model.NodeID) bool { return !slices.Contains(excluded, id) },
		func(id model.NodeID) bool {
			position := layout.GetPosition(id)
			return position.IsLeaf() && position.Group != own.Group && !roles.HasRootDuty(id)
		})
}
