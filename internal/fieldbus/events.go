package fieldbus

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/sourcemap"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// MaxEventCount bounds an EventBuffer. Beyond it, the oldest event is dropped.
const MaxEventCount = 2048

// EventKind tells the changes of points from the notices of the buffer itself.
type EventKind uint8

// Event kinds.
const (
	// EventChanges has the changes of one page at one instant.
	EventChanges EventKind = iota
	// EventStart is the first event of a process. It tells a master that earlier events are lost.
	EventStart
	// EventOverflow stands for the events that the buffer has dropped. Its Timestamp is that of the oldest kept one.
	EventOverflow
)

// Event is immutable.
type Event struct {
	Kind    EventKind
	Changes []Change
	Timestamp
	Receipt
}

// Receipt stands for an event or a change, and for all earlier ones of the same blocks.
type Receipt struct {
	blocks      BlockSet
	endSequence int64
}

// GetReceipt takes a change that an EventCursor has returned.
func (c Change) GetReceipt() Receipt { return Receipt{1 << c.Block, c.sequence + 1} }

// position holds, for each block, the sequence number from which on changes are still due.
// Blocks have their own positions, because a DNP3 master can read and confirm each class by itself.
type position [BlockCount]int64

func (p *position) applyReceipt(receipt Receipt) {
	for block := range BlockCount {
		if receipt.blocks.HasBlock(block) {
			p[block] = max(p[block], receipt.endSequence)
		}
	}
}

// EventBuffer records the changes of the monitored points. It is safe for concurrent use.
type EventBuffer struct {
	station *Station
	// groups holds the redundancy groups. An event is delivered once any master of the group has acknowledged it.
	groups []sourcemap.Clients
	queue  changeQueue

	// mutex is held while the state is read, so that the events are in the order of the reads.
	mutex sync.Mutex
	// points belongs to state, the last recorded one. The elements of neither are modified.
	state  State
	points Pages
	events []Event
	// newestChanges holds the last change of each point, oldest first. It cannot overflow.
	newestChanges []Change
	nextSequence  int64
	// dropped follows the events that have overflowed, and delivered, for each group, the acknowledged ones.
	dropped   position
	delivered []position
}

// NewEventBuffer observes the controller until the station is closed. The caller must start RunRecorder.
func NewEventBuffer(station *Station, groups []sourcemap.Clients) *EventBuffer {
	b := &EventBuffer{
		station: station, groups: groups, points: newPages(), delivered: make([]position, len(groups)),
		events: []Event{{Kind: EventStart, Receipt: Receipt{AllBlocks, 1}}}, nextSequence: 1,
	}
	context.AfterFunc(station.Listener.ctx, b.queue.observeController(station.controller))
	return b
}

// RunRecorder records at each change of the output or of a command, and once per slot, until ctx ends.
func (b *EventBuffer) RunRecorder(ctx context.Context) {
	changes, ticker := backend.WatchChanges(ctx, b.station.controller), time.NewTicker(model.SlotDuration)
	defer ticker.Stop()
	for ctx.Err() == nil {
		_ = b.RecordChanges(ctx) // An error means that the controller is stopping.
		select {
		case <-changes:
		case <-ticker.C:
		}
	}
}

// RecordChanges brings the buffer up to date. It returns an error only if the controller is stopping.
func (b *EventBuffer) RecordChanges(ctx context.Context) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// The state is read again until no change has followed its read.
	var changes []stateChange
	for {
		state, err := b.station.ReadState(ctx)
		if err != nil {
			return err
		}
		if added := b.queue.takeChanges(); len(added) > 0 {
			changes = append(changes, added...)
			continue
		}
		if b.state.At != 0 {
			b.recordReplacedValues(changes)
		}
		b.recordState(state)
		return nil
	}
}

// recordReplacedValues records each value of changes that a later one replaces. It requires the mutex.
func (b *EventBuffer) recordReplacedValues(changes []stateChange) {
	state, isUnrecorded := b.state, map[int]bool{}
	state.Feeders = slices.Clone(state.Feeders)
	for _, change := range changes {
		if isUnrecorded[change.getSubject()] {
			b.recordState(state)
			clear(isUnrecorded)
		}
		change.applyTo(&state)
		isUnrecorded[change.getSubject()] = true
	}
}

// recordState requires the mutex.
func (b *EventBuffer) recordState(state State) {
	points := state.ListPoints()
	for index, page := range points {
		if changes := state.ListChanges(b.points[index], page); len(changes) > 0 {
			b.addEvent(changes, Timestamp{state.At, state.ClockVerified})
		}
	}
	b.state, b.points = state, points
}

// addEvent requires the mutex.
func (b *EventBuffer) addEvent(changes []Change, now Timestamp) {
	for index := range changes {
		changes[index].sequence = b.nextSequence
		b.nextSequence++
	}
	b.newestChanges = append(slices.DeleteFunc(b.newestChanges, func(older Change) bool {
		return slices.ContainsFunc(changes, func(change Change) bool { return change.PointID == older.PointID })
	}), changes...)
	b.events = append(b.events, Event{EventChanges, changes, now, changes[len(changes)-1].GetReceipt()})
	if len(b.events) > MaxEventCount {
		b.dropped.applyReceipt(b.events[0].Receipt)
		b.events = b.events[1:]
	}
}
