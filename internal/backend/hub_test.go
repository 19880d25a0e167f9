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

func TestWatchOutputEndsWithNewestChange(t *testing.T) {
	controller := backendtest.NewBackend()
	controller.UpdateConfiguration(func(configuration *backend.Configuration) {
		configuration.Cluster.Policy.SheddableKilowatts = []uint32{1000, 1000, 1000, 1000}
	})
	ctx, cancel := context.WithCancel(t.Context())
	changes := backend.WatchOutput(ctx, controller)
	const changeCount = 3 * backend.OutputQueueCapacity
	for index := range uint32(changeCount) {
		controller.SetOutput(model.Actuation{Slot: 1, Kilowatts: 4 * index})
		controller.Publish(model.Instant{}, []model.Event{{Kind: model.EventApplied}})
	}
	cancel()
	expected := uint32(changeCount - backend.OutputQueueCapacity)
	for change := range changes {
		if change.EquipmentKilowatts != 4*expected || change.ShareKilowatts != expected {
			t.Fatalf("change=%+v, expected %d kW with a share of %d kW", change, 4*expected, expected)
		}
		expected++
	}
	testutil.RequireEqual(t, "index after the last change", expected, changeCount)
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
