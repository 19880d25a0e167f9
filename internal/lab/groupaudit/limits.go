package groupaudit

import (
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The documented times of a handover.
const (
	minOverlapSlots  = 4
	maxHandoverSlots = 64
)

func (c *Command) isRelease() bool { return c.Kind == model.CommandGroupRelease }

// getEnd returns the first slot after an order.
func (c *Command) getEnd() model.Slot {
	switch {
	case c.Group.EndSlot != 0:
		return c.Group.EndSlot
	case c.SlotCount == 0:
		return math.MaxInt64 / 2
	case c.Group.StartSlot != 0:
		return c.Group.StartSlot + model.Slot(c.SlotCount)
	default:
		return c.Slot + 1 + model.Slot(c.SlotCount)
	}
}

func (c *Command) endsSchedule() bool {
	return c.Group.Amount.Value == 0 && c.Group.Amount.Unit != model.UnitAll && !c.Group.KeepsSchedule
}

func convertAmount(amount model.Amount, load uint32) uint32 {
	switch amount.Unit {
	case model.UnitAll:
		return load
	case model.UnitBasisPoints:
		return uint32(math.Ceil(float64(amount.Value) * float64(load) / 10_000))
	default:
		return amount.Value
	}
}

func sumLoad(cluster *model.Cluster, group *model.Group) (load uint32) {
	for _, site := range group.Sites {
		load += cluster.Policy.SheddableKilowatts[site]
	}
	return load
}

// groupView has the commands for one group that were not refused, and its loads in kW.
type groupView struct {
	orders, releases []*Command
	// load is that in the checked slot. The others are the extremes of all configurations.
	load, minLoad, maxLoad uint32
}

func (a *Auditor) newGroupView(cluster *model.Cluster, group *model.Group) groupView {
	view := groupView{load: sumLoad(cluster, group), minLoad: math.MaxUint32}
	for index := range a.Files {
		if stated := a.Files[index].GetGroup(group.ID); stated != nil {
			load := sumLoad(&a.Files[index], stated)
			view.minLoad, view.maxLoad = min(view.minLoad, load), max(view.maxLoad, load)
		}
	}
	for _, command := range a.Commands {
		switch {
		case command.Outcome == OutcomeRefused || !command.Group.Groups.Contains(group.ID):
		case command.isRelease():
			view.releases = append(view.releases, command)
		default:
			view.orders = append(view.orders, command)
		}
	}
	return view
}

// getLowerLimit returns what remains of a confirmed order in slot, if that is within its period.
func (a *Auditor) getLowerLimit(view *groupView, order *Command, slot model.Slot) uint32 {
	if order.Outcome != OutcomeConfirmed || slot < order.ConfirmedSlot {
		return 0
	}
	limit := min(convertAmount(order.Group.Amount, view.minLoad), view.minLoad)
	if order.Group.Amount.Unit == model.UnitAll && order.Kind == model.CommandGroupOrder {
		limit = view.load
	}
	for _, release := range view.releases {
		mayFollowStart := release.Slot+model.CommandLifetimeSlots > order.Group.StartSlot
		if release.Slot > order.Slot && release.Slot <= slot && (mayFollowStart || release.endsSchedule()) {
			limit = min(limit, convertAmount(release.Group.Amount, view.minLoad))
		}
	}
	return limit
}

// getUpperLimit returns the most that order can add to the level in slot.
func (a *Auditor) getUpperLimit(view *groupView, order *Command, slot model.Slot) uint32 {
	if slot < max(order.Slot, order.Group.StartSlot) || slot >= a.getLatestEnd(order, slot) {
		return 0
	}
	limit := convertAmount(order.Group.Amount, view.maxLoad)
	for _, release := range view.releases {
		followsStart := order.Group.StartSlot == 0 || release.Slot >= order.Group.StartSlot+a.MaxShiftSlots
		isInForce := release.Outcome == OutcomeConfirmed && release.ConfirmedSlot <= slot
		if isInForce && release.Slot >= order.Slot && (followsStart || release.endsSchedule()) {
			limit = min(limit, convertAmount(release.Group.Amount, view.maxLoad))
		}
	}
	return limit
}

// getLatestEnd allows for a handover to any scheduled order that can have started shortly before slot.
func (a *Auditor) getLatestEnd(order *Command, slot model.Slot) model.Slot {
	end := order.getEnd() + a.MaxShiftSlots
	if slot < end || slot >= end+maxHandoverSlots {
		return end
	}
	if slices.ContainsFunc(a.Commands, func(other *Command) bool {
		start := other.Group.StartSlot
		return other.Outcome != OutcomeRefused && start != 0 && start <= slot &&
			other.getEnd()+a.MaxShiftSlots > order.getEnd()
	}) {
		return end + maxHandoverSlots
	}
	return end
}

// hasHandover reports whether a confirmed, scheduled order has raised the level of its group in slot.
func (a *Auditor) hasHandover(slot model.Slot) bool {
	before, isKnown := a.applied[slot-1]
	return isKnown && a.MaxShiftSlots == 0 && slices.ContainsFunc(a.Commands, func(order *Command) bool {
		if order.Group.StartSlot != slot {
			return false
		}
		for id := range order.Group.Groups.ListIDs() {
			if group := before.cluster.GetGroup(id); group != nil {
				view := a.newGroupView(before.cluster, group)
				if order.ConfirmedSlot < slot && a.getLowerLimit(&view, order, slot) > before.Output.Levels.GetKilowatts(id) {
					return true
				}
			}
		}
		return false
	})
}

func (a *Auditor) checkLevels(applied *appliedSlot, coverage *Coverage) {
	slot := applied.Slot
	for id := range applied.Output.Levels.ListLevels() {
		if applied.cluster.GetGroup(id) == nil {
			a.reportProblem("a removed group has a level; slot=%d, id=%d", slot, id)
		}
	}
	for index := range applied.cluster.Policy.Groups {
		group := &applied.cluster.Policy.Groups[index]
		view, level := a.newGroupView(applied.cluster, group), applied.Output.Levels.GetKilowatts(group.ID)
		var lower, upper uint32
		for _, order := range view.orders {
			upper = max(upper, a.getUpperLimit(&view, order, slot))
			required, end := a.getLowerLimit(&view, order, slot), order.getEnd()
			if order.Group.StartSlot != 0 && slot < order.Group.StartSlot+a.MaxShiftSlots || slot >= end+minOverlapSlots {
				continue
			}
			problem := "a confirmed order is lost"
			if slot >= end {
				// An order that ends just after the next block has started can have replaced this one.
				mayBeReplaced := slices.ContainsFunc(view.orders, func(other *Command) bool {
					return end < other.getEnd() && other.getEnd() <= slot
				})
				if required == 0 || mayBeReplaced || order.Group.StartSlot >= end-1 || !a.hasHandover(end) {
					continue
				}
				problem = "the load dips between two blocks"
				coverage.Handovers++
			}
			lower = max(lower, required)
			if level < required {
				a.reportProblem("%s; slot=%d has level_kw=%d for group %s, expected at least %d by %+v",
					problem, slot, level, group.Name, required, *order)
			}
		}
		if level > upper {
			a.reportProblem("a level has no order; slot=%d has level_kw=%d for group %s, expected at most %d",
				slot, level, group.Name, upper)
		}
		if upper > 0 {
			coverage.LevelCount++
		}
		if upper > 0 && lower == upper {
			coverage.ExactLevelCount++
		}
	}
}

// checkPermission requires that some configuration permits a command that was confirmed.
func (a *Auditor) checkPermission(command *Command) {
	for id := range command.Group.Groups.ListIDs() {
		isPermitted := func(file model.Cluster) bool {
			group := file.GetGroup(id)
			if group == nil {
				return false
			}
			load := sumLoad(&file, group)
			kilowatts := convertAmount(command.Group.Amount, load)
			if command.Kind != model.CommandGroupRaise {
				return kilowatts <= load && file.IsCommandSite(command.Origin)
			}
			isWithinCap := group.MaxRaiseKilowatts == 0 || kilowatts <= group.MaxRaiseKilowatts
			return kilowatts <= load && isWithinCap && slices.Contains(group.RaiseSites, command.Origin)
		}
		if command.Outcome == OutcomeConfirmed && !slices.ContainsFunc(a.Files, isPermitted) {
			a.reportProblem("a forbidden command is confirmed; id=%d, command=%+v", id, *command)
		}
	}
}
