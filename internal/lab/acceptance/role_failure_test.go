package acceptance_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

const (
	// largeCluster tolerates the loss of all top-level roles at once.
	largeCluster    = "controllers: 200\nmax_faults: 30\nzones: 10\n"
	roleFailureSlot = 4
)

// runWithRoleFailure kills the controllers that listTargets chooses for the absolute roleFailureSlot, at each of offsetsMs.
// It requires that every slot is decided within limit, and that no other controller is disarmed.
// None is fenced either, unless limit exceeds the time in which a lease must be renewed.
func runWithRoleFailure(t *testing.T, limit time.Duration, offsetsMs []int, listTargets func(*overlay.Topology, model.Slot) []model.NodeID) {
	const header = largeCluster + withoutLoss + "slots: 16\n"
	calm := runSimulation(t, parseScenario(t, header), sim.Options{})
	targets := slices.Compact(slices.Sorted(slices.Values(listTargets(getTopology(calm.source), calm.FirstSlot+roleFailureSlot))))
	for _, offsetMs := range offsetsMs {
		t.Run(fmt.Sprintf("ids=%v,offset_ms=%d", targets, offsetMs), func(t *testing.T) {
			t.Parallel()
			result := runSimulationWithEvents(t, parseScenario(t, header+"faults: [{at_slot: %d, offset_ms: %d, action: %s, target: {ids: %s}}]",
				roleFailureSlot, offsetMs, scenario.ActionKill, formatIDs(targets)), sim.Options{})
			result.checkLatency("decision_ms.max", result.DecisionMs.Max, limit)
			result.checkNoDisarming(targets...)
			if limit <= timeconst.MinLeaseEnd {
				result.checkNoFence(targets...)
			}
			result.checkMarked(0, len(result.slots))
		})
	}
}

func TestTwoDeadCoordinatorsOfOneRoundMeetTheLimit(t *testing.T) {
	t.Parallel()
	for round := 1; round <= 2; round++ {
		for spared := range 3 {
			runWithRoleFailure(t, 130*time.Millisecond, []int{0, 25, 45}, func(topology *overlay.Topology, slot model.Slot) []model.NodeID {
				return slices.Delete(slices.Clone(topology.GetRoles(slot, topology.Initial).GetCoordinators(round)), spared, spared+1)
			})
		}
	}
}

func TestDeathOfAllTopLevelRolesDisarmsNobodyElse(t *testing.T) {
	t.Parallel()
	runWithRoleFailure(t, model.SlotDuration, []int{0, 25, 50, 100, 200}, func(topology *overlay.Topology, slot model.Slot) []model.NodeID {
		layout := topology.GetLayout(slot, topology.Initial)
		ids := slices.Concat(topology.GetRoles(slot, topology.Initial).Heads, topology.GetRoles(slot+1, topology.Initial).GetCertifiers())
		for _, head := range layout.Heads {
			if children := layout.Positions[head].Children; len(children) > 0 {
				ids = append(ids, layout.GetOccupant(children[0]))
			}
		}
		return ids
	})
}

func TestToleratedClockOffsetCostsNoRound(t *testing.T) {
	t.Parallel()
	for seed := range 4 {
		for _, proposals := range []string{"{pattern: all}", "{pattern: single}"} {
			t.Run(fmt.Sprintf("seed=%d,%s", seed, proposals), func(t *testing.T) {
				t.Parallel()
				result := runSimulationWithEvents(t, parseScenario(t, largeCluster+withoutLoss+"slots: 40\nseed: %d\nproposals: %s\nsimulator: {clock_offset_ms: 4}", seed, proposals), sim.Options{})
				result.checkFaultFree()
				result.checkNoFence()
			})
		}
	}
}
