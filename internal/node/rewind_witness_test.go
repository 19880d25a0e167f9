package node_test

import (
	"encoding/json"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/feeders"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// N1044: the slots of the wrong clocks have passed when the witness starts, so only `rewind apply` can recognize its copies.
func TestRewindLowersWitnessCopiesWhoseSlotsHavePassed(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	cluster.startAll(nil)
	rewindSlot := model.Slot(cluster.waitForValidOutput(0, 120_000).Output.Slot) - 100
	cluster.processes[0].stop(syscall.SIGTERM)
	directory, identity := cluster.getPath("data", 0), storage.Identity{ClusterID: cluster.config.ClusterID}
	store, _, err := storage.Open(storage.OSFS{}, directory, identity, model.DefaultRetentionSlots)
	testutil.RequireNoError(t, err)
	const copiesFormat = `{"copies":[{"site":1,"version":%d,"stranded_kw":8000},{"site":2,"version":%d,"stranded_kw":5000}]}`
	testutil.RequireNoError(t, store.SaveWitnessCopies(fmt.Appendf(nil, copiesFormat, (rewindSlot+40)*256, (rewindSlot-1)*256)))
	testutil.RequireNoError(t, store.Close())

	keys, err := os.ReadFile(cluster.config.KeyFile)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(cluster.config.KeyFile, fmt.Appendf(keys, "rewind %d\n", rewindSlot), 0o600))
	cluster.requireCommandOutput(0, "Set aside", "rewind", "apply", "--config", cluster.configPath, "--id", "0", "--data-dir", directory, "--confirm-time")

	identity.RewindSlot = rewindSlot
	store, _, err = storage.Open(storage.OSFS{}, directory, identity, model.DefaultRetentionSlots)
	testutil.RequireNoError(t, err)
	encoded, err := store.LoadWitnessCopies()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, store.Close())
	var actual, expected feeders.StoredCopies
	testutil.RequireNoError(t, json.Unmarshal(encoded, &actual))
	testutil.RequireNoError(t, json.Unmarshal(fmt.Appendf(nil, copiesFormat, rewindSlot+40, (rewindSlot-1)*256), &expected))
	testutil.RequireEqual(t, "copies", actual, expected)
}
