package acceptance_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestControllerWithAWrongClockNamesItsOffset(t *testing.T) {
	t.Parallel()
	const settledSlot, slotCount = 24, 48
	for _, id := range []model.NodeID{acceptorID, learnerID} {
		for _, offset := range []time.Duration{37 * time.Second, -37 * time.Second} {
			for name, restart := range map[string]string{
				"running":   "",
				"restarted": fmt.Sprintf(", {at_slot: 4, action: kill, target: {ids: [%d]}, duration_ms: 500}", id),
			} {
				t.Run(fmt.Sprintf("id=%d,offset=%v,%s", id, offset, name), func(t *testing.T) {
					t.Parallel()
					result := runSimulationWithStatuses(t, parseScenario(t, mediumCluster+withoutLoss+"slots: %d\nfaults: [{at_slot: 4, action: clock_step, target: {ids: [%d]}, step_ms: %d}%s]",
						slotCount, id, offset.Milliseconds(), restart), sim.Options{})
					result.checkStatuses(settledSlot, slotCount, "the clock's offset as the reason, and no blame on a peer", func(status *model.Status) bool {
						if status.ID != id {
							return status.Live
						}
						blamesPeer := slices.ContainsFunc(status.PeerProblems, func(problem model.PeerProblem) bool { return problem.ID != id })
						return !status.Live && !blamesPeer && strings.Contains(status.Reason, "differs from the acceptors'") && (status.ClockOffset-offset).Abs() < 20*time.Millisecond
					})
				})
			}
		}
	}
}

func TestSlowSyncsEverywhereAreNamedAsTheCause(t *testing.T) {
	t.Parallel()
	const settledSlot, slotCount = 4 + 80, 120
	syncPattern, fencedCount := regexp.MustCompile(`disk takes [12](\.\d+)?s to sync`), 0
	result := runSimulationWithStatuses(t, parseScenario(t, mediumCluster+withoutLoss+"slots: %d\nfaults: [{at_slot: 4, action: slow_disk, target: {all: true}, fsync_ms: 1200}]", slotCount), sim.Options{})
	result.checkStatuses(settledSlot, slotCount, "a reason that names the sync duration", func(status *model.Status) bool {
		if status.Output.Armed {
			return true
		}
		fencedCount++
		return syncPattern.MatchString(status.Reason)
	})
	if fencedCount == 0 {
		t.Error("every controller stayed armed, so no reason was checked")
	}
}
