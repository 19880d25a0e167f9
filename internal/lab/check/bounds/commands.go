package bounds

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// unstampedLifetimeSlots is the lifetime of a command whose record has no slot, as in history format 3.
const unstampedLifetimeSlots = 48

// command is an operator's command that a controller was given.
type command struct {
	// request is its KindCommandRequested record.
	request history.Record
	// applied holds the slots that can have applied it. If hasSucceeded, one of them has.
	applied      slotRange
	hasSucceeded bool
	// riseMarkSlot is the latest slot for the mark of a rise that an order follows. Under a restoration policy, the order bounds falls until then.
	riseMarkSlot model.Slot
	// extendedSlot is the last slot through which an expired order can have lasted for its fall, or 0.
	extendedSlot model.Slot
	// hasLostPolicy is set once a slot that can follow the order has lacked RestoresOnlyOnRelease.
	hasLostPolicy bool
}

func (c *command) replacesOrder() bool {
	return c.request.Command == model.CommandRelease || c.request.Command == model.CommandOrder
}

// precedes reports whether c was applied before other, if both were applied.
func (c *command) precedes(other *command) bool {
	return c.applied.latest < other.applied.earliest || c.request.Slot != 0 && c.request.Slot < other.request.Slot
}

// getOrderEnd returns the first slot without the order. Its slot count can run from its submission or from its application.
func (c *command) getOrderEnd() slotRange {
	if c.request.SlotCount == 0 {
		return slotRange{noSlot, noSlot}
	}
	return slotRange{c.applied.earliest - 1 + model.Slot(c.request.SlotCount), c.applied.latest + model.Slot(c.request.SlotCount)}
}

// commandLog follows the commands until they can have no further effect.
type commandLog struct {
	// pending holds the commands that the present slot or a later one can apply.
	pending []*command
	// inForce holds the commands that can have been applied, and that no later one has certainly replaced.
	inForce []*command
}

// AddCommand takes a KindCommandRequested record. clockError is how far the controller's time can be behind.
func (m *Model) AddCommand(record *history.Record, clockError time.Duration) {
	applied := slotRange{model.GetSlot(record.At-clockError) + 1, record.Slot + model.CommandLifetimeSlots}
	if record.Slot == 0 {
		applied.latest = applied.earliest + unstampedLifetimeSlots
	}
	if applied.earliest <= applied.latest {
		m.commands.pending = append(m.commands.pending, &command{request: *record, applied: applied})
	}
}

// AddCommandSuccess takes a KindCommandSucceeded record. No older command may be applied afterwards.
func (m *Model) AddCommandSuccess(record *history.Record) {
	pending := m.commands.pending
	// A controller that was paused takes equal commands at one instant. The record is that of the first one that its slot can have applied.
	var succeeded *command
	for _, c := range pending {
		if !c.hasSucceeded && record.IsSuccessOf(&c.request) && (succeeded == nil || succeeded.applied.latest < record.Slot) {
			succeeded = c
		}
	}
	if succeeded == nil {
		return
	}
	succeeded.hasSucceeded = true
	for _, other := range pending {
		if other == succeeded || other.precedes(succeeded) {
			other.applied.latest = max(other.applied.earliest, min(other.applied.latest, record.Slot))
		}
	}
}

func (l *commandLog) isPending(slot model.Slot) bool {
	return slices.ContainsFunc(l.pending, func(c *command) bool { return c.applied.earliest <= slot })
}

// applyCommands widens the lower bounds for each command that the slot can have applied,
// and narrows the upper bounds for each one that has certainly been applied by its end.
func (m *Model) applyCommands(seen *Observation) {
	log, slot := &m.commands, seen.Slot
	log.pending = slices.DeleteFunc(log.pending, func(c *command) bool { return c.applied.latest < slot })
	for _, c := range log.pending {
		if c.applied.earliest <= slot && !slices.Contains(log.inForce, c) {
			log.inForce = append(log.inForce, c)
		}
	}
	m.applyBlocks(slot)
	for _, c := range log.pending {
		if c.applied.earliest <= slot && c.replacesOrder() {
			m.allowReset(c, seen)
		}
		if c.hasSucceeded && c.applied.latest == slot {
			m.completeCommand(c)
		}
	}
}

// applyBlocks ends the writes of each site that can be blocked in slot, or certainly is.
func (m *Model) applyBlocks(slot model.Slot) {
	for _, c := range m.commands.inForce {
		if c.request.Command != model.CommandBlock {
			continue
		}
		isUnblock := func(other *command) bool {
			return other.request.Command == model.CommandUnblock && other.request.Peer == c.request.Peer
		}
		isCertain := c.hasSucceeded && c.applied.latest <= slot && !slices.ContainsFunc(m.commands.inForce, isUnblock)
		for _, owner := range m.requests.sites[c.request.Peer] {
			if owner.allowEnd(slot); isCertain {
				owner.endWrites(slotRange{slot, slot})
				owner.blockedSlot = slot
			}
		}
	}
}

// endSetpointByOrder follows the slot of seen. If that has applied an order, no later slot keeps its setpoint.
func (m *Model) endSetpointByOrder(seen *Observation, previousOutput Range) {
	for _, c := range m.commands.pending {
		if c.request.Command != model.CommandOrder || c.applied.earliest > seen.Slot {
			continue
		}
		if m.policy.RestoresOnlyOnRelease {
			m.keepAuthorization(c, seen, previousOutput)
		}
		if m.lastSetpoint.Low = 0; c.hasSucceeded && c.applied.earliest == c.applied.latest {
			m.lastSetpoint.High = 0
		}
	}
}

// keepAuthorization lets the fall of order follow a higher setpoint of its slot that leaves no floor.
func (m *Model) keepAuthorization(order *command, seen *Observation, previousOutput Range) {
	r, kilowatts, setpoint := &m.restoration, order.request.Decision.Kilowatts, seen.Decision.Kilowatts
	r.mayBeAuthorized = r.mayBeAuthorized || kilowatts <= previousOutput.High && setpoint > max(m.floor.Low, kilowatts)
	// An order for one slot bounds that fall, but not the next slot's demand. An interruption can have dropped part of previousOutput.
	isCertain := order.hasSucceeded && order.applied.earliest == order.applied.latest && order.request.SlotCount != 1 && seen.Decision.HasOutput && !seen.MayHaveLateMark
	r.isAuthorized = r.isAuthorized || isCertain && kilowatts <= previousOutput.Low && setpoint > max(m.floor.High, kilowatts)
}

// allowReset takes a release or an order that the slot can have applied.
func (m *Model) allowReset(c *command, seen *Observation) {
	m.lastSetpoint.Low = 0
	if r, kilowatts := &m.restoration, c.request.Decision.Kilowatts; delaysFalls(&m.policy) && r.markedKilowatts < kilowatts && kilowatts <= r.output.High {
		c.riseMarkSlot = m.getRiseMarkSlot()
	}
	m.restoration.authorizeFall(c.hasSucceeded && c.applied.earliest == c.applied.latest)
	if c.request.Command == model.CommandRelease {
		m.floor.Low = 0
		for _, owner := range m.requests.sources {
			owner.allowEnd(seen.Slot)
		}
	}
}

// completeCommand runs in the last slot that can have applied a successful command.
func (m *Model) completeCommand(c *command) {
	m.commands.inForce = slices.DeleteFunc(m.commands.inForce, func(other *command) bool {
		hasSameSubject := c.replacesOrder() == other.replacesOrder() && (c.replacesOrder() || c.request.Peer == other.request.Peer)
		return hasSameSubject && other.precedes(c)
	})
	if c.replacesOrder() && m.lastSetpointSlot < c.applied.earliest {
		m.lastSetpoint.High = 0
	}
	switch c.request.Command {
	case model.CommandBlock:
		for _, owner := range m.requests.sites[c.request.Peer] {
			owner.endWrites(c.applied)
		}
	case model.CommandRelease:
		for _, owner := range m.requests.sources {
			owner.endWrites(c.applied)
		}
		if m.requests.newestFirstSlot <= c.applied.earliest {
			m.floor.High = 0
			for index := range m.recent {
				m.recent[index].active, m.recent[index].activeSites = 0, ConfirmedLevel{}
			}
		}
	default:
	}
}

// advanceOrderLimit returns the value at which the fall of an order ends under RestoresOnlyOnRelease, even after the order's slots.
// Low is set once the last command is known and applied. High is set while the output is above an order that can have expired.
func (m *Model) advanceOrderLimit(slot model.Slot) (limit Range) {
	r, candidateCount := &m.restoration, 0
	for _, c := range m.commands.inForce {
		if !c.replacesOrder() {
			continue
		}
		candidateCount++
		end, kilowatts := c.getOrderEnd(), c.request.Decision.Kilowatts
		c.hasLostPolicy = c.hasLostPolicy || !m.policy.RestoresOnlyOnRelease
		if c.hasSucceeded && !c.hasLostPolicy && r.applied.slot >= c.applied.latest && r.applied.kilowatts >= kilowatts {
			limit.Low = kilowatts
		}
		mayExpire := m.policy.RestoresOnlyOnRelease && end.earliest <= slot && slot <= max(end.latest, c.riseMarkSlot)
		if (mayExpire || c.extendedSlot != 0 && c.extendedSlot == slot-1) && r.output.High > kilowatts && (r.mayBeAuthorized || r.suspended.mayBeAuthorized) {
			c.extendedSlot, limit.High = slot, max(limit.High, kilowatts)
		}
	}
	if candidateCount > 1 {
		limit.Low = 0
	}
	return limit
}

// getOrder has a lower bound only if the last of the orders and releases is known.
func (l *commandLog) getOrder(slot model.Slot) (order Range) {
	candidateCount := 0
	for _, c := range l.inForce {
		if !c.replacesOrder() {
			continue
		}
		candidateCount++
		end, kilowatts := c.getOrderEnd(), c.request.Decision.Kilowatts
		if slot < max(end.latest, c.riseMarkSlot) {
			order.High = max(order.High, kilowatts)
		}
		if c.hasSucceeded && c.applied.latest <= slot && slot < end.earliest {
			order.Low = kilowatts
		}
	}
	if candidateCount > 1 {
		order.Low = 0
	}
	return order
}
