package plan

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
)

const slotsPerMonth = float64(30 * 24 * time.Hour / model.SlotDuration)

// Role is a group of controllers. The first five divide the cluster in each
// slot. Of those, a controller has the first that applies.
type Role string

// Roles. All rotate, except that the committee of acceptors is fixed.
const (
	RoleCoordinator Role = "coordinator"
	RoleCertifier   Role = "certifier"
	RoleRelay       Role = "relay"
	RoleAcceptor    Role = "acceptor"
	RoleLeaf        Role = "leaf"

	// RoleCommitteeMember, RoleOtherController and RoleAnyController are means over the rotation.
	RoleCommitteeMember Role = "committee_member"
	RoleOtherController Role = "other_controller"
	RoleAnyController   Role = "any_controller"
)

// RoleTraffic is the traffic of one holder of a role: both directions, with IP and UDP headers.
type RoleTraffic struct {
	Role         Role    `json:"role"`
	HolderCount  float64 `json:"holders"`
	BytesPerSlot float64 `json:"bytes_per_slot"`
	// BytesPerMonth is for 30 days in this role.
	BytesPerMonth float64 `json:"bytes_per_month"`
}

// trafficMeter sums the traffic of slots, in total and by role.
type trafficMeter struct {
	topology               *overlay.Topology
	datagramCount          int
	holderCounts, byteSums map[Role]int
	// busiestLinks holds, for each slot, the most datagrams on one link in one direction.
	busiestLinks []int
}

func newTrafficMeter(topology *overlay.Topology) *trafficMeter {
	return &trafficMeter{topology: topology, holderCounts: map[Role]int{}, byteSums: map[Role]int{}}
}

func (m *trafficMeter) addSlot(slot model.Slot, load slotLoad) {
	layout, busiestLink := getFullLayout(m.topology, slot), 0
	for index, link := range load {
		m.datagramCount += link.sentDatagrams
		busiestLink = max(busiestLink, link.sentDatagrams, link.receivedDatagrams)
		id, group := model.NodeID(index), RoleOtherController
		if m.topology.IsAcceptor(id) {
			group = RoleCommitteeMember
		}
		for _, role := range []Role{m.getSlotRole(layout, id), group, RoleAnyController} {
			m.holderCounts[role]++
			m.byteSums[role] += link.bytes
		}
	}
	m.busiestLinks = append(m.busiestLinks, busiestLink)
}

func (m *trafficMeter) getSlotRole(layout *overlay.Layout, id model.NodeID) Role {
	switch {
	case slices.Contains(layout.GetCoordinators(1), id) || slices.Contains(layout.GetCoordinators(2), id):
		return RoleCoordinator
	case slices.Contains(layout.Certifiers, id):
		return RoleCertifier
	case !m.topology.Tree.IsLeaf(layout.GetPosition(id)):
		return RoleRelay
	case m.topology.IsAcceptor(id):
		return RoleAcceptor
	default:
		return RoleLeaf
	}
}

// listTraffic returns the means of those roles that had a holder.
func (m *trafficMeter) listTraffic(roles ...Role) (traffic []RoleTraffic) {
	for _, role := range roles {
		if count := float64(m.holderCounts[role]); count > 0 {
			bytesPerSlot := float64(m.byteSums[role]) / count
			traffic = append(traffic, RoleTraffic{role, count / float64(len(m.busiestLinks)), bytesPerSlot, bytesPerSlot * slotsPerMonth})
		}
	}
	return traffic
}
