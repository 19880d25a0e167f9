package main

import (
	"fmt"
	"path/filepath"
	"slices"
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

// hostsRun is one run on three loopback hosts.
type hostsRun struct {
	t       *testing.T
	root    string
	startAt time.Time
	// arguments are those that all hosts have in common.
	arguments []string
}

func newHostsRun(t *testing.T, scenarioPath, hostSizes string) *hostsRun {
	t.Helper()
	root := t.TempDir()
	startLauncher(t, "init", "--dir", root, "--controllers", "3", "--max-faults", "1").requireExitStatus(0)
	basePort, startAt := reserveBasePort(t), time.Now().Add(6*time.Second).Truncate(time.Second)
	return &hostsRun{t, root, startAt, []string{
		"run", scenarioPath, "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--host-sizes", hostSizes, "--base-port", fmt.Sprint(basePort),
		"--key-file", filepath.Join(root, "cluster.key"), "--start-at", startAt.Format(time.RFC3339),
	}}
}

func (r *hostsRun) getPath(name string, hostIndex int) string {
	return filepath.Join(r.root, fmt.Sprint(name, hostIndex))
}

func (r *hostsRun) startHost(index int, extraArguments ...string) *launcherProcess {
	r.t.Helper()
	own := []string{"--host-index", fmt.Sprint(index), "--out", r.getPath("out", index), "--data-dir", r.getPath("data", index)}
	return startLauncher(r.t, slices.Concat(r.arguments, own, extraArguments)...)
}

// Host 0 has controllers 0 to 4. Host 1 has 5, is killed and rejoins. Host 2 has 6, and is killed for good.
func TestRunOnSeveralHosts(t *testing.T) {
	t.Parallel()
	run := newHostsRun(t, writeRunScenario(t, 7, 3, 32, "{at_slot: 1, action: slow_disk, target: {all: true}, fsync_ms: 1}"), "5")
	hosts := []*launcherProcess{run.startHost(0), run.startHost(1), run.startHost(2)}
	for _, index := range []int{1, 2} {
		hosts[index].waitForOutput("live")
		testutil.WaitUntil(t, launcherTimeout, "a synced record of the scheduled fault", func() bool {
			return len(filterRecords(readRunHistory(t, run.getPath("out", index)), func(r history.Record) bool { return r.Fault == history.FaultDisk })) > 0
		})
		testutil.RequireNoError(t, hosts[index].Process.Signal(syscall.SIGKILL))
		hosts[index].requireExitStatus(-1)
	}
	run.startHost(1, "--seed", "99").requireExitStatus(2).waitForOutput("another scenario, seed or --start-at")
	rejoinTime := timeutil.GetUnixTime()
	run.startHost(1).requireExitStatus(0).waitForOutput("Joining the run")
	hosts[0].requireExitStatus(0)

	records := readRunHistory(t, run.getPath("out", 1))
	if countRecords(records, 5, history.KindDecided, 0, rejoinTime) == 0 || countRecords(records, 5, history.KindLease, rejoinTime, model.Never) == 0 {
		t.Error("the history of host 1 lacks a decision before the kill or a lease after the rejoin")
	}
	if count := countRecords(records, 5, history.KindFaultStarted, rejoinTime+1, model.Never); count == 0 {
		t.Error("the permanent slow_disk was not applied again after the rejoin")
	}

	cutOff := fmt.Sprintf("%d,%d", run.startAt.Unix()-2, run.startAt.Unix()-1)
	startLauncher(t, "outage", run.getPath("out", 2), "--out", run.getPath("declared", 2), "--cut-off", cutOff).requireExitStatus(0)
	if start, end := findFaultInterval(t, readRunHistory(t, run.getPath("declared", 2)), 6, history.FaultPartition); end-start != time.Second {
		t.Errorf("declared cut lasts %v, expected 1s", end-start)
	}
	startLauncher(t, "check", run.getPath("out", 0), run.getPath("out", 1), run.getPath("declared", 2),
		"--clock-tolerance", "0", "--out", run.getPath("merged", 0)).requireExitStatus(0)
	if summary := readRunSummary(t, run.getPath("merged", 0)); summary.Slots != 32 || summary.Coverage.Marks == 0 || summary.Recovery.Restarts != 1 {
		t.Errorf("summary=%+v, expected 32 slots, checked marks and 1 restart", summary)
	}
}
