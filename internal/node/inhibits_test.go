package node_test

import (
	"strings"
	"testing"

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
