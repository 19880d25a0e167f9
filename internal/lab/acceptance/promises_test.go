package acceptance_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// The controller gets every decision, so it keeps its lease, but gets no verdict and sends no acknowledgement.
// The checker fails the run if a timeout certificate then grants more than depth 1.
func TestTimeoutCertificateClaimsNoMarkOfALiveController(t *testing.T) {
	t.Parallel()
	const slotCount = 32
	for _, delayMs := range []int{20, 50} {
		t.Run(fmt.Sprint("delay_ms=", delayMs), func(t *testing.T) {
			t.Parallel()
			result := runSimulationWithEvents(t, parseScenario(t, mediumCluster+"slots: %d\nlink: {loss_percent: 0, delay_ms: %d}", slotCount, delayMs), sim.Options{
				DropDatagram: func(datagram sim.TracedDatagram) bool {
					return isSentIn(&datagram, 8, slotCount) && (datagram.From == learnerID || datagram.To == learnerID && hasMessage[*wire.Verdict](&datagram))
				},
			})
			exclusionIndex := slices.IndexFunc(result.events, func(traced sim.TracedEvent) bool {
				return traced.Event.Kind == model.EventKnown && slices.Contains(traced.Event.Excluded, learnerID)
			})
			fenceIndex := slices.IndexFunc(result.events, func(traced sim.TracedEvent) bool {
				return traced.Event.Kind == model.EventFenced && traced.Controller == learnerID
			})
			if exclusionIndex < 0 || exclusionIndex > fenceIndex {
				t.Errorf("exclusionIndex=%d fenceIndex=%d, expected a mark that counts the controller out while it is live", exclusionIndex, fenceIndex)
			}
		})
	}
}

func TestSlotThatIsDecidedAfterTheNextReportsItsRounds(t *testing.T) {
	t.Parallel()
	const chainSlot = 2
	result := runSimulationWithEvents(t, parseScenario(t, withoutLoss+`controllers: 200
max_faults: 20
slots: 16
faults: [{at_slot: %d, action: coordinator_chain, count: 20}]`, chainSlot), sim.Options{})
	roundsByController := map[model.NodeID]int{}
	for _, traced := range result.events {
		if traced.Event.Kind == model.EventCounts && traced.Event.Slot == result.FirstSlot+chainSlot {
			roundsByController[traced.Controller] = int(traced.Event.Counts.Rounds)
		}
	}
	if len(roundsByController) == 0 {
		t.Fatal("no controller has counts of the slot")
	}
	for id, rounds := range roundsByController {
		if expected := result.slots[chainSlot].Rounds; rounds != expected || expected < 5 {
			t.Fatalf("controller=%d: counts.rounds=%d, expected the slot's %d, and at least 5", id, rounds, expected)
		}
	}
}
