package node_test

import (
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestKnownIssueControllerReportsADecisionThatItCannotStore(t *testing.T) {
	cluster, disk := newDiskTest(t)
	controller := cluster.startMemoryController(disk, true)
	setOperationHook(disk, memfs.OperationWrite, func() error { return syscall.EIO })
	slot := getCurrentSlot() + 4
	controller.waitForRecord(slot)
	testutil.ExpectFailure(t, "D13", "reported decision is stored", cluster.hasStoredDecision(disk.Clone(), slot), false, true)
}
