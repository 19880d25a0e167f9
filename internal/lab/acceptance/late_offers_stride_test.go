package acceptance_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// runWithLateOffers lets one site request standingKilowatts on the links of linkOverrides, and delays each of its offers by 150 ms.
// missedSlotCount is the number of slots from the request until the first decided output that includes it.
func runWithLateOffers(t *testing.T, linkOverrides string) (result *runResult, missedSlotCount int) {
	t.Helper()
	const requestSlot = 8
	source := parseScenario(t, `controllers: 190
max_faults: 16
slots: 32
link: {loss_percent: 0}
link_overrides: [%s]
proposals: {pattern: emergency, per_slot: 1, min_kw: %[2]d, max_kw: %[2]d, slot_count: 400, active_slots: 400, gap_slots: %d}`,
		linkOverrides, standingKilowatts, requestSlot)
	isLateOffer, lateOfferCount := false, 0
	result = runSimulation(t, source, sim.Options{
		// The simulator calls both hooks in this order for each datagram, on one goroutine.
		DropDatagram: func(datagram sim.TracedDatagram) bool {
			offer, isOffer := findMessage[*wire.Offer](&datagram)
			isLateOffer = isOffer && offer.Hops == 1 && offer.Target != wire.ToCoordinator && !offer.Content.IsEmpty()
			return false
		},
		GetExtraDelay: func(_, _ model.NodeID) time.Duration {
			if !isLateOffer {
				return 0
			}
			lateOfferCount++
			return 150 * time.Millisecond
		},
	})
	testutil.RequireEqual(t, "offers are late", lateOfferCount > 0, true)
	shedSlot := slices.IndexFunc(result.slots, func(slot slotRow) bool { return slot.OutputKilowatts == standingKilowatts })
	testutil.RequireEqual(t, "the request is shed after its own slot", shedSlot > requestSlot, true)
	return result, shedSlot - requestSlot
}

func TestLateRequestActsInTheNextInstanceOfAStride(t *testing.T) {
	t.Parallel()
	const strideSlots = 2
	control, missedSlotCount := runWithLateOffers(t, "")
	testutil.RequireEqual(t, "stride_refused_slots on the reference link", control.StrideRefusedSlots, 0)
	testutil.RequireEqual(t, "missedSlotCount without a stride", missedSlotCount, 1)
	result, missedSlotCount := runWithLateOffers(t, `{target: {all: true}, declared: true, rate_kbit_s: 64},
  {target: {every: 9, offset: 2}, declared: true, rate_kbit_s: 256, budget_per_slot: 64}`)
	testutil.RequireEqual(t, "stride_refused_slots on narrow links", int(result.StrideRefusedSlots), len(result.slots)/strideSlots)
	testutil.RequireEqual(t, "missedSlotCount under a stride", missedSlotCount, strideSlots)
}
