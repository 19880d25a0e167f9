package acceptance_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Every site changes its standing request in every slot, so the values have their full length.
func TestTightNetworksReturnToServiceAfterAnOutage(t *testing.T) {
	t.Parallel()
	const seedCount, settledSlot, slotCount = 2, 80, 140
	for name, network := range map[string]string{
		"long values on 64 kbit/s":         "controllers: 30\nmax_faults: 2\npolicy: {confirmation_count: 3}\nlink: {rate_kbit_s: 64, loss_percent: 0}",
		"undeclared 64 kbit/s":             "controllers: 55\nmax_faults: 2\npolicy: {confirmation_count: 3}\n" + withoutLoss + "link_overrides: [{target: {all: true}, rate_kbit_s: 64}]",
		"a quorum needs 100 ms links":      "controllers: 8\nmax_faults: 1\nzones: 2\n" + withoutLoss + "link_overrides: [{target: {zone: 0}, declared: true, delay_ms: 100}]",
		"a gather fills the budget":        "controllers: 24\nmax_faults: 9\nlink: {delay_ms: 30, jitter_ms: 10, budget_per_slot: 32, loss_percent: 0}",
		"few fast links with small budget": "controllers: 60\nmax_faults: 10\nlink: {rate_kbit_s: 512, delay_ms: 10, loss_percent: 0}\nlink_overrides: [{target: {every: 4}, declared: true, rate_kbit_s: 10000, delay_ms: 2, budget_per_slot: 32}]",
	} {
		for seed := range seedCount {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				t.Parallel()
				result := runSimulationWithStatuses(t, parseScenario(t, `%s
seed: %d
slots: %d
proposals: {pattern: all, slot_count: 20}
faults: [{at_slot: 20, action: isolate, target: {all: true}, duration_ms: 1000}]`, network, seed, slotCount), sim.Options{})
				result.checkStatuses(settledSlot, slotCount, "an armed controller", func(status *model.Status) bool { return status.Output.Armed })
			})
		}
	}
}

func TestLossyRelaysLoseTheirRolesWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	const seedCount, faultSlot, limitSlot = 4, 4, 12
	const cluster = "controllers: 200\nmax_faults: 6\nzones: 20\nproposals: {pattern: zipf, per_slot: 20}\nslots: %d\nseed: %d\n"
	for seed := range seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			calm := runSimulation(t, parseScenario(t, cluster, 1, seed), sim.Options{})
			topology := getTopology(calm.source)
			layout := topology.GetLayout(calm.FirstSlot+faultSlot, topology.Initial)
			var relays []model.NodeID
			for _, head := range layout.Heads {
				relays = append(relays, layout.GetOccupant(layout.Positions[head].Children[0]))
			}
			slices.Sort(relays)
			for _, relays := range [][]model.NodeID{relays[:1], relays} {
				result := runSimulationWithStatuses(t, parseScenario(t, cluster+"faults: [{at_slot: %d, action: link_change, target: {ids: %s}, link: {loss_percent: 50}}]",
					limitSlot+1, seed, faultSlot, strings.ReplaceAll(fmt.Sprint(relays), " ", ", ")), sim.Options{})
				if weak := result.statuses[topology.Committee[0]][limitSlot].Weak; !slices.Equal(weak, relays) {
					t.Errorf("weak=%v, expected the relays %v", weak, relays)
				}
			}
		})
	}
}
