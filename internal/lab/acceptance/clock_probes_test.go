package acceptance_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestStepDuringReorderingStaysFenced(t *testing.T) {
	t.Parallel()
	const steppedID, stepSlot = 4, 40
	for seed := range int64(5) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			source := loadScenario(t, "recovery/valid-outputs-differ")
			source.Seed = seed
			runSimulationWithStatuses(t, source, sim.Options{}).checkStatuses(stepSlot, source.Slots, "all clocks but the stepped one verified", func(status *model.Status) bool {
				return status.ClockVerified == (status.ID != steppedID)
			})
		})
	}
}

func TestRestartedControllerSoonFindsALiveAcceptor(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "recovery/restart-probes-dead-acceptor")
	source.Slots = 100
	result := runSimulation(t, source, sim.Options{})
	result.checkLatency("restart_to_live_ms", result.Recovery.RestartToLive, 1500*time.Millisecond)
}

func TestEveryFencedControllerNamesTheLostQuorumBesideASlowDisk(t *testing.T) {
	t.Parallel()
	const slotCount = 60
	result := runSimulationWithStatuses(t, parseScenario(t, mediumCluster+`slots: %d
faults:
  - {at_slot: 2, action: slow_disk, target: {all: true}, fsync_ms: 160}
  - {at_slot: 8, action: kill, target: {role: acceptor, count: 10}}
  - {at_slot: 8, action: kill, target: {random: 50}}`, slotCount), sim.Options{})
	result.checkStatuses(30, slotCount, "the quorum in the reason", func(status *model.Status) bool { return strings.Contains(status.Reason, "no quorum") })
}
