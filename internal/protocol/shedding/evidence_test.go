package shedding

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestCensusWithStaleCopiesLeavesTheNextOneUsable(t *testing.T) {
	const actionDelay = 4
	state := State{slot: testSlot - 1, output: 900, floor: 900, confirmationCount: 1, censusFrom: testSlot - actionDelay, peak: 500}
	base := Base{Slot: state.slot, Value: model.Value{Output: state.encode()}}
	for index, kilowatts := range []uint32{900, 500} {
		slot := base.Slot + 1
		evidence := &Evidence{Anchor: slot - actionDelay, DueSlot: slot, AnchorFloor: 900, HasAllCopies: index == 0,
			Census: Census{limit: 1, requests: ranking{{Kilowatts: kilowatts, Last: Forever}}}}
		_, output := Decide(newTestCluster(1), slot, base, Offer{}, evidence)
		testutil.RequireEqual(t, "output", output.Kilowatts, kilowatts)
		base = Base{Slot: slot, Value: model.Value{Output: output}}
	}
}
