package api

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// ringCapacity holds about two minutes of events at depth 2.
const ringCapacity = 2048

// Hub passes events from the controller's loop to subscribers. All subscribers read one
// bounded ring at their own cursors, so a slow one loses events and costs no memory.
type Hub struct {
	// idPrefix differs at each start, so that an event ID from before a restart never matches.
	idPrefix string
	metrics  *eventMetrics

	mutex sync.Mutex
	// ring holds event number n, counted from 0, at index n%ringCapacity. At is a Unix time there.
	ring       []model.Event
	eventCount uint64
	// published is closed at the next event. It is nil while no subscriber waits.
	published chan struct{}
}

// NewHub returns an empty hub.
func NewHub() *Hub {
	return &Hub{idPrefix: fmt.Sprintf("%016x-", rand.Uint64()), metrics: newEventMetrics(), ring: make([]model.Event, ringCapacity)}
}

// Publish takes all events of one engine Output, after its Records are written; now is the
// clock reading of that engine call. It copies the events, does no I/O and never waits for a subscriber.
func (h *Hub) Publish(now model.Instant, events []model.Event) {
	if len(events) == 0 {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previousCount := h.eventCount
	for _, event := range events {
		if getEventType(&event) == "" {
			continue
		}
		event.At += now.Wall - now.Monotonic
		h.metrics.observeEvent(&event)
		h.ring[h.eventCount%ringCapacity] = event
		h.eventCount++
	}
	if h.published != nil && h.eventCount > previousCount {
		close(h.published)
		h.published = nil
	}
}

// getCursorRange returns the cursors of the oldest buffered event and of the next event.
// A cursor is the number of events that precede it.
func (h *Hub) getCursorRange() (oldest, next uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.eventCount - min(h.eventCount, ringCapacity), h.eventCount
}

// readEvents fills the capacity of buffer with events from cursor, after skipping lostCount
// overwritten ones. If there is no event, published is closed when there is one.
func (h *Hub) readEvents(cursor uint64, buffer []model.Event) (events []model.Event, lostCount uint64, published <-chan struct{}) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.eventCount-cursor > ringCapacity {
		lostCount = h.eventCount - cursor - ringCapacity
	}
	events = buffer[:0]
	for number := cursor + lostCount; number < h.eventCount && len(events) < cap(events); number++ {
		events = append(events, h.ring[number%ringCapacity])
	}
	if len(events) == 0 && h.published == nil {
		h.published = make(chan struct{})
	}
	return events, lostCount, h.published
}

// getDecisionLatencies returns the time from slot start to decision for the buffered slots from first on.
func (h *Hub) getDecisionLatencies(first model.Slot) map[model.Slot]time.Duration {
	latencies := map[model.Slot]time.Duration{}
	cursor, end := h.getCursorRange()
	// Reading in batches keeps the lock, which Publish needs, for one batch at a time.
	for buffer := make([]model.Event, eventBatchSize); cursor < end; {
		events, lostCount, _ := h.readEvents(cursor, buffer)
		cursor += lostCount + uint64(len(events))
		for _, event := range events {
			if isTimedDecision(&event) && event.Slot >= first {
				latencies[event.Slot] = event.At - event.Slot.GetStart()
			}
		}
	}
	return latencies
}

// isTimedDecision is false for a decision that was copied from a stored history.
func isTimedDecision(event *model.Event) bool {
	return event.Kind == model.EventDecided && event.Hops > 0
}

// formatEventID returns the ID of the event that precedes cursor.
func (h *Hub) formatEventID(cursor uint64) string {
	return h.idPrefix + strconv.FormatUint(cursor, 10)
}

// parseEventID returns false for an ID that this hub has not issued.
func (h *Hub) parseEventID(id string) (cursor uint64, issued bool) {
	digits, found := strings.CutPrefix(id, h.idPrefix)
	cursor, err := strconv.ParseUint(digits, 10, 64)
	_, next := h.getCursorRange()
	return cursor, found && err == nil && cursor <= next
}
