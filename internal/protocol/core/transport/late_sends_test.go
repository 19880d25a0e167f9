package transport

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// sendDatagram sends the datagram with index between two offsets from the end of pacedSlot.
func (l *narrowLink) sendDatagram(index int, startOffset, endOffset time.Duration) {
	boundary, datagram := l.ctx.ConvertToMonotonic((pacedSlot + 1).GetStart()), &l.ctx.Effects.Datagrams[index]
	l.BeginSend(l.ctx, boundary+startOffset, datagram)
	l.EndSend(l.ctx, boundary+endOffset, datagram)
}

func TestDatagramThatTheHostSendsLateIsCountedAndChargedInTheNextSlot(t *testing.T) {
	link, unused := startBurst(), budget.NewGovernor(128)
	link.sendDatagram(0, -2, -1)
	link.sendDatagram(1, 0, 1)
	link.ctx.Governor.StartSlot(0)
	testutil.RequireEqual(t, "remaining budget", countAdmitted(&link.ctx.Governor), countAdmitted(&unused)-1)
	link.ctx.Slot = pacedSlot + 2
	for index, datagram := range link.ctx.Effects.Datagrams {
		expected := model.Counts{Datagrams: 1, Calls: 1, Bytes: uint32(len(datagram.Payload) + model.HeaderOverheadBytes)}
		if counts, isExact := link.GetSent(link.ctx, pacedSlot+model.Slot(index)); !isExact || counts != expected {
			t.Errorf("index=%d: counts=%+v isExact=%t, expected exactly %+v", index, counts, isExact, expected)
		}
	}
}

func countAdmitted(governor *budget.Governor) (count int) {
	for governor.Admit(budget.Current) || governor.Admit(budget.Reply) {
		count++
	}
	return count
}

func TestSendThatSpansABoundaryLeavesBothSlotsUncounted(t *testing.T) {
	link := startBurst()
	link.sendDatagram(0, -1, 0)
	link.ctx.Slot = pacedSlot + 3
	for offset, expected := range []bool{false, false, true} {
		if _, isExact := link.GetSent(link.ctx, pacedSlot+model.Slot(offset)); isExact != expected {
			t.Errorf("offset=%d: isExact=%t, expected %t", offset, isExact, expected)
		}
	}
}

func TestSendThatSpansABoundaryKeepsTheCountsOfEarlierSlots(t *testing.T) {
	link := startBurst()
	link.exactFrom = pacedSlot - 1
	link.sendDatagram(0, -1, 0)
	link.ctx.Slot = pacedSlot + 3
	if _, isExact := link.GetSent(link.ctx, pacedSlot-1); !isExact {
		t.Error("isExact=false for the slot before the send, expected true")
	}
}

func TestDatagramThatTheHostRefusesIsNotCounted(t *testing.T) {
	link := startBurst()
	link.sendDatagram(0, -2, -1)
	link.CancelSend(&link.ctx.Effects.Datagrams[1])
	link.ctx.Slot = pacedSlot + 2
	expected := model.Counts{Datagrams: 1, Calls: 1, Bytes: uint32(len(link.ctx.Effects.Datagrams[0].Payload) + model.HeaderOverheadBytes)}
	if counts, isExact := link.GetSent(link.ctx, pacedSlot); !isExact || counts != expected {
		t.Errorf("counts=%+v isExact=%t, expected exactly %+v", counts, isExact, expected)
	}
}

func TestSendThatSpansABoundaryIsChargedInTheNextSlotToo(t *testing.T) {
	link, unused := startBurst(), budget.NewGovernor(128)
	link.sendDatagram(0, -1, 0)
	link.ctx.Governor.StartSlot(0)
	testutil.RequireEqual(t, "remaining budget", countAdmitted(&link.ctx.Governor), countAdmitted(&unused)-1)
}
