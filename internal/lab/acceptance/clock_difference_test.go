package acceptance_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	thirtyYears = 30 * 365 * 24 * time.Hour
	// The controllers with wrong clocks restart in wrongClockStartSlot, and their clocks are set in wrongClockEndSlot.
	wrongClockStartSlot, wrongClockEndSlot = 8, 60
	// wrongClockCluster has the acceptors 0 to 4.
	wrongClockCluster = "controllers: 5\nmax_faults: 2\nproposals: {pattern: all}\n" + withoutLoss
)

// getStepTo1970 returns the step after which a clock reads uptime in wrongClockStartSlot.
func getStepTo1970(t *testing.T, uptime time.Duration) time.Duration {
	t.Helper()
	return uptime - (runSimulation(t, parseScenario(t, wrongClockCluster+"slots: 1"), sim.Options{}).FirstSlot + wrongClockStartSlot).GetStart()
}

func newWrongClockScenario(t *testing.T, ids, disk string, step time.Duration, slotCount int) *scenario.Scenario {
	t.Helper()
	return parseScenario(t, wrongClockCluster+`slots: %d
faults:
  - {at_slot: %d, action: kill, target: {ids: %s}, duration_ms: 500, disk: %s}
  - {at_slot: %d, action: clock_step, target: {ids: %s}, step_ms: %d, duration_ms: %d}`,
		slotCount, wrongClockStartSlot-2, ids, disk, wrongClockStartSlot-1, ids, step.Milliseconds(), (wrongClockEndSlot-wrongClockStartSlot+1)*250)
}

func isValid(status *model.Status) bool { return status.Output.Valid }

func TestMinorityThatStartsDecadesOffVotesAndIsLiveOnceItsClocksAreSet(t *testing.T) {
	t.Parallel()
	const slotCount = wrongClockEndSlot + 20
	for _, step := range []time.Duration{getStepTo1970(t, 300*time.Millisecond), getStepTo1970(t, 20*time.Second), thirtyYears} {
		t.Run(fmt.Sprint("step=", step), func(t *testing.T) {
			t.Parallel()
			result := runSimulationWithStatuses(t, newWrongClockScenario(t, "[0, 1]", "keep", step, slotCount), sim.Options{})
			result.checkStatuses(wrongClockStartSlot+12, wrongClockEndSlot, "five voters, and valid outputs of the majority", func(status *model.Status) bool {
				return status.VotingProblem == "" && status.Output.Valid == (status.ID > 1)
			})
			result.checkStatuses(wrongClockEndSlot+4, slotCount, "a valid output", isValid)
			result.checkOnTime(wrongClockEndSlot, slotCount)
			result.checkNoOpenSlot()
		})
	}
}

func TestMajorityThatStartsIn1970ResumesOnceItsClocksAreSet(t *testing.T) {
	t.Parallel()
	const slotCount = wrongClockEndSlot + 20
	result := runSimulationWithStatuses(t, newWrongClockScenario(t, "[0, 1, 2]", "keep", getStepTo1970(t, time.Second), slotCount), sim.Options{})
	result.checkStatuses(wrongClockEndSlot-8, wrongClockEndSlot, "advice about the clocks, none to rewind, and the true time at the others", func(status *model.Status) bool {
		if status.ID > 2 {
			return status.ClockVerified && strings.Contains(status.Reason, "no quorum; check the clocks of acceptors")
		}
		return strings.Contains(status.Reason, "clock reads 1970-01-01") && strings.Contains(status.Reason, "set the clocks") && !strings.Contains(status.Reason, "rewind")
	})
	result.checkStatuses(wrongClockEndSlot+8, slotCount, "a valid output", isValid)
}

// Empty disks hold no vote that shows the clocks to be wrong, so the other two go back to 1970 from a roster of the present.
// A loop over the slots between the two times would not end.
func TestControllersThatAMajorityTakesTo1970KeepAnswering(t *testing.T) {
	t.Parallel()
	source := newWrongClockScenario(t, "[0, 1, 2]", "empty", getStepTo1970(t, time.Second), wrongClockEndSlot)
	runSimulationWithStatuses(t, source, sim.Options{}).checkStatuses(wrongClockEndSlot-8, wrongClockEndSlot, "the advice to set the clocks", func(status *model.Status) bool {
		return !status.Live && status.Slot < 1000 && strings.Contains(status.Reason, "set the clocks") && !strings.Contains(status.Reason, "rewind")
	})
}

// The cluster runs in the wrong time, which the checker reports, so this test reads only the statuses.
func TestControllersThatAMajorityTakesDecadesAheadKeepAnswering(t *testing.T) {
	t.Parallel()
	statuses := statusLog{}
	if _, err := sim.Run(t.Context(), newWrongClockScenario(t, "[0, 1, 2]", "keep", thirtyYears, wrongClockEndSlot), sim.Options{OnStatus: statuses.addStatus}); err != nil {
		t.Fatal(err)
	}
	for _, id := range []model.NodeID{3, 4} {
		if status := statuses[id][wrongClockEndSlot-1]; status.Live || (status.ClockOffset+thirtyYears).Abs() > time.Second {
			t.Errorf("status=%+v, expected a fenced controller that states the offset", status)
		}
	}
}
