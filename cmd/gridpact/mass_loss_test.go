package main

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestInitNamesAndFollowsTheChoiceForAMassLoss(t *testing.T) {
	held := initializeCluster(t, "--controllers 200 --max-faults 2", "more than 12 sites missing", "--mass-loss continue")
	testutil.RequireEqual(t, "default max_excluded", held.Cluster.MaxExcluded, 12)
	continued := initializeCluster(t, "--controllers 200 --max-faults 2 --mass-loss continue")
	testutil.RequireEqual(t, "max_excluded", continued.Cluster.MaxExcluded, 99)
	runCommand(t, "init --dir "+t.TempDir()+" --controllers 200 --max-faults 2 --mass-loss yes", 2, "expected hold or continue")
}
