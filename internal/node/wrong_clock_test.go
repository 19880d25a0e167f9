package node_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const thirtyYears = 30 * 365 * 24 * time.Hour

// restartWithClockStep stops the first count controllers, and then starts them on the network of settings with step added to their clocks.
func (c *testCluster) restartWithClockStep(settings labcontrol.Settings, count int, step time.Duration) {
	c.t.Helper()
	settings.Commands = []labcontrol.Command{{Kind: labcontrol.CommandStepClock, ID: 1, Duration: step}}
	for _, process := range c.processes[:count] {
		process.stop(syscall.SIGTERM)
	}
	for id := range count {
		c.startController(id, &settings)
	}
}

func (c *testCluster) waitForReason(id int, substring string) (status client.Status) {
	c.t.Helper()
	apiClient := c.getClient(id)
	testutil.WaitUntil(c.t, conditionTimeout, fmt.Sprintf("the reason of controller %d contains %q", id, substring), func() bool {
		status, _ = apiClient.GetStatus(c.t.Context())
		return strings.Contains(status.Reason, substring)
	})
	return status
}

func TestClusterOutlastsClocksThatAreDecadesOff(t *testing.T) {
	const minority, majority, trueClockID = 2, 3, 4
	cluster := newTestCluster(t, 5, 2)
	settings := cluster.newLabSettings()
	cluster.startAll(settings)
	earlierSlot := model.Slot(cluster.waitForValidOutput(0, 120_000).Output.Slot)
	for _, step := range []time.Duration{-timeutil.GetUnixTime(), thirtyYears} {
		cluster.restartWithClockStep(*settings, minority, step)
		cluster.waitForReason(0, "differs from the acceptors'")
		cluster.waitForOutcome(0, getCurrentSlot()+1)
		cluster.waitForLiveness(trueClockID, true)
	}

	cluster.restartWithClockStep(*settings, majority, -timeutil.GetUnixTime())
	if reason := cluster.waitForReason(0, "clock reads 1970-01-01").Reason; strings.Contains(reason, "rewind") {
		t.Errorf("reason=%q, expected no advice to rewind", reason)
	}
	cluster.waitForReason(trueClockID, "check the clocks of acceptors")
	cluster.restartWithClockStep(*settings, majority, 0)
	for id := range cluster.processes {
		cluster.waitForLiveness(id, true)
		cluster.waitForOutcome(id, earlierSlot)
	}

	cluster.restartWithClockStep(*settings, majority, thirtyYears)
	cluster.waitForReason(trueClockID, "differs from the acceptors' by -262")
	cluster.waitForOutcome(trueClockID, getCurrentSlot()+model.GetSlot(thirtyYears)+8)
}
