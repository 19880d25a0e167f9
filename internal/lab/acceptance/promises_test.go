package acceptance_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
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

// A peer misses the request, or loses its disk, and returns while the site and two other peers are dead.
func TestStalePeerThatReturnsAloneRestoresNoLoad(t *testing.T) {
	t.Parallel()
	const header, siteID, kilowatts, requestSlot, releaseSlot, slotCount = "controllers: 60\nmax_faults: 4\nzones: 4\nslots: 100\n", 7, 90_000, 4, 70, 100
	group := []model.NodeID{siteID, 22, 37, 52}
	otherID := model.NodeID(0)
	for slices.Contains(group, otherID) {
		otherID++
	}
	proposals := writeProposals(t, ", slot_count: 10000", fmt.Sprintf("0,%d,0", otherID), fmt.Sprintf("%d,%d,%d", requestSlot, siteID, kilowatts),
		fmt.Sprintf("%d,%d,500", releaseSlot+6, otherID), fmt.Sprintf("%d,%d,0", releaseSlot+12, otherID))
	for name, absence := range map[string]string{
		"restart":    "at_slot: 0, action: kill, duration_ms: 12000",
		"cut":        "at_slot: 0, action: isolate, duration_ms: 12000",
		"empty disk": "at_slot: 44, action: kill, disk: empty, duration_ms: 10",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runSimulation(t, parseScenario(t, header+`%sfaults:
  - {%s, target: {ids: [%d]}}
  - {at_slot: 36, action: kill, target: {ids: %s}}
  - {at_slot: %d, action: release, target: {ids: [%d]}}`, proposals, absence, group[3], formatIDs(group[:3]), releaseSlot, otherID), sim.Options{})
			result.checkSlots(requestSlot, releaseSlot, "the held output", func(slot *slotRow) bool { return slot.OutputKilowatts == kilowatts })
			result.checkSlots(releaseSlot+6, releaseSlot+12, "the next request", func(slot *slotRow) bool { return slot.OutputKilowatts == 500 })
			result.checkSlots(releaseSlot+18, slotCount, "a fall without another release", func(slot *slotRow) bool { return slot.OutputKilowatts == 0 })
		})
	}
}
