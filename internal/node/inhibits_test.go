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

func TestInhibitedFeederKeepsItsIDOrNeedsDropInhibits(t *testing.T) {
	cluster := newRunningCluster(t, 4, 0)
	cluster.applyFeederTable(2, feederRows)
	runProgram(t, 0, cluster.listClientArguments(0, "inhibit", "on", "--feeder", "First"))
	cluster.applyFeederTable(3, strings.Replace(feederRows, "First", "Renamed", 1))
	testutil.RequireEqual(t, "inhibit after the rename", cluster.listFeeders(0).Feeders[0].IsInhibited, true)

	path := filepath.Join(cluster.directory, "replaced.csv")
	rows := "site,feeder,nominal_kw,priority,point\n" +
		strings.Replace(feederRows, "First,3000,1,0", "Other,3000,1,2", 1)
	testutil.RequireNoError(t, os.WriteFile(path, []byte(rows), 0o600))
	for id := range 4 {
		runProgram(t, 1, cluster.listClientArguments(id, "config", "apply", "--feeders", path, "--base-epoch", "3"),
			`"Renamed" of site controller-0`, "--drop-inhibits")
	}
	runProgram(t, 0, cluster.listClientArguments(3, "config", "apply", "--feeders", path, "--base-epoch", "3",
		"--drop-inhibits"))
	cluster.waitForFeederCommands(0, client.FeederCommandClose, client.FeederCommandClose)
}

func (c *testCluster) replaceDisk(id int) {
	c.t.Helper()
	c.processes[id].stop(syscall.SIGKILL)
	testutil.RequireNoError(c.t, os.RemoveAll(c.getPath("data", id)))
}

func TestSiteWithANewDiskGetsItsInhibitsFromTheRegister(t *testing.T) {
	cluster := newRunningCluster(t, 4, 1)
	cluster.applyFeederTable(2, feederRows)
	runProgram(t, 0, cluster.listClientArguments(0, "inhibit", "on", "--feeder", "First"))
	// The acceptors' copies must outlast their processes.
	for id := 1; id < 4; id++ {
		cluster.processes[id].stop(syscall.SIGTERM)
	}
	cluster.replaceDisk(0)
	cluster.startAll(nil)
	cluster.waitForLiveness(0, true)
	cluster.waitForFeederCommands(0, client.FeederCommandNone, client.FeederCommandClose)
	runProgram(t, 0, cluster.listClientArguments(2, "order", "2000"))
	cluster.waitForFeederCommands(0, client.FeederCommandNone, client.FeederCommandOpen)
	runProgram(t, 0, cluster.listClientArguments(2, "release"))
	runProgram(t, 0, cluster.listClientArguments(0, "inhibit", "off", "--feeder", "First"))

	cluster.replaceDisk(0)
	cluster.startController(0, nil)
	cluster.waitForLiveness(0, true)
	cluster.waitForFeederCommands(0, client.FeederCommandClose, client.FeederCommandClose)
}

func TestInhibitThatNoSlotDecidesIsInForceButUnconfirmed(t *testing.T) {
	cluster := newRunningCluster(t, 3, 1)
	cluster.applyFeederTable(2, feederRows)
	cluster.processes[1].stop(syscall.SIGKILL)
	cluster.processes[2].stop(syscall.SIGKILL)
	if err := cluster.getClient(0).SetFeederInhibit(t.Context(), "First", true); !client.HasStatusCode(err, http.StatusGatewayTimeout) {
		t.Fatalf("error=%v, expected status 504", err)
	}
	testutil.RequireEqual(t, "inhibit", cluster.listFeeders(0).Feeders[0].IsInhibited, true)
	cluster.startController(1, nil)
	cluster.startController(2, nil)
	testutil.WaitUntil(t, conditionTimeout, "a repetition is confirmed", func() bool {
		return cluster.getClient(0).SetFeederInhibit(t.Context(), "First", true) == nil
	})
}

// N734, N931, N933, N1103: site 3 skips the removal of site 7 and the move of its feeders, and then loses its disk.
func TestMemberThatTakesOverFeedersOfARemovedSiteInheritsOnlyTheirInhibits(t *testing.T) {
	const header, ownRow = "id,site,feeder,nominal_kw,priority,point\n", "A,controller-3,Own,3000,2,0\n"
	cluster := newRunningCluster(t, 8, 1)
	applyTable := func(rows string) {
		path := filepath.Join(cluster.directory, "feeders.csv")
		testutil.RequireNoError(t, os.WriteFile(path, []byte(header+rows), 0o600))
		runProgram(t, 0, cluster.listClientArguments(0, "config", "apply", "--feeders", path))
	}
	runProgram(t, 0, cluster.listClientArguments(0, "release"))
	applyTable(ownRow + "B,controller-7,Inhibited,3000,1,0\nC,controller-7,Clear,3000,1,1\n")
	cluster.waitForFeederCommands(7, client.FeederCommandClose, client.FeederCommandClose)
	runProgram(t, 0, cluster.listClientArguments(7, "inhibit", "on", "--feeder", "Inhibited"))
	cluster.processes[3].stop(syscall.SIGKILL)
	path := cluster.saveConfiguration(0, "removed.yaml")
	editFile(t, path, `(?m)^.*\bid: 7,.*\n`, "", `(?m)^  7;.*\n`, "")
	cluster.applyFile(0, path, 0, "Epoch 3 is in force")
	applyTable(ownRow + "B,controller-3,Renamed,3000,1,1\nC,controller-3,Clear,3000,1,2\nD,controller-3,New,3000,1,3\n")
	for range 2 {
		cluster.startController(3, nil)
		cluster.waitForLiveness(3, true)
		cluster.waitForFeederCommands(3, client.FeederCommandClose, client.FeederCommandNone,
			client.FeederCommandClose, client.FeederCommandClose)
		cluster.replaceDisk(3)
	}
}
