package node_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestMaintenanceSurvivesARestartAndKeepsAQuorum(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	cluster.startAll(nil)
	cluster.waitForEpoch(1, 0, 1, 2)
	// A loaded host can have unlisted another controller for a moment.
	testutil.WaitUntil(t, conditionTimeout, "controller 0 enters maintenance", func() bool {
		_, err := cluster.getClient(0).EnterMaintenance(t.Context())
		return err == nil
	})
	runProgram(t, 1, cluster.listClientArguments(1, "maintenance", "on"), "a quorum needs 2")
	if _, err := cluster.getClient(0).WithdrawProposal(t.Context()); !client.HasStatusCode(err, http.StatusServiceUnavailable) {
		t.Errorf("error=%v, expected that a site in maintenance cannot end its hold", err)
	}

	cluster.processes[0].stop(syscall.SIGKILL)
	cluster.startController(0, nil)
	cluster.waitForStatus(0, "is in maintenance after its restart", func(status client.Status) bool {
		if status.Live || status.Output.Valid || !strings.Contains(status.Reason, "in maintenance") {
			t.Fatalf("status=%+v, expected a fence for maintenance", status)
		}
		return status.Maintenance == client.MaintenanceOn
	})
	cluster.waitForStatus(1, "knows of the maintenance", func(status client.Status) bool { return slices.Equal(status.InMaintenance, []int{0}) })
	cluster.waitForEpoch(1, 1, 2)

	runProgram(t, 2, cluster.listClientArguments(0, "maintenance", "1"), "invalid argument")
	runProgram(t, 0, cluster.listClientArguments(0, "maintenance", "off"), "Controller 0")
	cluster.waitForEpoch(1, 0)
	cluster.processes[0].stop(syscall.SIGTERM)
	cluster.startController(0, nil)
	cluster.waitForEpoch(1, 0)
	runProgram(t, 0, cluster.listClientArguments(0, "audit"), string(client.AuditEnterMaintenance), string(client.AuditLeaveMaintenance))
}

func TestSIGTERMLeavesTheRosterBeforeTheExit(t *testing.T) {
	cluster := newTestCluster(t, 7, 2)
	cluster.startAll(nil)
	cluster.waitForEpoch(1, 0, 1)
	cluster.processes[0].stop(syscall.SIGTERM)
	cluster.processes[0].requireExitStatus(t, 0)
	cluster.waitForStatus(1, "knows of the shutdown", func(status client.Status) bool {
		return slices.ContainsFunc(status.PeerProblems, func(problem client.PeerProblem) bool {
			return problem.ID == 0 && strings.Contains(problem.Reason, "it was shut down")
		})
	})
	cluster.startController(0, nil)
	cluster.waitForEpoch(1, 0, 1)
}

func TestPartlyStoredMaintenanceChangeHasAnUnknownOutcome(t *testing.T) {
	cluster, disk := newDiskTest(t)
	controller := cluster.startMemoryController(disk, true)
	setOperationHook(disk, memfs.OperationSyncDirectory, func() error { return syscall.EIO })
	if err := controller.SetMaintenance(t.Context(), false, model.Source{}); !errors.Is(err, backend.ErrOutcomeUnknown) || !errors.Is(err, syscall.EIO) {
		t.Errorf("error=%v, expected an unknown outcome and its cause", err)
	}
}

func TestMaintenanceCommandOnAStalledDiskIsAnsweredAndHasNoLaterEffect(t *testing.T) {
	cluster, disk := newDiskTest(t)
	controller := cluster.startMemoryController(disk, true)
	stall, endStall := context.WithCancel(t.Context())
	disk.SetHook(func(_ memfs.Operation, path string) error {
		if strings.Contains(path, "maintenance") {
			<-stall.Done()
		}
		return nil
	})
	defer time.AfterFunc(conditionTimeout, endStall).Stop()
	var err error
	testutil.WaitUntil(t, conditionTimeout, "the cluster admits the maintenance", func() bool {
		err = controller.SetMaintenance(t.Context(), true, model.Source{})
		return err == nil || errors.Is(err, backend.ErrOutcomeUnknown)
	})
	testutil.RequireEqual(t, "has an unknown outcome during the stall", errors.Is(err, backend.ErrOutcomeUnknown) && stall.Err() == nil, true)

	var isRemoved atomic.Bool
	disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationRemove && path == memoryDirectory+"/maintenance" {
			isRemoved.Store(true)
		}
		return nil
	})
	endStall()
	testutil.WaitUntil(t, conditionTimeout, "the stored state is reverted", isRemoved.Load)
	controller.waitForStatus("is live", func(status model.Status) bool { return status.Live })
}
