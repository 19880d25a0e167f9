package iec104

import (
	"context"
	"sync"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/backend/sourcemap"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxEventCount bounds the event buffer. Beyond it, the oldest event is dropped.
const maxEventCount = 2048

// event is the immutable content of one ASDU.
type event struct {
	cause     asdu.Cause
	objects   []asdu.InformationObject
	timestamp asdu.Timestamp
}

// eventBuffer holds the newest changes of the monitored points, for the masters that must see each of them.
// It is safe for concurrent use.
type eventBuffer struct {
	station *fieldbus.Station
	// groups holds the redundancy groups. An event is delivered once any master of the group has acknowledged it.
	groups []sourcemap.Clients
	queue  changeQueue

	// mutex is held while the state is read, so that the events are in the order of the reads.
	mutex sync.Mutex
	// points belongs to state, the last recorded one.
	state  fieldbus.State
	points pointGroups
	events []event
	// firstSequence numbers events[0], and undeliveredSequences the oldest undelivered event of each group.
	firstSequence        int64
	undeliveredSequences []int64
}

// newEventBuffer begins with an end of initialization, which tells a master that earlier events are lost.
func newEventBuffer(station *fieldbus.Station, groups []sourcemap.Clients) *eventBuffer {
	first := event{cause: asdu.CauseInitialized, objects: []asdu.InformationObject{asdu.EndOfInitialization{}}}
	return &eventBuffer{station: station, groups: groups, events: []event{first}, undeliveredSequences: make([]int64, len(groups))}
}

// runRecorder records at each of changes and once per slot, until ctx ends.
func (b *eventBuffer) runRecorder(ctx context.Context, changes <-chan struct{}) {
	ticker := time.NewTicker(model.SlotDuration)
	defer ticker.Stop()
	for ctx.Err() == nil {
		_ = b.recordChanges(ctx) // An error means that the controller is stopping.
		select {
		case <-changes:
		case <-ticker.C:
		}
	}
}

func (b *eventBuffer) recordChanges(ctx context.Context) error {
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
func (b *eventBuffer) recordReplacedValues(changes []stateChange) {
	state, isUnrecorded := b.state, map[int]bool{}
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
func (b *eventBuffer) recordState(state fieldbus.State) {
	b.state = state
	for index, group := range listPoints(state) {
		if objects := listChanges(b.points[index], group, state); len(objects) > 0 {
			b.events = append(b.events, event{asdu.CauseSpontaneous, objects, newTimestamp(state.At, state)})
		}
		b.points[index] = group
	}
	droppedCount := max(0, len(b.events)-maxEventCount)
	b.events, b.firstSequence = b.events[droppedCount:], b.firstSequence+int64(droppedCount)
}

// eventCursor is the position of one connection in an eventBuffer.
type eventCursor struct {
	*eventBuffer
	groupIndex   int
	nextSequence int64
}

// openCursor returns nil for a master without a group.
func (b *eventBuffer) openCursor(master string) *eventCursor {
	for index, group := range b.groups {
		if group.ContainsClient(master) {
			return &eventCursor{eventBuffer: b, groupIndex: index}
		}
	}
	return nil
}

// skipDelivered moves past the events that the group has acknowledged.
func (c *eventCursor) skipDelivered() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nextSequence = max(c.nextSequence, c.undeliveredSequences[c.groupIndex])
}

// takeEvent returns the next event, and the function to call when the master has acknowledged it.
// Without an event, that function is nil, and points is the state that the taken events have led to.
func (c *eventCursor) takeEvent() (next event, markDelivered func(), points pointGroups) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch index := c.nextSequence - c.firstSequence; {
	case index == int64(len(c.events)):
		return next, nil, c.points
	case index < 0:
		next.cause, c.nextSequence = asdu.CauseSpontaneous, c.firstSequence
		for _, isSet := range []bool{true, false} {
			next.objects = append(next.objects, newFlag(overflowAddress, isSet, asdu.QualityGood).newObject(c.events[0].timestamp))
		}
	default:
		next, c.nextSequence = c.events[index], c.nextSequence+1
	}
	endSequence := c.nextSequence
	return next, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.undeliveredSequences[c.groupIndex] = max(c.undeliveredSequences[c.groupIndex], endSequence)
	}, points
}
