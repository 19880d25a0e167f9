package groups

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// target is one group of a command, in the slot that applies the command.
type target struct {
	*model.Group
	loadKilowatts uint32
	slot          model.Slot
}

func newTarget(cluster *model.Cluster, id model.GroupID, slot model.Slot) target {
	group := cluster.GetGroup(id)
	return target{group, cluster.SumGroupLoad(group), slot}
}

// getKilowatts returns the part of amount that the group can shed. A level can exceed a load that has fallen since.
func (t target) getKilowatts(amount model.Amount) uint32 {
	return min(amount.ConvertToKilowatts(t.loadKilowatts), t.loadKilowatts)
}

// newOrder returns what the order or raise c adds to the group.
func (t target) newOrder(c *Command) model.GroupOrder {
	order := model.GroupOrder{Group: t.ID, Amount: c.amount, StartSlot: c.startSlot, EndSlot: c.endSlot}
	if c.startSlot > t.slot {
		return order
	}
	order = startOrder(order, t.loadKilowatts)
	if c.kind == model.CommandGroupRaise {
		// A raise must not follow a later load beyond max_kw.
		order.Amount.Unit = model.UnitKilowatts
	}
	return order
}

// isCovered reports whether cover keeps the level at or above order throughout its period. Both must start together,
// because a release can lower a started order and leave the schedule.
func (t target) isCovered(order, cover model.GroupOrder) bool {
	isAsHigh := t.getKilowatts(cover.Amount) >= t.getKilowatts(order.Amount) &&
		(cover.Amount.Unit == model.UnitAll || order.Amount.Unit != model.UnitAll)
	return cover.Group == order.Group && isAsHigh && cover.StartSlot == order.StartSlot && getEnd(cover) >= getEnd(order)
}

// checkOrder refuses an operator's order that asks for a lower level or an earlier end than standing gives.
func (t target) checkOrder(order, standing model.GroupOrder) error {
	start := max(order.StartSlot, t.slot)
	switch level := t.getKilowatts(standing.Amount); {
	case standing.StartSlot > start || getEnd(standing) <= start:
		return nil
	case level > t.getKilowatts(order.Amount):
		return newRefusal(model.ErrBelowLevel, "amount=%v is below the level of %d kW that group %s has at %s; "+
			"`gridpact release --group %[3]s --to AMOUNT` lowers a level", order.Amount, level, t.Name, formatSlot(start))
	case t.isCovered(order, standing) && getEnd(standing) > getEnd(order):
		return newRefusal(model.ErrBelowLevel, "group %s has an order of %d kW beyond %s, the end of this one; "+
			"`gridpact release --group %[1]s [--to AMOUNT]` ends or lowers it", t.Name, level, formatSlot(order.EndSlot))
	default:
		return nil
	}
}

// addOrder applies the order or raise c to one group. It modifies s.orders in place, and leaves them unsorted.
func (s *State) addOrder(group target, c *Command) error {
	added, isCovered := group.newOrder(c), false
	// A repetition stays valid after a higher order has been added.
	if slices.Contains(s.orders, added) {
		return nil
	}
	for _, standing := range s.orders {
		if standing.Group == group.ID && c.kind == model.CommandGroupOrder {
			if err := group.checkOrder(added, standing); err != nil {
				return err
			}
		}
		isCovered = isCovered || group.isCovered(added, standing)
	}
	if !isCovered {
		s.orders = slices.DeleteFunc(s.orders, func(order model.GroupOrder) bool { return group.isCovered(order, added) })
		s.orders = append(s.orders, added)
	}
	return nil
}

// isLowered reports whether the release c changes order.
func (t target) isLowered(order model.GroupOrder, c *Command) bool {
	if order.Group != t.ID || !order.HasStarted() {
		return order.Group == t.ID && c.endsSchedule
	}
	if c.amount.Unit == model.UnitAll {
		return order.Amount.Value > t.loadKilowatts
	}
	// An order of all must not follow a later load beyond the amount of the release.
	return c.amount.Value == 0 || order.Amount.Unit == model.UnitAll || order.Amount.Value > t.getKilowatts(c.amount)
}

// lowerOrders applies the release c to one group. It modifies s.orders in place, and leaves them unsorted.
func (s *State) lowerOrders(group target, c *Command) {
	remaining := s.orders[:0]
	for _, order := range s.orders {
		if group.isLowered(order, c) {
			order.Amount = model.Amount{Value: group.getKilowatts(c.amount)}
		}
		if order.Amount != (model.Amount{}) {
			remaining = append(remaining, order)
		}
	}
	s.orders = remaining
}

func (s *State) countTimedOrders() (count int) {
	for _, order := range s.orders {
		if isTimed(order) {
			count++
		}
	}
	return count
}

func (s *State) checkCapacity() error {
	const remedy = "wait for the end of one, or release a group"
	if count := s.countTimedOrders(); count > model.MaxTimedGroupOrders {
		return newRefusal(model.ErrTooManyOrders, "the groups would have %d orders with a start or an end, "+
			"expected at most %d; %s", count, model.MaxTimedGroupOrders, remedy)
	}
	if len(s.orders) > model.MaxGroupOrders {
		return newRefusal(model.ErrTooManyOrders, "the groups would have %d orders, expected at most %d; %s",
			len(s.orders), model.MaxGroupOrders, remedy)
	}
	return nil
}
