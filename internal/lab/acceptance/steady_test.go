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

// One loss makes the certificate later than the next decision. The relay's answer to the poll also overlaps a bypass of its child.
func TestLostAcknowledgementOfARelayCostsNoSteadyCounts(t *testing.T) {
	t.Parallel()
	for _, hasBypass := range []bool{false, true} {
		var relayID, leafID model.NodeID
		var anchor model.Slot
		hasLostAck := false
		source := parseScenario(t, "controllers: 200\nmax_faults: 4\nzones: 4\nslots: 32\nlink: {delay_ms: 30, loss_percent: 0, budget_per_slot: 64}\n%s",
			writeProposals(t, ", slot_count: 100", "0,21,0"))
		result := runSimulation(t, source, sim.Options{DropDatagram: func(datagram sim.TracedDatagram) bool {
			ack, isAck := findMessage[*wire.Ack](&datagram)
			decide, isDecide := findMessage[*wire.Decide](&datagram)
			switch {
			case anchor == 0 && isAck && ack.ForSubtree && isSentIn(&datagram, 12, 32):
				relayID, anchor = datagram.From, ack.Anchor+timeconst.SteadyAckPeriod
			case datagram.From != relayID:
			case isDecide && decide.Slot < anchor:
				leafID = datagram.To
			case isDecide:
				return hasBypass && decide.Slot == anchor && datagram.To == leafID
			case isAck && ack.Anchor == anchor && len(ack.Missing) == 0 && !hasLostAck:
				hasLostAck = true
				return true
			case isAck:
				return ack.Anchor == anchor && !hasLostAck
			}
			return false
		}})
		if !hasLostAck || result.CountedFraction != 1 {
			t.Errorf("hasBypass=%t: hasLostAck=%t counted_fraction=%v, expected a loss and 1", hasBypass, hasLostAck, result.CountedFraction)
		}
	}
}

func TestSpecificationFixesTheOutputOfSteadySlotsWithASiteDown(t *testing.T) {
	t.Parallel()
	result := runSimulation(t, parseScenario(t, `controllers: 40
max_faults: 4
slots: 400
proposals: {pattern: stages, per_slot: 5, stage_count: 4, mean_hold_slots: 40, min_kw: 0, max_kw: 900000}
faults: [{at_slot: 10, action: kill, target: {ids: [33]}}]`), sim.Options{})
	if actual := result.Coverage.ExactOutputSlots; actual < 300 {
		t.Errorf("exact_output_slots=%d, expected at least 300 of 400", actual)
	}
}

func TestToleratedPauseCostsNoSteadyCounts(t *testing.T) {
	t.Parallel()
	runInEachSteadyPhase(t, func(t *testing.T, pauseSlot int) {
		fault := fmt.Sprintf("{at_slot: %d, offset_ms: 40, action: pause, target: {ids: [%d]}, duration_ms: 290}", pauseSlot, learnerID)
		if result := runSteadyCluster(t, fault, sim.Options{}); result.CountedFraction != 1 {
			t.Errorf("counted_fraction=%v, expected 1", result.CountedFraction)
		}
	})
}
