package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

func TestCoordinatorChainCostsOneRoundPerSet(t *testing.T) {
	t.Parallel()
	result := runSimulation(t, loadScenario(t, "coordinator-chain"), sim.Options{})
	chain := result.source.Faults[0]
	minRounds := chain.Count/consensus.CoordinatorsPerRound + 1
	result.checkSlots(chain.AtSlot, chain.AtSlot+1, fmt.Sprintf("a decision in %d to 31 rounds", minRounds), func(slot *slotRow) bool {
		return slot.State == report.StateDecided && slot.Rounds >= minRounds && slot.Rounds <= 31
	})
	result.checkSlots(20, len(result.slots), "2 rounds with all targets dead", func(slot *slotRow) bool {
		return slot.Rounds == 2 && slot.HealthyCount == result.Controllers-chain.Count
	})
	result.checkOnTime(20, len(result.slots))
	result.checkMarked(0, len(result.slots))
}

func TestPausesExcludeNoControllerAndAllMarkEverySlot(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "pauses")
	fullDepthMarks, exclusionCount := map[model.Slot]int{}, 0
	result := runSimulation(t, source, sim.Options{OnEvent: func(traced sim.TracedEvent) {
		event := &traced.Event
		if event.Kind != model.EventKnown || traced.Time.IsWarmUp {
			return
		}
		if len(event.Excluded) > 0 {
			if exclusionCount++; exclusionCount == 1 {
				t.Errorf("%v: a mark of slot=%d has excluded=%v, expected none", traced.Time, event.Slot, event.Excluded)
			}
		}
		if int(event.Depth) == source.Depth {
			fullDepthMarks[event.Slot]++
		}
	}})
	result.checkSlots(0, len(result.slots), "depth 2 at every controller", func(slot *slotRow) bool {
		return fullDepthMarks[result.FirstSlot+model.Slot(slot.Index)] == source.Controllers
	})
}

func TestCountsAreExactOrIncompleteAroundKills(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, mediumCluster+`slots: 80
faults:
  - {at_slot: 6, offset_ms: random, action: kill, target: {role: relay, count: 1}, duration_ms: 100, every_slots: 16}
  - {at_slot: 14, offset_ms: random, action: kill, target: {random: 2}, duration_ms: 900, every_slots: 16}`)
	result := runSimulationWithEvents(t, source, sim.Options{})
	completeCount, incompleteCount := 0, 0
	for _, traced := range result.events {
		index, counts := int(traced.Event.Slot-result.FirstSlot), traced.Event.Counts
		if traced.Event.Kind != model.EventCounts || index < 0 || index >= source.Slots {
			continue
		}
		if !counts.Complete {
			incompleteCount++
			continue
		}
		completeCount++
		if actual := result.slots[index]; int(counts.Datagrams) != actual.Datagrams || int(counts.Bytes) != actual.Bytes {
			t.Fatalf("slot %d: counts=%+v, but the links carried %d datagrams and %d bytes", index, counts, actual.Datagrams, actual.Bytes)
		}
	}
	if completeCount == 0 || incompleteCount == 0 {
		t.Errorf("completeCount=%d incompleteCount=%d, expected both kinds", completeCount, incompleteCount)
	}
}
