package node_test

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestTokensPermitOneFirstStartAndResumeEndsTheWaitAfterALoss(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	for id := range 2 {
		cluster.startController(id, nil)
	}
	cluster.waitForLiveness(0, true)
	for id := range 2 {
		cluster.processes[id].stop(syscall.SIGTERM)
		testutil.RequireNoError(t, os.RemoveAll(cluster.getPath("data", id)))
	}
	for id := range 2 {
		cluster.startController(id, nil)
	}
	cluster.waitForLiveness(0, false)
	testutil.WaitUntil(t, conditionTimeout, "the status names the command", func() bool { return strings.Contains(cluster.getStatus(0).Reason, "gridpact resume") })
	output, err := exec.Command(binaryPath, "resume", "--config", cluster.configPath, "--id", "0").CombinedOutput()
	// On a loaded host, the first decision can come after the command's timeout.
	if err != nil && !strings.Contains(string(output), "may still take effect") {
		t.Fatalf("resume: %v: %s", err, output)
	}
	cluster.waitForLiveness(0, true)
}
