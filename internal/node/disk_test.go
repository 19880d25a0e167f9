package node_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/node"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const memoryDirectory = "/data"

// memoryController is a controller of a test cluster, by default controller 2. It runs in the test's process, on an in-memory disk.
type memoryController struct {
	*node.Node
	t     *testing.T
	clock *blockingClock
	// stopRun returns the result of Run.
	stopRun func() error
}

// blockingClock blocks its readers while it is locked.
type blockingClock struct {
	sync.Mutex
	node.Clock
}

func (c *blockingClock) ReadInstant() model.Instant {
	c.Lock()
	defer c.Unlock()
	return c.Clock.ReadInstant()
}

// newDiskTest starts the two other controllers of a cluster of three.
func newDiskTest(t *testing.T) (*testCluster, *memfs.FS) {
	t.Helper()
	cluster := newTestCluster(t, 3, 1)
	cluster.startController(0, nil)
	cluster.startController(1, nil)
	return cluster, memfs.New()
}

func (c *testCluster) startMemoryController(disk *memfs.FS, backgroundWrites bool, editHost ...func(*node.Host)) *memoryController {
	c.t.Helper()
	controller := c.runMemoryController(2, disk, backgroundWrites, editHost...)
	controller.waitForStatus("is live and votes", func(status model.Status) bool { return status.Live && status.VotingProblem == "" })
	return controller
}

// runMemoryController starts controller id, and does not wait until it is live.
func (c *testCluster) runMemoryController(id int, disk *memfs.FS, backgroundWrites bool, editHost ...func(*node.Host)) *memoryController {
	c.t.Helper()
	var host node.Host
	var err error
	// A process that a parallel test has forked keeps the previous controller's socket bound until its exec.
	testutil.WaitUntil(c.t, conditionTimeout, "the address is free", func() bool {
		host, err = node.OpenHost(node.HostOptions{Address: c.config.Controllers[id].Address})
		return !errors.Is(err, syscall.EADDRINUSE)
	})
	testutil.RequireNoError(c.t, err)
	clock := &blockingClock{Clock: host.Clock}
	host.FS, host.Clock = disk, clock
	for _, edit := range editHost {
		edit(&host)
	}
	opened, err := node.Open(node.Options{
		SiteKeyFile: c.getSiteKeyPath(id),
		Config:      c.config, ID: model.NodeID(id), DataDirectory: memoryDirectory, Host: host, Logger: slog.New(slog.DiscardHandler),
		InlineWrites: !backgroundWrites,
	})
	testutil.RequireNoError(c.t, err)
	ctx, cancel := context.WithCancel(c.t.Context())
	result := make(chan error)
	go func() { result <- opened.Run(ctx) }()
	controller := &memoryController{Node: opened, t: c.t, clock: clock, stopRun: sync.OnceValue(func() error {
		cancel()
		defer host.Transport.Close()
		defer opened.Close()
		return <-result
	})}
	c.t.Cleanup(func() { _ = controller.stopRun() })
	return controller
}

func (c *memoryController) waitForStatus(description string, isExpected func(model.Status) bool) {
	c.t.Helper()
	testutil.WaitUntil(c.t, conditionTimeout, "controller 2 "+description, func() bool {
		status, _ := c.GetStatus(c.t.Context())
		return isExpected(status)
	})
}

func (c *memoryController) waitForRecord(slot model.Slot) (record model.SlotRecord) {
	c.t.Helper()
	testutil.WaitUntil(c.t, conditionTimeout, fmt.Sprintf("controller 2 reports slot %d", slot), func() (found bool) {
		record, found, _ = c.GetRecord(c.t.Context(), slot)
		return found
	})
	return record
}

// setOperationHook runs hook before each operation of the given kind.
func setOperationHook(disk *memfs.FS, hookedOperation memfs.Operation, hook func() error) {
	disk.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == hookedOperation {
			return hook()
		}
		return nil
	})
}

// blockWrites makes each write wait until releaseWrites is called, and then return its argument.
func blockWrites(t *testing.T, disk *memfs.FS) (releaseWrites func(error)) {
	t.Helper()
	var result atomic.Pointer[error]
	result.Store(new(error))
	ctx, cancel := context.WithCancel(t.Context())
	setOperationHook(disk, memfs.OperationWrite, func() error {
		<-ctx.Done()
		return *result.Load()
	})
	return func(err error) {
		result.Store(&err)
		cancel()
	}
}

func (c *testCluster) hasStoredDecision(disk *memfs.FS, slot model.Slot) bool {
	c.t.Helper()
	store, _, err := storage.Open(disk, memoryDirectory, storage.Identity{ClusterID: c.config.ClusterID, ControllerID: 2}, c.config.Cluster.RetentionSlots)
	testutil.RequireNoError(c.t, err)
	defer store.Close()
	_, found := store.GetDecision(slot)
	return found
}

func TestControllerKeepsLearningAfterDiskOperationsFailOrStall(t *testing.T) {
	failOperation := func(context.Context) error { return syscall.EIO }
	stallOperation := func(ctx context.Context) error { <-ctx.Done(); return nil }
	for name, fault := range map[string]struct {
		operation        memfs.Operation
		hook             func(context.Context) error
		backgroundWrites bool
		expectedProblem  string
	}{
		"failed sync":              {memfs.OperationSync, failOperation, false, syscall.EIO.Error()},
		"stalled sync":             {memfs.OperationSync, stallOperation, false, "sync"},
		"failed write":             {memfs.OperationWrite, failOperation, false, syscall.EIO.Error()},
		"failed background write":  {memfs.OperationWrite, failOperation, true, syscall.EIO.Error()},
		"stalled background write": {memfs.OperationWrite, stallOperation, true, "sync"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, disk := newDiskTest(t)
			controller := cluster.startMemoryController(disk, fault.backgroundWrites)
			setOperationHook(disk, fault.operation, func() error { return fault.hook(t.Context()) })
			controller.waitForStatus("names the disk problem", func(status model.Status) bool {
				return strings.Contains(status.VotingProblem, fault.expectedProblem)
			})
			controller.waitForRecord(getCurrentSlot() + 2)
			controller.waitForStatus("is live", func(status model.Status) bool { return status.Live })
		})
	}
}

// refuseAllWrites makes even the writes into preallocated space fail.
func refuseAllWrites(disk *memfs.FS, isFull bool) {
	if disk.SetHook(nil); isFull {
		setOperationHook(disk, memfs.OperationWrite, func() error { return syscall.ENOSPC })
	}
}

func TestControllerVotesAgainAfterDiskFaultEnds(t *testing.T) {
	for name, setFault := range map[string]func(*memfs.FS, bool){"full copy-on-write disk": refuseAllWrites, "failing syncs": (*memfs.FS).SetSyncFailure} {
		t.Run(name, func(t *testing.T) {
			cluster, disk := newDiskTest(t)
			controller := cluster.startMemoryController(disk, true)
			var reported model.SlotRecord
			for range 2 {
				setFault(disk, true)
				controller.waitForStatus("names the disk", func(status model.Status) bool { return strings.Contains(status.VotingProblem, "disk") })
				reported = controller.waitForRecord(getCurrentSlot() + 2)
				setFault(disk, false)
				controller.waitForStatus("votes", func(status model.Status) bool { return status.VotingProblem == "" })
			}
			cluster.submitProposal(0)
			// From here on, each quorum needs the vote of controller 2.
			cluster.processes[1].stop(syscall.SIGKILL)
			controller.waitForRecord(getCurrentSlot() + 4)
			testutil.RequireNoError(t, controller.stopRun())
			disk.LosePower()
			testutil.RequireEqual(t, "decision is stored", cluster.hasStoredDecision(disk, reported.Slot), true)
		})
	}
}

func TestWritesLeaveEventLoopAfterOneSlowOperation(t *testing.T) {
	cluster, disk := newDiskTest(t)
	controller := cluster.startMemoryController(disk, false)
	setOperationHook(disk, memfs.OperationWrite, func() error {
		time.Sleep(60 * time.Millisecond)
		return nil
	})
	controller.waitForRecord(getCurrentSlot() + 2)
	blockWrites(t, disk)
	controller.waitForRecord(getCurrentSlot() + 4)
}

func TestDecisionReportedOnResponsiveDiskSurvivesKill(t *testing.T) {
	cluster, disk := newDiskTest(t)
	controller := cluster.startMemoryController(disk, false)
	slot := getCurrentSlot() + 2
	controller.waitForRecord(slot)
	disk.KillProcess()
	testutil.RequireEqual(t, "decision is stored", cluster.hasStoredDecision(disk, slot), true)
}

func TestShutdownWritesDecisionsReportedDuringStall(t *testing.T) {
	cluster, disk := newDiskTest(t)
	controller := cluster.startMemoryController(disk, true)
	releaseWrites := blockWrites(t, disk)
	slot := getCurrentSlot() + 4
	controller.waitForRecord(slot)
	time.AfterFunc(model.SlotDuration, func() { releaseWrites(nil) })
	testutil.RequireNoError(t, controller.stopRun())
	disk.LosePower()
	testutil.RequireEqual(t, "decision is stored", cluster.hasStoredDecision(disk, slot), true)
}

func TestRestartedControllerFetchesDecisionsLostWithWriteBuffer(t *testing.T) {
	cluster, disk := newDiskTest(t)
	controller := cluster.startMemoryController(disk, true)
	releaseWrites := blockWrites(t, disk)
	reported := controller.waitForRecord(getCurrentSlot() + 4)
	releaseWrites(syscall.EIO)
	if err := controller.stopRun(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Run: err=%v, expected EIO", err)
	}
	disk.SetHook(nil)
	testutil.RequireEqual(t, "decision is stored", cluster.hasStoredDecision(disk, reported.Slot), false)

	controller = cluster.startMemoryController(disk, true)
	testutil.RequireEqual(t, "proposal", controller.waitForRecord(reported.Slot).Proposal, reported.Proposal)
}

// changeObserver measures for how long the effects of the first rise of the output precede its publication.
type changeObserver struct {
	node.Observer
	startedAt time.Time
	duration  atomic.Pointer[time.Duration]
}

func (o *changeObserver) BeginEffects(model.Instant, *protocol.Effects) { o.startedAt = time.Now() }

func (o *changeObserver) EndEffects(_ model.Instant, effects *protocol.Effects) {
	if slices.ContainsFunc(effects.Events, func(event model.Event) bool {
		return event.Kind == model.EventOutputChanged && event.Output.Kilowatts > 0
	}) {
		o.duration.CompareAndSwap(nil, new(time.Since(o.startedAt)))
	}
}

// N741: a kill can follow as soon as the output is shown, so the removal of the file "boot" must have reached the stalled disk by then.
func TestChangeOnAStalledDiskIsShownOnlyAfterTheBootInvalidation(t *testing.T) {
	const invalidationTimeout = 20 * time.Millisecond
	cluster, disk := newDiskTest(t)
	observer := &changeObserver{}
	controller := cluster.startMemoryController(disk, true, func(host *node.Host) { observer.Observer, host.Observer = host.Observer, observer })
	var isWriteStalled, isRemovalStalled atomic.Bool
	disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite {
			isWriteStalled.Store(true)
			<-t.Context().Done()
		} else if operation == memfs.OperationRemove && path == memoryDirectory+"/boot" {
			isRemovalStalled.Store(true)
			<-t.Context().Done()
		}
		return nil
	})
	// From this slot on a flush is overdue, so that the change does not wait for its own.
	controller.waitForRecord(getCurrentSlot() + 3)
	testutil.RequireEqual(t, "a write is stalled", isWriteStalled.Load(), true)
	cluster.submitProposal(0)
	testutil.WaitUntil(t, conditionTimeout, "controller 2 shows the rise", func() bool { return observer.duration.Load() != nil && isRemovalStalled.Load() })
	if duration := *observer.duration.Load(); duration < invalidationTimeout {
		t.Errorf("the rise was shown after %v, expected a wait of %v for the stalled removal", duration, invalidationTimeout)
	}
}
