package fieldbus

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/backend/sourcemap"
)

// EventCursor is the position of one connection in an EventBuffer. It is not safe for concurrent use.
//
// A master of a group gets every event that its group has not acknowledged. Any other master can operate equipment, so
// it gets only the newest change of each point, and on a new connection that of all points.
type EventCursor struct {
	*EventBuffer
	// groupIndex is -1 without a group.
	groupIndex int
	next       position
}

// OpenCursor takes the master's inbound.Conn.ClientName.
func (b *EventBuffer) OpenCursor(master string) *EventCursor {
	hasMaster := func(group sourcemap.Clients) bool { return group.ContainsClient(master) }
	cursor := &EventCursor{EventBuffer: b, groupIndex: slices.IndexFunc(b.groups, hasMaster)}
	cursor.SkipDelivered()
	return cursor
}

// HasGroup reports whether the master gets old values too.
func (c *EventCursor) HasGroup() bool { return c.groupIndex >= 0 }

// SkipDelivered moves past the events that the group has acknowledged.
func (c *EventCursor) SkipDelivered() {
	if !c.HasGroup() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for block, sequence := range c.delivered[c.groupIndex] {
		c.next[block] = max(c.next[block], sequence)
	}
}

// SkipEvents moves the cursor past receipt, but keeps the events for the group's other connections.
func (c *EventCursor) SkipEvents(receipt Receipt) { c.next.applyReceipt(receipt) }

// MarkDelivered is SkipEvents for events that the master has acknowledged.
func (c *EventCursor) MarkDelivered(receipt Receipt) {
	c.SkipEvents(receipt)
	if c.HasGroup() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.delivered[c.groupIndex].applyReceipt(receipt)
	}
}

// Snapshot is the content of a buffer at one instant. The caller must not modify it.
type Snapshot struct {
	// Events holds those that are due, oldest first.
	Events []Event
	// Any later value of a point becomes an event, so a master that is given these values keeps no old one.
	Points Pages
	State  State
}

// ReadEvents returns at most limit events of blocks, as of the last RecordChanges. It does not move the cursor.
func (c *EventCursor) ReadEvents(blocks BlockSet, limit int) Snapshot {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	snapshot := Snapshot{Points: c.points, State: c.state}
	if c.HasGroup() {
		snapshot.Events = c.listAllEvents(blocks, limit)
		return snapshot
	}
	for _, change := range c.newestChanges {
		if len(snapshot.Events) < limit && c.isDue(change.GetReceipt(), blocks) {
			snapshot.Events = append(
				snapshot.Events,
				Event{EventChanges, []Change{change}, change.Timestamp, change.GetReceipt()},
			)
		}
	}
	return snapshot
}

func (c *EventCursor) isDue(receipt Receipt, blocks BlockSet) bool {
	for block := range BlockCount {
		if (receipt.blocks & blocks).HasBlock(block) && c.next[block] < receipt.endSequence {
			return true
		}
	}
	return false
}

// listAllEvents requires the mutex.
func (c *EventCursor) listAllEvents(blocks BlockSet, limit int) (events []Event) {
	for block, sequence := range c.dropped {
		if limit > 0 && c.isDue(Receipt{1 << block, sequence}, blocks) {
			receipt := Receipt{blocks, slices.Max(c.dropped[:])}
			events = []Event{{Kind: EventOverflow, Timestamp: c.events[0].Timestamp, Receipt: receipt}}
		}
	}
	for _, event := range c.events {
		if len(events) == limit {
			break
		}
		if !c.isDue(event.Receipt, blocks) {
			continue
		}
		// A master can have acknowledged only the first changes of an event.
		for len(event.Changes) > 0 && !c.isDue(event.Changes[0].GetReceipt(), blocks) {
			event.Changes = event.Changes[1:]
		}
		events = append(events, event)
	}
	return events
}
