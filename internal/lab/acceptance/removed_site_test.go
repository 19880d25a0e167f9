package acceptance_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

func TestRemovedSiteFollowsOnlyTheFallsOfTheOutput(t *testing.T) {
	t.Parallel()
	const removedID = 17
	for name, policy := range map[string]string{"no policy": "", "steps": "policy: {restore_step_kw: 30000, restore_interval_s: 4}\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runSimulationWithStatuses(t, parseScenario(t, smallCluster+withoutLoss+policy+`slots: 150
%schanges: [{at_slot: 12, remove: {ids: [%d]}}]`, writeProposals(t, dayOfSlots, "2,3,60000", "60,3,90000", "80,3,0"), removedID), sim.Options{})
			for kilowatts, slots := range map[uint32][2]int{60_000: {8, 80}, 0: {140, 150}} {
				result.checkStatuses(slots[0], slots[1], "the output of the removed site", func(status *model.Status) bool {
					return status.ID != removedID || status.Output.Kilowatts == kilowatts
				})
			}
		})
	}
}

// A removed acceptor gets no decisions. It must not take that for an outage, and announce itself to all members in each slot.
func TestRemovedAcceptorsThatKeepRunningSendLittle(t *testing.T) {
	t.Parallel()
	const firstSlot, slotCount, maxDatagramsPerSlot = 60, 100, 6
	removedIDs := membership.GetCommittee(new(parseScenario(t, mediumCluster+"slots: 1").GetCluster()))
	datagramCount := 0
	runSimulation(t, parseScenario(t, mediumCluster+`slots: %d
changes: [{at_slot: 4, remove: {role: acceptor, count: %d}}]`, slotCount, len(removedIDs)), sim.Options{OnDatagram: func(datagram sim.TracedDatagram) {
		sentAt := datagram.SentAt
		if !sentAt.IsWarmUp && sentAt.SlotIndex >= firstSlot && sentAt.SlotIndex < slotCount && slices.Contains(removedIDs, datagram.From) {
			datagramCount++
		}
	}})
	if mean := float64(datagramCount) / float64(len(removedIDs)*(slotCount-firstSlot)); mean > maxDatagramsPerSlot {
		t.Errorf("a removed acceptor sent %.1f datagrams per slot, expected at most %d", mean, maxDatagramsPerSlot)
	}
}

// Under a restoration policy, a removed site keeps its last shares. An order for other sites must not keep its load off.
func TestRemovedSiteFollowsAFallWhileAnotherGroupIsShed(t *testing.T) {
	t.Parallel()
	const removedID = 17
	result := runSimulationWithStatuses(t, parseScenario(t, smallCluster+withoutLoss+`slots: 150
policy: {restore_step_kw: 30000, restore_interval_s: 4}
groups:
  sheddable_kw: [10000]
  declare: [{name: South, sites: {ids: [1, 2]}}]
  commands: [{at_slot: 50, action: order, origin: 0, groups: [South], kw: 4000}]
%schanges: [{at_slot: 12, remove: {ids: [%d]}}]`, writeProposals(t, dayOfSlots, "2,3,60000", "80,3,0"), removedID), sim.Options{})
	for kilowatts, slots := range map[uint32][2]int{60_000: {8, 80}, 0: {140, 150}} {
		result.checkStatuses(slots[0], slots[1], "the grid-wide output of every site", func(status *model.Status) bool {
			return status.Output.Kilowatts == kilowatts
		})
	}
}
