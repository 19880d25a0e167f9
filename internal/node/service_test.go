package node_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newFullPipe returns a pipe on which the next write blocks.
func newFullPipe(t *testing.T) (reader, writer *os.File) {
	t.Helper()
	reader, writer, err := os.Pipe()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { reader.Close(); writer.Close() })
	for testutil.RequireNoError(t, writer.SetWriteDeadline(time.Now().Add(500*time.Millisecond))); err == nil; {
		_, err = writer.Write(bytes.Repeat([]byte{'\n'}, 4096))
	}
	return reader, writer
}

func (p *testProcess) requireExitStatus(t *testing.T, expected int) {
	t.Helper()
	testutil.WaitUntil(t, conditionTimeout, "the process exits", p.hasExited)
	testutil.RequireEqual(t, "exit status", p.command.ProcessState.ExitCode(), expected)
}

func TestBlockedOrClosedStandardErrorStopsNothing(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	_, blocked := newFullPipe(t)
	reader, closed := newFullPipe(t)
	reader.Close()
	for id, output := range []*os.File{blocked, closed, blocked} {
		command := cluster.newNodeCommand(id)
		command.Stderr = output
		cluster.processes[id] = cluster.startProcess(command)
	}
	for id := range cluster.processes {
		cluster.waitForLiveness(id, true)
	}
	refused := cluster.newNodeCommand(0)
	refused.Stderr = blocked
	cluster.startProcess(refused).requireExitStatus(t, 2)
	for _, process := range cluster.processes {
		testutil.RequireNoError(t, process.command.Process.Signal(syscall.SIGTERM))
		process.requireExitStatus(t, 0)
	}
}

func TestSIGHUPReloadsTokensAndKeys(t *testing.T) {
	const oldToken, newToken = "the-old-token-of-this-test", "the-new-token-of-this-test"
	cluster := newTestCluster(t, 3, 1)
	tokenPath := cluster.getPath("token", 0)
	writeToken := func(token string) { testutil.RequireNoError(t, os.WriteFile(tokenPath, []byte(token), 0o600)) }
	isAccepted := func(token string) bool {
		apiClient, err := client.New("http://"+cluster.config.GetAPIAddress(0).String(), client.Options{Token: token})
		testutil.RequireNoError(t, err)
		defer apiClient.Close()
		_, err = apiClient.GetStatus(t.Context())
		return err == nil
	}
	writeToken(oldToken)
	cluster.startController(0, nil, "--api-token-file", tokenPath)
	cluster.waitForLog(0, "started")
	for _, step := range []struct{ content, expectedLog, accepted, refused string }{
		{"short", "keeping the loaded ones", oldToken, "short"},
		{newToken, "reloaded the API's credentials", newToken, oldToken},
	} {
		writeToken(step.content)
		testutil.RequireNoError(t, cluster.processes[0].command.Process.Signal(syscall.SIGHUP))
		cluster.waitForLog(0, step.expectedLog)
		testutil.RequireEqual(t, "accepted tokens", []bool{isAccepted(step.accepted), isAccepted(step.refused)}, []bool{true, false})
	}
	cluster.waitForLog(0, "loaded keys")
}

func TestFencedControllerReportsReadinessAndFeedsWatchdog(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	manager, err := net.ListenPacket("unixgram", fmt.Sprint("@gridpact-test-", os.Getpid(), "-", findFreePort()))
	testutil.RequireNoError(t, err)
	defer manager.Close()
	command := cluster.newNodeCommand(0)
	command.Env = append(os.Environ(), "NOTIFY_SOCKET="+manager.LocalAddr().String(), "WATCHDOG_USEC=200000")
	cluster.startProcess(command)
	testutil.RequireNoError(t, manager.SetReadDeadline(time.Now().Add(conditionTimeout)))
	for _, expected := range []string{"READY=1", "WATCHDOG=1", "WATCHDOG=1"} {
		buffer := make([]byte, 64)
		length, _, err := manager.ReadFrom(buffer)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "notification", string(buffer[:length]), expected)
		testutil.RequireEqual(t, "live", cluster.getStatus(0).Live, false)
	}
}

func TestWaitForLoopDoesNotReturnWhileLoopIsBlocked(t *testing.T) {
	cluster, disk := newDiskTest(t)
	controller := cluster.startMemoryController(disk, false)
	testutil.RequireNoError(t, controller.WaitForLoop(t.Context()))
	controller.clock.Lock()
	returned := make(chan error, 1)
	go func() { returned <- controller.WaitForLoop(context.Background()) }()
	time.Sleep(500 * time.Millisecond)
	earlyCount := len(returned)
	controller.clock.Unlock()
	testutil.RequireEqual(t, "returns while blocked", earlyCount, 0)
	testutil.RequireNoError(t, <-returned)
}

func TestSecondProcessWithOneIDIsNamedAndBlocked(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	cluster.startAll(nil)
	address := fmt.Sprint("127.0.0.1:", findFreePort())
	command := cluster.newNodeCommand(1)
	command.Args = append(command.Args, "--listen", address, "--api-listen", address, "--data-dir", cluster.getPath("copy", 1))
	cluster.startProcess(command)
	expected := fmt.Sprintf("id 1 sends from both %s and %s", cluster.config.Controllers[1].Address, address)
	testutil.WaitUntil(t, conditionTimeout, "controller 0 names the duplicate and drops its datagrams", func() bool {
		host := cluster.getStatus(0).Host
		return host.DuplicateIDDatagrams > 0 && strings.Contains(fmt.Sprint(host.Problems), expected)
	})
	cluster.waitForLog(0, `level=ERROR msg="host problem" id=0 name=controller-0 kind=duplicate_id`)
	cluster.waitForLiveness(1, true)
}

func TestUsageCountsEveryDatagramAndSurvivesRestart(t *testing.T) {
	const strayPayloadBytes, headerBytes = 100, 28
	cluster := newTestCluster(t, 3, 1)
	// The sum of two periods does not change at midnight.
	getUsage := func(status client.Status) client.ByteCounts {
		usage := status.Usage
		days := client.ByteCounts{Sent: usage.Today.Sent + usage.Yesterday.Sent, Received: usage.Today.Received + usage.Yesterday.Received}
		testutil.RequireEqual(t, "months", client.ByteCounts{Sent: usage.ThisMonth.Sent + usage.LastMonth.Sent, Received: usage.ThisMonth.Received + usage.LastMonth.Received}, days)
		return days
	}
	cluster.startController(0, nil)
	cluster.waitForLog(0, "started")
	sender, err := net.Dial("udp", cluster.config.Controllers[0].Address.String())
	testutil.RequireNoError(t, err)
	defer sender.Close()
	_, err = sender.Write(make([]byte, strayPayloadBytes))
	testutil.RequireNoError(t, err)
	var before client.Status
	testutil.WaitUntil(t, conditionTimeout, "controller 0 has sent and received", func() bool {
		before = cluster.getStatus(0)
		return getUsage(before).Received > 0 && before.Counters.SentBytes > 0
	})
	testutil.RequireEqual(t, "usage", getUsage(before), client.ByteCounts{Sent: before.Counters.SentBytes, Received: strayPayloadBytes + headerBytes})

	cluster.processes[0].stop(syscall.SIGTERM)
	cluster.startController(0, nil)
	cluster.waitForLiveness(0, false)
	after := cluster.getStatus(0)
	if usage := getUsage(after); usage.Received != strayPayloadBytes+headerBytes || usage.Sent < before.Counters.SentBytes+after.Counters.SentBytes {
		t.Fatalf("usage=%+v after a restart, expected %+v and %d more bytes sent", usage, getUsage(before), after.Counters.SentBytes)
	}
}
