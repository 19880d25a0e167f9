package backend

import (
	"errors"
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// CommandTimeout is how long Backend.ExecuteCommand waits for a decision.
const CommandTimeout = 5 * time.Second

// ErrOutcomeUnknown means that a command was submitted, but no decision was seen to reflect it.
var ErrOutcomeUnknown = errors.New("the outcome is unknown")

// PendingCommand is a submitted command.
type PendingCommand struct {
	done chan model.Slot
	stop func()
}

// TrackCommand must precede the Publish of the engine call that returned commandID. The caller must call WaitForDecision.
func (h *Hub) TrackCommand(commandID uint64) PendingCommand {
	done := make(chan model.Slot, 1)
	return PendingCommand{done: done, stop: h.ObserveEvents(func(event *model.Event) {
		if event.Kind == model.EventCommandDone && event.CommandID == commandID && len(done) == 0 {
			done <- event.Slot
		}
	})}
}

// WaitForDecision returns the result of Backend.ExecuteCommand.
func (p PendingCommand) WaitForDecision() (model.Slot, error) {
	defer p.stop()
	select {
	case slot := <-p.done:
		return slot, nil
	case <-time.After(CommandTimeout):
		return 0, fmt.Errorf("%w: no decision reflects the command after %v; check the status", ErrOutcomeUnknown, CommandTimeout)
	}
}
