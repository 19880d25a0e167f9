package backend

import (
	"errors"
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// ErrOutcomeUnknown means that a command was submitted, but no decision was seen to reflect it.
var ErrOutcomeUnknown = errors.New("the outcome is unknown")

// ErrOrderNotApplied means that an order is decided, but that the output has not followed.
var ErrOrderNotApplied = errors.New("the order is decided but not applied")

type commandResult struct {
	slot model.Slot
	err  error
}

// PendingCommand is a submitted command.
type PendingCommand struct {
	done chan commandResult
	stop func()
}

// TrackCommand must precede the Publish of the engine call that returned commandID. The caller must call WaitForDecision.
func (h *Hub) TrackCommand(commandID uint64) PendingCommand {
	done := make(chan commandResult, 1)
	return PendingCommand{done: done, stop: h.ObserveEvents(func(event *model.Event) {
		if event.CommandID != commandID || len(done) > 0 {
			return
		}
		switch event.Kind {
		case model.EventCommandDone:
			done <- commandResult{slot: event.Slot}
		case model.EventCommandFailed:
			done <- commandResult{err: event.CommandError}
		}
	})}
}

// WaitForDecision returns the slot whose decision reflects the command, or why the
// command failed. If neither is known within timeout, the error wraps ErrOutcomeUnknown.
func (p PendingCommand) WaitForDecision(timeout time.Duration) (model.Slot, error) {
	defer p.stop()
	select {
	case result := <-p.done:
		return result.slot, result.err
	case <-time.After(timeout):
		return 0, fmt.Errorf("%w: no decision reflects the command after %v; check the status", ErrOutcomeUnknown, timeout)
	}
}
