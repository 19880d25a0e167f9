package model

import (
	"slices"
	"time"
)

// Limits and defaults of the cluster parameters.
const (
	MinControllers              = 3
	MaxControllers              = 10_000
	MaxDepth                    = 8
	MinBudgetPerSlot            = 16
	MaxOverheadBytes            = 256
	MinRetentionSlots           = 1024
	DefaultMaxSetpointKilowatts = 100_000_000
	DefaultRetentionSlots       = 30 * 24 * 3600 * 4
)

// HeaderOverheadBytes is the IPv4 and UDP header size that a link charges per datagram.
const HeaderOverheadBytes = 28

// NodeID identifies a controller. IDs run from 0 to the cluster size minus 1, and are never reused.
type NodeID uint16

// Link describes one controller's access link.
type Link struct {
	RateKbitPerSecond float64
	Delay             time.Duration
	Jitter            time.Duration
	LossPercent       float64
	BudgetPerSlot     int
	// OverheadBytes is the framing and tunnel overhead of each datagram, beyond HeaderOverheadBytes.
	OverheadBytes int
	// IsMetered means that, in a slot that changes nothing, the link's bytes count for more than DecisionDeadline.
	IsMetered bool `json:",omitempty"`
	// CPUFactor is how many times as long as the reference core the site's processor takes. With 0, it takes no time.
	CPUFactor float64 `json:",omitempty"`
	// IsEdge means that the site reaches only core sites, opens its flows itself, and needs no fixed address.
	IsEdge bool `json:",omitempty"`
}

// GetReferenceLink returns the default link.
func GetReferenceLink() Link {
	return Link{RateKbitPerSecond: 1000, Delay: 5 * time.Millisecond, Jitter: 2 * time.Millisecond, LossPercent: 0.1, BudgetPerSlot: 128}
}

// GetSerializationTime returns how long a UDP payload occupies one direction of the link.
func (l Link) GetSerializationTime(payloadBytes int) time.Duration {
	return time.Duration(float64(payloadBytes+HeaderOverheadBytes+l.OverheadBytes) * 8e6 / l.RateKbitPerSecond)
}

// TypicalPayloadBytes is the UDP payload of the datagrams on the critical path.
const TypicalPayloadBytes = 26

// GetCapacity returns how many datagrams per slot a schedule can give a link whose typical one takes serializationDelay.
// It leaves a fifth of the time to larger datagrams and to queues.
func GetCapacity(budgetPerSlot int, serializationDelay time.Duration) int {
	return int(min(int64(budgetPerSlot), int64(SlotDuration*4/5/max(1, serializationDelay))))
}

// GetCapacity returns the link's budget, or what its rate or the site's processor carries if that is less.
func (l Link) GetCapacity() int {
	return GetCapacity(l.getCPUCapacity(), l.GetSerializationTime(TypicalPayloadBytes))
}

// Cluster holds the parameters on which all controllers must agree.
type Cluster struct {
	// Zones holds the zone index of each controller. Its length is the cluster size.
	Zones     []int
	MaxFaults int
	Depth     int
	// MaxExcluded is the most controllers that a certificate may count out.
	MaxExcluded          int
	MaxSetpointKilowatts uint32
	RetentionSlots       int64
	// Link is the link of every controller, unless Links is set.
	Link Link
	// Links is empty, or holds the declared link of each controller.
	Links []Link
	// TrunkKbitPerSecond is the rate of the queues out of and into each zone, or 0 without trunks.
	TrunkKbitPerSecond float64
	// Committee holds the acceptors in force, substitutes included. If it is empty, membership.GetCommittee chooses
	// them.
	Committee []NodeID
	Policy    Policy
	// Removed holds the ascending IDs of former members. They keep their entries in the lists by controller.
	Removed []NodeID `json:",omitempty"`
	// PauseAllowance is 0 for DefaultPauseAllowance; see GetPauseAllowance.
	PauseAllowance time.Duration `json:",omitempty"`
	// ActionWait is how long a change of the output waits for a silent controller beyond its deadline.
	ActionWait time.Duration `json:",omitempty"`
	// Cells holds each member with an edge link exactly once. hubs.AssignCells computes it.
	Cells []Cell `json:",omitempty"`
	// AcceptorTimeout is how long an acceptor is absent until a substitute takes its seat, or 0 if none ever does.
	AcceptorTimeout time.Duration `json:",omitempty"`
	// Substitutions is ascending by acceptor.
	Substitutions []Substitution `json:",omitempty"`
	// CommandSites holds the members that may give operator commands, or is empty if all may.
	// A configuration record stores it in the attachment, under the same key.
	CommandSites []NodeID `json:"-"`
}

// IsCommandSite reports whether id may give operator commands.
func (c *Cluster) IsCommandSite(id NodeID) bool {
	return len(c.CommandSites) == 0 || slices.Contains(c.CommandSites, id)
}

// GetLink returns the declared link of a controller, or the default link for an ID of a later epoch.
func (c *Cluster) GetLink(id NodeID) Link {
	if int(id) >= len(c.Links) {
		return c.Link
	}
	return c.Links[id]
}

// NewCluster returns a cluster of contiguous, equal zones with default parameters.
func NewCluster(controllerCount, maxFaults, zoneCount int) Cluster {
	zones := make([]int, controllerCount)
	for id := range zones {
		zones[id] = id * zoneCount / controllerCount
	}
	return Cluster{
		Zones:                zones,
		MaxFaults:            maxFaults,
		Depth:                2,
		MaxExcluded:          GetDefaultMaxExcluded(controllerCount, maxFaults),
		MaxSetpointKilowatts: DefaultMaxSetpointKilowatts,
		RetentionSlots:       DefaultRetentionSlots,
		Link:                 GetReferenceLink(),
		AcceptorTimeout:      DefaultAcceptorTimeout,
	}
}

// GetSize returns the number of IDs, those of removed controllers included.
func (c *Cluster) GetSize() int { return len(c.Zones) }

// CountMembers returns the number of controllers that are not removed.
func (c *Cluster) CountMembers() int { return len(c.Zones) - len(c.Removed) }

// IsMember reports whether id has been added, and not removed.
func (c *Cluster) IsMember(id NodeID) bool {
	_, isRemoved := slices.BinarySearch(c.Removed, id)
	return int(id) < len(c.Zones) && !isRemoved
}

// AreInSameZone is false for an ID of a later epoch.
func (c *Cluster) AreInSameZone(first, second NodeID) bool {
	return int(max(first, second)) < len(c.Zones) && c.Zones[first] == c.Zones[second]
}

// ListMembers returns the ascending IDs of the controllers that are not removed.
func (c *Cluster) ListMembers() []NodeID {
	members := make([]NodeID, 0, len(c.Zones))
	for id := range NodeID(len(c.Zones)) {
		if c.IsMember(id) {
			members = append(members, id)
		}
	}
	return members
}

// GetCommitteeSize returns the number of acceptors: 2t+1 and some slack, as far as the cluster size allows. It is odd.
func GetCommitteeSize(controllerCount, maxFaults int) int {
	return min(2*maxFaults+1+2*max(1, (maxFaults+9)/10), controllerCount-1+controllerCount%2)
}
