package acceptance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func (r *runResult) checkFaultFree() {
	r.t.Helper()
	r.checkOnTime(0, len(r.slots))
	r.checkMarked(0, len(r.slots))
	r.checkWithinBudget()
	r.checkSlots(0, len(r.slots), "the highest proposal in 2 rounds", func(slot *slotRow) bool {
		return slot.Rounds == 2 && slot.Kilowatts == slot.HighestKilowatts && slot.HealthyCount == r.Controllers
	})
}

func TestCalmScenarioStaysWithinItsCost(t *testing.T) {
	t.Parallel()
	result := runSimulation(t, loadScenario(t, "calm"), sim.Options{})
	result.checkFaultFree()
	if result.DatagramsPerSlot.Mean > 4800 || result.BytesPerSlot.Mean > 320_000 {
		t.Errorf("datagrams=%+v bytes=%+v, expected means of at most 4,800 and 320 kB", result.DatagramsPerSlot, result.BytesPerSlot)
	}
	gossipBound := float64((result.source.Depth + 1) * (result.Controllers - 2))
	if calls := result.GossipCallsPerSlot; calls.Mean == 0 || calls.Mean > gossipBound || result.CallsPerSlot.Mean > 3750 {
		t.Errorf("gossip_calls=%+v offers=%+v, expected a mean of at most %.0f, and of 3,750 with the offers", calls, result.OffersPerSlot, gossipBound)
	}
}

func TestEveryDepthIsMarkedInOrder(t *testing.T) {
	t.Parallel()
	for depth := 1; depth <= model.MaxDepth; depth++ {
		t.Run(fmt.Sprint("depth=", depth), func(t *testing.T) {
			t.Parallel()
			result := runSimulation(t, parseScenario(t, smallCluster+withoutLoss+"slots: 24\ndepth: %d", depth), sim.Options{})
			result.checkFaultFree()
			result.checkSlots(0, len(result.slots), "each depth after the one before", func(slot *slotRow) bool {
				previous := slot.DecisionMs
				for _, latency := range slot.KnownMs[:depth] {
					if latency <= previous {
						return false
					}
					previous = latency
				}
				return true
			})
		})
	}
}

func TestSmallestClustersDecideEverySlot(t *testing.T) {
	t.Parallel()
	for size := model.MinControllers; size <= 8; size++ {
		for _, maxFaults := range []int{0, (size - 1) / 2} {
			t.Run(fmt.Sprintf("n=%d,t=%d", size, maxFaults), func(t *testing.T) {
				t.Parallel()
				runSimulation(t, parseScenario(t, withoutLoss+"controllers: %d\nmax_faults: %d\nslots: 24", size, maxFaults), sim.Options{}).checkFaultFree()
			})
		}
	}
}

func TestThreeControllersSurviveEachCrash(t *testing.T) {
	t.Parallel()
	for id := range model.NodeID(3) {
		for offset := 0; offset < 60; offset += 4 {
			t.Run(fmt.Sprintf("id=%d,offset_ms=%d", id, offset), func(t *testing.T) {
				t.Parallel()
				result := runSimulationWithEvents(t, parseScenario(t, withoutLoss+`controllers: 3
max_faults: 1
slots: 40
simulator: {recovery_slots: 4}
faults: [{at_slot: 4, offset_ms: %d, action: kill, target: {ids: [%d]}, duration_ms: 4000}]`, offset, id), sim.Options{})
				result.checkSlots(0, 40, "a decision within f+2 rounds", func(slot *slotRow) bool {
					return slot.State == report.StateDecided && slot.Rounds >= 2 && slot.Rounds <= 3
				})
				result.checkMarked(0, 40)
				result.checkRestartRecovery(id, 5*time.Second+time.Duration(offset)*time.Millisecond)
			})
		}
	}
}

func TestFirstStartIsFencedUntilADecisionListsTheController(t *testing.T) {
	t.Parallel()
	const startLimit = 4 * time.Second
	hasDecided, liveAt := map[model.NodeID]bool{}, map[model.NodeID]time.Duration{}
	result := runSimulation(t, parseScenario(t, mediumCluster+withoutLoss+"slots: 8"), sim.Options{OnEvent: func(traced sim.TracedEvent) {
		switch id := traced.Controller; traced.Event.Kind {
		case model.EventDecided:
			hasDecided[id] = true
		case model.EventLive:
			if liveAt[id] = getElapsed(traced.Time); !hasDecided[id] || !traced.Time.IsWarmUp || liveAt[id] > startLimit {
				t.Errorf("%v: controller=%d is live with hasDecided=%t, expected after a decision and within %v", traced.Time, id, hasDecided[id], startLimit)
			}
		default:
		}
	}})
	if result.checkFaultFree(); len(liveAt) != result.Controllers {
		t.Errorf("%d controllers became live, expected %d", len(liveAt), result.Controllers)
	}
}
