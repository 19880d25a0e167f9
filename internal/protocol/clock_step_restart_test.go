package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// runClockStepWithRestarts orders 700 kW for 150 s, and steps all 7 clocks 1 h ahead. restartCount acceptors from the ID first on
// stop, and start after downtime. It returns the cluster 100 s after the step.
func runClockStepWithRestarts(t *testing.T, first, restartCount model.NodeID, downtime time.Duration) *cluster {
	t.Helper()
	const size = 7
	c := startClusterWithPolicy(t, size, model.Policy{})
	testutil.RequireNoError(t, c.submitCommand(0, model.Command{Kind: model.CommandOrder, Source: master, Kilowatts: 700, SlotCount: 600}))
	c.runFor(2 * time.Second)
	c.waitForOutputs(700)
	c.setClockStep(time.Hour, 0, 1, 2, 3, 4, 5, 6)
	var restarted []model.NodeID
	for index := range restartCount {
		restarted = append(restarted, (first+index)%size)
	}
	c.stopMembers(restarted...)
	c.runFor(downtime)
	c.startMembers(restarted...)
	c.runFor(100*time.Second - downtime)
	return c
}

// SP9: the other acceptors have measured the step, and each quorum needs one of them.
func TestClockStepKeepsATimedOrderIfCoordinatorsHaveRestarted(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{time.Second, 95 * time.Second} {
		for first := range model.NodeID(7) {
			t.Run(fmt.Sprintf("downtime=%v,first=%d", downtime, first), func(t *testing.T) {
				t.Parallel()
				c := runClockStepWithRestarts(t, first, 4, downtime)
				c.waitForOutputs(700)
				c.runFor(55 * time.Second)
				c.waitForOutputs(0)
			})
		}
	}
}

// The restarted acceptors are a quorum, and decide while the step fences the two others.
func TestKnownIssueClockStepEndsATimedOrderIfAQuorumRestarts(t *testing.T) {
	t.Parallel()
	c := runClockStepWithRestarts(t, 0, 5, time.Second)
	testutil.ExpectFailure(t, "SP9", "output kW", c.getStatus(0).Output.Kilowatts, 0, 700)
}
