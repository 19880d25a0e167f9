package acceptance_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

func TestShedTimeHoldsDespiteALostAcknowledgementInEverySlot(t *testing.T) {
	t.Parallel()
	for name, limitMs := range map[string]time.Duration{"shed-5ms": 200, "shed-10ms": 275, "shed-20ms": 425} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, ackCounts := loadScenario(t, "growth/"+name), map[model.Slot]int{}
			source.Slots, source.Proposals = 16, loadScenario(t, "storm").Proposals
			// The lost acknowledgement is among the last of the about 900 leaves.
			const lostRank = 880
			result := runSimulation(t, source, sim.Options{DropDatagram: func(datagram sim.TracedDatagram) bool {
				ack, isAck := findMessage[*wire.Ack](&datagram)
				if !isAck || ack.ForSubtree || ack.ForGroup {
					return false
				}
				ackCounts[ack.Anchor]++
				return ackCounts[ack.Anchor] == lostRank
			}})
			result.checkLatency("shed_ms.max", result.ShedMs.Max, limitMs*time.Millisecond)
			result.checkMismatch(5 * time.Millisecond)
		})
	}
}

func TestDirectAnswersOverSlowerLinksStayWithinTheCertifiersBudgets(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "emergency/combined")
	source.Slots = 41
	ackCounts := map[model.NodeID]int{}
	runSimulation(t, source, sim.Options{OnDatagram: func(datagram sim.TracedDatagram) {
		if datagram.SentAt.IsWarmUp || datagram.SentAt.SlotIndex != source.Slots-1 {
			return
		}
		if _, isAck := findMessage[*wire.Ack](&datagram); isAck {
			ackCounts[datagram.To]++
		}
	}})
	for id, ackCount := range ackCounts {
		if budget := model.GetReferenceLink().BudgetPerSlot; ackCount > budget {
			t.Errorf("controller=%d was sent %d acknowledgements, expected at most %d", id, ackCount, budget)
		}
	}
}

// Direct answers must not last under undeclared jitter, because they would exceed the budgets.
func TestJitterDoesNotDelayAMassCrash(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "storm")
	overrides := parseScenario(t, smallCluster+"slots: 1\nlink_overrides: [{target: {every: 1}, jitter_ms: 6}]").LinkOverrides
	source.Slots, source.LinkOverrides = 24, overrides
	result := runSimulation(t, source, sim.Options{})
	result.checkWithinBudget()
	result.checkLatency("action_ms.p50", result.ActionMs.P50, 255*time.Millisecond)
	result.checkLatency("action_ms.max", result.ActionMs.Max, 505*time.Millisecond)
}
