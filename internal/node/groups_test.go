package node_test

import (
	"errors"
	"os"
	"testing"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestShareIncludesGroupsAndIsNotShownTooLowAfterARestart(t *testing.T) {
	const northID, southID = 1, 2
	cluster := newTestCluster(t, 3, 1)
	edited := *cluster.config
	edited.Cluster.CommandSites, edited.Cluster.Policy.SheddableKilowatts = []model.NodeID{0, 1}, []uint32{1000, 1000, 3000}
	edited.Cluster.Policy.Groups = []model.Group{
		{ID: northID, Name: "North", Sites: []model.NodeID{0}},
		{ID: southID, Name: "South", Sites: []model.NodeID{1, 2}, RaiseSites: []model.NodeID{2}},
	}
	content, err := config.FormatClusterFile(&edited)
	testutil.RequireNoError(t, errors.Join(err, os.WriteFile(cluster.configPath, content, 0o600)))
	cluster.config, err = config.Load(cluster.configPath)
	testutil.RequireNoError(t, err)
	disks, controllers := []*memfs.FS{memfs.New(), memfs.New(), memfs.New()}, make([]*memoryController, 3)
	startControllers := func(ids ...int) {
		for _, id := range ids {
			controllers[id] = cluster.runMemoryController(id, disks[id], false)
		}
	}
	waitUntilArmed := func() {
		for _, controller := range controllers {
			controller.waitForStatus("is armed", func(status model.Status) bool { return status.Output.Armed })
		}
	}
	executeCommand := func(id int, kind model.CommandKind, group model.GroupID, kilowatts uint32) error {
		request := model.GroupRequest{Groups: model.NewGroupSet(group), Amount: model.Amount{Value: kilowatts}}
		_, err := controllers[id].ExecuteCommand(t.Context(), model.Command{Kind: kind, Group: request})
		return err
	}
	requireShare := func(id int, expected uint32) {
		t.Helper()
		output, err := controllers[id].GetOutput(t.Context())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "share", output.ShareKilowatts, expected)
	}
	startControllers(0, 1, 2)
	waitUntilArmed()

	testutil.RequireNoError(t, executeCommand(2, model.CommandGroupRaise, southID, 400))
	requireShare(2, 300)
	testutil.RequireNoError(t, executeCommand(0, model.CommandGroupOrder, northID, 250))
	requireShare(0, 250)
	testutil.RequireEqual(t, "a relay's release is refused", errors.Is(executeCommand(2, model.CommandGroupRelease, southID, 0), model.ErrRefused), true)
	status, err := controllers[0].GetStatus(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "level of South", status.Output.Levels.GetKilowatts(southID), 400)
	testutil.RequireEqual(t, "orders", status.GroupOrders, []model.GroupOrder{
		{Group: northID, Amount: model.Amount{Value: 250}}, {Group: southID, Amount: model.Amount{Value: 400}},
	})

	for _, controller := range controllers {
		testutil.RequireNoError(t, controller.stopRun())
	}
	startControllers(2)
	output, err := controllers[2].GetOutput(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "slot of the output before a quorum runs", output.Slot, 0)
	startControllers(0, 1)
	waitUntilArmed()
	requireShare(2, 300)
	record, _, err := controllers[0].GetRecord(t.Context(), status.Output.Slot)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "stored levels", record.Levels, status.Output.Levels)
	testutil.RequireNoError(t, executeCommand(1, model.CommandGroupRelease, southID, 100))
	requireShare(1, 25)
	requireShare(0, 250)
}
