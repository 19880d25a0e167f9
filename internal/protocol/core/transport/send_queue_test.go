package transport

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newBusyLink returns a link that has just begun to transmit a datagram to controller 1, at the start of pacedSlot.
func newBusyLink() *narrowLink {
	link := newNarrowLink()
	link.flushAt(pacedSlot.GetStart())
	link.send(1, budget.Current, &wire.Pull{Slot: pacedSlot})
	return link
}

// send makes one engine call that sends message.
func (l *narrowLink) send(to model.NodeID, class budget.Class, message wire.Message) {
	l.ctx.Send(to, class, message)
	l.flushAt(l.ctx.Now)
}

// finishSlot runs the releases of pacedSlot, and starts the next slot.
func (l *narrowLink) finishSlot() {
	l.flushBefore((pacedSlot + 1).GetStart())
	l.ctx.Governor.StartSlot(0)
	l.flushAt((pacedSlot + 1).GetStart())
}

func TestWaitingDatagramsLeaveByPriority(t *testing.T) {
	link := newBusyLink()
	link.send(5, budget.CatchUp, &wire.Fetch{Last: pacedSlot, Count: 1})
	link.send(4, budget.Current, &wire.Verdict{Slot: pacedSlot})
	link.send(3, budget.Current, &wire.Report{Slot: pacedSlot})
	link.send(2, budget.Probe, &wire.Probe{})
	link.sendOfferAt(link.ctx.Now)
	link.finishSlot()
	link.checkSent(t, []model.NodeID{1, offerReceiver, 2, 3, 4, 5}, 6)
}

func TestOwnAcknowledgementDoesNotExpireBehindPolls(t *testing.T) {
	const ackReceiver, pollsPerSlot = 2, 60
	link := newBusyLink()
	link.send(ackReceiver, budget.Current, &wire.Ack{Anchor: pacedSlot, ForSubtree: true})
	for slot := pacedSlot; slot < pacedSlot+2; slot++ {
		for index := range model.NodeID(pollsPerSlot) {
			link.ctx.Send(10+index, budget.Current, &wire.Decide{Slot: slot, IsPoll: true})
		}
		link.flushBefore((slot + 1).GetStart())
		link.ctx.Governor.StartSlot(0)
		link.flushAt((slot + 1).GetStart())
	}
	isSent := slices.ContainsFunc(link.ctx.Effects.Datagrams, func(datagram step.Datagram) bool { return datagram.To == ackReceiver })
	testutil.RequireEqual(t, "the acknowledgement is sent", isSent, true)
}

func TestWaitingMessagesToOneReceiverShareADatagram(t *testing.T) {
	link := newBusyLink()
	link.send(2, budget.Current, &wire.Verdict{Slot: pacedSlot})
	link.send(2, budget.Current, &wire.Report{Slot: pacedSlot})
	link.finishSlot()
	link.checkSent(t, []model.NodeID{1, 2}, 2)
}

func TestNewerMessageReplacesOnlyAWaitingOneThatItSupersedes(t *testing.T) {
	for name, test := range map[string]struct {
		older, newer wire.Message
		isReplaced   bool
	}{
		"later ballot":      {&wire.Propose{Slot: pacedSlot, Ballot: 2}, &wire.Propose{Slot: pacedSlot, Ballot: 3}, true},
		"repeated draft":    {&wire.Draft{Slot: pacedSlot, ID: 7}, &wire.Draft{Slot: pacedSlot + 1, ID: 7}, true},
		"other draft":       {&wire.Draft{Slot: pacedSlot, ID: 7}, &wire.Draft{Slot: pacedSlot, ID: 8}, false},
		"merged ack":        {&wire.Ack{Anchor: pacedSlot, ForSubtree: true}, &wire.Ack{Anchor: pacedSlot, ForSubtree: true}, true},
		"ack of other role": {&wire.Ack{Anchor: pacedSlot, ForGroup: true}, &wire.Ack{Anchor: pacedSlot}, false},
		"later verdict":     {&wire.Verdict{Slot: pacedSlot - 1}, &wire.Verdict{Slot: pacedSlot}, false},
	} {
		link := newBusyLink()
		link.send(2, budget.Current, test.older)
		link.send(2, budget.Current, test.newer)
		expected := []wire.Message{test.older, test.newer}
		if test.isReplaced {
			expected = expected[1:]
		}
		testutil.RequireEqual(t, name, link.ctx.Outbox[0].GetMessages(), expected)
	}
}

func TestReportBeyondTheBudgetLeavesInTheNextSlotAndAPullDoesNot(t *testing.T) {
	link := newBusyLink()
	countAdmitted(&link.ctx.Governor)
	link.send(2, budget.Current, &wire.Pull{Slot: pacedSlot})
	link.send(3, budget.Current, &wire.Report{Slot: pacedSlot})
	link.finishSlot()
	link.checkSent(t, []model.NodeID{1, 3}, 1)
}

func TestOutboxHoldsAtMostFourBudgets(t *testing.T) {
	link := newBusyLink()
	for id := range model.NodeID(1000) {
		link.ctx.Send(id+1, budget.Current, &wire.Report{Slot: pacedSlot})
	}
	testutil.RequireEqual(t, "outbox length", len(link.ctx.Outbox), 4*link.ctx.Governor.GetBudget())
}

func TestProposalsOutlastSeveralBudgetsAndVerdictsDoNot(t *testing.T) {
	const receiverCount, budgetPerSlot = 9, 3
	for message, expected := range map[wire.Message]int{&wire.Propose{Slot: pacedSlot}: receiverCount, &wire.Verdict{Slot: pacedSlot}: 2 * budgetPerSlot} {
		link := newNarrowLink()
		link.ctx.Governor = budget.NewGovernor(budgetPerSlot)
		link.flushAt(pacedSlot.GetStart())
		for id := range model.NodeID(receiverCount) {
			link.send(id+1, budget.Current, message)
		}
		for slot := pacedSlot + 1; link.GetNextRelease() != model.Never; slot++ {
			link.flushBefore(slot.GetStart())
			link.ctx.Governor.StartSlot(0)
			link.flushAt(slot.GetStart())
		}
		testutil.RequireEqual(t, "sent count", len(link.ctx.Effects.Datagrams), expected)
	}
}

func TestPullOfAVerdictLeavesBeforeWaitingDecisions(t *testing.T) {
	link := newBusyLink()
	link.send(4, budget.Current, &wire.Pull{Slot: pacedSlot, Item: wire.ItemDecision})
	link.send(3, budget.Current, &wire.Decide{Slot: pacedSlot})
	link.send(2, budget.Current, &wire.Pull{Slot: pacedSlot, Item: wire.ItemVerdict})
	link.finishSlot()
	link.checkSent(t, []model.NodeID{1, 2, 3, 4}, 4)
}
