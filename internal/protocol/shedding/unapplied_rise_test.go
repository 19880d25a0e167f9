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

func TestDowntimeOverlapsARiseUntilItsLastMark(t *testing.T) {
	for _, age := range []model.Slot{10, MaxCensusAge, MaxCensusAge + 1, 1000, maxLastMarkAge} {
		firstSlot, lastMarkSlot := testSlot-age-5, testSlot-age
		state := State{slot: testSlot, output: 800, restoration: restoration{unapplied: unappliedRise{kilowatts: 800, firstSlot: firstSlot}},
			withholding: withholding{lastMarkSlot: lastMarkSlot, disarmedSlot: testSlot}}
		anchor := DecodeState(testSlot, model.Value{Output: state.encode()})
		for downtime, expected := range map[Downtime]bool{
			{0, testSlot}: true, {lastMarkSlot, testSlot}: true, {lastMarkSlot + 1, testSlot}: false, {0, firstSlot}: false, {0, firstSlot + 1}: true,
		} {
			if actual := downtime.OverlapsRise(&anchor); actual != expected {
				t.Errorf("age=%d downtime=%+v: OverlapsRise=%t, expected %t", age, downtime, actual, expected)
			}
		}
	}
}

func TestLaterOutputSupersedesAMarkedRise(t *testing.T) {
	anchor := &State{slot: testSlot, output: 800, restoration: restoration{unapplied: unappliedRise{kilowatts: 800, firstSlot: 1}}, withholding: withholding{disarmedSlot: testSlot}}
	for outputSlot, expected := range map[model.Slot]uint32{testSlot - 60: 800, testSlot - 40: 0} {
		var census Census
		census.AddMarkedRise(anchor, model.Actuation{Slot: testSlot - 50, Kilowatts: 800}, model.Actuation{Slot: outputSlot})
		testutil.RequireEqual(t, "applied kW", census.appliedKilowatts, expected)
	}
}

func TestEqualOutputDoesNotApplyAStateThatSuspendsARelease(t *testing.T) {
	state := &State{slot: testSlot, output: 800, restoration: restoration{suspended: suspendedRelease{testSlot - 50, true}}, withholding: withholding{disarmedSlot: testSlot}}
	for outputSlot, expected := range map[model.Slot]bool{testSlot - 51: true, testSlot - 50: false} {
		testutil.RequireEqual(t, "IsWithheldFrom", state.IsWithheldFrom(model.Actuation{Slot: outputSlot, Kilowatts: 800}), expected)
	}
}
