package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// order is an operator's floor on the output. It needs no confirmation.
type order struct {
	extent
	origin          model.NodeID
	sourceInterface model.Interface
	isPresent       bool
}

// releaseMarker ends the proposals whose first slot is at most through.
type releaseMarker struct {
	through   model.Slot
	isPresent bool
}

func (m releaseMarker) ends(first model.Slot) bool { return m.isPresent && first <= m.through }

// state is a decoded model.OutputState, in absolute slots.
type state struct {
	output uint32
	// demand is what the output would be without a restoration policy. It never exceeds output.
	demand uint32
	restoration
	holds   holdTable
	order   order
	release releaseMarker
	// blocked is ascending, and receipts is ascending by origin.
	blocked  []model.NodeID
	receipts []receipt
}

// removeExpired removes what has no effect on slot or a later one.
func (s *state) removeExpired(slot model.Slot) {
	s.holds.removeExpired(slot)
	if s.order.last < slot {
		s.order = order{}
	}
	if slot >= s.release.through+MaxStandingSlots {
		s.release = releaseMarker{}
	}
	s.receipts = slices.DeleteFunc(s.receipts, func(r receipt) bool { return r.isExpiredIn(slot) })
}

// appendAdmissible appends the proposals of offer that no cap, block or release excludes, to an empty slice.
func (s *state) appendAdmissible(candidates []candidate, cluster *model.Cluster, offer *Offer) []candidate {
	return slices.DeleteFunc(offer.appendCandidates(candidates), func(c candidate) bool {
		return int(c.controller) >= cluster.GetSize() || c.kilowatts > cluster.GetProposalCap(c.controller) ||
			s.isBlocked(c.controller) || c.kind != kindOneSlot && s.release.ends(c.first)
	})
}

// Describe returns the state that value, the value of slot, leaves for the next slot. The highest hold comes first.
func Describe(slot model.Slot, value model.Value) model.SheddingStatus {
	s := decodeState(slot, &value, nil)
	convertHold := func(e extent, id model.NodeID, sourceInterface model.Interface) model.Hold {
		if e.last == Forever {
			e.last = 0
		}
		return model.Hold{Kilowatts: e.kilowatts, Owner: id, Interface: sourceInterface, HasOwner: true, LastSlot: e.last}
	}
	status := model.SheddingStatus{Setpoint: value.Proposal, Blocked: s.blocked, HasOrder: s.order.isPresent, IsRestoring: s.output > s.demand}
	if s.order.isPresent {
		status.Order = convertHold(s.order.extent, s.order.origin, s.order.sourceInterface)
	}
	slices.SortStableFunc(s.holds, func(a, b hold) int { return compareExtents(b.extent, a.extent) })
	for _, h := range s.holds {
		described := convertHold(h.extent, h.controller, h.tag.GetInterface())
		if h.owner == noOwner {
			described.Owner, described.HasOwner = 0, false
		}
		status.Holds = append(status.Holds, described)
	}
	return status
}

// DetachState returns the output state of value, the value of slot, for use in a refused slot. Every
// lifetime and age is relative, so the holds last as long after that slot as they did after this one.
func DetachState(slot model.Slot, value model.Value) model.OutputState {
	s := decodeState(slot, &value, nil)
	s.holds.normalize()
	return s.encode(slot, model.Proposal{})
}
