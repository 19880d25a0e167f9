// Package linkmodel emulates one controller's access link, for the simulator
// and for real processes. It is pure: the caller passes the time and the slot.
//
// The network stores and forwards. A datagram is serialized on the sender's
// egress, delayed, and serialized again on the receiver's ingress:
//
//	transmission := sender.Send(now, slot, to, size)    // wait until each of transmission.Arrivals
//	delivery, fate := receiver.Receive(now, slot, from, size) // wait until delivery
//
// Times are on any monotonic clock, and the two ends need not share one.
package linkmodel

import (
	"math/rand/v2"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Profile describes one controller's access link.
type Profile struct {
	model.Link
	DuplicatePercent float64
	// Burst, if not 0, replaces random loss with outages of that length, for half of LossPercent of the time.
	Burst time.Duration
	// ZoneDelay adds to the delay to and from other zones.
	ZoneDelay time.Duration `json:",omitempty"`
}

// getRandomLossPercent returns the loss that is drawn for each datagram.
func (p *Profile) getRandomLossPercent() float64 {
	if p.Burst > 0 {
		return 0
	}
	return p.LossPercent
}

// Fate is what a link did with a datagram.
type Fate uint8

// Fates.
const (
	FateForwarded Fate = iota
	FateOverBudget
	FateQueueFull
	FateCut
	FateLost
	// FateFiltered is a drop by the firewall or NAT device of an edge link.
	FateFiltered
)

func (f Fate) String() string {
	return [...]string{"forwarded", "over budget", "queue full", "cut", "lost", "filtered"}[f]
}

// Transmission is the result of Send.
type Transmission struct {
	Fate Fate
	// Departure is when the last bit leaves the egress. A sender that dies earlier loses the datagram.
	Departure time.Duration
	// Arrivals[:CopyCount] are the times at which the datagram and its duplicate
	// reach the receiver's ingress. CopyCount is 0 unless Fate is FateForwarded.
	Arrivals  [2]time.Duration
	CopyCount int
	// SourcePort is the external port of a datagram from an edge link, and else 0.
	SourcePort uint16
}

// AccessLink is both directions of one controller's link. It is not safe for concurrent use.
type AccessLink struct {
	// Zones holds the zone of each controller. It may be nil if no profile has a ZoneDelay.
	Zones []int

	id              model.NodeID
	egress, ingress queue
	outageSeed      uint64
	getProfile      func(model.NodeID) *Profile
	random          *rand.Rand
	impairments     []activeImpairment
	translator      translator
}

// NewAccessLink returns the link of controller id. profiles is indexed by
// controller, and is shared, not copied.
func NewAccessLink(id model.NodeID, profiles []Profile, seed uint64) *AccessLink {
	return NewAccessLinkFunc(id, func(id model.NodeID) *Profile { return &profiles[id] }, seed)
}

// NewAccessLinkFunc is NewAccessLink with a function that returns the present link of a controller.
func NewAccessLinkFunc(id model.NodeID, getProfile func(model.NodeID) *Profile, seed uint64) *AccessLink {
	random := rand.New(rand.NewPCG(seed, uint64(id)))
	return &AccessLink{id: id, getProfile: getProfile, random: random, outageSeed: random.Uint64()}
}

// SetProfile changes the link of any controller, in the slice that NewAccessLink received.
// Every sender needs the change, because a datagram's delay and loss depend on both ends.
func (l *AccessLink) SetProfile(id model.NodeID, profile Profile) { *l.getProfile(id) = profile }

// Send offers a datagram to the egress. It gets the larger delay, jitter, loss and duplication of its two ends.
func (l *AccessLink) Send(now time.Duration, slot model.Slot, to model.NodeID, payloadBytes int) Transmission {
	own, peer := l.getProfile(l.id), l.getProfile(to)
	departure, fate := l.egress.enqueue(&own.Link, now, slot, payloadBytes)
	if fate == FateForwarded && own.IsEdge && peer.IsEdge && to != l.id {
		fate = FateFiltered
	}
	if fate == FateForwarded {
		fate = l.applyDrops(DirectionOut, to)
	}
	if fate == FateForwarded && (l.isInOutage(departure) || l.drawPercent(max(own.getRandomLossPercent(), peer.getRandomLossPercent()))) {
		fate = FateLost
	}
	transmission := Transmission{Fate: fate, Departure: departure}
	if fate != FateForwarded {
		return transmission
	}
	if own.IsEdge {
		transmission.SourcePort = l.translator.openMapping(now, to)
	}
	transmission.CopyCount = 1
	if l.drawPercent(max(own.DuplicatePercent, peer.DuplicatePercent)) {
		transmission.CopyCount = 2
	}
	delay := max(own.Delay, peer.Delay)
	if zoneDelay := max(own.ZoneDelay, peer.ZoneDelay); zoneDelay > 0 && l.Zones[l.id] != l.Zones[to] {
		delay += zoneDelay
	}
	for index := range transmission.CopyCount {
		transmission.Arrivals[index] = departure + delay + l.drawDuration(max(own.Jitter, peer.Jitter)) + l.drawReorderDelay()
	}
	return transmission
}

// Receive offers an arriving datagram to the ingress, and returns when the controller gets it.
// Deliveries are in the order of the calls.
func (l *AccessLink) Receive(now time.Duration, slot model.Slot, from model.NodeID, payloadBytes int) (time.Duration, Fate) {
	fate := l.applyDrops(DirectionIn, from)
	if fate == FateForwarded && l.getProfile(l.id).IsEdge && l.translator.findPort(now, from) == 0 {
		fate = FateFiltered
	}
	if fate == FateForwarded && l.isInOutage(now) {
		fate = FateLost
	}
	if fate != FateForwarded {
		l.ingress.countOffer(slot)
		return now, fate
	}
	return l.ingress.enqueue(&l.getProfile(l.id).Link, now, slot, payloadBytes)
}

// GetOfferedCounts returns the datagrams offered in a recent slot, dropped ones included.
func (l *AccessLink) GetOfferedCounts(slot model.Slot) (egress, ingress int) {
	return l.egress.getOfferedCount(slot), l.ingress.getOfferedCount(slot)
}

// ClearEgress discards the egress backlog, as the death of the sender does.
func (l *AccessLink) ClearEgress() { l.egress.busyUntil = 0 }

func (l *AccessLink) drawPercent(percent float64) bool {
	return percent > 0 && l.random.Float64()*100 < percent
}

func (l *AccessLink) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(l.random.Int64N(int64(limit) + 1))
}
