package node_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// A table without points gives a renamed feeder a new point too.
func TestInhibitPassesToTheFeederThatReplacesIt(t *testing.T) {
	cluster := newRunningCluster(t, 3, 1)
	cluster.applyFeederTable(2, feederRows)
	runProgram(t, 0, cluster.listClientArguments(0, "inhibit", "on", "--feeder", "First"))
	cluster.applyFeederTable(3, strings.Replace(feederRows, "First,3000,1,0", "Renamed,3000,1,2", 1))
	feeders := cluster.listFeeders(0).Feeders
	testutil.RequireEqual(t, "inhibits", []bool{feeders[0].IsInhibited, feeders[1].IsInhibited}, []bool{false, true})
}

func (c *testCluster) replaceDisk(id int) {
	c.t.Helper()
	c.processes[id].stop(syscall.SIGKILL)
	testutil.RequireNoError(c.t, os.RemoveAll(c.getPath("data", id)))
}

func TestSiteWithANewDiskIsInhibitedUntilItHasItsInhibitsAgain(t *testing.T) {
	cluster := newRunningCluster(t, 4, 1)
	cluster.applyFeederTable(2, feederRows)
	runProgram(t, 0, cluster.listClientArguments(0, "inhibit", "on", "--feeder", "First"))
	// The witnesses' copies must outlast their processes.
	for id := 1; id < 4; id++ {
		cluster.processes[id].stop(syscall.SIGTERM)
	}
	cluster.replaceDisk(0)
	cluster.startAll(nil)
	cluster.waitForLog(0, "it had inhibits that its data directory lacks")
	cluster.waitForLiveness(2, true)
	runProgram(t, 0, cluster.listClientArguments(2, "order", "2000"))
	cluster.waitForFeederCommands(1, client.FeederCommandOpen)
	cluster.waitForFeederCommands(0, client.FeederCommandNone, client.FeederCommandNone)
	runProgram(t, 0, cluster.listClientArguments(2, "release"))
	runProgram(t, 1, cluster.listClientArguments(0, "inhibit", "off"), "--confirm-lost")
	runProgram(t, 0, cluster.listClientArguments(0, "inhibit", "on", "--feeder", "First"))
	cluster.waitForFeederCommands(0, client.FeederCommandNone, client.FeederCommandClose)

	cluster.replaceDisk(0)
	cluster.startController(0, nil)
	cluster.waitForLiveness(0, true)
	testutil.WaitUntil(t, conditionTimeout, "the site is inhibited", func() bool { return cluster.listFeeders(0).IsInhibited })
	runProgram(t, 0, cluster.listClientArguments(0, "inhibit", "off", "--confirm-lost"))
	cluster.waitForFeederCommands(0, client.FeederCommandClose, client.FeederCommandClose)

	// A site without inhibits needs no operator.
	cluster.replaceDisk(1)
	cluster.startController(1, nil)
	cluster.waitForLiveness(1, true)
	cluster.waitForFeederCommands(1, client.FeederCommandClose)
}

func TestInhibitThatNoWitnessHasIsInForceButUnconfirmed(t *testing.T) {
	cluster := newRunningCluster(t, 3, 1)
	cluster.applyFeederTable(2, feederRows)
	cluster.processes[1].stop(syscall.SIGKILL)
	cluster.processes[2].stop(syscall.SIGKILL)
	if err := cluster.getClient(0).SetFeederInhibit(t.Context(), "First", true); !client.HasStatusCode(err, http.StatusGatewayTimeout) {
		t.Fatalf("error=%v, expected status 504", err)
	}
	testutil.RequireEqual(t, "inhibit", cluster.listFeeders(0).Feeders[0].IsInhibited, true)
	testutil.RequireNoError(t, cluster.getClient(0).SetFeederInhibit(t.Context(), "First", false))
}

func TestMemberThatTakesOverFeedersOfARemovedSiteIsInhibited(t *testing.T) {
	const ownRow, otherRow = "controller-0,Own,3000,2,0\n", "controller-1,Other,3000,3,0\n"
	for name, keptRow := range map[string]string{"own feeder deleted": "", "own feeder kept": ownRow} {
		t.Run(name, func(t *testing.T) {
			cluster := newRunningCluster(t, 4, 1)
			cluster.applyFeederTable(2, ownRow+otherRow+"controller-3,Moved,3000,1,1\n")
			cluster.waitForFeederCommands(0, client.FeederCommandClose)
			runProgram(t, 0, cluster.listClientArguments(3, "inhibit", "on", "--feeder", "Moved"))
			cluster.applyFeederTable(3, keptRow+otherRow+"controller-3,Moved,3100,1,1\n")
			path := cluster.saveConfiguration(0, "moved.yaml")
			editFile(t, path, `(?m)^.*\bid: 3,.*\n`, "", `(?m)^  3;`, "  0;")
			cluster.applyFile(0, path, 0, "Epoch 4 is in force", "--confirm-lost")
			testutil.WaitUntil(t, conditionTimeout, "site 0 is inhibited", func() bool { return cluster.listFeeders(0).IsInhibited })
			testutil.RequireEqual(t, "inhibit of site 1", cluster.listFeeders(1).IsInhibited, false)

			cluster.restartControllers(0)
			cluster.waitForLiveness(0, true)
			testutil.RequireEqual(t, "inhibit after a restart", cluster.listFeeders(0).IsInhibited, true)
			runProgram(t, 0, cluster.listClientArguments(0, "inhibit", "off", "--confirm-lost"))
			cluster.restartControllers(0)
			cluster.waitForLiveness(0, true)
			testutil.RequireEqual(t, "inhibit after the confirmation and a restart", cluster.listFeeders(0).IsInhibited, false)
		})
	}
}

// No other site knows that the previous disk had the confirmation.
func TestKnownIssueNewDiskRepeatsAConfirmedInheritance(t *testing.T) {
	cluster := newRunningCluster(t, 8, 1)
	cluster.applyFeederTable(2, "controller-3,Own,3000,2,0\ncontroller-7,Moved,3000,1,1\n")
	path := cluster.saveConfiguration(0, "moved.yaml")
	editFile(t, path, `(?m)^.*\bid: 7,.*\n`, "", `(?m)^  7;`, "  3;")
	cluster.applyFile(0, path, 0, "Epoch 3 is in force", "1 in all, such as controller-3")
	testutil.WaitUntil(t, conditionTimeout, "site 3 is inhibited", func() bool { return cluster.listFeeders(3).IsInhibited })
	runProgram(t, 0, cluster.listClientArguments(3, "inhibit", "off", "--confirm-lost"))
	cluster.waitForFeederCommands(3, client.FeederCommandClose, client.FeederCommandClose)
	cluster.configPath = cluster.saveConfiguration(0, "current.yaml")
	cluster.replaceDisk(3)
	cluster.startController(3, nil)
	testutil.WaitUntil(t, conditionTimeout, "site 3 has fetched epoch 2", func() bool {
		_, err := os.Stat(filepath.Join(cluster.getPath("data", 3), "configuration-2"))
		return err == nil
	})
	cluster.restartControllers(3)
	cluster.waitForLiveness(3, true)
	testutil.ExpectFailure(t, "N933", "inhibit after a restart", cluster.listFeeders(3).IsInhibited, true, false)
}

// N1001: site 3 skips epochs 3 and 4, and its new feeder has the name of one of the removed site 7.
func TestSkippedEpochsInhibitASiteOnlyIfItGotAFeederInTheRemoval(t *testing.T) {
	const firstRows = "controller-3,F0,3000,2,0\ncontroller-7,F1,3000,1,1\n"
	for name, isInherited := range map[string]bool{"feeder added before the removal": false, "feeder moved in the removal": true} {
		t.Run(name, func(t *testing.T) {
			cluster := newRunningCluster(t, 8, 1)
			cluster.applyFeederTable(2, firstRows)
			cluster.waitForFeederCommands(3, client.FeederCommandClose)
			cluster.processes[3].stop(syscall.SIGKILL)
			// Epoch 3 copies the row of site 7 to addedSite.
			addedSite, replacement := "3", ""
			if isInherited {
				addedSite, replacement = "1", "  3;$1"
			}
			path := cluster.saveConfiguration(0, "added.yaml")
			editFile(t, path, `(?m)^  7;(.*\n)`, "  "+addedSite+";${1}  7;$1")
			cluster.applyFile(0, path, 0, "Epoch 3 is in force")
			path = cluster.saveConfiguration(0, "removed.yaml")
			editFile(t, path, `(?m)^.*\bid: 7,.*\n`, "", `(?m)^  7;(.*\n)`, replacement)
			cluster.applyFile(0, path, 0, "Epoch 4 is in force")
			cluster.startController(3, nil)
			testutil.WaitUntil(t, conditionTimeout, "site 3 has fetched epoch 3", func() bool {
				_, err := os.Stat(filepath.Join(cluster.getPath("data", 3), "configuration-3"))
				return err == nil
			})
			if !isInherited {
				cluster.waitForFeederCommands(3, client.FeederCommandClose, client.FeederCommandClose)
			}
			cluster.restartControllers(3)
			cluster.waitForLiveness(3, true)
			testutil.RequireEqual(t, "inhibit after a restart", cluster.listFeeders(3).IsInhibited, isInherited)
		})
	}
}

// N845
func TestLateMoveFromARemovedSiteInhibitsOnlyTheNewFeeder(t *testing.T) {
	cluster := newRunningCluster(t, 4, 1)
	cluster.applyFeederTable(2, "controller-0,Own,3000,2,0\ncontroller-3,Moved,3000,1,1\n")
	path := cluster.saveConfiguration(0, "removed.yaml")
	editFile(t, path, `(?m)^.*\bid: 3,.*\n`, "", `(?m)^  3;.*\n`, "", `(?m)^(  0;.*)3000`, "${1}3100")
	cluster.applyFile(0, path, 0, "Epoch 3 is in force")
	path = filepath.Join(cluster.directory, "moved.csv")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("site,feeder,nominal_kw,priority,point\ncontroller-0,Own,3100,2,0\ncontroller-0,Renamed,3000,1,1\n"), 0o600))
	cluster.waitForFeederCommands(0, client.FeederCommandClose)
	runProgram(t, 0, cluster.listClientArguments(0, "config", "apply", "--feeders", path), "(1 in all, such as controller-0) start inhibited")
	cluster.waitForFeederCommands(0, client.FeederCommandClose, client.FeederCommandNone)
	cluster.restartControllers(0)
	cluster.waitForLiveness(0, true)
	cluster.waitForFeederCommands(0, client.FeederCommandClose, client.FeederCommandNone)
	runProgram(t, 0, cluster.listClientArguments(0, "inhibit", "off", "--feeder", "Renamed"))
	cluster.restartControllers(0)
	cluster.waitForLiveness(0, true)
	cluster.waitForFeederCommands(0, client.FeederCommandClose, client.FeederCommandClose)
}
