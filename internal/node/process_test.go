package node_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func requireUsageError(t *testing.T, command *exec.Cmd, expected string) {
	t.Helper()
	output, _ := command.CombinedOutput()
	if status := command.ProcessState.ExitCode(); status != 2 || !strings.Contains(string(output), expected) {
		t.Errorf("%v: status=%d output=%q, expected status 2 and %q", command.Args[1:], status, output, expected)
	}
}

func TestStartErrorsNameTheirCause(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	requireStartError := func(id int, expected string, arguments ...string) {
		t.Helper()
		command := cluster.newNodeCommand(id)
		command.Args = append(command.Args, arguments...)
		requireUsageError(t, command, expected)
	}
	cluster.startController(0, nil)
	cluster.waitForLog(0, "started")
	requireStartError(0, cluster.config.Controllers[0].Address.String()+": address already in use")
	requireStartError(1, "locked by another process", "--data-dir", cluster.getPath("data", 0))
	cluster.processes[0].stop(syscall.SIGTERM)
	if status := cluster.processes[0].command.ProcessState.ExitCode(); status != 0 {
		t.Errorf("status=%d after SIGTERM, expected 0", status)
	}
	requireStartError(1, "belongs to another controller", "--data-dir", cluster.getPath("data", 0))
	requireStartError(3, "--id=3, expected 0 to 2")
	requireStartError(1, "--lab needs", "--lab")
	requireStartError(1, "dscp=64, expected 0 to 63", "--dscp", "64")
	requireStartError(1, "unknown flag", "--unknown")

	listener, err := net.Listen("tcp", cluster.config.GetAPIAddress(1).String())
	testutil.RequireNoError(t, err)
	defer listener.Close()
	requireStartError(1, "address already in use")
	testutil.RequireNoError(t, os.Chmod(cluster.config.KeyFile, 0o644))
	requireStartError(2, "chmod 600")
	requireUsageError(t, exec.Command(binaryPath, "init", "--dir", cluster.directory, "--controllers", "3", "--max-faults", "1"), "never overwrites")
}

func TestReportedDecisionSurvivesKillOfAllControllers(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	cluster.startAll(nil)
	slot := getCurrentSlot() + 2
	expected := cluster.waitForOutcome(1, slot)
	for _, process := range cluster.processes {
		process.stop(syscall.SIGKILL)
	}
	cluster.startController(1, nil)
	if actual := cluster.waitForOutcome(1, slot); expected.State != client.StateDecided || actual.State != expected.State {
		t.Fatalf("slot after restart=%+v, before=%+v, expected both decided", actual, expected)
	}
}

func TestKeyRotationMissesNoSlotWhileAControllerIsDown(t *testing.T) {
	const runningCount = 4
	cluster := newTestCluster(t, runningCount+1, 2)
	cluster.startAll(nil)
	// On a starved host a single proposal can be late, and the slot is then refused.
	for id := range runningCount {
		cluster.submitProposal(id)
	}
	cluster.processes[runningCount].stop(syscall.SIGKILL)
	oldKeys, err := config.LoadKeys(cluster.config.KeyFile)
	testutil.RequireNoError(t, err)
	firstSlot := getCurrentSlot() + 1

	// The steps run back to back: each must wait for the reload of the last.
	for _, step := range []string{"add", "activate", "retire"} {
		if output, err := exec.Command(binaryPath, "key", step, "--config", cluster.configPath).CombinedOutput(); err != nil {
			t.Fatalf("key %s: %v: %s", step, err, output)
		}
	}
	keys, err := config.LoadKeys(cluster.config.KeyFile)
	testutil.RequireNoError(t, err)
	for id := range runningCount {
		cluster.waitForLog(id, keys.String())
	}
	cluster.startController(runningCount, nil)
	cluster.waitForLiveness(runningCount, true)

	testutil.RequireNoError(t, os.WriteFile(cluster.config.KeyFile, []byte("truncated"), 0o600))
	cluster.waitForLog(0, "keeping the loaded keys")
	lastSlot := getCurrentSlot() + 2
	for id := range runningCount {
		for slot := firstSlot; slot <= lastSlot; slot++ {
			if record := cluster.waitForOutcome(id, slot); record.State != client.StateDecided {
				t.Errorf("controller %d: slot=%+v, expected decided", id, record)
			}
		}
		status, err := cluster.getClient(id).GetStatus(t.Context())
		testutil.RequireNoError(t, err)
		if status.Counters.ForgedDatagrams != 0 {
			t.Errorf("controller %d refused %d datagrams, expected 0", id, status.Counters.ForgedDatagrams)
		}
		for _, key := range []config.Key{oldKeys.Signing, keys.Signing} {
			if strings.Contains(cluster.readLog(id), fmt.Sprintf("%x", key[:8])) {
				t.Errorf("the log of controller %d contains a key", id)
			}
		}
	}
}

func TestControllerWithAnotherKeyIsNamedAndRejoinsWithoutRestart(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	cluster.startAll(nil)
	cluster.processes[2].stop(syscall.SIGKILL)
	keys, err := config.LoadKeys(cluster.config.KeyFile)
	testutil.RequireNoError(t, err)
	content, err := os.ReadFile(cluster.configPath)
	testutil.RequireNoError(t, err)
	cluster.configPath = cluster.getPath("config", 2)
	testutil.RequireNoError(t, os.WriteFile(cluster.configPath, []byte(strings.Replace(string(content), config.KeyFileName, "key-2", 1)), 0o600))
	testutil.RequireNoError(t, os.WriteFile(cluster.getPath("key", 2), nil, 0o600))
	testutil.RequireNoError(t, config.ReplaceKeys(cluster.getPath("key", 2), config.Keys{Signing: config.Key{1}}))

	cluster.startController(2, nil)
	testutil.WaitUntil(t, conditionTimeout, "controller 0 refuses a datagram", func() bool {
		status, err := cluster.getClient(0).GetStatus(t.Context())
		return err == nil && status.Counters.ForgedDatagrams > 0
	})
	cluster.waitForLog(0, "peer=controller-2")
	cluster.waitForLiveness(2, false)
	testutil.RequireNoError(t, config.ReplaceKeys(cluster.getPath("key", 2), keys))
	cluster.waitForLiveness(2, true)
}
