package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const feederRows = "controller-0,First,3000,1,0\ncontroller-0,Second,3000,2,1\ncontroller-1,Third,3000,3,0\n"

func (c *testCluster) applyFeederTable(epoch int64, rows string) {
	c.t.Helper()
	path := filepath.Join(c.directory, "feeders.csv")
	testutil.RequireNoError(c.t, os.WriteFile(path, []byte("site,feeder,nominal_kw,priority,point\n"+rows), 0o600))
	runProgram(c.t, 0, c.listClientArguments(0, "release"))
	runProgram(c.t, 0, c.listClientArguments(0, "config", "apply", "--feeders", path))
	for id := range c.processes {
		testutil.WaitUntil(c.t, conditionTimeout, "the table is in force", func() bool { return c.getStatus(id).Epoch == epoch })
	}
}

func (c *testCluster) listFeeders(id int) client.FeederList {
	c.t.Helper()
	list, err := c.getClient(id).ListFeeders(c.t.Context())
	testutil.RequireNoError(c.t, err)
	return list
}

// waitForFeederCommands acts as the equipment of site id, whose breakers follow their commands at once.
func (c *testCluster) waitForFeederCommands(id int, expected ...client.FeederCommand) {
	c.t.Helper()
	testutil.WaitUntil(c.t, conditionTimeout, fmt.Sprintf("site %d has the commands %v", id, expected), func() bool {
		var commands []client.FeederCommand
		for _, feeder := range c.listFeeders(id).Feeders {
			reading := client.FeederReading{MeasuredKilowatts: new(int64(2900)), Breaker: client.BreakerClosed}
			if commands = append(commands, feeder.Command); feeder.Command == client.FeederCommandOpen {
				reading = client.FeederReading{MeasuredKilowatts: new(int64(0)), Breaker: client.BreakerOpen}
			}
			testutil.RequireNoError(c.t, c.getClient(id).SendFeederReading(c.t.Context(), feeder.Name, reading))
		}
		return slices.Equal(commands, expected)
	})
}

func (c *testCluster) waitForFleetLoad(id int, shedKilowatts, strandedKilowatts int64) {
	c.t.Helper()
	description := fmt.Sprintf("%d kW are shed, and %d kW stranded", shedKilowatts, strandedKilowatts)
	testutil.WaitUntil(c.t, conditionTimeout, description, func() bool {
		fleet, err := c.getClient(id).GetFleet(c.t.Context(), client.FleetQuery{})
		return err == nil && fleet.ShedKilowatts != nil &&
			*fleet.ShedKilowatts == shedKilowatts && *fleet.StrandedKilowatts == strandedKilowatts
	})
}

func TestInhibitSurvivesARestartANewNameAndANewPoint(t *testing.T) {
	cluster := newRunningCluster(t, 3, 1)
	cluster.applyFeederTable(2, feederRows)
	runProgram(t, 0, cluster.listClientArguments(0, "inhibit", "on", "--feeder", "First"))
	runProgram(t, 0, cluster.listClientArguments(0, "audit"), "set_inhibit First")
	cluster.applyFeederTable(3, strings.Replace(feederRows, "First", "Renamed", 1))
	testutil.RequireEqual(t, "inhibit under a new name", cluster.listFeeders(0).Feeders[0].IsInhibited, true)
	cluster.applyFeederTable(4, strings.Replace(feederRows, "First,3000,1,0", "Renamed,3000,1,9", 1))
	testutil.RequireEqual(t, "inhibit at a new point", cluster.listFeeders(0).Feeders[1].IsInhibited, true)
	cluster.restartControllers(0)
	cluster.waitForLiveness(0, true)
	cluster.waitForFeederCommands(0, client.FeederCommandClose, client.FeederCommandNone)
	runProgram(t, 0, cluster.listClientArguments(2, "order", "2000"))
	cluster.waitForFeederCommands(0, client.FeederCommandOpen, client.FeederCommandNone)
	runProgram(t, 0, cluster.listClientArguments(2, "release"))
	runProgram(t, 0, cluster.listClientArguments(0, "inhibit", "off", "--feeder", "Renamed"))
	cluster.restartControllers(0)
	cluster.waitForLiveness(0, true)
	cluster.waitForFeederCommands(0, client.FeederCommandClose, client.FeederCommandClose)
}

func TestUnreadableInhibitsAreReadFromTheRegister(t *testing.T) {
	cluster := newRunningCluster(t, 3, 1)
	cluster.applyFeederTable(2, feederRows)
	runProgram(t, 0, cluster.listClientArguments(0, "inhibit", "on", "--feeder", "First"))
	cluster.processes[0].stop(syscall.SIGTERM)
	for _, name := range []string{"inhibits", "inhibit-register"} {
		path := filepath.Join(cluster.getPath("data", 0), name)
		testutil.RequireNoError(t, os.WriteFile(path, make([]byte, 64), 0o600))
	}
	cluster.startController(0, nil)
	cluster.waitForLiveness(0, true)
	cluster.waitForLog(0, "cannot read the stored inhibits")
	runProgram(t, 0, cluster.listClientArguments(2, "order", "2000"))
	cluster.waitForFeederCommands(0, client.FeederCommandNone, client.FeederCommandOpen)
}

func TestFleetShowsTheFeedersOfLiveAndDeadSites(t *testing.T) {
	cluster, rows := newRunningCluster(t, 4, 1), []string{feederRows}
	for point := range 250 {
		rows = append(rows, fmt.Sprintf("controller-3,Exempt %d,100,exempt,%d\n", point, point))
	}
	cluster.applyFeederTable(2, strings.Join(rows, ""))
	cluster.waitForFeederCommands(0, client.FeederCommandClose, client.FeederCommandClose)
	runProgram(t, 0, cluster.listClientArguments(2, "order", "2000"))
	cluster.waitForFeederCommands(0, client.FeederCommandOpen, client.FeederCommandClose)
	cluster.waitForFleetLoad(2, 2900, 0)
	sites, err := cluster.getClient(2).FetchFeeders(t.Context(), client.FleetQuery{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "site count", len(sites), 3)
	for _, site := range sites {
		testutil.RequireEqual(t, "feeders", site.FeederList, new(cluster.listFeeders(site.ID)))
	}
	// The load of a site is known once a certificate has it.
	cluster.waitForOutcome(2, getCurrentSlot()+4)
	cluster.processes[0].stop(syscall.SIGKILL)
	runProgram(t, 0, cluster.listClientArguments(2, "release"))
	cluster.waitForFleetLoad(2, 0, 2900)
	runProgram(t, 0, cluster.listClientArguments(2, "fleet", "--feeders", "--sites", "absent"),
		"witness", "1 site, 0 of them without a report: 0 MW shed and 2.9 MW stranded")
}

func TestOpenedFeedersSurviveARestartOfAllControllers(t *testing.T) {
	cluster := newRunningCluster(t, 3, 1)
	cluster.applyFeederTable(2, feederRows)
	cluster.waitForFeederCommands(0, client.FeederCommandClose, client.FeederCommandClose)
	runProgram(t, 0, cluster.listClientArguments(2, "order", "2000"))
	cluster.waitForFeederCommands(0, client.FeederCommandOpen, client.FeederCommandClose)
	cluster.waitForFleetLoad(2, 2900, 0)
	cluster.restartControllers(0, 1, 2)
	// No equipment reports after the restart.
	cluster.waitForFleetLoad(2, 2900, 0)
}
