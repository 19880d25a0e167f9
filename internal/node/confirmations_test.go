package node_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/membership"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestUnconfirmedShortProposalIsAnsweredBeforeAnEarlierLongOne(t *testing.T) {
	c := newTestCluster(t, 7, 2)
	c.startAll(nil)
	for _, replica := range membership.GetReplicaGroups(&c.config.Cluster)[0][1:3] {
		c.processes[replica].stop(syscall.SIGTERM)
	}
	slotCounts := make(chan int64, 2)
	setProposal := func(slotCount int64) {
		if _, err := c.getClient(0).SetProposal(t.Context(), 130_000, slotCount); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("slotCount=%d: error=%v, expected an unknown outcome", slotCount, err)
		}
		slotCounts <- slotCount
	}
	go setProposal(1000)
	c.waitForSheddingState([]int{0}, 130_000, func(client.Status) bool { return true })
	go setProposal(2)
	testutil.RequireEqual(t, "slot counts in the order of the replies", []int64{<-slotCounts, <-slotCounts}, []int64{2, 1000})
}
