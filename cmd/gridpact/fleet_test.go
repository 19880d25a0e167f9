package main

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/api/apitest"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestFleetCommand(t *testing.T) {
	controller := startFakeController(t, apitest.Credentials{})
	runCommand(t, "fleet "+controller.address, 0, "Shed        unknown", "This controller is not armed.")
	controller.UpdateConfiguration(func(configuration *backend.Configuration) {
		configuration.Cluster.Policy.SheddableKilowatts = []uint32{50_000, 49_960, 40}
	})
	controller.UpdateState(func(state *backendtest.State) {
		state.Status.Output = model.Actuation{Slot: backendtest.CurrentSlot - 1, Kilowatts: 50_000, Armed: true, Valid: true}
		state.Status.AbsentSites = []model.AbsentSite{{ID: 2, IsKnown: true}}
	})
	runCommand(t, "fleet --zones --sites all "+controller.address, 0,
		"Ordered     50.0 MW", "Short       0.02 MW", "2 (of 3; 1 down or cut off", "north  2     1", `1 (B\x1b[2J)`)
	runCommand(t, "fleet --sites fenced "+controller.address, 0, "Sites: none")
	runCommand(t, "fleet --json "+controller.address, 0, `"shed_kw":49980`)
	runCommand(t, "fleet --zone east "+controller.address, exitUsage, `zone="east"`)
}

func TestStatusNamesFeederShortfallAndAwaitedRelease(t *testing.T) {
	controller := startFakeController(t, apitest.Credentials{})
	controller.UpdateState(func(state *backendtest.State) {
		state.Status.Output = model.Actuation{Slot: backendtest.CurrentSlot - 1, Kilowatts: 30_000, Armed: true, Valid: true}
		state.Status.Feeders = model.FeederTotals{FeederCount: 8, Slot: backendtest.CurrentSlot - 1}
		state.Status.Shedding.NeedsCommand = true
	})
	runCommand(t, "status "+controller.address, 0,
		"SHORTFALL   Open breakers shed 0 kW, which is 30,000 kW below the output.", "Restoration needs a release")
}

func TestFeederAlarmsOmitClosingLoadAndNameUnverifiedLoad(t *testing.T) {
	controller := startFakeController(t, apitest.Credentials{})
	controller.UpdateState(func(state *backendtest.State) {
		state.Status.Output = model.Actuation{Slot: backendtest.CurrentSlot - 1, Kilowatts: 30_000, Armed: true, Valid: true}
		state.Status.Feeders = model.FeederTotals{
			FeederCount: 8, Slot: backendtest.CurrentSlot - 1, ShedKilowatts: 30_000, UnverifiedKilowatts: 7000,
			StrandedKilowatts: 9000, ClosingKilowatts: 8000, IsRotationBlocked: true,
		}
	})
	runCommand(t, "status "+controller.address, 0, "1,000 kW may be off", "Breakers with 7,000 kW of the shed load", "Too many selected breakers")
	runCommand(t, "fleet "+controller.address, 0, "8.0 MW of it at breakers that are closing", "Breakers with 7.0 MW of the shed load", "No rotation")
}
