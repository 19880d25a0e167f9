package node_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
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

func TestHistoryOfAFailedDiskHasTheOutputsAndOnlyStoredDecisions(t *testing.T) {
	cluster, disk := newDiskTest(t)
	controller := cluster.startMemoryController(disk, true)
	server, err := api.Start(api.Options{Address: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)}, controller)
	testutil.RequireNoError(t, err)
	defer server.Close()
	first := controller.waitForRecord(getCurrentSlot() + 1).Slot
	setOperationHook(disk, memfs.OperationWrite, func() error { return syscall.EIO })
	last := controller.waitForRecord(getCurrentSlot() + 4).Slot

	reply, err := http.Get(fmt.Sprintf("http://%s/v1/history?from=%d&to=%d", server.GetAddress(), first, last))
	testutil.RequireNoError(t, err)
	defer reply.Body.Close()
	var history client.History
	testutil.RequireNoError(t, json.NewDecoder(reply.Body).Decode(&history))
	testutil.RequireEqual(t, "has outputs", len(history.Outputs) > 0, true)
	slots := slices.Collect(history.IterateSlots())
	testutil.RequireEqual(t, "first slot is reported", slots[0].State != client.StatePending, true)
	for _, slot := range slots {
		if slot.State != client.StatePending && !cluster.hasStoredDecision(disk.Clone(), model.Slot(slot.Slot)) {
			t.Errorf("slot=%d has state=%s, expected pending, because a restart loses it", slot.Slot, slot.State)
		}
	}
}
