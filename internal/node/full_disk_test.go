package node_test

import (
	"syscall"
	"testing"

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
