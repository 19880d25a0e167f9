package componenttest

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

// GetRoles returns the roles of slot under the initial roster.
func GetRoles(topology *overlay.Topology, slot model.Slot) *overlay.Roles {
	return topology.GetRoles(slot, topology.Initial)
}

// GetLayout returns the layout of the slots around Slot under the initial roster.
func GetLayout(topology *overlay.Topology) *overlay.Layout {
	return topology.GetLayout(Slot, topology.Initial)
}

// FindIdle returns the first controller outside the committee that has no rotating role around Slot, and at whose position matches holds.
func FindIdle(topology *overlay.Topology, matches func(*overlay.Position) bool) model.NodeID {
	for id := range model.NodeID(topology.Cluster.GetSize()) {
		hasDuty := slices.ContainsFunc([]model.Slot{Slot - 1, Slot, Slot + 1}, func(slot model.Slot) bool { return GetRoles(topology, slot).HasRootDuty(id) })
		if !hasDuty && !topology.IsAcceptor(id) && matches(GetLayout(topology).GetPosition(id)) {
			return id
		}
	}
	panic("no idle controller has such a position")
}

// FindLeaf returns an idle leaf whose parent is not a head.
func FindLeaf(topology *overlay.Topology) model.NodeID {
	return FindIdle(topology, func(position *overlay.Position) bool {
		return position.IsLeaf() && !GetLayout(topology).Positions[position.Parent].IsHead()
	})
}

// FindRelay returns an idle relay with at least four children, all of which are leaves.
func FindRelay(topology *overlay.Topology) model.NodeID {
	return FindIdle(topology, func(position *overlay.Position) bool {
		return len(position.Children) >= 4 && position.End-position.Children[0] == len(position.Children)
	})
}

// ListOccupants returns the controllers at the positions of GetLayout with indexes.
func ListOccupants(topology *overlay.Topology, indexes ...int) (ids []model.NodeID) {
	for _, index := range indexes {
		ids = append(ids, GetLayout(topology).GetOccupant(index))
	}
	return ids
}
