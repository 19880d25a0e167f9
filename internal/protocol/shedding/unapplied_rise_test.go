package shedding

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestControllerThatWasDownDuringARiseOverridesNoLostOutput(t *testing.T) {
	anchor := &State{slot: testSlot, output: 800, restoration: restoration{unapplied: unappliedRise{kilowatts: 800, firstSlot: testSlot - 50}}, withholding: withholding{disarmedSlot: testSlot}}
	for isFromEarlierProcess, expected := range map[bool]uint32{false: 0, true: 800} {
		var lost, known Census
		lost.AddAppliedOutput(anchor, model.Actuation{IsOutdated: true}, true)
		known.AddAppliedOutput(anchor, model.Actuation{Slot: testSlot - 60}, isFromEarlierProcess)
		lost.Merge(&known)
		testutil.RequireEqual(t, "applied kW", lost.appliedKilowatts, expected)
	}
}
