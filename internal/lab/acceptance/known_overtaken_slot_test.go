package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestKnownIssueOvertakenSlotLacksCounts(t *testing.T) {
	t.Parallel()
	const overtakenSlot, lossSlotCount = 8, 4
	dropProposal := func(datagram sim.TracedDatagram) bool {
		propose, isPropose := findMessage[*wire.Propose](&datagram)
		firstSlot := datagram.SentAt.Slot - model.Slot(datagram.SentAt.SlotIndex)
		return isPropose && isSentIn(&datagram, overtakenSlot, overtakenSlot+lossSlotCount) && propose.Slot == firstSlot+overtakenSlot
	}
	result := runSimulationWithEvents(t, parseScenario(t, smallCluster+withoutLoss+"slots: 60"), sim.Options{DropDatagram: dropProposal})
	result.checkNoOpenSlot()
	successorMarkMs := float64(model.SlotDuration.Milliseconds()) + result.slots[overtakenSlot+1].KnownMs[0]
	testutil.RequireEqual(t, "the successor is marked before the decision", successorMarkMs < result.slots[overtakenSlot].DecisionMs, true)
	testutil.RequireEqual(t, "the successor has complete counts", result.hasCompleteCounts(overtakenSlot+1), true)
	testutil.ExpectFailure(t, "FI6", "the overtaken slot has complete counts", result.hasCompleteCounts(overtakenSlot), false, true)
}
