// Package groups defines the decided orders of the load groups, and the commands that change them. It is pure.
// docs/protocol/groups.md has the rules and their reasons.
//
// The level of a group is the highest of its started orders. Orders and raises only add an order, so they commute, and
// one slot applies many. Every command is idempotent, so the state needs no receipts: a controller reads the outcome
// of its command from the orders. Only a release conflicts with the others, and the newer of the two wins.
package groups

import (
	"cmp"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// overlapSlots is for how long after the mark of an order's start its predecessors stay, so that equipment can act.
	overlapSlots = 4
	// maxHandoverSlots bounds the time for which an ended order awaits that mark.
	maxHandoverSlots = 64
)

// State is the groups' part of a slot's value. The zero value has no orders.
// Its slices are never modified in place, so a copy is independent.
type State struct {
	// orders is in the order of compareOrders. No order covers another one when it is added.
	orders []model.GroupOrder
	// handoverSlot has started one order and ended another, or is 0. Until it is cleared, the latter stays.
	handoverSlot model.Slot
	recent       recentCommands
}

// NewReleasedState returns the state in which slot has released every group. It refuses the orders issued up to slot.
func NewReleasedState(cluster *model.Cluster, slot model.Slot) State {
	if len(cluster.Policy.Groups) == 0 {
		return State{}
	}
	return State{recent: recentCommands{overflow: issueSlots{released: slot}}}
}

// getEnd returns the first slot after order, as a comparable value.
func getEnd(order model.GroupOrder) model.Slot { return cmp.Or(order.EndSlot, math.MaxInt64) }

func isTimed(order model.GroupOrder) bool { return order.StartSlot != 0 || order.EndSlot != 0 }

func compareOrders(a, b model.GroupOrder) int {
	return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.StartSlot, b.StartSlot), cmp.Compare(a.EndSlot, b.EndSlot),
		cmp.Compare(a.Amount.Unit, b.Amount.Unit), cmp.Compare(a.Amount.Value, b.Amount.Value))
}

// IsEmpty reports whether s is the zero value.
func (s *State) IsEmpty() bool {
	return len(s.orders) == 0 && s.handoverSlot == 0 && s.recent.isEmpty()
}

// GetOrders returns the orders of all groups, by group and start. The caller must not modify them.
func (s *State) GetOrders() []model.GroupOrder { return s.orders }

// ListOrders returns the part of GetOrders that belongs to group.
func (s *State) ListOrders(group model.GroupID) []model.GroupOrder {
	first := 0
	for first < len(s.orders) && s.orders[first].Group < group {
		first++
	}
	end := first
	for end < len(s.orders) && s.orders[end].Group == group {
		end++
	}
	return s.orders[first:end:end]
}

// GetLevels returns the level of each group.
func (s *State) GetLevels() model.GroupLevels {
	var storage [model.MaxGroupLevelsBytes]byte
	buffer, level := storage[:0], uint32(0)
	for index, order := range s.orders {
		if order.HasStarted() {
			level = max(level, order.Amount.Value)
		}
		if isLast := index+1 == len(s.orders) || s.orders[index+1].Group != order.Group; isLast && level > 0 {
			buffer, level = model.AppendGroupLevel(buffer, order.Group, level), 0
		}
	}
	return model.GroupLevels(buffer)
}

// IsAwaitingMark reports whether the end of an order waits for the mark of a slot.
func (s *State) IsAwaitingMark() bool { return s.handoverSlot != 0 }

// Input has everything but the previous state that Advance reads.
type Input struct {
	Slot model.Slot
	// MarkedSlot is the newest marked slot that is due, or 0 during an outage.
	MarkedSlot model.Slot
	Commands   Commands
	// Blocked holds the sites that an operator has blocked.
	Blocked []model.NodeID
}

// Advance returns the state of input.Slot, which follows that of s. It is deterministic.
func Advance(s State, cluster *model.Cluster, input *Input) State {
	if s.IsEmpty() && len(input.Commands) == 0 {
		return State{}
	}
	s.orders = slices.DeleteFunc(slices.Clone(s.orders), func(order model.GroupOrder) bool {
		// An order whose whole period has passed without a decision is not shed afterwards.
		return cluster.GetGroup(order.Group) == nil || !order.HasStarted() && getEnd(order) <= input.Slot
	})
	s.recent = s.recent.removeExpired(input.Slot)
	hasStart := s.startOrders(cluster, input.Slot)
	// The newest command is first, so that no slot applies one and then undoes a part of it. Its origin would miss that.
	for _, command := range slices.Backward(input.Commands) {
		// A raise lasts until a release, so one that is decided during an outage would be shed long after its cause.
		if command.kind == model.CommandGroupRaise && input.MarkedSlot == 0 {
			continue
		}
		if next, err := s.applyCommand(cluster, input.Slot, input.Blocked, &command); err == nil {
			s, hasStart = next, hasStart || command.startSlot != 0 && command.startSlot <= input.Slot
		}
	}
	s.endOrders(input, hasStart)
	s.limitRecords()
	return s
}

// startOrders starts the orders that are due, and reports whether there are any. It modifies s.orders in place.
func (s *State) startOrders(cluster *model.Cluster, slot model.Slot) (hasStart bool) {
	for index := range s.orders {
		order := &s.orders[index]
		if order.StartSlot <= slot && (!order.HasStarted() || order.Amount.Unit == model.UnitAll) {
			hasStart = hasStart || !order.HasStarted()
			*order = startOrder(*order, cluster.SumGroupLoad(cluster.GetGroup(order.Group)))
		}
	}
	s.sortOrders()
	return hasStart
}

func (s *State) sortOrders() {
	slices.SortFunc(s.orders, compareOrders)
	s.orders = slices.Compact(s.orders)
}

// startOrder converts the amount of order to kW.
func startOrder(order model.GroupOrder, loadKilowatts uint32) model.GroupOrder {
	order.StartSlot, order.Amount.Value = 0, order.Amount.ConvertToKilowatts(loadKilowatts)
	if order.Amount.Unit == model.UnitBasisPoints {
		order.Amount.Unit = model.UnitKilowatts
	}
	return order
}

// endOrders removes the orders that have ended. If a scheduled order starts in the same slot, they stay until its
// load is off, so that the total does not dip. It modifies s.orders in place.
func (s *State) endOrders(input *Input, hasStart bool) {
	if hasStart {
		s.handoverSlot = input.Slot
	}
	isAwaitingSuccessor := func(order model.GroupOrder) bool {
		return getEnd(order) <= s.handoverSlot && input.Slot < order.EndSlot+maxHandoverSlots
	}
	if input.MarkedSlot >= s.handoverSlot+overlapSlots || !slices.ContainsFunc(s.orders, isAwaitingSuccessor) {
		s.handoverSlot = 0
	}
	s.orders = slices.DeleteFunc(s.orders, func(order model.GroupOrder) bool {
		return getEnd(order) <= input.Slot && !isAwaitingSuccessor(order)
	})
}

// MoveSchedule applies moveSlot, which keeps 0 and the sequence of slots, to the start and the end of each order.
func (s *State) MoveSchedule(moveSlot func(model.Slot) model.Slot) {
	s.orders, s.handoverSlot = slices.Clone(s.orders), moveSlot(s.handoverSlot)
	for index := range s.orders {
		order := &s.orders[index]
		order.StartSlot, order.EndSlot = moveSlot(order.StartSlot), moveSlot(order.EndSlot)
	}
}

// ForgetCommands is for a rewind, which no command outlasts.
func (s *State) ForgetCommands() { s.recent = recentCommands{} }
