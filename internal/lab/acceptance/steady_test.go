package acceptance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

func TestSteadySlotsQuarterTheAcknowledgementsAndKeepCountsAndFirstAction(t *testing.T) {
	t.Parallel()
	const firstSteadySlot, steadySlotCount = 10, 20
	for _, requestSlot := range []int{32, 33, 34, 35} {
		t.Run(fmt.Sprint("request_slot=", requestSlot), func(t *testing.T) {
			t.Parallel()
			ackCount, proposals := 0, writeProposals(t, ", slot_count: 8", fmt.Sprintf("%d,%d,500000", requestSlot, learnerID))
			result := runSimulationWithStatuses(t, parseScenario(t, mediumCluster+withoutLoss+"slots: 44\n%s", proposals), sim.Options{OnDatagram: func(datagram sim.TracedDatagram) {
				if isSentIn(&datagram, firstSteadySlot, firstSteadySlot+steadySlotCount) && hasMessage[*wire.Ack](&datagram) {
					ackCount++
				}
			}})
			if limit := result.Controllers * steadySlotCount * 3 / 10; ackCount == 0 || ackCount > limit {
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

// runInEachSteadyPhase runs test with one slot index for each remainder of the acknowledgement period.
func runInEachSteadyPhase(t *testing.T, test func(t *testing.T, slot int)) {
	t.Helper()
	const firstSlot = 16
	for slot := firstSlot; slot < firstSlot+timeconst.SteadyAckPeriod; slot++ {
		t.Run(fmt.Sprint("slot=", slot), func(t *testing.T) {
			t.Parallel()
			test(t, slot)
		})
	}
}

// runSteadyCluster runs 48 slots in which acceptorID proposes 0 kW, and then the values of laterRows.
func runSteadyCluster(t *testing.T, fault string, options sim.Options, laterRows ...string) *runResult {
	t.Helper()
	proposals := writeProposals(t, ", slot_count: 100", append([]string{fmt.Sprintf("0,%d,0", acceptorID)}, laterRows...)...)
	return runSimulationWithStatuses(t, parseScenario(t, mediumCluster+withoutLoss+"slots: 48\n%sfaults: [%s]", proposals, fault), options)
}

func TestCrashBetweenSteadyRoundsDelaysARiseByOneSlotAtMost(t *testing.T) {
	t.Parallel()
	runInEachSteadyPhase(t, func(t *testing.T, crashSlot int) {
		for distance, limit := range map[int]time.Duration{2: 505 * time.Millisecond, timeconst.SteadyAckPeriod: 255 * time.Millisecond} {
			result := runSteadyCluster(t, fmt.Sprintf("{at_slot: %d, action: kill, target: {ids: [%d]}}", crashSlot, learnerID),
				sim.Options{}, fmt.Sprintf("%d,%d,500000", crashSlot+distance, acceptorID))
			result.checkLatency("shed_ms.max", result.ShedMs.Max, limit)
			result.checkStatuses(8, 48, "an armed output", func(status *model.Status) bool { return status.Output.Armed })
			result.checkMarked(0, 48)
			if result.CountedSurvivorsFraction != 1 {
				t.Errorf("counted_survivors_fraction=%v, expected 1", result.CountedSurvivorsFraction)
			}
		}
	})
}

func TestRestartedControllerDoesNotWaitForASteadyRound(t *testing.T) {
	t.Parallel()
	runInEachSteadyPhase(t, func(t *testing.T, crashSlot int) {
		for _, downSlots := range []int{1, 16} {
			fault := fmt.Sprintf("{at_slot: %d, action: kill, target: {ids: [%d]}, duration_ms: %d}", crashSlot, learnerID, 250*downSlots)
			runSteadyCluster(t, fault, sim.Options{}).checkValidOutputs(crashSlot+downSlots+4, 48, 0)
		}
	})
}

func TestOutageInSteadySlotsDisarmsWithinSevenSlots(t *testing.T) {
	t.Parallel()
	runInEachSteadyPhase(t, func(t *testing.T, outageSlot int) {
		result := runSteadyCluster(t, fmt.Sprintf("{at_slot: %d, action: kill, target: {zone: 4}}", outageSlot), sim.Options{})
		result.checkValidOutputs(8, outageSlot, 0)
		result.checkStatuses(outageSlot+7, 48, "a disarmed output", func(status *model.Status) bool { return !status.Output.Armed })
	})
}

func TestControllerThatStaysUnlistedStopsRequestingRounds(t *testing.T) {
	t.Parallel()
	const firstLostSlot = 12
	requestCount, lastRequestSlot := 0, 0
	runSteadyCluster(t, "", sim.Options{DropDatagram: func(datagram sim.TracedDatagram) bool {
		if datagram.From != learnerID || !isSentIn(&datagram, firstLostSlot, 48) {
			return false
		}
		if offer, isOffer := findMessage[*wire.Offer](&datagram); isOffer && offer.Content.RequestsAckRound {
			requestCount, lastRequestSlot = requestCount+1, datagram.SentAt.SlotIndex
		}
		return hasMessage[*wire.Ack](&datagram)
	}})
	if requestCount == 0 || requestCount > 4 {
		t.Errorf("requestCount=%d until slot %d, expected 1 to 4", requestCount, lastRequestSlot)
	}
}

func TestSteadyCertificateThatMissesTheNextDecisionKeepsItsTotals(t *testing.T) {
	t.Parallel()
	runInEachSteadyPhase(t, func(t *testing.T, pauseSlot int) {
		fault := fmt.Sprintf("{at_slot: %d, offset_ms: 40, action: pause, target: {ids: [%d]}, duration_ms: 290}", pauseSlot, learnerID)
		if result := runSteadyCluster(t, fault, sim.Options{}); result.CountedFraction != 1 {
			t.Errorf("counted_fraction=%v, expected 1", result.CountedFraction)
		}
	})
}
