package node_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/node"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/sitekey"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const publicKeyPattern = `public_key: "?\w+"?, `

func (c *testCluster) getSiteKeyPath(id int) string {
	return config.GetSiteKeyPath(c.configPath, model.NodeID(id))
}

func (c *testCluster) runKeyCommand(name string, id int) string {
	c.t.Helper()
	return strings.TrimSpace(runProgram(c.t, 0, []string{"key", name, "--config", c.configPath, "--id", fmt.Sprint(id)}))
}

// setPublicKey edits the cluster file at path. An empty key removes the field.
func setPublicKey(t *testing.T, path string, id int, key string) {
	t.Helper()
	if key != "" {
		key = "public_key: " + key + ", "
	}
	editFile(t, path, fmt.Sprintf(`(\{id: %d, .*?)(%s)?zone:`, id, publicKeyPattern), "${1}"+key+"zone:")
}

func TestRemovedSitesKeyIsRefusedUnderEveryID(t *testing.T) {
	const removedID, stoppedID, unusedID = 4, 3, 5
	cluster := newTestCluster(t, 5, 1)
	cluster.startAll(nil)
	cluster.waitForEpoch(1, 0, 1, 2, 3, 4)
	edited := cluster.saveConfiguration(0, "edited.yaml")
	editFile(t, edited, `.*\{id: 4,.*\n`, "")
	cluster.applyFile(0, edited, 0)
	cluster.waitForEpoch(2, 0, 1, 2, 3)
	cluster.waitForRemoval(removedID)
	runProgram(t, 1, cluster.listClientArguments(removedID, "propose", "900000"))
	cluster.processes[removedID].stop(syscall.SIGKILL)
	cluster.processes[stoppedID].stop(syscall.SIGKILL)

	addition := cluster.saveConfiguration(0, "addition.yaml")
	cluster.appendController(addition)
	cluster.applyFile(0, addition, 2, "has no public_key, so a removed site could act as it")
	removedKey := cluster.config.Controllers[removedID].PublicKey.String()
	setPublicKey(t, addition, unusedID, removedKey)
	cluster.applyFile(0, addition, 2, "public_key duplicates controllers[4]")

	// The removed host has the cluster key and its own key, and edits its own cluster file.
	cluster.configPath = addition
	setPublicKey(t, addition, removedID, "")
	for _, id := range []int{unusedID, stoppedID} {
		for _, key := range []string{removedKey, ""} {
			setPublicKey(t, addition, id, key)
			testutil.RequireNoError(t, os.RemoveAll(cluster.getPath("data", id)))
			cluster.startController(id, nil, "--site-key", cluster.getSiteKeyPath(removedID))
			time.Sleep(3 * time.Second)
			runProgram(t, 1, cluster.listClientArguments(id, "propose", "900000"), "no acceptor has answered")
			cluster.processes[id].stop(syscall.SIGKILL)
		}
	}
	cluster.configPath = cluster.saveConfiguration(0, "current.yaml")
	command := cluster.newNodeCommand(stoppedID)
	runProgram(t, 2, append(command.Args[1:], "--site-key", cluster.getSiteKeyPath(removedID)), "is the key of controller 4")
	runProgram(t, 2, append(command.Args[1:], "--site-key", cluster.getPath("missing", 0)), "install this site's file")
	cluster.startController(stoppedID, nil)
	cluster.waitForEpoch(2, 0, 1, 2, stoppedID)
}

func TestClusterMovesToSiteKeysAndReplacesOneWhileItRuns(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	editFile(t, cluster.configPath, publicKeyPattern, "")
	for id := range 3 {
		testutil.RequireNoError(t, os.Remove(cluster.getSiteKeyPath(id)))
	}
	cluster.startAll(nil)
	cluster.waitForEpoch(1, 0, 1, 2)
	edited := cluster.saveConfiguration(0, "edited.yaml")
	for id := range 3 {
		setPublicKey(t, edited, id, cluster.runKeyCommand("generate", id))
	}
	cluster.applyFile(0, edited, 0)
	cluster.waitForEpoch(2, 0, 1, 2)

	cluster.configPath = cluster.saveConfiguration(0, "keyed.yaml")
	oldKey, err := os.ReadFile(cluster.getSiteKeyPath(2))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(cluster.getPath("old-key", 2), oldKey, 0o600))
	cluster.runKeyCommand("replace", 2)
	cluster.waitForEpoch(3, 0, 1, 2)
	time.Sleep(node.SiteKeyOverlap)

	cluster.processes[2].stop(syscall.SIGKILL)
	testutil.RequireNoError(t, os.RemoveAll(cluster.getPath("data", 2)))
	cluster.startController(2, nil, "--site-key", cluster.getPath("old-key", 2))
	time.Sleep(3 * time.Second)
	runProgram(t, 1, cluster.listClientArguments(2, "propose", "900000"), "no acceptor has answered")
	cluster.processes[2].stop(syscall.SIGKILL)
	cluster.startController(2, nil)
	cluster.waitForEpoch(3, 0, 1, 2)
}

func TestRestoredDirectoriesKeepTheReplacementsAndRemovalsOfTheClusterFile(t *testing.T) {
	const size, replacedID, removedID = 6, 2, 5
	cluster := newTestCluster(t, size, 1)
	cluster.startAll(nil)
	cluster.waitForEpoch(1, 0, 1, 2, 3, 4, 5)
	for id := range size {
		cluster.processes[id].stop(syscall.SIGTERM)
		testutil.RequireNoError(t, os.CopyFS(cluster.getPath("backup", id), os.DirFS(cluster.getPath("data", id))))
	}
	cluster.startAll(nil)
	cluster.waitForEpoch(1, 0, 1, 2, 3, 4, 5)
	testutil.RequireNoError(t, os.Link(cluster.getSiteKeyPath(replacedID), cluster.getPath("old-key", replacedID)))
	cluster.runKeyCommand("replace", replacedID)
	cluster.waitForEpoch(2, 0, 1, 2, 3, 4, 5)
	edited := cluster.saveConfiguration(0, "edited.yaml")
	editFile(t, edited, `.*\{id: 5,.*\n`, "")
	cluster.applyFile(0, edited, 0)
	cluster.configPath = cluster.saveConfiguration(0, "current.yaml")
	for id := range size {
		cluster.processes[id].stop(syscall.SIGKILL)
		testutil.RequireNoError(t, os.RemoveAll(cluster.getPath("data", id)))
		testutil.RequireNoError(t, os.Rename(cluster.getPath("backup", id), cluster.getPath("data", id)))
	}
	for id := range size {
		cluster.startController(id, nil)
	}
	cluster.waitForEpoch(1, 0, 1, 2, 3, 4)
	cluster.waitForLog(0, "has replaced or revoked 2 public keys")

	checkOldKeysAreRefused := func() {
		cluster.processes[replacedID].stop(syscall.SIGKILL)
		cluster.startController(replacedID, nil, "--site-key", cluster.getPath("old-key", replacedID))
		time.Sleep(3 * time.Second)
		// The rest of the reason depends on whether these two, which accept each other, have exchanged a datagram.
		const reason = "the clock is not verified"
		for _, id := range []int{replacedID, removedID} {
			if status := cluster.getStatus(id); status.Live || !strings.Contains(status.Reason, reason) {
				t.Fatalf("controller %d: live=%t reason=%q, expected %q", id, status.Live, status.Reason, reason)
			}
		}
	}
	checkOldKeysAreRefused()
	cluster.processes[replacedID].stop(syscall.SIGKILL)
	cluster.startController(replacedID, nil)
	cluster.waitForEpoch(1, 0, 1, 2, 3, 4)

	edited = cluster.saveConfiguration(0, "third-key.yaml")
	setPublicKey(t, edited, replacedID, sitekey.GeneratePrivateKey().Public.String())
	cluster.applyFile(0, edited, 1, "apply the unedited output")
	cluster.applyFile(0, cluster.saveConfiguration(0, "unedited.yaml"), 0, "public_key")
	cluster.waitForEpoch(2, 0, 1, 2, 3, 4)
	checkOldKeysAreRefused()
}

func TestWrongKeysLeaveTheRunningOnesInForce(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	cluster.startAll(nil)
	cluster.waitForEpoch(1, 0, 1, 2)
	path, nextKey := cluster.getSiteKeyPath(2), sitekey.GeneratePrivateKey()
	keys, err := config.LoadSiteKeys(path)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(path, []byte("truncated"), 0o600))
	cluster.waitForLog(2, "0 PEM blocks")
	cluster.waitForLog(2, "kind=key_reload")
	testutil.RequireNoError(t, config.ReplaceSiteKeys(path, sitekey.File{sitekey.GeneratePrivateKey()}))
	cluster.waitForLog(2, "which is in force")

	edited := cluster.saveConfiguration(0, "edited.yaml")
	setPublicKey(t, edited, 2, nextKey.Public.String())
	command := cluster.newNodeCommand(0)
	command.Args = cluster.listClientArguments(0, binaryPath, "config", "apply", edited)
	cluster.startProcess(command)
	cluster.waitForLog(2, "a change of the configuration waits")
	time.Sleep(3 * time.Second)
	cluster.waitForStatus(2, "is still valid in epoch 1", func(status client.Status) bool {
		return status.Epoch == 1 && status.Output.Valid
	})
	testutil.RequireNoError(t, config.ReplaceSiteKeys(path, append(keys, nextKey)))
	cluster.waitForEpoch(2, 0, 1, 2)
}

func TestOnlyCommandSitesAcceptCommands(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	editFile(t, cluster.configPath, `\z`, "command_sites: [1]\n")
	cluster.startAll(nil)
	cluster.waitForEpoch(1, 0, 1, 2)
	edited := cluster.saveConfiguration(0, "edited.yaml")
	editFile(t, edited, `command_sites: .*`, "command_sites: [2]")
	for _, arguments := range [][]string{{"release"}, {"order", "500000"}, {"block", "0"}, {"config", "apply", edited}} {
		runProgram(t, 1, cluster.listClientArguments(2, arguments...), "use one of command_sites=[1]")
	}
	cluster.runKeyCommand("replace", 2)
	cluster.waitForEpoch(2, 0, 1, 2)
	cluster.applyFile(1, edited, 1, "would undo")
	editFile(t, edited, publicKeyPattern, "")
	cluster.applyFile(1, edited, 0)
	runProgram(t, 0, cluster.listClientArguments(2, "release"))
}
