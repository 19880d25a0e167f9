package api

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// ringCapacity holds about two minutes of events at depth 2.
const ringCapacity = 2048

// eventRing buffers the events that the API publishes. All subscribers read it at their
// own cursors, so a slow one loses events and costs no memory.
type eventRing struct {
	// idPrefix differs at each start, so that an event ID from before a restart never matches.
	idPrefix string
	metrics  *eventMetrics
	requests requestMonitor

	mutex sync.Mutex
	// ring holds event number n, counted from 0, at index n%ringCapacity. At is a Unix time there.
	ring       []model.Event
	eventCount uint64
	countedOut []model.NodeID
	// published is closed at the next event. It is nil while no subscriber waits.
	published chan struct{}
}

func newEventRing() *eventRing {
	return &eventRing{idPrefix: fmt.Sprintf("%016x-", rand.Uint64()), metrics: newEventMetrics(), ring: make([]model.Event, ringCapacity)}
}

// addEvent is an observer of the backend's events. It never waits for a subscriber.
func (r *eventRing) addEvent(event *model.Event) {
	r.requests.addEvent(event)
	if getEventType(event) == "" {
		return
	}
	r.metrics.observeEvent(event)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ring[r.eventCount%ringCapacity] = *event
	r.eventCount++
	if event.Kind == model.EventKnown && event.Depth == 1 {
		r.countedOut = event.Excluded
	}
	if r.published != nil {
		close(r.published)
		r.published = nil
	}
}

// getCountedOut returns the controllers that the last depth 1 mark counted out.
func (r *eventRing) getCountedOut() []model.NodeID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.countedOut
}

// getCursorRange returns the cursors of the oldest buffered event and of the next event.
// A cursor is the number of events that precede it.
func (r *eventRing) getCursorRange() (oldest, next uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.eventCount - min(r.eventCount, ringCapacity), r.eventCount
}

// readEvents fills the capacity of buffer with events from cursor, after skipping lostCount
// overwritten ones. If there is no event, published is closed when there is one.
func (r *eventRing) readEvents(cursor uint64, buffer []model.Event) (events []model.Event, lostCount uint64, published <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.eventCount-cursor > ringCapacity {
		lostCount = r.eventCount - cursor - ringCapacity
	}
	events = buffer[:0]
	for number := cursor + lostCount; number < r.eventCount && len(events) < cap(events); number++ {
		events = append(events, r.ring[number%ringCapacity])
	}
	if len(events) == 0 && r.published == nil {
		r.published = make(chan struct{})
	}
	return events, lostCount, r.published
}

// isTimedDecision is false for a decision that was copied from a stored history.
func isTimedDecision(event *model.Event) bool {
	return event.Kind == model.EventDecided && event.Hops > 0
}

// formatEventID returns the ID of the event that precedes cursor.
func (r *eventRing) formatEventID(cursor uint64) string {
	return r.idPrefix + strconv.FormatUint(cursor, 10)
}

// parseEventID returns false for an ID that this ring has not issued.
func (r *eventRing) parseEventID(id string) (cursor uint64, issued bool) {
	digits, found := strings.CutPrefix(id, r.idPrefix)
	cursor, err := strconv.ParseUint(digits, 10, 64)
	_, next := r.getCursorRange()
	return cursor, found && err == nil && cursor <= next
}
