package node_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func (c *testCluster) requireCommandOutput(expectedStatus int, substring string, arguments ...string) string {
	c.t.Helper()
	command := exec.Command(binaryPath, arguments...)
	output, _ := command.CombinedOutput()
	if status := command.ProcessState.ExitCode(); status != expectedStatus || !strings.Contains(string(output), substring) {
		c.t.Fatalf("gridpact %v: status=%d output=%s, expected %d and %q", arguments, status, output, expectedStatus, substring)
	}
	return string(output)
}

func (c *testCluster) waitForValidOutput(id int, kilowatts int64) (status client.Status) {
	c.t.Helper()
	apiClient := c.getClient(id)
	testutil.WaitUntil(c.t, conditionTimeout, fmt.Sprintf("controller %d has a valid output of %d kW", id, kilowatts), func() bool {
		status, _ = apiClient.GetStatus(c.t.Context())
		return status.Output.Valid && *status.Output.SetpointKilowatts == kilowatts
	})
	return status
}

func TestRewindPreparedOnAClockThatWasBehindIsRefused(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	cluster.startAll(nil)
	decidedSlot := model.Slot(cluster.waitForValidOutput(0, 120_000).Output.Slot)
	cluster.processes[0].stop(syscall.SIGTERM)
	original, err := os.ReadFile(cluster.config.KeyFile)
	testutil.RequireNoError(t, err)
	arguments := []string{"rewind", "apply", "--config", cluster.configPath, "--id", "0", "--data-dir", cluster.getPath("data", 0)}
	for _, first := range []model.Slot{120, decidedSlot} {
		testutil.RequireNoError(t, os.WriteFile(cluster.config.KeyFile, fmt.Appendf(nil, "%srewind %d\n", original, first), 0o600))
		cluster.requireCommandOutput(1, "may set aside true history", arguments...)
	}
	cluster.requireCommandOutput(0, "Set aside", append(arguments, "--confirm-time")...)
}

func TestRewindResumesVotingAfterTheClocksRanAhead(t *testing.T) {
	const missedID, heldKilowatts = 4, 150_000
	cluster := newTestCluster(t, 5, 1)
	cluster.startAll(cluster.newLabSettings())
	earlierSlot := cluster.waitForValidOutput(0, 120_000).Output.Slot
	// Running controllers refuse a clock step, so they start with it.
	ahead := cluster.newLabSettings()
	ahead.Commands = []labcontrol.Command{{Kind: labcontrol.CommandStepClock, ID: 1, Duration: 8 * time.Hour}}
	for _, process := range cluster.processes {
		process.stop(syscall.SIGTERM)
	}
	cluster.startAll(ahead)
	_, err := cluster.getClient(0).SetProposal(t.Context(), heldKilowatts, 20_000)
	testutil.RequireNoError(t, err)
	for id := range cluster.processes {
		cluster.waitForValidOutput(id, heldKilowatts)
	}
	for _, process := range cluster.processes[:missedID] {
		process.stop(syscall.SIGTERM)
	}

	cluster.requireCommandOutput(0, "sets aside the slots from", "rewind", "prepare", "--config", cluster.configPath)
	getArguments := func(id int, command ...string) []string {
		return append(command, "--config", cluster.configPath, "--id", fmt.Sprint(id), "--data-dir", cluster.getPath("data", id))
	}
	for id := range missedID {
		cluster.requireCommandOutput(0, "The horizon was", getArguments(id, "rewind", "apply")...)
		cluster.startController(id, nil)
	}
	cluster.waitForLiveness(0, true)
	cluster.waitForLog(missedID, "gridpact rewind apply")
	// Proposals do not survive a restart, and the new one is lower, so only the hold can keep the output.
	testutil.WaitUntil(t, conditionTimeout, "controller 1 applies a lower setpoint", func() bool {
		slots, err := cluster.getClient(1).SetProposal(t.Context(), 1, 1)
		if err != nil {
			return false
		}
		slot := cluster.waitForOutcome(1, model.Slot(slots.FirstSlot))
		if slot.OutputKilowatts != nil {
			testutil.RequireEqual(t, "output", *slot.OutputKilowatts, int64(heldKilowatts))
		}
		return slot.State == client.StateDecided && slot.OutputKilowatts != nil
	})
	if status := cluster.waitForValidOutput(1, heldKilowatts); status.Output.Slot > int64(getCurrentSlot()) {
		t.Fatalf("output=%+v, expected a slot of the present", status.Output)
	}
	if slot, err := cluster.getClient(0).GetSlot(t.Context(), earlierSlot); err != nil || slot.State == client.StatePending {
		t.Fatalf("slot=%+v error=%v, expected the outcome from before the clock step", slot, err)
	}

	cluster.requireCommandOutput(1, "stop the controller first", getArguments(missedID, "rewind", "apply")...)
	cluster.processes[missedID].stop(syscall.SIGKILL)
	cluster.requireCommandOutput(2, "gridpact rewind apply", getArguments(missedID, "node")...)
	cluster.requireCommandOutput(0, "Set aside", getArguments(missedID, "rewind", "apply")...)
	cluster.startController(missedID, nil)
	cluster.waitForValidOutput(missedID, heldKilowatts)
}
