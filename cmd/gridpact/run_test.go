package main

import (
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRunCountsEveryDatagram(t *testing.T) {
	t.Parallel()
	namespace := []string{"--net", "--map-root-user", "sh", "-c"}
	testutil.RequireProbeSuccess(t, "unshare", append(namespace, "ip link set lo up")...)
	directory := t.TempDir()
	source := writeRunScenario(t, 5, 1, 8, "{at_slot: 2, action: pause, target: {random: 1}, duration_ms: 300}", "{at_slot: 7, action: pause, target: {ids: [4]}}")
	command := exec.Command("unshare", append(namespace, `ip link set lo up && "$@" && cat /proc/net/snmp`, "sh", os.Args[0], "run", source, "--out", directory)...)
	run := startLauncherCommand(t, t.TempDir(), command).requireExitStatus(0)
	table := run.waitForOutput(`Udp: (In.*)\nUdp: (.*)`)
	expected := strings.Fields(table[2])[slices.Index(strings.Fields(table[1]), "OutDatagrams")]
	if actual := readRunSummary(t, directory).UDPDatagramsTotal; strconv.FormatUint(actual, 10) != expected || actual == 0 {
		t.Errorf("udp_datagrams_total=%d, expected the kernel's OutDatagrams=%s", actual, expected)
	}
}

// findFaultInterval returns the executed start and end of a controller's first fault of a class.
func findFaultInterval(t *testing.T, records []history.Record, id model.NodeID, fault history.Fault) (start, end time.Duration) {
	t.Helper()
	found := filterRecords(records, func(record history.Record) bool { return record.Controller == id && record.Fault == fault })
	if len(found) < 2 || found[0].Kind != history.KindFaultStarted || found[1].Kind != history.KindFaultEnded {
		t.Fatalf("controller %d has %v records %v, expected a start and an end", id, fault, found)
	}
	return found[0].At, found[1].At
}

func countRecords(records []history.Record, id model.NodeID, kind history.Kind, start, end time.Duration) int {
	return len(filterRecords(records, func(record history.Record) bool {
		return record.Controller == id && record.Kind == kind && record.At >= start && record.At < end
	}))
}

func TestRunExecutesEveryFault(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	run := startLauncher(t, "run", "--out", directory, writeRunScenario(t, 11, 4, 40,
		"{at_slot: 1, action: pause, target: {ids: [0]}, duration_ms: 1500}",
		"{at_slot: 1, action: isolate, target: {ids: [1]}, duration_ms: 4000}",
		"{at_slot: 3, action: kill, target: {ids: [1]}, duration_ms: 250}",
		"{at_slot: 8, action: partition, target: {ids: [2]}, duration_ms: 2000}",
		"{at_slot: 10, action: clock_step, target: {ids: [3]}, step_ms: -5000, duration_ms: 2500}",
		"{at_slot: 30, action: slow_disk, target: {all: true}, fsync_ms: 200, duration_ms: 2000}",
		"{at_slot: 20, action: pause, target: {role: coordinator, count: 1}, duration_ms: 300}",
		"{at_slot: 22, action: kill, target: {ids: [4]}, disk: empty, duration_ms: 250}",
		"{at_slot: 26, action: kill, target: {ids: [5]}, disk: old, duration_ms: 250}",
	)).requireExitStatus(0)
	run.requireNoTemporaryData()
	summary, records := readRunSummary(t, directory), readRunHistory(t, directory)
	if summary.Slots != 40 || summary.Coverage.ReadBackSlots == 0 || summary.CPUCores <= 0 || summary.MemoryMBPerController <= 0 {
		t.Errorf("summary=%+v, expected 40 slots, a read-back, CPU time and memory", summary)
	}
	// The margin covers the delivery of a fault on a loaded machine.
	const margin = time.Second
	// Controller 1 restarts during its isolation, which must hold for the new process too.
	for id, fault := range []history.Fault{history.FaultPause, history.FaultIsolate, history.FaultPartition} {
		start, end := findFaultInterval(t, records, model.NodeID(id), fault)
		if count := countRecords(records, model.NodeID(id), history.KindDecided, start+margin, end-margin/10); count != 0 {
			t.Errorf("controller %d decided %d slots during its %v, expected 0", id, count, fault)
		}
	}
	if start, end := findFaultInterval(t, records, 3, history.FaultClock); countRecords(records, 3, history.KindLease, start+margin, end-margin/10) != 0 {
		t.Error("controller 3 renewed its lease with a clock 5 s behind")
	}
	if pauses := filterRecords(records, func(r history.Record) bool { return r.Fault == history.FaultPause }); len(pauses) != 4 {
		t.Errorf("pause records=%v, expected the start and end of controller 0's and of a coordinator's", pauses)
	}
	// No decision is possible before a quorum has synced its votes. A slot that a stride refuses has no votes.
	start, end := findFaultInterval(t, records, 6, history.FaultDisk)
	for _, record := range records {
		hasVotes := record.Kind == history.KindDecided && !record.Decision.IsImplied()
		if slotStart := record.Slot.GetStart(); hasVotes && slotStart > start+margin && slotStart < end-margin/2 && record.At < slotStart+200*time.Millisecond {
			t.Fatalf("record=%+v, expected no decision within 200 ms while every sync takes that long", record)
		}
	}
	for _, id := range []model.NodeID{1, 4, 5} {
		starts := filterRecords(records, func(r history.Record) bool { return r.Controller == id && r.Kind == history.KindStarted })
		if len(starts) != 2 || countRecords(records, id, history.KindLease, starts[1].At, model.Never) == 0 {
			t.Errorf("controller %d has starts=%v, expected two, and a lease after the second", id, starts)
		}
	}
}

func TestRunRestartsTargetsOfCoordinatorChain(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	startLauncher(t, "run", "--out", directory, writeRunScenario(t, 9, 3, 24,
		"{at_slot: 0, action: coordinator_chain, count: 2, duration_ms: 1000, every_slots: 16}")).requireExitStatus(0)
	records := readRunHistory(t, directory)
	kills := filterRecords(records, func(r history.Record) bool { return r.Fault == history.FaultKill })
	if len(kills) == 0 || len(kills) > 4 {
		t.Errorf("kills=%v, expected 1 to 4", kills)
	}
	for _, kill := range kills {
		if countRecords(records, kill.Controller, history.KindStarted, kill.At, model.Never) == 0 {
			t.Errorf("controller %d was not restarted", kill.Controller)
		}
	}
}

func TestRunFailsAtUnexpectedExit(t *testing.T) {
	t.Parallel()
	run := startLauncher(t, "run", "--out", t.TempDir(), writeRunScenario(t, 3, 1, 10_000))
	run.waitForOutput("All live")
	// The Go runtime answers SIGQUIT with a stack dump, which must reach the error message.
	testutil.RequireNoError(t, syscall.Kill(run.findControllers()[1], syscall.SIGQUIT))
	run.requireExitStatus(1).waitForOutput(`(?s)controller 1 ended unexpectedly.*goroutine`)
	run.requireNoTemporaryData()
}

func TestRunNamesControllersThatDoNotBecomeLive(t *testing.T) {
	t.Parallel()
	source := writeRunScenario(t, 3, 1, 4)
	content, err := os.ReadFile(source)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(source, append(content, "link_overrides: [{target: {all: true}, loss_percent: 100}]\n"...), 0o600))
	startLauncher(t, "run", "--out", t.TempDir(), "--start-timeout", "1s", source).requireExitStatus(1).
		waitForOutput(`3 of 3 controllers did not become live.*\n  controller 0: \w+`)
}

func TestNoProcessOutlivesKilledLauncher(t *testing.T) {
	t.Parallel()
	run := startLauncher(t, "run", "--out", t.TempDir(), writeRunScenario(t, 3, 1, 10_000))
	testutil.WaitUntil(t, launcherTimeout, "3 controllers", func() bool { return len(run.findControllers()) == 3 })
	testutil.RequireNoError(t, syscall.Kill(run.findControllers()[0], syscall.SIGSTOP))
	testutil.RequireNoError(t, run.Process.Kill())
	testutil.WaitUntil(t, launcherTimeout, "the end of all controllers", func() bool { return run.hasExited() && len(run.findControllers()) == 0 })

	next := startLauncherCommand(t, run.temporaryDirectory, exec.Command(os.Args[0], "up", "--controllers", "3"))
	next.waitForOutput("Starting")
	testutil.RequireNoError(t, next.Process.Signal(syscall.SIGINT))
	next.requireExitStatus(0).requireNoTemporaryData()
}

func TestLauncherCommandsRejectBadInput(t *testing.T) {
	t.Parallel()
	run := "run --out " + t.TempDir() + " " + writeRunScenario(t, 5, 1, 4)
	hosts := run + " --hosts 127.0.0.1,127.0.0.2 --key-file missing --data-dir " + t.TempDir() + " --start-at " + time.Now().Add(time.Hour).Format(time.RFC3339)
	for commandLine, expected := range map[string]string{
		"up --controllers 2":                                   "--controllers=2, expected 3",
		"up --controllers 3 --base-port 65535":                 "--base-port=65535",
		run + " --hosts a --host-index 0 --start-at 1":         "--hosts has \"a\"",
		run + " --hosts 127.0.0.1 --host-index 0 --start-at 1": "--hosts requires",
		run + " --key-file missing":                            "--key-file: open missing",
		hosts + " --host-index 2":                              "--host-index=2, expected 0 to 1",
		hosts + " --host-index 0 --host-sizes 5":               "--host-sizes",
		hosts + " --host-index 0 --start-at 1000":              "already ended",
		hosts + " --host-index 0 --start-at noon":              "--start-at=\"noon\"",
		"outage missing --out unused":                          "missing/history.bin",
	} {
		startLauncher(t, strings.Fields(commandLine)...).requireExitStatus(2).waitForOutput(expected)
	}
}
