package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestReportedDecisionSurvivesAPowerCutOfItsReporter(t *testing.T) {
	cluster, disk := newDiskTest(t)
	controller := cluster.startMemoryController(disk, true)
	for range 3 {
		slot := getCurrentSlot() + 1
		controller.waitForRecord(slot)
		cut := disk.Clone()
		cut.LosePower()
		testutil.RequireEqual(t, "decision is stored", cluster.hasStoredDecision(cut, slot), true)
	}
}

func TestShutdownStoresTheNewestMarks(t *testing.T) {
	cluster, disk := newDiskTest(t)
	controller := cluster.startMemoryController(disk, true)
	var marked atomic.Int64
	stopObserving := controller.ObserveEvents(func(event *model.Event) {
		if event.Kind == model.EventKnown && event.Depth == 1 {
			marked.Store(int64(event.Slot))
		}
	})
	defer stopObserving()
	testutil.WaitUntil(t, conditionTimeout, "a mark", func() bool { return marked.Load() != 0 })
	testutil.RequireNoError(t, controller.stopRun())
	reader, err := storage.OpenReader(disk.Clone(), memoryDirectory)
	testutil.RequireNoError(t, err)
	defer reader.Close()
	if records := slices.Collect(reader.ListRecords(model.Slot(marked.Load()), model.Slot(marked.Load()))); len(records) != 1 || records[0].KnownDepth == 0 {
		t.Errorf("records=%+v, expected the marked slot", records)
	}
}

func TestAcceptorWithAFullDiskVotesAndNamesTheProblem(t *testing.T) {
	cluster, disk := newDiskTest(t)
	controller := cluster.startMemoryController(disk, true)
	disk.SetFull(true)
	defer disk.SetFull(false)
	controller.waitForStatus("names the full disk", func(status model.Status) bool {
		return slices.ContainsFunc(status.Host.Problems, func(problem model.HostProblem) bool { return problem.Kind == model.HostProblemDiskFull })
	})
	// From here on, each quorum needs the vote of controller 2.
	cluster.processes[1].stop(syscall.SIGKILL)
	controller.waitForRecord(getCurrentSlot() + 4)
}

func TestStalledReadOfOldHistoryDoesNotBlockTheEventLoop(t *testing.T) {
	cluster, disk := newDiskTest(t)
	store, _, err := storage.Open(disk, memoryDirectory, storage.Identity{ClusterID: cluster.config.ClusterID, ControllerID: 2}, cluster.config.Cluster.RetentionSlots)
	testutil.RequireNoError(t, err)
	oldSlot := getCurrentSlot() - 100_000
	testutil.RequireNoError(t, errors.Join(store.WriteRecords([]model.SlotRecord{{Slot: oldSlot}}), store.SyncHistory(), store.Close()))
	cluster.waitForLiveness(0, true)
	controller := cluster.startMemoryController(disk, true)
	ctx, endStall := context.WithCancel(t.Context())
	defer endStall()
	var isStalled atomic.Bool
	var newestDecided atomic.Int64
	defer controller.ObserveEvents(func(event *model.Event) {
		if event.Kind == model.EventDecided {
			newestDecided.Store(max(newestDecided.Load(), int64(event.Slot)))
		}
	})()
	disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationRead && strings.HasSuffix(path, fmt.Sprint("history-", oldSlot-oldSlot%16384)) {
			isStalled.Store(true)
			<-ctx.Done()
		}
		return nil
	})
	testutil.WaitUntil(t, conditionTimeout, "a read of old history", isStalled.Load)
	slot := getCurrentSlot() + 4
	testutil.WaitUntil(t, conditionTimeout, "a later decision", func() bool { return newestDecided.Load() >= int64(slot) })
}

func TestReadFailsWhileTheSyncOfItsDecisionStalls(t *testing.T) {
	cluster, disk := newDiskTest(t)
	controller := cluster.startMemoryController(disk, true)
	synced := controller.waitForRecord(getCurrentSlot() + 1).Slot
	releaseWrites := blockWrites(t, disk)
	slot := controller.waitForRecord(getCurrentSlot() + 4).Slot
	_, _, recordError := controller.GetRecord(t.Context(), slot)
	if _, _, err := controller.ListHistory(t.Context(), synced, slot); recordError == nil || err == nil {
		t.Errorf("GetRecord: error=%v, ListHistory: error=%v, expected two errors", recordError, err)
	}
	_, _, err := controller.ListHistory(t.Context(), synced, synced)
	testutil.RequireNoError(t, err)

	releaseWrites(nil)
	testutil.WaitUntil(t, conditionTimeout, "the read succeeds", func() bool {
		_, _, err := controller.GetRecord(t.Context(), slot)
		return err == nil
	})
	testutil.RequireEqual(t, "decision is stored", cluster.hasStoredDecision(disk.Clone(), slot), true)
}
