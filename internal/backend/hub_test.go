package backend_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/backend/replytimeout"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestWatchChangesSignalsEachChangeWithoutBlocking(t *testing.T) {
	controller := backendtest.NewBackend()
	ctx, cancel := context.WithCancel(t.Context())
	changes := backend.WatchChanges(ctx, controller)
	controller.Publish(model.Instant{}, []model.Event{{Kind: model.EventApplied}})
	testutil.RequireEqual(t, "signal count", len(changes), 0)
	for _, kind := range []model.EventKind{model.EventOutputChanged, model.EventFeederCommand} {
		controller.Publish(model.Instant{}, []model.Event{{Kind: kind}, {Kind: kind}})
		testutil.RequireEqual(t, "signal count", len(changes), 1)
		<-changes
	}
	cancel()
	_, isOpen := <-changes
	testutil.RequireEqual(t, "isOpen", isOpen, false)
	controller.SetOutput(model.Actuation{}) // A send on the closed channel would panic.
}

func TestCommandEndsWithItsOwnEventOrTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hub backend.Hub
		decided, undecided := hub.TrackCommand(1), hub.TrackCommand(2)
		done := model.Event{Kind: model.EventCommandDone, CommandID: 1, Slot: 7}
		hub.Publish(model.Instant{}, []model.Event{{Kind: model.EventDecided, CommandID: 2}, {Kind: model.EventCommandDone, CommandID: 3}, done, done})
		if slot, err := decided.WaitForDecision(replytimeout.MinDecision); slot != 7 || err != nil {
			t.Errorf("slot=%d error=%v, expected slot 7", slot, err)
		}
		failed := hub.TrackCommand(4)
		hub.Publish(model.Instant{}, []model.Event{{Kind: model.EventCommandFailed, CommandID: 4, CommandError: model.ErrCommandSuperseded}})
		if _, err := failed.WaitForDecision(replytimeout.MinDecision); !errors.Is(err, model.ErrCommandSuperseded) {
			t.Errorf("error=%v, expected that of the event", err)
		}
		start := time.Now()
		if _, err := undecided.WaitForDecision(replytimeout.MinDecision); !errors.Is(err, backend.ErrOutcomeUnknown) || time.Since(start) != replytimeout.MinDecision {
			t.Errorf("error=%v after %v, expected an unknown outcome after %v", err, time.Since(start), replytimeout.MinDecision)
		}
	})
}
