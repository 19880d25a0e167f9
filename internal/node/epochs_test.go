package node_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/record"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func newRunningCluster(t *testing.T, controllerCount, maxFaults int) *testCluster {
	cluster := newTestCluster(t, controllerCount, maxFaults)
	cluster.startAll(nil)
	for id := range controllerCount {
		cluster.waitForEpoch(1, id)
	}
	return cluster
}

func (c *testCluster) restartControllers(ids ...int) {
	for _, id := range ids {
		c.processes[id].stop(syscall.SIGKILL)
	}
	for _, id := range ids {
		c.startController(id, nil)
	}
}

func TestSitesAreAddedAndRemovedByEditingOneFile(t *testing.T) {
	cluster := newRunningCluster(t, 7, 1)
	path := cluster.configPath
	cluster.appendController(path)
	cluster.appendController(path)
	cluster.startController(7, nil)
	runProgram(t, 0, cluster.listClientArguments(1, "config", "apply", path, "--dry-run"), "controllers[8] (added-8): added", "Controllers: 7 -> 9")
	testutil.RequireEqual(t, "epoch after the dry run", cluster.getStatus(1).Epoch, 1)
	cluster.applyFile(1, path, 0, "Epoch 2 is in force")
	cluster.startController(8, nil)
	cluster.waitForEpoch(2, 0, 6, 7, 8)

	// The command goes through a controller that it removes.
	editFile(t, path, `.*id: [68],.*\n`, "")
	cluster.applyFile(6, path, 0, "controllers[6] (controller-6): removed", "Epoch 3 is in force")
	cluster.waitForRemoval(6, 8)
	cluster.waitForEpoch(3, 0, 7)
	cluster.applyFile(7, path, 0, "No change")

	cluster.restartControllers(0, 1, 2, 3, 4, 5, 6, 7, 8)
	cluster.waitForRemoval(6, 8)
	cluster.waitForEpoch(3, 0, 1, 2, 3, 4, 5, 7)
	cluster.waitForStatus(0, "reports no absent peer and a current file", func(status client.Status) bool {
		return len(status.Unlisted)+len(status.CountedOut)+len(status.PeerProblems) == 0 && status.Configuration.ClusterFile == client.ClusterFileCurrent
	})
	for _, id := range []int{0, 8} {
		view, err := cluster.getClient(id).GetCluster(t.Context())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "state of controller 6", view.Controllers[6].State, client.ControllerRemoved)
		response, err := http.Get(fmt.Sprintf("http://%s/dashboard/snapshot", cluster.config.GetAPIAddress(model.NodeID(id))))
		testutil.RequireNoError(t, err)
		var snapshot struct{ Controllers []client.Site }
		testutil.RequireNoError(t, errors.Join(json.NewDecoder(response.Body).Decode(&snapshot), response.Body.Close()))
		testutil.RequireEqual(t, "controllers on the dashboard", len(snapshot.Controllers), 7)
	}
}

func TestAcceptorIsReplacedByANewSiteInOneChange(t *testing.T) {
	cluster := newRunningCluster(t, 3, 1)
	path := cluster.configPath
	cluster.appendController(path)
	setPublicKey(t, path, 3, cluster.runKeyCommand("generate", 3))
	editFile(t, path, `.*id: 0,.*\n`, "", `committee: \[0, 1, 2\]`, "committee: [1, 2, 3]")
	cluster.startController(3, nil)
	cluster.applyFile(1, path, 0, "Epoch 2 is in force")
	cluster.waitForStatus(3, "can vote in epoch 2", func(status client.Status) bool {
		return status.Epoch == 2 && status.VotingProblem == "" && status.Output.Valid
	})
}

func TestCommitteeIsReplacedWhileASiteIsOff(t *testing.T) {
	cluster := newRunningCluster(t, 11, 1)
	cluster.processes[10].stop(syscall.SIGKILL)
	path := cluster.saveConfiguration(0, "edited.yaml")
	editFile(t, path, `committee: \[0, 1, 2, 3, 4\]`, "committee: [5, 6, 7, 8, 9]")
	cluster.applyFile(0, path, 0, "committee: added 5 (controller-5), 6")
	editFile(t, path, "max_faults: 1", "max_faults: 2", `.*id: [12],.*\n`, "")
	cluster.moveController(path, 10)
	cluster.applyFile(5, path, 0, "Acceptors: 5 -> 7", "Epoch 3 is in force")
	cluster.waitForRemoval(1, 2)
	cluster.startController(10, nil)
	cluster.waitForEpoch(3, 0, 10)
	testutil.RequireEqual(t, "cluster file", cluster.getStatus(10).Configuration.ClusterFile, client.ClusterFileOutdated)

	// The empty disk starts from the cluster file of epoch 1.
	cluster.processes[9].stop(syscall.SIGKILL)
	testutil.RequireNoError(t, os.RemoveAll(cluster.getPath("data", 9)))
	cluster.restartControllers(0, 3, 4, 5, 6, 7, 8, 9, 10)
	cluster.waitForEpoch(3, 0, 3, 4, 5, 6, 7, 8, 9, 10)
}

func TestAddressPolicyAndNamesFollowTheEpoch(t *testing.T) {
	cluster := newRunningCluster(t, 5, 1)
	path, stalePath := cluster.saveConfiguration(0, "edited.yaml"), cluster.saveConfiguration(0, "stale.yaml")
	earlierSlot := cluster.waitForDecidedOutput(0).Slot
	arguments := cluster.listClientArguments(2, "config", "apply", path)
	editFile(t, path, "name: controller-0", "name: Aston", `(zone: zone-\d)`, "$1, sheddable_kw: 100000")
	cluster.moveController(path, 2)
	runProgram(t, 0, arguments, "shares of the output of 120000 kW change")
	cluster.waitForEpoch(2, 0, 1, 2, 3, 4)
	output := cluster.waitForDecidedOutput(2)
	sharedSlot := output.Slot
	testutil.RequireEqual(t, "share", *output.ShareKilowatts, 24_000)
	for slot, expected := range map[int64]string{earlierSlot: "1 controller-0", output.Slot: "2 Aston"} {
		outcome := cluster.waitForOutcome(2, model.Slot(slot))
		testutil.RequireEqual(t, "epoch and proposer", fmt.Sprint(outcome.Epoch, " ", outcome.ProposerName), expected)
	}
	runProgram(t, 0, cluster.listClientArguments(2, "audit"), "configure")
	runProgram(t, 0, cluster.listClientArguments(4, "config", "log"), "by local", "edited.yaml) at controller 2", "controller-0 -> Aston")

	editFile(t, stalePath, "shadow: false", "shadow: true")
	cluster.applyFile(1, stalePath, 1, "would undo", "controller-0 -> Aston", "--base-epoch 2")
	editFile(t, path, "shadow: false", "shadow: true")
	cluster.applyFile(1, path, 0, "shows 0 kW to all equipment")
	cluster.waitForEpoch(3, 2)
	output = cluster.waitForDecidedOutput(2)
	testutil.RequireEqual(t, "output in shadow mode", *output.SetpointKilowatts, 0)
	history, err := cluster.getClient(2).GetHistory(t.Context(), earlierSlot, output.Slot)
	testutil.RequireNoError(t, err)
	slots := slices.Collect(history.IterateSlots())
	first, last := slots[0], slots[len(slots)-1]
	testutil.RequireEqual(t, "history", []any{first.ProposerName, first.SiteOutput.IsShadow, last.ProposerName, last.SiteOutput.IsShadow, last.Epoch}, []any{"controller-0", false, "Aston", true, int64(3)})

	// The cluster file of epoch 1 has neither the loads nor the address of controller 2.
	var report struct{ Sites []record.SiteResult }
	text := runProgram(t, 0, []string{"record", "--json", "--config", cluster.configPath, "--from", fmt.Sprint(sharedSlot), "--to", fmt.Sprint(sharedSlot)})
	testutil.RequireNoError(t, json.Unmarshal([]byte(text), &report))
	testutil.RequireEqual(t, "record", []any{report.Sites[0].Name, *report.Sites[2].TakenKilowatts}, []any{"Aston", int64(24_000)})
	cluster.processes[3].stop(syscall.SIGTERM)
	runProgram(t, 0, []string{"slots", "--format", "csv", "--from", fmt.Sprint(earlierSlot), "--data-dir", cluster.getPath("data", 3)}, ",0,controller-0,", ",0,Aston,")
	runProgram(t, 0, []string{"config", "log", "--data-dir", cluster.getPath("data", 3)}, "controller-0 -> Aston")
}

func TestEditedFileIsReportedUntilItIsApplied(t *testing.T) {
	cluster := newRunningCluster(t, 3, 1)
	for id := range 3 {
		cluster.processes[id].stop(syscall.SIGTERM)
	}
	editFile(t, cluster.configPath, "depth: 2", "depth: 3")
	cluster.restartControllers(0, 1, 2)
	cluster.waitForEpoch(1, 0, 1, 2)
	cluster.waitForLog(0, "depth: 2 -> 3")
	runProgram(t, 0, cluster.listClientArguments(0, "status"), "edits that are not in force", "gridpact config apply")
	cluster.applyFile(0, cluster.configPath, 0)
	cluster.waitForStatus(1, "reports no edit", func(status client.Status) bool {
		return status.Configuration.ClusterFile == client.ClusterFileCurrent &&
			!slices.ContainsFunc(status.Host.Problems, func(problem client.HostProblem) bool { return problem.Kind == "cluster_file" })
	})
}

// The new sites are a whole committee of their file, and the old ones do not answer them. Without tokens, only the file tells them from a new cluster.
func TestNewSitesDoNotStartAClusterOfTheirOwn(t *testing.T) {
	cluster := newRunningCluster(t, 5, 1)
	testutil.RequireNoError(t, os.RemoveAll(filepath.Dir(string(cluster.config.GetFirstStartToken(0)))))
	for range 5 {
		cluster.appendController(cluster.configPath)
	}
	editFile(t, cluster.configPath, "committee: .*", "committee: [5, 6, 7, 8, 9]")
	for id := 5; id < 10; id++ {
		cluster.startController(id, nil)
		cluster.waitForLiveness(id, false)
	}
	cluster.applyFile(0, cluster.configPath, 1, "no members yet", "even if they already run")
	cluster.waitForOutcome(0, getCurrentSlot()+20)
	runProgram(t, 1, cluster.listClientArguments(5, "resume"), "5 have not answered", "config apply")
	testutil.RequireEqual(t, "newest decision of a new site", cluster.getStatus(5).NewestDecidedSlot, 0)

	editFile(t, cluster.configPath, "committee: .*", "committee: []")
	cluster.applyFile(0, cluster.configPath, 0)
	cluster.waitForEpoch(2, 0, 5, 6, 7, 8, 9)
	cluster.submitProposal(5)
	editFile(t, cluster.configPath, `.*id: [0-4],.*\n`, "")
	cluster.applyFile(0, cluster.configPath, 0, "keep the removed acceptors running")
	cluster.waitForRemoval(0, 1, 2, 3, 4)
	cluster.waitForEpoch(3, 5, 6, 7, 8, 9)
}

func TestAllAddressesAreChangedOffline(t *testing.T) {
	cluster := newRunningCluster(t, 3, 1)
	path, recordPath := cluster.saveConfiguration(0, "edited.yaml"), filepath.Join(cluster.directory, "record")
	arguments := cluster.listClientArguments(0, "config", "apply", path)
	for id := range 3 {
		cluster.moveController(path, id)
	}
	runProgram(t, 1, arguments, "3 running controllers change their address, expected at most 1")
	testutil.WaitUntil(t, conditionTimeout, "controller 1 stores epoch 1", func() bool {
		_, err := os.Stat(filepath.Join(cluster.getPath("data", 1), "configuration-1"))
		return err == nil
	})
	arguments = []string{"config", "offline", "prepare", path, "--data-dir", cluster.getPath("data", 1), "--out", recordPath}
	runProgram(t, 1, arguments, "stop every controller")
	cluster.processes[1].stop(syscall.SIGKILL)
	cluster.processes[2].stop(syscall.SIGKILL)
	runProgram(t, 0, arguments, "Wrote epoch 2")
	for id := range 3 {
		arguments := []string{"config", "offline", "install", recordPath, "--data-dir", cluster.getPath("data", id)}
		if id == 0 {
			runProgram(t, 1, arguments, "stop every controller")
			cluster.processes[id].stop(syscall.SIGKILL)
		}
		runProgram(t, 0, arguments)
	}
	cluster.restartControllers(0, 1, 2)
	cluster.waitForEpoch(2, 0, 1, 2)

	inventory, inventoryPath := "Substation;IP address;Region;Sheddable load (MW)\n", filepath.Join(cluster.directory, "sites.csv")
	for _, controller := range slices.Backward(cluster.config.Controllers) {
		inventory += fmt.Sprintf("%s;%s;%s;90\n", controller.Name, controller.Address, controller.Zone)
	}
	testutil.RequireNoError(t, os.WriteFile(inventoryPath, []byte(inventory), 0o600))
	cluster.applyFile(2, inventoryPath, 0, "controllers[0].sheddable_kw (controller-0): added 90000", "Epoch 3 is in force")
}

func TestControllerListensOnItsPendingAddressAfterARestart(t *testing.T) {
	cluster := newRunningCluster(t, 3, 1)
	cluster.processes[2].stop(syscall.SIGTERM)
	store, recovered, err := storage.Open(storage.OSFS{}, cluster.getPath("data", 2), storage.Identity{ClusterID: cluster.config.ClusterID, ControllerID: 2}, model.DefaultRetentionSlots)
	testutil.RequireNoError(t, err)
	stored := storage.FindNewestCommitted(recovered.Configurations)
	edited, err := config.Decode(stored)
	testutil.RequireNoError(t, err)
	edited.Controllers[2].Address = findFreeAddress()
	pending, _, err := config.BuildOfflineSuccessor(stored, edited)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, errors.Join(store.SaveConfiguration(model.ConfigurationRecord{Epoch: 2, Encoded: catalog.NewItem(pending).Record}), store.Close()))
	cluster.startController(2, nil)
	cluster.waitForEpoch(1, 2)
	if socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(edited.Controllers[2].Address)); err == nil {
		t.Errorf("the pending address is free, expected controller 2 to have bound it (close: %v)", socket.Close())
	}
}
