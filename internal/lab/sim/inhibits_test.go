package sim

import (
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
