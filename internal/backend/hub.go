package backend

import (
	"slices"
	"sync"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Hub passes the engine's events to observers. The zero value is ready, and it is safe for concurrent use.
type Hub struct {
	mutex     sync.Mutex
	observers []*func(*model.Event)
	// current is the event that the observers see. As a field it needs no allocation.
	current model.Event
}

// Publish takes all events of one engine call, after its records are written; now is the clock reading of that call.
func (h *Hub) Publish(now model.Instant, events []model.Event) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := range events {
		h.current = events[index]
		h.current.At += now.Wall - now.Monotonic
		h.current.Until += now.Wall - now.Monotonic
		for _, observe := range h.observers {
			(*observe)(&h.current)
		}
	}
}

// ObserveEvents calls observe for each later event, with At and Until as Unix times, until stop has returned.
// observe runs on the event loop. It must not block, retain or modify the event, or call
// the hub or any Backend method other than GetConfiguration.
func (h *Hub) ObserveEvents(observe func(*model.Event)) (stop func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.observers = append(h.observers, &observe)
	return func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.observers = slices.DeleteFunc(h.observers, func(other *func(*model.Event)) bool { return other == &observe })
	}
}
