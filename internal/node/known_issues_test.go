package node_test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestReadOfASlotFailsIfTheDiskCannotStoreIt(t *testing.T) {
	cluster, disk := newDiskTest(t)
	controller := cluster.startMemoryController(disk, true)
	setOperationHook(disk, memfs.OperationWrite, func() error { return syscall.EIO })
	_, _, err := controller.GetRecord(t.Context(), controller.waitForRecord(getCurrentSlot()+4).Slot)
	testutil.RequireEqual(t, "is unstored", errors.Is(err, backend.ErrUnstored), true)
}

func TestAcceptorWithAFullDiskStoresTheSlotThatItReports(t *testing.T) {
	cluster, disk := newDiskTest(t)
	controller := cluster.startMemoryController(disk, true)
	testutil.WaitUntil(t, conditionTimeout, "the overflow file", func() bool {
		names, _ := disk.ListDirectory(memoryDirectory)
		return slices.Contains(names, "overflow")
	})
	disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && strings.Contains(path, "history-") {
			return syscall.ENOSPC
		}
		return nil
	})
	defer disk.SetHook(nil)
	slot := controller.waitForRecord(getCurrentSlot() + 4).Slot
	_, _, err := controller.GetRecord(t.Context(), slot)
	testutil.RequireNoError(t, err)
	copied := disk.Clone()
	copied.LosePower()
	testutil.RequireEqual(t, "decision is stored", cluster.hasStoredDecision(copied, slot), true)
}

func TestKnownIssueControllerReportsADecisionThatItCannotStore(t *testing.T) {
	cluster, disk := newDiskTest(t)
	controller := cluster.startMemoryController(disk, true)
	setOperationHook(disk, memfs.OperationWrite, func() error { return syscall.EIO })
	slot := getCurrentSlot() + 4
	controller.waitForRecord(slot)
	_, _, err := controller.ListHistory(t.Context(), slot, slot)
	testutil.ExpectFailure(t, "D13", "reported decision is stored", err != nil || cluster.hasStoredDecision(disk.Clone(), slot), false, true)
}
