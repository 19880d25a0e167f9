package node_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestTestOrderNamesTheSitesThatDoNotAnswer(t *testing.T) {
	c := newTestCluster(t, 4, 1)
	c.startAll(nil)
	runProgram(t, 0, c.listClientArguments(0, "release"))
	runProgram(t, 0, c.listClientArguments(0, "order", "5000", "--test"), "4 of 4 sites answered. Nothing was shed.")
	runProgram(t, 0, c.listClientArguments(2, "audit", "--json"), "test_order")
	runProgram(t, 2, c.listClientArguments(0, "order", "5000", "--test", "--slot-count", "4"), "slot-count")

	path := filepath.Join(c.directory, "feeders.csv")
	table := "site,feeder,nominal_kw,priority\ncontroller-0,F1,3000,1\ncontroller-1,F1,3000,1\ncontroller-2,F1,3000,2\n"
	testutil.RequireNoError(t, os.WriteFile(path, []byte(table), 0o600))
	runProgram(t, 0, c.listClientArguments(0, "config", "apply", "--feeders", path))
	c.processes[3].stop(syscall.SIGKILL)
	runProgram(t, 1, c.listClientArguments(0, "order", "5000", "--test"),
		"3 of 4 sites answered", "No answer: controller 3", "about 6000 kW. Feeders: 2.")
	testutil.RequireEqual(t, "output", *c.getStatus(1).Output.SetpointKilowatts, 0)
}
