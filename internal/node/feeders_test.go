package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRunningClusterRefusesAFeederTable(t *testing.T) {
	cluster := newRunningCluster(t, 3, 1)
	path := filepath.Join(cluster.directory, "feeders.csv")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("site,feeder,nominal_kw,priority\ncontroller-0,F1,3000,1\n"), 0o600))
	runProgram(t, 1, cluster.listClientArguments(0, "config", "apply", "--feeders", path), "shed only by shares")
	testutil.RequireEqual(t, "epoch", cluster.getStatus(0).Epoch, 1)
}
