package protocol_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The survivor is in neither committee. It holds the scheduled epoch, and no decision of the new term.
func TestResumeDuringAChangeOfTheCommitteeKeepsTheSurvivorsOrder(t *testing.T) {
	t.Parallel()
	// The read from the previous committee starts again about every 10 slots.
	for delaySlots := range 10 {
		t.Run(fmt.Sprintf("delay_slots=%d", delaySlots), func(t *testing.T) {
			resumeDuringChangeOfCommittee(t, 6*time.Second+time.Duration(delaySlots)*model.SlotDuration)
		})
	}
}

func resumeDuringChangeOfCommittee(t *testing.T, resumeDelay time.Duration) {
	const orderKilowatts = 50_000
	c := startTermCluster(t)
	testutil.RequireNoError(t, c.submitCommand(c.holder, model.Command{Kind: model.CommandOrder, Kilowatts: orderKilowatts, SlotCount: 1000, Slot: c.getStatus(c.holder).Slot}))
	c.runChecked(time.Second)
	c.waitForOutputs(orderKilowatts)
	_, err := c.submitChange(c.holder, c.replaceCommittee)
	testutil.RequireNoError(t, err)
	c.runUntilSent(matchProposal(model.StageScheduled, -4))
	acceptor := c.getNewest().Cluster.Committee[0]
	others := slices.DeleteFunc(c.listRunning(), func(id model.NodeID) bool { return id == c.holder })
	c.onEvent = nil
	c.stopMembers(others...)
	c.eraseDisks(model.DiskLost, others...)
	c.startMembers(others...)
	c.runFor(resumeDelay)
	testutil.RequireNoError(t, c.submitResume(acceptor))
	c.waitForOutputs(orderKilowatts)
}
