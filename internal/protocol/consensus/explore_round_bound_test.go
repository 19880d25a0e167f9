package consensus_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
)

// listSharedConfigs returns the distinct role assignments that the real schedule gives a cluster in the slots of one rotation.
func listSharedConfigs(controllerCount, maxFaults int) (configs []roundConfig) {
	topology := overlay.NewTopology(model.NewCluster(controllerCount, maxFaults, 1))
	for slot := exploredSlot; slot < exploredSlot+model.Slot(controllerCount); slot++ {
		roles := topology.GetRoles(slot, topology.Initial)
		config := roundConfig{acceptorCount: len(topology.Committee), maxCrashes: maxFaults, preparedSetSize: len(roles.Coordinators), controllerCount: controllerCount}
		for round := 1; round <= roundLimit; round++ {
			for index, id := range roles.GetCoordinators(round) {
				config.coordinators[round][index] = int(id)
			}
		}
		if !slices.Contains(configs, config) {
			configs = append(configs, config)
		}
	}
	return configs
}

func TestProbe(t *testing.T) {
	for _, c := range []roundConfig{{acceptorCount: 3, maxCrashes: 10, preparedSetSize: 3}, {acceptorCount: 5, maxCrashes: 6, preparedSetSize: 3}, {acceptorCount: 3, maxCrashes: 10, preparedSetSize: 5}, {acceptorCount: 5, maxCrashes: 6, preparedSetSize: 5}} {
		t.Run(fmt.Sprint(c.acceptorCount, c.preparedSetSize), func(t *testing.T) { t.Parallel(); t.Log(searchWorstRounds(c)) })
	}
	for _, p := range [][2]int{{3, 1}, {4, 1}, {5, 1}, {5, 2}, {6, 2}, {7, 2}, {8, 2}, {9, 2}, {12, 2}} {
		t.Run(fmt.Sprint(p), func(t *testing.T) {
			t.Parallel()
			for _, c := range listSharedConfigs(p[0], p[1]) {
				w, n := searchWorstRounds(c)
				t.Log(c.acceptorCount, c.coordinators[1:6], w, n)
			}
		})
	}
}
