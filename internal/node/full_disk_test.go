package node_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestAcceptorVotesAfterARestartOnAFullDisk(t *testing.T) {
	cluster, disk := newDiskTest(t)
	testutil.RequireNoError(t, cluster.startMemoryController(disk, true).stopRun())
	disk.SetFull(true)
	controller := cluster.startMemoryController(disk, true)
	controller.waitForRecord(getCurrentSlot() + 4)
	// From here on, each quorum needs the vote of controller 2.
	cluster.processes[1].stop(syscall.SIGKILL)
	controller.waitForRecord(getCurrentSlot() + 4)
}

func TestOutputIsOutdatedAfterARestartIfItsEpochWasNotStored(t *testing.T) {
	for _, isStored := range []bool{false, true} {
		t.Run(fmt.Sprint("isStored=", isStored), func(t *testing.T) {
			cluster, disk := newDiskTest(t)
			controller := cluster.startMemoryController(disk, true)
			cluster.submitProposal(0)
			cluster.waitForEpoch(1, 0, 1)
			disk.SetHook(func(_ memfs.Operation, path string) error {
				if strings.Contains(path, "/configuration-") {
					return syscall.ENOSPC
				}
				return nil
			})
			path := cluster.saveConfiguration(0, "edited.yaml")
			editFile(t, path, "shadow: false", "shadow: true")
			cluster.applyFile(0, path, 0)
			controller.waitForStatus("applies a slot of epoch 2", func(status model.Status) bool { return status.Output.Epoch == 2 })
			isOutdated := func() bool {
				store, recovered, err := storage.Open(disk.Clone(), memoryDirectory, storage.Identity{ClusterID: cluster.config.ClusterID, ControllerID: 2}, cluster.config.Cluster.RetentionSlots)
				testutil.RequireNoError(t, err)
				defer store.Close()
				return recovered.LastOutput.IsOutdated
			}
			testutil.WaitUntil(t, conditionTimeout, "the stored output is outdated", isOutdated)
			if isStored {
				disk.SetHook(nil)
				testutil.WaitUntil(t, conditionTimeout, "the stored output is current", func() bool { return !isOutdated() })
			}
			_ = controller.stopRun() // It reports the epoch that is not stored.
			testutil.RequireEqual(t, "is outdated", isOutdated(), !isStored)
		})
	}
}
