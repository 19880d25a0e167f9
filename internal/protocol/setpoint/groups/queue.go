package groups

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// maxPendingCommands bounds the commands of one controller that wait for a decision.
	maxPendingCommands = maxCommandsPerOffer
	// maxStartAge is by how much a start can be past and still mean now, because clients state it in whole seconds.
	maxStartAge = 8
)

// View is what a controller knows of the newest state from which all later slots derive.
type View struct {
	Cluster *model.Cluster
	Slot    model.Slot
	State   State
	Blocked []model.NodeID
}

// checkCommand returns why slot would not apply c if no other command came first, or nil.
func (v *View) checkCommand(slot model.Slot, c *Command) error {
	next := Advance(v.State, v.Cluster, &Input{Slot: slot, MarkedSlot: v.Slot})
	_, err := next.applyCommand(v.Cluster, slot, v.Blocked, c)
	return err
}

// Result is the outcome of a command. Error is nil if the state of Slot reflects it.
type Result struct {
	ID    uint64
	Error error
	Slot  model.Slot
}

type queuedCommand struct {
	Command
	id         uint64
	isCanceled bool
	// lastOffered is the last slot for which the command was offered, or 0.
	lastOffered model.Slot
}

// isNoOperation is true for a raise to 0 kW, as a relay writes when it resets. It must not supersede a release.
func (c *queuedCommand) isNoOperation() bool {
	return c.kind == model.CommandGroupRaise && c.amount.Unit != model.UnitAll && c.amount.Value == 0
}

// Queue holds one controller's commands for groups until they are applied or fail. The zero value is empty.
type Queue struct {
	entries      []queuedCommand
	observedSlot model.Slot
	// history has the records of all observed states, beyond their lifetime. unobserved bounds those of the other states.
	history    map[model.GroupID]issueSlots
	unobserved issueSlots
}

// Submit queues request, which controller origin takes during slot, under id. request.Slot must not be 0.
func (q *Queue) Submit(view *View, origin model.NodeID, slot model.Slot, request *model.Command, id uint64) error {
	command, err := convertCommand(origin, slot, request)
	if err != nil {
		return err
	}
	if err := command.checkConfiguration(view.Cluster, view.Blocked); err != nil {
		return err
	}
	entry := queuedCommand{Command: command, id: id}
	if !entry.isNoOperation() {
		if err := q.orderCommand(view.Cluster, &entry.Command, request.SentAfterSlot, slot); err != nil {
			return err
		}
		if err := view.checkCommand(slot+1, &entry.Command); err != nil {
			return err
		}
	}
	q.entries = slices.DeleteFunc(q.entries, func(entry queuedCommand) bool {
		return slot >= entry.issued+recordLifetimeSlots
	})
	if len(q.entries) >= maxPendingCommands {
		return fmt.Errorf("%w: %d commands for groups are pending on controller %d, which is the limit",
			model.ErrRefused, len(q.entries), origin)
	}
	q.entries = append(q.entries, entry)
	return nil
}

func convertCommand(origin model.NodeID, slot model.Slot, request *model.Command) (Command, error) {
	terms := &request.Group
	c := Command{issued: request.Slot, origin: origin, kind: request.Kind, groups: terms.Groups, amount: terms.Amount}
	if c.amount.Unit == model.UnitAll || c.amount.Value == 0 {
		c.amount.Value = 0
		if c.amount.Unit == model.UnitBasisPoints {
			c.amount.Unit = model.UnitKilowatts
		}
	}
	c.endsSchedule = c.isRelease() && c.amount == model.Amount{} && !terms.KeepsSchedule
	switch {
	case c.groups == model.GroupSet{}:
		return c, newRefusal(model.ErrUnknownGroup, "the command names no group")
	case c.amount.Unit > model.UnitAll:
		return c, newRefusal(model.ErrInvalidAmount, "unit=%d, expected at most %d", c.amount.Unit, model.UnitAll)
	case c.amount.Unit == model.UnitBasisPoints && c.amount.Value > 100*model.BasisPointsPerPercent:
		return c, newRefusal(model.ErrInvalidAmount, "amount=%v, expected at most 100%%", c.amount)
	case terms.StartSlot == 0 && terms.EndSlot == 0 && request.SlotCount == 0:
		return c, nil
	case c.kind != model.CommandGroupOrder:
		return c, newRefusal(model.ErrInvalidTime, "only an order can have a start, an end or a duration")
	default:
		return c, c.setPeriod(slot, request)
	}
}

// setPeriod counts a duration without a start from the slot after c.issued, so that a resent request has the same end.
func (c *Command) setPeriod(slot model.Slot, request *model.Command) error {
	const maxDays = model.MaxScheduleSlots / (24 * 3600 * 4)
	duration := model.Slot(request.SlotCount)
	c.startSlot, c.endSlot = request.Group.StartSlot, request.Group.EndSlot
	switch {
	case duration < 0 || duration > model.MaxScheduleSlots:
		return newRefusal(model.ErrInvalidTime, "slot_count=%d, expected a duration of at most %d days", duration, maxDays)
	case duration > 0 && c.endSlot != 0:
		return newRefusal(model.ErrInvalidTime, "the order has an end and a duration, expected at most one")
	case max(c.startSlot, c.endSlot, c.startSlot+duration) > slot+model.MaxScheduleSlots:
		return newRefusal(model.ErrInvalidTime, "the order starts or ends over %d days from now, after %s",
			maxDays, formatSlot(slot+model.MaxScheduleSlots))
	case c.startSlot != 0 && c.startSlot < slot-maxStartAge:
		return newRefusal(model.ErrInvalidTime, "the start, %s, is in the past; the time is %s",
			formatSlot(c.startSlot), formatSlot(slot))
	}
	if duration > 0 {
		c.endSlot = cmp.Or(c.startSlot, c.issued+1) + duration
	}
	switch {
	case c.endSlot != 0 && c.endSlot <= slot+1:
		return newRefusal(model.ErrInvalidTime, "the end, %s, is in the past; the next slot starts at %s",
			formatSlot(c.endSlot), formatSlot(slot+1))
	case c.endSlot != 0 && c.endSlot <= c.startSlot:
		return newRefusal(model.ErrInvalidTime, "the end, %s, does not follow the start, %s",
			formatSlot(c.endSlot), formatSlot(c.startSlot))
	default:
		return nil
	}
}

// orderCommand gives c, which arrives during slot, an issued slot under which it undoes no command since sentAfterSlot.
// The observed slots are checked here. The coordinators check the later ones, because the result does not exceed them.
func (q *Queue) orderCommand(cluster *model.Cluster, c *Command, sentAfterSlot, slot model.Slot) error {
	if sentAfterSlot == 0 {
		return nil
	}
	for id := range c.groups.ListIDs() {
		// A later slot precedes a backward step of the clocks.
		_, conflicting := c.splitSlots(q.history[id].join(q.unobserved))
		if sentAfterSlot <= conflicting && conflicting <= slot+1 {
			return fmt.Errorf("%w: it can have been sent in slot=%d, and group %s can have had an opposite command up "+
				"to slot %d; repeat it if it is current",
				model.ErrCommandSuperseded, sentAfterSlot, cluster.GetGroup(id).Name, conflicting)
		}
	}
	c.issued = min(c.issued, max(sentAfterSlot, q.observedSlot))
	return nil
}

// Cancel stops offering the command id. An offer that was already sent can still be applied.
func (q *Queue) Cancel(id uint64) {
	if index := slices.IndexFunc(q.entries, func(entry queuedCommand) bool { return entry.id == id }); index >= 0 {
		q.entries[index].isCanceled = true
	}
}

// TakeCommands returns the commands for the offer for slot: all that view does not rule out.
func (q *Queue) TakeCommands(view *View, slot model.Slot) (commands Commands) {
	for index := range q.entries {
		entry := &q.entries[index]
		isActive := !entry.isCanceled && !entry.isNoOperation() && entry.issued <= slot
		if isActive && view.checkCommand(slot, &entry.Command) == nil {
			entry.lastOffered = slot
			commands.Merge(Commands{entry.Command})
		}
	}
	return commands
}

// CollectResults takes the views in ascending order, and returns the outcomes that view establishes. A command that
// can have been applied, and whose effect has ended since, is dropped without a result.
func (q *Queue) CollectResults(view *View) (results []Result) {
	pending := q.entries[:0]
	q.observeState(view)
	for _, entry := range q.entries {
		if entry.isNoOperation() || view.State.reflectsCommand(view.Cluster, view.Slot, &entry.Command) {
			results = append(results, Result{ID: entry.id, Slot: view.Slot})
			continue
		}
		switch err := view.checkCommand(view.Slot+1, &entry.Command); {
		case err == nil || view.Slot < entry.lastOffered:
			pending = append(pending, entry)
		case entry.lastOffered == 0 || view.excludesApplication(&entry.Command):
			results = append(results, Result{entry.id, err, view.Slot})
		}
	}
	q.entries = pending
	return results
}

// excludesApplication reports whether the state would still have a record of c if any slot had applied it.
func (v *View) excludesApplication(c *Command) bool {
	for id := range c.groups.ListIDs() {
		if similar, _ := c.splitSlots(v.State.recent.getSlots(id)); similar < c.issued {
			return v.Slot < c.issued+recordLifetimeSlots
		}
	}
	return false
}

func (q *Queue) observeState(view *View) {
	if view.Slot-q.observedSlot > recordLifetimeSlots-model.CommandLifetimeSlots {
		// The missed slots can have applied a command whose record has expired.
		q.unobserved = q.unobserved.join(issueSlots{view.Slot - recordLifetimeSlots, view.Slot - recordLifetimeSlots})
	}
	q.observedSlot, q.unobserved = view.Slot, q.unobserved.join(view.State.recent.overflow)
	for _, entry := range view.State.recent.records {
		if q.history == nil {
			q.history = map[model.GroupID]issueSlots{}
		}
		q.history[entry.group] = q.history[entry.group].join(entry.getIssueSlots())
	}
}
