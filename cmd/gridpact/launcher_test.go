package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// launcherVariable makes the test binary act as gridpact. The controllers inherit it from the launcher.
const launcherVariable = "GRIDPACT_TEST_AS_LAUNCHER"

// launcherTimeout only ends a test that hangs; it is generous for a loaded machine.
const launcherTimeout = 3 * time.Minute

func init() {
	if os.Getenv(launcherVariable) != "" {
		main()
	}
}

// launcherProcess is a gridpact process with its own temporary directory.
type launcherProcess struct {
	*exec.Cmd
	t                              *testing.T
	outputPath, temporaryDirectory string
	exited                         chan struct{}
}

func startLauncher(t *testing.T, arguments ...string) *launcherProcess {
	t.Helper()
	return startLauncherCommand(t, t.TempDir(), exec.Command(os.Args[0], arguments...))
}

func startLauncherCommand(t *testing.T, temporaryDirectory string, command *exec.Cmd) *launcherProcess {
	t.Helper()
	started := &launcherProcess{Cmd: command, t: t, outputPath: filepath.Join(t.TempDir(), "output"), temporaryDirectory: temporaryDirectory, exited: make(chan struct{})}
	output, err := os.Create(started.outputPath)
	testutil.RequireNoError(t, err)
	defer output.Close()
	command.Stdout, command.Stderr = output, output
	command.Env = append(os.Environ(), launcherVariable+"=1", "TMPDIR="+temporaryDirectory)
	testutil.RequireNoError(t, command.Start())
	go func() {
		_ = command.Wait()
		close(started.exited)
	}()
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		<-started.exited
		if t.Failed() {
			t.Logf("output of %v:\n%s", command.Args, started.readOutput())
		}
	})
	return started
}

func (p *launcherProcess) readOutput() string {
	content, _ := os.ReadFile(p.outputPath)
	return string(content)
}

func (p *launcherProcess) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// waitForOutput returns the submatches of the first match.
func (p *launcherProcess) waitForOutput(pattern string) (match []string) {
	p.t.Helper()
	expression := regexp.MustCompile(pattern)
	testutil.WaitUntil(p.t, launcherTimeout, "output "+pattern, func() bool {
		hasExited := p.hasExited()
		match = expression.FindStringSubmatch(p.readOutput())
		return match != nil || hasExited
	})
	if match == nil {
		p.t.Fatalf("the process ended without output that matches %s", pattern)
	}
	return match
}

func (p *launcherProcess) requireExitStatus(expected int) *launcherProcess {
	p.t.Helper()
	testutil.WaitUntil(p.t, launcherTimeout, "exit", p.hasExited)
	if actual := p.ProcessState.ExitCode(); actual != expected {
		p.t.Fatalf("exit status=%d, expected %d", actual, expected)
	}
	return p
}

func (p *launcherProcess) requireNoTemporaryData() {
	p.t.Helper()
	if entries, err := os.ReadDir(p.temporaryDirectory); err != nil || len(entries) > 0 {
		p.t.Errorf("temporary directory has %v (error=%v), expected no entry", entries, err)
	}
}

// findControllers returns the running processes that use this launcher's temporary directory, by controller ID.
func (p *launcherProcess) findControllers() map[int]int {
	processIDs := map[int]int{}
	pattern := regexp.MustCompile("\x00--id\x00([0-9]+)\x00--data-dir\x00" + regexp.QuoteMeta(p.temporaryDirectory+"/"))
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		commandLine, _ := os.ReadFile(path)
		if match := pattern.FindSubmatch(commandLine); match != nil {
			id, _ := strconv.Atoi(string(match[1]))
			processIDs[id], _ = strconv.Atoi(strings.Split(path, "/")[2])
		}
	}
	return processIDs
}

func writeRunScenario(t *testing.T, controllerCount, maxFaults, slotCount int, faults ...string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	testutil.RequireNoError(t, os.WriteFile(path, fmt.Appendf(nil, "controllers: %d\nmax_faults: %d\nslots: %d\nzones: 3\nlink: {loss_percent: 0}\nfaults: [%s]\n",
		controllerCount, maxFaults, slotCount, strings.Join(faults, ", ")), 0o600))
	return path
}

func readRunSummary(t *testing.T, directory string) (summary report.Summary) {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(directory, "summary.json"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, json.Unmarshal(content, &summary))
	return summary
}

// readRunHistory returns the records up to the end of the file or its first damage.
func readRunHistory(t *testing.T, directory string) (records []history.Record) {
	t.Helper()
	file, err := os.Open(filepath.Join(directory, history.FileName))
	testutil.RequireNoError(t, err)
	defer file.Close()
	reader, err := history.NewReader(bufio.NewReader(file), file.Name())
	testutil.RequireNoError(t, err)
	for record := (history.Record{}); reader.ReadRecord(&record) == nil; {
		records = append(records, record)
	}
	return records
}

func filterRecords(records []history.Record, isIncluded func(history.Record) bool) (included []history.Record) {
	for _, record := range records {
		if isIncluded(record) {
			included = append(included, record)
		}
	}
	return included
}
