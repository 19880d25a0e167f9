package node_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestReplyDoesNotWaitForAQuorumThatNeedsTheFaultyOwnDisk(t *testing.T) {
	for name, isStalled := range map[string]bool{"failed": false, "stalled": true} {
		t.Run(name, func(t *testing.T) {
			cluster, disk := newDiskTest(t)
			controller := cluster.startMemoryController(disk, true)
			disk.SetHook(func(_ memfs.Operation, path string) error {
				if !strings.Contains(path, "requests-") {
					return nil
				}
				if isStalled {
					<-t.Context().Done()
				}
				return syscall.EIO
			})
			cluster.processes[0].stop(syscall.SIGKILL)
			request := model.ProposalRequest{SlotCount: 100, HoldsUntilLowered: true}
			testutil.WaitUntil(t, conditionTimeout, "a reply precedes the timeout", func() bool {
				request.Kilowatts++
				start := time.Now()
				_, _, confirmation, err := controller.SetProposal(t.Context(), request)
				return err == nil && errors.Is(<-confirmation, backend.ErrOutcomeUnknown) && time.Since(start) < backend.WriteTimeout/2
			})
		})
	}
}

func TestWaitingReplyIsSentOnceItsReplicasAreKnownToBeDown(t *testing.T) {
	cluster := newTestCluster(t, 5, 2)
	for _, id := range []int{0, 1, 3, 4} {
		cluster.startController(id, nil)
	}
	controller := cluster.startMemoryController(memfs.New(), true)
	request := model.ProposalRequest{SlotCount: 100, HoldsUntilLowered: true}
	sendWrite := func() (time.Duration, error) {
		request.Kilowatts++
		start := time.Now()
		_, _, confirmation, err := controller.SetProposal(t.Context(), request)
		if err == nil {
			err = <-confirmation
		}
		return time.Since(start), err
	}
	// A starved host can delay any one reply.
	testutil.WaitUntil(t, conditionTimeout, "the first reply after a pause of two replicas precedes the timeout", func() bool {
		if _, err := sendWrite(); err != nil {
			return false
		}
		for _, id := range []int{0, 1} {
			defer cluster.pauseController(id)()
		}
		duration, err := sendWrite()
		return errors.Is(err, backend.ErrOutcomeUnknown) && duration < backend.WriteTimeout*2/3
	})
}
