package node_test

import (
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// runClientCommand runs gridpact against controller id, and returns its output.
func (c *testCluster) runClientCommand(id, expectedStatus int, arguments ...string) string {
	c.t.Helper()
	command := exec.CommandContext(c.t.Context(), binaryPath, append(arguments, "--config", c.configPath, "--id", fmt.Sprint(id))...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedStatus {
		c.t.Fatalf("gridpact %v: error=%v output=%s, expected exit status %d", arguments, err, output, expectedStatus)
	}
	return string(output)
}

// waitForSheddingState waits until each of the controllers ids has a valid output of kilowatts, and its status satisfies isMet.
func (c *testCluster) waitForSheddingState(ids []int, kilowatts int64, isMet func(client.Status) bool) {
	c.t.Helper()
	for _, id := range ids {
		testutil.WaitUntil(c.t, conditionTimeout, fmt.Sprintf("controller %d has a valid output of %d kW and the expected state", id, kilowatts), func() bool {
			status := c.getStatus(id)
			return status.Output.Valid && *status.Output.SetpointKilowatts == kilowatts && isMet(status)
		})
	}
}

func TestOperatorCommandsChangeOutputEverywhere(t *testing.T) {
	c := newTestCluster(t, 5, 2)
	c.startAll(nil)
	survivors := []int{1, 2, 3, 4}
	isHeld := func(status client.Status) bool {
		return len(status.Holds) == 1 && status.Holds[0].Owner != nil && status.Holds[0].Owner.ID == 0
	}
	c.waitForSheddingState(survivors, 120_000, isHeld)
	c.processes[0].stop(syscall.SIGKILL)
	c.waitForSheddingState(survivors, 120_000, func(status client.Status) bool { return isHeld(status) && status.Setpoint == nil })

	c.runClientCommand(1, 0, "release")
	c.waitForSheddingState(survivors, 0, func(status client.Status) bool { return len(status.Holds) == 0 })

	c.runClientCommand(1, 0, "order", "5000")
	isOrdered := func(status client.Status) bool { return status.Order != nil && status.Order.Owner.ID == 1 }
	c.waitForSheddingState(survivors, 5000, isOrdered)
	c.submitProposal(2)
	c.waitForSheddingState(survivors, 120_000, isOrdered)

	// Without a lower proposal the slots after the block are refused, which keeps the output.
	c.runClientCommand(3, 0, "propose", "0", "--slot-count", "1000")
	c.runClientCommand(1, 0, "block", c.config.Controllers[2].Name)
	c.waitForSheddingState(survivors, 5000, func(status client.Status) bool { return len(status.Blocked) == 1 && status.Blocked[0].ID == 2 })
	if _, err := c.getClient(2).SetProposal(t.Context(), 1, 1); !client.HasStatusCode(err, http.StatusConflict) || !strings.Contains(err.Error(), "blocked") {
		t.Errorf("error=%v, expected status 409 that names the block", err)
	}
	if output := c.runClientCommand(2, 1, "order", "900000"); !strings.Contains(output, "HTTP 409") || !strings.Contains(output, "blocked") {
		t.Errorf("output=%s, expected status 409 that names the block", output)
	}
	c.runClientCommand(1, 0, "unblock", "2")
	c.waitForSheddingState(survivors, 5000, func(status client.Status) bool { return len(status.Blocked) == 0 })
	c.submitProposal(2)
	c.waitForSheddingState(survivors, 120_000, isOrdered)

	reply, err := c.getClient(4).GetOutput(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "setpoint_kw of /v1/output", *reply.Output.SetpointKilowatts, 120_000)

	c.processes[1].stop(syscall.SIGKILL)
	c.startController(1, nil)
	c.waitForLiveness(1, true)
	testutil.RequireEqual(t, "entries", c.listAuditSummaries(1), []string{
		"local release accepted", "local release decided", "local order accepted", "local order decided",
		"local block accepted", "local block decided", "local unblock accepted", "local unblock decided",
	})
}

func TestShortOrderThatEndsThePreviousOneIsNotRefused(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	c.startAll(nil)
	c.runClientCommand(1, 0, "release")
	// At most every second steady slot is applied, so one of two orders in slots of different parity is skipped.
	for parity := range model.Slot(2) {
		c.runClientCommand(1, 0, "order", "5000")
		steadySlot := model.Slot(c.getStatus(1).Slot)/2*2 + 8 + parity
		testutil.WaitUntil(t, conditionTimeout, "the slots are steady", func() bool { return model.Slot(c.getStatus(1).Slot) >= steadySlot })
		c.runClientCommand(1, 0, "order", "5000", "--slot-count", "1")
		c.waitForSheddingState([]int{1}, 0, func(status client.Status) bool { return status.Order == nil })
	}
}

func TestControllerWithoutQuorumRefusesRequests(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	c.startController(0, nil)
	c.waitForLiveness(0, false)
	for _, arguments := range [][]string{{"propose", "1"}, {"release"}} {
		if output := c.runClientCommand(0, 1, arguments...); !strings.Contains(output, "HTTP 503") {
			t.Errorf("gridpact %v: output=%s, expected HTTP 503", arguments, output)
		}
	}
}
