package backend_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The controller was off from epoch 1, in shadow mode, until epoch 4, and has not fetched epoch 2 yet.
func TestMissingEpochIsNotGuessed(t *testing.T) {
	var epochs []*backend.Configuration
	for _, record := range []model.Configuration{{Epoch: 1}, {Epoch: 3, StartSlot: 300}, {Epoch: 4, StartSlot: 400}} {
		epochs = append(epochs, &backend.Configuration{Record: &record})
	}
	epochs[0].Cluster.Policy.IsShadow = true
	current := *epochs[2]
	current.Epochs, current.BeforeStart = epochs, epochs[0]
	for slot, expected := range map[model.Slot]uint32{299: 0, 300: 3, 399: 3, 400: 4} {
		_, epoch := current.GetSlotConfiguration(slot)
		testutil.RequireEqual(t, "epoch", epoch, expected)
	}
	testutil.RequireEqual(t, "output from before the start", current.NewOutput(model.Actuation{Slot: 100, Kilowatts: 700}, 0).EquipmentKilowatts, 0)
	testutil.RequireEqual(t, "output in epoch 3", current.NewOutput(model.Actuation{Slot: 399, Epoch: 3, Kilowatts: 700}, 0).EquipmentKilowatts, 700)
}
