package acceptance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

func TestSteadySlotsHalveTheAcknowledgementsAndKeepCountsAndFirstAction(t *testing.T) {
	t.Parallel()
	const firstSteadySlot, steadySlotCount = 10, 20
	for _, requestSlot := range []int{32, 33} {
		t.Run(fmt.Sprint("request_slot=", requestSlot), func(t *testing.T) {
			t.Parallel()
			ackCount, proposals := 0, writeProposals(t, ", slot_count: 8", fmt.Sprintf("%d,%d,500000", requestSlot, learnerID))
			result := runSimulationWithStatuses(t, parseScenario(t, mediumCluster+withoutLoss+"slots: 40\n%s", proposals), sim.Options{OnDatagram: func(datagram sim.TracedDatagram) {
				if isSentIn(&datagram, firstSteadySlot, firstSteadySlot+steadySlotCount) && hasMessage[*wire.Ack](&datagram) {
					ackCount++
				}
			}})
			if limit := result.Controllers * steadySlotCount * 6 / 10; ackCount == 0 || ackCount > limit {
				t.Errorf("ackCount=%d, expected 1 to %d", ackCount, limit)
			}
			if result.CountedFraction != 1 {
				t.Errorf("counted_fraction=%v, expected 1", result.CountedFraction)
			}
			result.checkLatency("shed_ms.max", result.ShedMs.Max, 255*time.Millisecond)
			result.checkMarked(0, len(result.slots))
			result.checkValidOutputs(firstSteadySlot, requestSlot, 0)
		})
	}
}
