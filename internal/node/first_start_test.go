package node_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/storage"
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

func TestRestoredDirectoriesCountForNoQuorumUntilTheyHaveCaughtUp(t *testing.T) {
	for name, script := range map[string]string{
		"new directory":  `mv "$0" "$0.moved"; cp -r "$0.moved" "$0"`,
		"existing files": `cp -r "$0.backup/." "$0"`,
	} {
		t.Run(name, func(t *testing.T) { checkRestoredDirectories(t, script) })
	}
}

// checkRestoredDirectories runs restoreScript with each data directory as $0, and an earlier backup at $0.backup.
func checkRestoredDirectories(t *testing.T, restoreScript string) {
	const size, absentID = 5, 4
	cluster := newTestCluster(t, size, 2)
	restartOthers := func(prepareDirectory func(path string)) {
		for id := range absentID {
			cluster.processes[id].stop(syscall.SIGKILL)
		}
		for id := range absentID {
			prepareDirectory(cluster.getPath("data", id))
			cluster.startController(id, nil)
		}
	}
	waitUntilMarked := func() {
		for id := range size {
			cluster.waitForLiveness(id, true)
			testutil.WaitUntil(t, conditionTimeout, "the directory is marked", func() bool {
				path := cluster.getPath("data", id)
				marker, err := os.ReadFile(filepath.Join(path, storage.BirthMarkerName))
				backupMarker, _ := os.ReadFile(filepath.Join(path+".backup", storage.BirthMarkerName))
				return err == nil && string(marker) != string(backupMarker) && !storage.IsCopiedDirectory(path)
			})
		}
	}
	for id := range size {
		cluster.startController(id, nil)
	}
	waitUntilMarked()
	restartOthers(func(path string) { testutil.RequireNoError(t, os.CopyFS(path+".backup", os.DirFS(path))) })
	waitUntilMarked()
	cluster.processes[absentID].stop(syscall.SIGKILL)
	restartOthers(func(path string) {
		testutil.RequireNoError(t, exec.Command("sh", "-ec", restoreScript, path).Run())
	})
	cluster.waitForLiveness(0, false)
	testutil.WaitUntil(t, conditionTimeout, "the status names the copies", func() bool {
		return strings.Contains(cluster.getStatus(0).Reason, "restored from a copy")
	})
	cluster.startController(absentID, nil)
	waitUntilMarked()
	cluster.processes[absentID].stop(syscall.SIGKILL)
	restartOthers(func(path string) {
		testutil.RequireNoError(t, exec.Command("chown", "-R", "--reference", path, path).Run())
	})
	cluster.waitForLiveness(0, true)
}

// SP1: all disks are lost, and the tokens are restored from a copy that precedes the first start.
func TestCopiedTokensWaitForResume(t *testing.T) {
	const size = 3
	cluster := newTestCluster(t, size, 1)
	directory := filepath.Dir(string(cluster.config.GetFirstStartToken(0)))
	testutil.RequireNoError(t, os.CopyFS(directory+".backup", os.DirFS(directory)))
	for id := range size {
		cluster.startController(id, nil)
	}
	cluster.waitForLiveness(0, true)
	for id := range size {
		cluster.processes[id].stop(syscall.SIGKILL)
		testutil.RequireNoError(t, os.RemoveAll(cluster.getPath("data", id)))
	}
	testutil.RequireNoError(t, os.RemoveAll(directory))
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(directory+".backup")))
	for id := range size {
		cluster.startController(id, nil)
	}
	cluster.waitForLiveness(0, false)
	// Copied tokens started a cluster after listening for 3 s.
	for end := time.Now().Add(6 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		testutil.RequireEqual(t, "is live without resume", cluster.getStatus(0).Live, false)
	}
	testutil.WaitUntil(t, conditionTimeout, "the status names the command", func() bool { return strings.Contains(cluster.getStatus(0).Reason, "gridpact resume") })
	output, err := exec.Command(binaryPath, "resume", "--config", cluster.configPath, "--id", "0").CombinedOutput()
	if err != nil && !strings.Contains(string(output), "may still take effect") {
		t.Fatalf("resume: %v: %s", err, output)
	}
	cluster.waitForLiveness(0, true)
}
