package schedule

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// serverSpareDatagrams is the spare budget from which a controller has room for the background requests of several peers.
const serverSpareDatagrams = 6

// GetSpareBudget returns how many datagrams id can receive besides those of its duties, in this slot and in the next, in which a reply can arrive.
func (s *Schedule) GetSpareBudget(id model.NodeID) int {
	slot := s.ctx.Slot
	roles := s.GetRoles(slot)
	return min(roles.GetSpareBudget(id, s.GetRoles(slot-1)), s.GetRoles(slot+1).GetSpareBudget(id, roles))
}

// HasSpareBudget reports whether the duties of id leave room for background requests.
func (s *Schedule) HasSpareBudget(id model.NodeID) bool {
	return s.GetSpareBudget(id) >= serverSpareDatagrams
}
