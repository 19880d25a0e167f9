package fieldbus

import (
	"slices"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// stateChange is a new output, or else a new command of a feeder.
type stateChange struct {
	at     time.Duration
	output *backend.Output
	feeder model.FeederChange
}

// outputSubject is the result of getSubject for an output. Any other is a feeder's point.
const outputSubject = -1

func (c stateChange) getSubject() int {
	if c.output != nil {
		return outputSubject
	}
	return int(c.feeder.Point)
}

func (c stateChange) applyTo(state *State) {
	if c.output != nil {
		state.Output, state.HasOutput = *c.output, c.output.Slot != 0
	} else if index := slices.IndexFunc(state.Feeders, func(feeder backend.Feeder) bool { return feeder.Point == c.feeder.Point }); index >= 0 {
		state.Feeders[index].Command = c.feeder.Command
	}
	state.At = c.at
}

// changeQueue holds the changes since the last read of the state, which a read alone can miss. It is safe for concurrent use.
type changeQueue struct {
	mutex   sync.Mutex
	changes []stateChange
}

// observeController fills the queue until stop is called.
func (q *changeQueue) observeController(controller backend.Backend) (stop func()) {
	return controller.ObserveEvents(func(event *model.Event) {
		change := stateChange{at: event.At, feeder: event.Feeder}
		if event.Kind == model.EventOutputChanged {
			change.output = new(controller.GetConfiguration().NewOutput(event.Output, event.At))
		} else if event.Kind != model.EventFeederCommand {
			return
		}
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.changes = append(q.changes, change)
	})
}

func (q *changeQueue) takeChanges() (changes []stateChange) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	changes, q.changes = q.changes, nil
	return changes
}
