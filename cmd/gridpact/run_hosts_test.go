package main

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// reserveBasePort starts a cluster only to keep its ports reserved, and returns the first.
// Its controllers are on the first three; the ports from the fourth to the end of the reserved block are free.
func reserveBasePort(t *testing.T) (port int) {
	t.Helper()
	holder := startLauncher(t, "run", "--out", t.TempDir(), writeRunScenario(t, 3, 1, 10_000, "{at_slot: 0, action: kill, target: {all: true}}"))
	_, err := fmt.Sscan(holder.waitForOutput(`on ports \d+ to (\d+)`)[1], &port)
	testutil.RequireNoError(t, err)
	return port + 1
}

// Host 0 has controllers 0 to 4. Host 1 has 5, is killed and rejoins. Host 2 has 6, and is killed for good.
func TestRunOnSeveralHosts(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	getPath := func(name string, index int) string { return filepath.Join(root, fmt.Sprint(name, index)) }
	startLauncher(t, "init", "--dir", root, "--controllers", "3", "--max-faults", "1").requireExitStatus(0)
	source := writeRunScenario(t, 7, 3, 32, "{at_slot: 1, action: slow_disk, target: {all: true}, fsync_ms: 1}")
	basePort, startAt := reserveBasePort(t), time.Now().Add(6*time.Second).Truncate(time.Second)
	startHost := func(index int, extraArguments ...string) *launcherProcess {
		return startLauncher(t, append([]string{"run", source, "--out", getPath("out", index), "--data-dir", getPath("data", index),
			"--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--host-sizes", "5", "--host-index", fmt.Sprint(index), "--base-port", fmt.Sprint(basePort),
			"--key-file", filepath.Join(root, "cluster.key"), "--start-at", startAt.Format(time.RFC3339)}, extraArguments...)...)
	}
	hosts := []*launcherProcess{startHost(0), startHost(1), startHost(2)}
	for _, index := range []int{1, 2} {
		hosts[index].waitForOutput("live")
		testutil.WaitUntil(t, launcherTimeout, "a synced record of the scheduled fault", func() bool {
			return len(filterRecords(readRunHistory(t, getPath("out", index)), func(r history.Record) bool { return r.Fault == history.FaultDisk })) > 0
		})
		testutil.RequireNoError(t, hosts[index].Process.Signal(syscall.SIGKILL))
		hosts[index].requireExitStatus(-1)
	}
	startHost(1, "--seed", "99").requireExitStatus(2).waitForOutput("another scenario, seed or --start-at")
	rejoinTime := timeutil.GetUnixTime()
	startHost(1).requireExitStatus(0).waitForOutput("Joining the run")
	hosts[0].requireExitStatus(0)

	records := readRunHistory(t, getPath("out", 1))
	if countRecords(records, 5, history.KindDecided, 0, rejoinTime) == 0 || countRecords(records, 5, history.KindLease, rejoinTime, model.Never) == 0 {
		t.Error("the history of host 1 lacks a decision before the kill or a lease after the rejoin")
	}
	if count := countRecords(records, 5, history.KindFaultStarted, rejoinTime+1, model.Never); count == 0 {
		t.Error("the permanent slow_disk was not applied again after the rejoin")
	}

	cutOff := fmt.Sprintf("%d,%d", startAt.Unix()-2, startAt.Unix()-1)
	startLauncher(t, "outage", getPath("out", 2), "--out", getPath("declared", 2), "--cut-off", cutOff).requireExitStatus(0)
	if start, end := findFaultInterval(t, readRunHistory(t, getPath("declared", 2)), 6, history.FaultPartition); end-start != time.Second {
		t.Errorf("declared cut lasts %v, expected 1s", end-start)
	}
	startLauncher(t, "check", getPath("out", 0), getPath("out", 1), getPath("declared", 2),
		"--clock-tolerance", "0", "--out", getPath("merged", 0)).requireExitStatus(0)
	if summary := readRunSummary(t, getPath("merged", 0)); summary.Slots != 32 || summary.Coverage.Marks == 0 || summary.Recovery.Restarts != 1 {
		t.Errorf("summary=%+v, expected 32 slots, checked marks and 1 restart", summary)
	}
}
