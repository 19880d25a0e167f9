package check

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestStallExcusesOnlyItsSlotsUnlessItLastsAWholeSlot(t *testing.T) {
	// Each stall ends 10 ms into the target slot.
	for delay, expectedCount := range map[time.Duration]int64{30 * ms: 2, model.SlotDuration - ms: 2, model.SlotDuration: 10} {
		result := checkAlteredRun(func(r *run) {
			stall := history.NewHostStallRecord(4, getTime(targetIndex, 10*ms), delay)
			stall.At = stall.Until
			r.Add(stall)
		})
		testutil.RequireEqual(t, "slots without a cost limit after "+delay.String(), slotCount-result.Coverage.LinearCostSlots, expectedCount)
	}
}
