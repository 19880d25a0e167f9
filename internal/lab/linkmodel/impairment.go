package linkmodel

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Direction selects the directions of a link. The zero value means both.
type Direction string

// Directions, as seen from the link's controller.
const (
	DirectionBoth Direction = "both"
	DirectionIn   Direction = "in"
	DirectionOut  Direction = "out"
)

// Impairment is a temporary fault of one link. Impairments add up.
type Impairment struct {
	// Direction applies to Cut and LossPercent.
	Direction Direction
	// Cut drops every datagram whose other end is not in Group. A partition is
	// the same Cut on the link of each member; an isolation has an empty Group.
	Cut bool
	// Group is ascending.
	Group       []model.NodeID
	LossPercent float64
	// ReorderPercent of the sent datagrams get a uniform extra delay of up to ReorderDelay.
	ReorderPercent float64
	ReorderDelay   time.Duration
	// ChangesAddress ends all mappings of an edge link once, as a new address or another uplink does.
	ChangesAddress bool `json:",omitempty"`
}

type activeImpairment struct {
	id int
	Impairment
}

// AddImpairment starts an impairment, replacing any with the same id.
func (l *AccessLink) AddImpairment(id int, impairment Impairment) {
	if impairment.ChangesAddress {
		clear(l.translator.mappings)
		return
	}
	l.RemoveImpairment(id)
	l.impairments = append(l.impairments, activeImpairment{id, impairment})
}

// RemoveImpairment ends the impairment with the given id, if there is one.
func (l *AccessLink) RemoveImpairment(id int) {
	l.impairments = slices.DeleteFunc(l.impairments, func(active activeImpairment) bool { return active.id == id })
}

func (l *AccessLink) applyDrops(direction Direction, peer model.NodeID) Fate {
	for index := range l.impairments {
		impairment := &l.impairments[index]
		if impairment.Direction != direction && impairment.Direction != DirectionBoth && impairment.Direction != "" {
			continue
		}
		if _, inGroup := slices.BinarySearch(impairment.Group, peer); impairment.Cut && !inGroup {
			return FateCut
		}
		if l.drawPercent(impairment.LossPercent) {
			return FateLost
		}
	}
	return FateForwarded
}

func (l *AccessLink) drawReorderDelay() (delay time.Duration) {
	for index := range l.impairments {
		if impairment := &l.impairments[index]; l.drawPercent(impairment.ReorderPercent) {
			delay += l.drawDuration(impairment.ReorderDelay)
		}
	}
	return delay
}
