package plan

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

const slotsPerMonth = float64(30 * 24 * time.Hour / model.SlotDuration)

// Role is a group of controllers.
type Role string

// In each slot, a running controller has the first of these roles that applies.
const (
	RoleCoordinator = Role(model.RoleCoordinator)
	RoleRelay       = Role(model.RoleRelay)
	RoleAcceptor    = Role(model.RoleAcceptor)
	RoleLeaf        = Role("leaf")
)

// These groups do not rotate, so their means are what a carrier's meter sees.
const (
	RoleCommitteeMember Role = "committee_member"
	RoleOtherController Role = "other_controller"
	RoleAnyController   Role = "any_controller"
)

var slotRoles = []Role{RoleCoordinator, RoleRelay, RoleAcceptor, RoleLeaf}

// RoleTraffic is the traffic of one holder of a role: both directions, with IP and UDP headers and the link's overhead.
type RoleTraffic struct {
	Role Role `json:"role"`
	// HolderCount is the mean over slots.
	HolderCount  float64 `json:"holders"`
	BytesPerSlot float64 `json:"bytes_per_slot"`
	// BytesPerMonth is for 30 days in this role.
	BytesPerMonth float64 `json:"bytes_per_month"`
	// BusiestLinkDatagrams is the maximum over holders, directions and slots.
	BusiestLinkDatagrams int `json:"busiest_link_datagrams"`
}

// Traffic lists the roles that had a holder.
type Traffic struct {
	Roles       []RoleTraffic `json:"roles"`
	Controllers []RoleTraffic `json:"controllers"`
}

// linkLoad is the traffic of one controller in one slot.
type linkLoad struct {
	sentDatagrams, receivedDatagrams, bytes int
	// role is empty if the controller was down.
	role Role
}

type roleSum struct {
	sampleCount, bytes, busiestLinkDatagrams int
}

type roleSums map[Role]roleSum

func (s roleSums) addLoad(role Role, load linkLoad) {
	sum := s[role]
	s[role] = roleSum{sum.sampleCount + 1, sum.bytes + load.bytes, max(sum.busiestLinkDatagrams, load.sentDatagrams, load.receivedDatagrams)}
}

func (s roleSums) getTraffic(slotCount int) Traffic {
	listRoles := func(roles ...Role) (traffic []RoleTraffic) {
		for _, role := range roles {
			if sum, found := s[role]; found {
				bytesPerSlot := float64(sum.bytes) / float64(sum.sampleCount)
				traffic = append(traffic, RoleTraffic{role, float64(sum.sampleCount) / float64(slotCount), bytesPerSlot, bytesPerSlot * slotsPerMonth, sum.busiestLinkDatagrams})
			}
		}
		return traffic
	}
	return Traffic{listRoles(slotRoles...), listRoles(RoleCommitteeMember, RoleOtherController, RoleAnyController)}
}

// trafficMeter sums the traffic of the measured slots of a simulation by role, in total and for each distinct link.
type trafficMeter struct {
	cluster    *model.Cluster
	isAcceptor []bool
	slotCount  int
	// openSlots holds the loads, by controller, of the slots whose datagrams can still be in transit.
	openSlots map[int][]linkLoad
	total     roleSums
	byLink    map[model.Link]roleSums
}

// openSlotCount is the age at which a slot is summed. A simulation runs at least that long after its last measured slot.
const openSlotCount = 6

func newTrafficMeter(cluster *model.Cluster, slotCount int) *trafficMeter {
	meter := &trafficMeter{
		cluster: cluster, isAcceptor: make([]bool, cluster.GetSize()), slotCount: slotCount,
		openSlots: map[int][]linkLoad{}, total: roleSums{}, byLink: map[model.Link]roleSums{},
	}
	for _, id := range membership.GetCommittee(cluster) {
		meter.isAcceptor[id] = true
	}
	for id := range cluster.GetSize() {
		meter.byLink[cluster.GetLink(model.NodeID(id))] = roleSums{}
	}
	return meter
}

// getLoads returns nil outside the measured slots.
func (m *trafficMeter) getLoads(at sim.Time) []linkLoad {
	if at.IsWarmUp || at.SlotIndex >= m.slotCount {
		return nil
	}
	if m.openSlots[at.SlotIndex] == nil {
		m.openSlots[at.SlotIndex] = make([]linkLoad, m.cluster.GetSize())
	}
	return m.openSlots[at.SlotIndex]
}

func (m *trafficMeter) addDatagram(datagram sim.TracedDatagram) {
	// A clock that is slightly ahead sends the first datagrams of a slot before its true start.
	const clockLead = time.Millisecond
	if datagram.SentAt.Offset > model.SlotDuration-clockLead {
		datagram.SentAt.SlotIndex++
	}
	loads := m.getLoads(datagram.SentAt)
	if loads == nil {
		return
	}
	sizeBytes := len(datagram.Payload) + model.HeaderOverheadBytes
	loads[datagram.From].sentDatagrams++
	loads[datagram.From].bytes += sizeBytes + m.cluster.GetLink(datagram.From).OverheadBytes
	if datagram.Fate == sim.FateDelivered {
		loads[datagram.To].receivedDatagrams++
		loads[datagram.To].bytes += sizeBytes + m.cluster.GetLink(datagram.To).OverheadBytes
	}
}

func (m *trafficMeter) addStatus(at sim.Time, status model.Status) {
	if loads := m.getLoads(at); loads != nil {
		index := slices.IndexFunc(slotRoles, func(role Role) bool { return role == RoleLeaf || slices.Contains(status.Roles, model.Role(role)) })
		loads[status.ID].role = slotRoles[index]
	}
	m.closeSlot(at.SlotIndex - openSlotCount)
}

func (m *trafficMeter) closeSlot(slotIndex int) {
	for id, load := range m.openSlots[slotIndex] {
		if load.role == "" {
			continue
		}
		group, linkSums := RoleOtherController, m.byLink[m.cluster.GetLink(model.NodeID(id))]
		if m.isAcceptor[id] {
			group = RoleCommitteeMember
		}
		for _, role := range []Role{load.role, group, RoleAnyController} {
			m.total.addLoad(role, load)
			linkSums.addLoad(role, load)
		}
	}
	delete(m.openSlots, slotIndex)
}
