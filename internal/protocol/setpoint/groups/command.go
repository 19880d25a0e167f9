package groups

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxCommandsPerOffer bounds Commands. The origin of a further command offers it again for the next slot.
const maxCommandsPerOffer = 32

// Command is a model.Command for groups in an offer.
type Command struct {
	// issued is the model.Command.Slot.
	issued model.Slot
	origin model.NodeID
	kind   model.CommandKind
	groups model.GroupSet
	amount model.Amount
	// startSlot and endSlot are 0, or those of an order. Both are absolute, so that a repetition changes nothing.
	startSlot, endSlot model.Slot
	// endsSchedule is set for a release that also removes the orders that have not started.
	endsSchedule bool
}

func (c *Command) isRelease() bool { return c.kind == model.CommandGroupRelease }

// splitSlots returns the slot of the commands that act like c, and that of those that conflict with c.
func (c *Command) splitSlots(slots issueSlots) (similar, conflicting model.Slot) {
	if c.isRelease() {
		return slots.released, slots.raised
	}
	return slots.raised, slots.released
}

// compareCommands is a total order with the oldest command first. Among those of one slot the releases count as
// older, so that they lose a conflict.
func compareCommands(a, b Command) int {
	return cmp.Or(cmp.Compare(a.issued, b.issued), cmp.Compare(b.kind, a.kind), cmp.Compare(a.origin, b.origin),
		slices.Compare(a.groups[:], b.groups[:]), cmp.Compare(a.amount.Unit, b.amount.Unit),
		cmp.Compare(a.amount.Value, b.amount.Value), cmp.Compare(a.startSlot, b.startSlot),
		cmp.Compare(a.endSlot, b.endSlot), cmp.Compare(packBit(a.endsSchedule, 1), packBit(b.endsSchedule, 1)))
}

// Commands is the groups' part of an offer. It is in the order of compareCommands, and never modified in place.
type Commands []Command

// Merge adds other, and reports whether that has changed c. It is commutative, associative and idempotent.
func (c *Commands) Merge(other Commands) (hasChanged bool) {
	if len(other) == 0 {
		return false
	}
	union := slices.Concat(*c, other)
	slices.SortFunc(union, compareCommands)
	union = slices.Compact(union)
	union = union[:min(len(union), maxCommandsPerOffer)]
	hasChanged, *c = !slices.Equal(union, *c), union
	return hasChanged
}

func newRefusal(cause error, format string, arguments ...any) error {
	return fmt.Errorf("%w: %w: %s", model.ErrRefused, cause, fmt.Sprintf(format, arguments...))
}

func formatSlot(slot model.Slot) string {
	return time.Unix(0, int64(slot.GetStart())).UTC().Format(time.RFC3339Nano)
}

// CheckRaise returns why cluster forbids the controller origin to raise the group id to amount, or nil.
func CheckRaise(cluster *model.Cluster, origin model.NodeID, id model.GroupID, amount model.Amount) error {
	raise := Command{origin: origin, kind: model.CommandGroupRaise, groups: model.NewGroupSet(id), amount: amount}
	return raise.checkConfiguration(cluster, nil)
}

// checkConfiguration returns why cluster or a block forbids c, or nil.
func (c *Command) checkConfiguration(cluster *model.Cluster, blocked []model.NodeID) error {
	if c.kind != model.CommandGroupRaise && !cluster.IsCommandSite(c.origin) {
		return newRefusal(model.ErrNotPermitted, "controller %d accepts no operator commands; use one of command_sites=%v",
			c.origin, cluster.CommandSites)
	}
	if !c.isRelease() && slices.Contains(blocked, c.origin) {
		return newRefusal(model.ErrNotPermitted, "an operator has blocked controller %d", c.origin)
	}
	for id := range c.groups.ListIDs() {
		group := cluster.GetGroup(id)
		if group == nil {
			return newRefusal(model.ErrUnknownGroup, "id=%d, expected that of a group in the cluster file", id)
		}
		if err := c.checkGroup(group, cluster.SumGroupLoad(group)); err != nil {
			return err
		}
	}
	return nil
}

func (c *Command) checkGroup(group *model.Group, loadKilowatts uint32) error {
	kilowatts, isRaise := c.amount.ConvertToKilowatts(loadKilowatts), c.kind == model.CommandGroupRaise
	switch {
	case isRaise && !slices.Contains(group.RaiseSites, c.origin):
		return newRefusal(model.ErrNotPermitted, "controller %d may not raise group %s, which has raise_sites=%v",
			c.origin, group.Name, group.RaiseSites)
	case isRaise && group.MaxRaiseKilowatts > 0 && kilowatts > group.MaxRaiseKilowatts:
		return newRefusal(model.ErrInvalidAmount, "amount=%v, expected at most max_kw=%d of group %s",
			c.amount, group.MaxRaiseKilowatts, group.Name)
	case kilowatts > loadKilowatts:
		return newRefusal(model.ErrInvalidAmount, "amount=%v, expected at most the load of group %s, %d kW",
			c.amount, group.Name, loadKilowatts)
	case kilowatts == 0 && c.kind == model.CommandGroupOrder:
		return newRefusal(model.ErrInvalidAmount, "amount=%v is 0 kW of the %d kW of group %s, expected more; "+
			"`gridpact release --group %[3]s` ends a level", c.amount, loadKilowatts, group.Name)
	default:
		return nil
	}
}

// checkSequence returns why neither slot nor a later one can apply c, or nil.
func (s *State) checkSequence(cluster *model.Cluster, slot model.Slot, c *Command) error {
	if slot >= c.issued+model.CommandLifetimeSlots {
		return fmt.Errorf("%w: slot=%d, and a command lasts %d slots",
			model.ErrCommandExpired, c.issued, model.CommandLifetimeSlots)
	}
	if c.endSlot != 0 && c.endSlot <= slot {
		return fmt.Errorf("%w: the order has ended at %s", model.ErrCommandExpired, formatSlot(c.endSlot))
	}
	for id := range c.groups.ListIDs() {
		if _, conflicting := c.splitSlots(s.recent.getSlots(id)); c.issued <= conflicting {
			return fmt.Errorf("%w: slot=%d, expected more than %d, that of an opposite command for group %s",
				model.ErrCommandSuperseded, c.issued, conflicting, cluster.GetGroup(id).Name)
		}
	}
	return nil
}

// applyCommand returns s after slot has applied c, or the reason for which it cannot.
func (s State) applyCommand(
	cluster *model.Cluster, slot model.Slot, blocked []model.NodeID, c *Command,
) (State, error) {
	if err := c.checkConfiguration(cluster, blocked); err != nil {
		return State{}, err
	}
	if err := s.checkSequence(cluster, slot, c); err != nil {
		return State{}, err
	}
	s.orders = slices.Clone(s.orders)
	for id := range c.groups.ListIDs() {
		target := newTarget(cluster, id, slot)
		if c.isRelease() {
			s.lowerOrders(target, c)
		} else if err := s.addOrder(target, c); err != nil {
			return State{}, err
		}
	}
	s.sortOrders()
	s.recent = s.recent.addCommand(c)
	return s, s.checkCapacity()
}

// reflectsCommand reports whether s, the state of slot, is as if c had been applied.
// No command that is older than c can then undo its effect.
func (s *State) reflectsCommand(cluster *model.Cluster, slot model.Slot, c *Command) bool {
	for id := range c.groups.ListIDs() {
		similar, _ := c.splitSlots(s.recent.getSlots(id))
		if similar < c.issued || cluster.GetGroup(id) == nil {
			return false
		}
		target, orders := newTarget(cluster, id, slot), s.ListOrders(id)
		if c.isRelease() {
			if slices.ContainsFunc(orders, func(order model.GroupOrder) bool { return target.isLowered(order, c) }) {
				return false
			}
			continue
		}
		added := target.newOrder(c)
		if !slices.ContainsFunc(orders, func(order model.GroupOrder) bool { return target.isCovered(added, order) }) {
			return false
		}
	}
	return true
}
