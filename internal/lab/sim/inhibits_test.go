package sim

import (
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestCrewClosesOnlyInhibitedBreakers(t *testing.T) {
	source := parseScenario(t, `feeders: {}
proposals: {pattern: single, max_kw: 0}
faults:
  - {at_slot: 4, action: order, target: {ids: [0]}, setpoint_kw: 1000000}
  - {at_slot: 16, action: inhibit, target: {all: true}, point: 0}
  - {at_slot: 24, action: inhibit, target: {all: true}, close_breakers: true}`)
	source.Controllers, source.MaxFaults, source.Slots = 7, 1, 48
	var running *simulation
	closingCount := 0
	running, err := newSimulation(source, Options{OnStatus: func(at Time, status model.Status) {
		host := &running.controllers[status.ID]
		for _, feeder := range host.substation.Feeders {
			if feeder.IsOpen || feeder.MovedAt == 0 {
				continue
			}
			if closingCount++; host.process.commands[feeder.Point] != model.FeederCommandNone {
				t.Fatalf("%v: controller=%d has a command for point=%d, which the crew has closed", at, host.id, feeder.Point)
			}
		}
	}})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, running.runPhases(t.Context()))
	if closingCount == 0 {
		t.Error("the crews have closed no breaker")
	}
}

// All feeders move away from inhibited sites, which then lose their disks. The audit fails at any command.
func TestMovedFeedersKeepTheirInhibits(t *testing.T) {
	source := parseScenario(t, `feeders: {max_per_site: 2, sites: {ids: [5, 6]}}
proposals: {pattern: single, max_kw: 0}
changes: [{at_slot: 12, feeders: {move: 4}}]
faults:
  - {at_slot: 0, action: inhibit, target: {ids: [5, 6]}}
  - {at_slot: 50, action: kill, target: {ids: [5, 6]}, disk: empty, duration_ms: 500}
  - {at_slot: 60, action: order, target: {ids: [0]}, setpoint_kw: 1000000}`)
	source.Controllers, source.MaxFaults, source.Slots = 7, 1, 80
	running, err := newSimulation(source, Options{})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, running.runPhases(t.Context()))
	testutil.RequireEqual(t, "table", running.feeders.cluster.Policy.Feeders, running.files[1].Policy.Feeders)
	for _, row := range running.files[1].Policy.Feeders {
		testutil.RequireEqual(t, "inhibit is confirmed", running.inhibitOperator.getConfirmationTime(row) != 0, true)
	}
}

func TestTableDropsAConfirmedInhibitOnlyOnRequest(t *testing.T) {
	for _, mayDropInhibits := range []bool{false, true} {
		running, err := newSimulation(parseScenario(t, "feeders: {}"), Options{})
		testutil.RequireNoError(t, err)
		operator, table := &running.inhibitOperator, running.cluster.Policy.Feeders
		operator.addInhibit(inhibitTarget{id: table[0].GetID()}).confirmedAt = running.mainShard.now
		if mayDropInhibits {
			operator.droppingTables = []model.FeederTable{table[1:]}
		}
		// An earlier change can come into force after the request.
		running.moveInhibits(table)
		running.moveInhibits(table[1:])
		failure := running.mainShard.failure
		hasFailed := failure != nil && strings.Contains(failure.Error(), "under a confirmed inhibit")
		testutil.RequireEqual(t, "run has failed", hasFailed, !mayDropInhibits)
	}
}
