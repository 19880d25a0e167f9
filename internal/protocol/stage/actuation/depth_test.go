package actuation_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRestartKeepsTheDepthOfAnOutputWhoseEntryHasNoMarks(t *testing.T) {
	f := newRestartedFixture(t, model.Actuation{Slot: slot, Kilowatts: 100, KnownDepth: 2})
	f.decideSlot(slot, 100, 1)
	testutil.RequireEqual(t, "depth of the stored output", f.readOutput(slot+1).KnownDepth, uint8(2))
	f.decideSlot(slot+1, 200, 1)
	f.certifySlot(slot+1, slot+2)
	testutil.RequireEqual(t, "depth of the next output", f.readOutput(slot+2).KnownDepth, uint8(1))
}
