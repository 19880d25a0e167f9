package acceptance_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const (
	standingKilowatts = 5000
	standingFaultSlot = 2
)

func parseStandingScenario(t *testing.T, cluster string, holder model.NodeID) *scenario.Scenario {
	return parseScenario(t, cluster+withoutLoss+"slots: 5\nproposals: {pattern: standing, controller: %d, max_kw: %d}", holder, standingKilowatts)
}

func (r *runResult) checkNoDip() {
	r.t.Helper()
	r.checkSlots(0, len(r.slots), "the standing setpoint", func(slot *slotRow) bool { return slot.Kilowatts == standingKilowatts })
}

// dropEachDatagram runs source once for each datagram of standingFaultSlot that isSelected, and loses only that one.
func dropEachDatagram(t *testing.T, source *scenario.Scenario, isSelected func(*sim.TracedDatagram) bool) {
	for lostIndex, wasLost := 0, true; wasLost && !t.Failed(); lostIndex++ {
		seenCount, lost := 0, ""
		result := runSimulation(t, source, sim.Options{DropDatagram: func(datagram sim.TracedDatagram) bool {
			if !isSentIn(&datagram, standingFaultSlot, standingFaultSlot+1) || lost != "" || !isSelected(&datagram) {
				return false
			}
			if seenCount++; seenCount > lostIndex {
				lost = fmt.Sprintf("%d -> %d %s", datagram.From, datagram.To, describeDatagram(&datagram))
			}
			return lost != ""
		}})
		result.checkNoDip()
		result.checkOnTime(0, source.Slots)
		result.checkMarked(0, source.Slots)
		if wasLost = lost != ""; t.Failed() || !wasLost && lostIndex < 10 {
			t.Errorf("lostIndex=%d, lost datagram: %q", lostIndex, lost)
		}
	}
}

func TestStandingProposalSurvivesAnyLostDatagram(t *testing.T) {
	t.Parallel()
	t.Run("n=3", func(t *testing.T) {
		t.Parallel()
		dropEachDatagram(t, parseStandingScenario(t, "controllers: 3\nmax_faults: 1\n", 1), func(*sim.TracedDatagram) bool { return true })
	})
	t.Run("n=21", func(t *testing.T) {
		t.Parallel()
		dropEachDatagram(t, parseStandingScenario(t, smallCluster, 10), func(*sim.TracedDatagram) bool { return true })
	})
	t.Run("n=100, datagrams that carry the proposal upward", func(t *testing.T) {
		t.Parallel()
		dropEachDatagram(t, parseStandingScenario(t, mediumCluster, learnerID), func(datagram *sim.TracedDatagram) bool {
			return hasMessage[*wire.Offer](datagram) && strings.Contains(describeDatagram(datagram), fmt.Sprint("Kilowatts:", standingKilowatts, " ")) || hasMessage[*wire.Propose](datagram)
		})
	})
}

func TestStandingProposalSurvivesAnyCrashedRelay(t *testing.T) {
	t.Parallel()
	calm := runSimulation(t, parseStandingScenario(t, mediumCluster, learnerID), sim.Options{})
	topology := getTopology(calm.source)
	targets := roster.Set{}
	// Offers can use the tree of the previous slot.
	for _, slot := range []model.Slot{standingFaultSlot - 1, standingFaultSlot} {
		for _, duty := range topology.ListDuties(calm.FirstSlot+slot, nil, nil) {
			if duty.Role != model.RoleAcceptor && duty.ID != learnerID {
				targets = targets.Union(roster.Set{duty.ID})
			}
		}
	}
	if len(targets) < len(topology.GetLayout(calm.FirstSlot, topology.Initial).Heads) {
		t.Fatalf("targets=%v, expected every relay and coordinator", targets)
	}
	for _, id := range targets {
		t.Run(fmt.Sprint("id=", id), func(t *testing.T) {
			t.Parallel()
			source := parseStandingScenario(t, mediumCluster, learnerID)
			source.Faults = []scenario.Fault{{AtSlot: standingFaultSlot, Action: scenario.ActionKill, Target: &scenario.Target{IDs: []int{int(id)}}}}
			runSimulation(t, source, sim.Options{}).checkNoDip()
		})
	}
}
