package specification

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// unstampedLifetimeSlots is the lifetime of a command whose record has no slot, as in history format 3.
	unstampedLifetimeSlots = 48
	// maxPendingSlots is the longest time for which "release --absent" waits for its census.
	maxPendingSlots = 2*maxActionDelay + 10
)

// command is an operator's command that a controller was given.
type command struct {
	// request is its KindCommandRequested record.
	request history.Record
	// applied holds the slots that can have applied it. If hasSucceeded, one of them has.
	applied      slotRange
	hasSucceeded bool
	// laterDemand is the highest demand since applied.earliest, which can have been latched after the command.
	laterDemand uint32
}

func (c *command) replacesOrder() bool {
	return c.request.Command == model.CommandRelease || c.request.Command == model.CommandOrder
}

// precedes reports whether c was applied before other, if both were applied.
func (c *command) precedes(other *command) bool {
	return c.applied.latest < other.applied.earliest || c.request.Slot != 0 && c.request.Slot < other.request.Slot
}

// getOrderEnd returns the first slot without the order. Its slot count can run from its submission or its application.
func (c *command) getOrderEnd() slotRange {
	count := model.Slot(c.request.SlotCount)
	if count == 0 {
		return slotRange{noSlot, noSlot}
	}
	return slotRange{c.applied.earliest - 1 + count, c.applied.latest + count}
}

// commandLog follows the commands until they can have no further effect.
type commandLog struct {
	// pending holds the commands that the present slot or a later one can apply.
	pending []*command
	// orders holds the releases and orders, and blocks the blocks and unblocks, that can have been applied, and that no
	// later one has certainly replaced.
	orders, blocks []*command
	// lastRequestSlot bounds the slot from which absent_hold_timeout_ms counts.
	lastRequestSlot slotRange
	// timeoutSlots holds the slots in which that timeout can be ending holds.
	timeoutSlots slotRange
}

// AddCommand takes a KindCommandRequested record. clockError is how far the controller's time can be behind.
func (m *Model) AddCommand(record *history.Record, clockError time.Duration) {
	applied := slotRange{model.GetSlot(record.At-clockError) + 1, record.Slot + model.CommandLifetimeSlots}
	if record.Slot == 0 {
		applied.latest = applied.earliest + unstampedLifetimeSlots
	}
	if applied.earliest > applied.latest {
		return
	}
	if record.Command == model.CommandReleaseAbsent {
		applied.latest += maxPendingSlots
	}
	m.commands.pending = append(m.commands.pending, &command{request: *record, applied: applied})
}

// AddCommandSuccess takes a KindCommandSucceeded record. No older command may begin afterwards.
func (m *Model) AddCommandSuccess(record *history.Record) {
	// A controller that was paused takes equal commands at one instant.
	// The record is that of the first one that its slot can have applied.
	var succeeded *command
	for _, c := range m.commands.pending {
		if !c.hasSucceeded && record.IsSuccessOf(&c.request) && (succeeded == nil || succeeded.applied.latest < record.Slot) {
			succeeded = c
		}
	}
	if succeeded == nil {
		return
	}
	succeeded.hasSucceeded = true
	for _, c := range m.commands.pending {
		if c == succeeded || c.precedes(succeeded) && c.request.Command != model.CommandReleaseAbsent {
			c.applied.latest = max(c.applied.earliest, min(c.applied.latest, record.Slot))
		}
	}
}

// applyCommands lowers the low end of the ranges for each command that the slot can have applied,
// and the high end for each one that has certainly been applied by its end.
func (m *Model) applyCommands() {
	log := &m.commands
	log.pending = slices.DeleteFunc(log.pending, func(c *command) bool { return c.applied.latest < m.slot })
	for _, c := range log.pending {
		if c.applied.earliest <= m.slot {
			m.allowCommand(c)
			m.markedRun, m.faultFreeRun, m.isResponsive = min(m.markedRun, 1), 0, false
		}
	}
	m.applyBlocks()
	for _, c := range log.pending {
		if c.hasSucceeded && c.applied.latest == m.slot {
			m.completeCommand(c)
		}
	}
	m.applyTimeout()
}

func (m *Model) allowCommand(c *command) {
	log, kind := &m.commands, c.request.Command
	switch {
	case kind == model.CommandReleaseAbsent:
		m.allowAbsentRelease(c.applied.earliest)
	case c.replacesOrder():
		if m.lastSetpoint.Low = 0; !slices.Contains(log.orders, c) {
			log.orders = append(log.orders, c)
		}
		if m.lowersLatch(c) {
			m.restoration.allowCommand(c.request.Decision.Kilowatts)
		}
	default:
		if !slices.Contains(log.blocks, c) {
			log.blocks = append(log.blocks, c)
		}
	}
	if kind == model.CommandRelease {
		m.floor.Low = 0
		for index := range m.sites {
			m.sites[index].allowEnd(m.slot)
		}
	}
}

func (m *Model) lowersLatch(c *command) bool {
	return c.request.Command == model.CommandRelease || !m.cluster.Policy.IsOrderAdditive
}

// completeCommand runs in the last slot that can have applied a successful command.
func (m *Model) completeCommand(c *command) {
	log, kind := &m.commands, c.request.Command
	switch {
	case kind == model.CommandReleaseAbsent:
		m.completeAbsentRelease(c.applied)
	case c.replacesOrder():
		log.orders = slices.DeleteFunc(log.orders, func(other *command) bool { return other.precedes(c) })
		if !m.lowersLatch(c) {
			return
		}
		if m.restoration.completeCommand(c); m.lastSetpointSlot < c.applied.earliest {
			m.lastSetpoint.High = 0
		}
	default:
		log.blocks = slices.DeleteFunc(log.blocks, func(other *command) bool {
			return other.request.Peer == c.request.Peer && other.precedes(c)
		})
	}
	if kind == model.CommandBlock {
		m.sites[c.request.Peer].endWrites(c.applied)
	}
	if kind == model.CommandRelease {
		m.completeRelease(c.applied)
	}
}

// completeRelease ends the floor at once, unless a write can have followed the release.
func (m *Model) completeRelease(applied slotRange) {
	hasLaterWrite := false
	for index := range m.sites {
		m.sites[index].endWrites(applied)
		hasLaterWrite = hasLaterWrite || slices.ContainsFunc(m.sites[index].sources, func(owner *source) bool {
			return owner.hasWriteAfter(applied.earliest)
		})
	}
	if !hasLaterWrite {
		m.floor.High = 0
		for index := range m.recent {
			m.recent[index].activeSites = Ranking{}
		}
	}
}

// finishCommands runs after the slot's output. No later slot keeps the setpoint of a slot that has applied an order.
func (m *Model) finishCommands(demand uint32) {
	for _, c := range m.commands.pending {
		if c.applied.earliest > m.slot {
			continue
		}
		if c.laterDemand = max(c.laterDemand, demand); c.request.Command != model.CommandOrder {
			continue
		}
		if m.lastSetpoint.Low = 0; c.hasSucceeded && c.applied.earliest == c.applied.latest && m.lowersLatch(c) {
			m.lastSetpoint.High = 0
		}
	}
}

// applyBlocks ends the writes of each site that can be blocked in the slot, or certainly is.
func (m *Model) applyBlocks() {
	for _, c := range m.commands.blocks {
		if c.request.Command != model.CommandBlock {
			continue
		}
		mayBeUnblocked := slices.ContainsFunc(m.commands.blocks, func(other *command) bool {
			return other.request.Command == model.CommandUnblock && other.request.Peer == c.request.Peer
		})
		blocked := &m.sites[c.request.Peer]
		if blocked.allowEnd(m.slot); c.hasSucceeded && c.applied.latest <= m.slot && !mayBeUnblocked {
			blocked.endWrites(slotRange{m.slot, m.slot})
			blocked.blockedSlot = m.slot
		}
	}
}

// getOrder has a positive Low only if the last of the orders and releases is known.
func (l *commandLog) getOrder(slot model.Slot) (order Range) {
	for _, c := range l.orders {
		end, kilowatts := c.getOrderEnd(), c.request.Decision.Kilowatts
		if slot < end.latest {
			order.High = max(order.High, kilowatts)
		}
		if len(l.orders) == 1 && c.hasSucceeded && c.applied.latest <= slot && slot < end.earliest {
			order.Low = kilowatts
		}
	}
	return order
}
