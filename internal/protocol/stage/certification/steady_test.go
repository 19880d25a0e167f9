package certification_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func (f *acknowledgerFixture) startSteadyRound(anchor model.Slot) *decisions.Entry {
	decide := componenttest.NewDecide(anchor, 100, f.Topology.Initial)
	decide.IsSteady = true
	f.SetTime(anchor.GetStart())
	entry := f.Learn(decide)
	f.StartRound(entry, -1)
	return entry
}

func TestEveryFourthSteadySlotIsAcknowledgedWithTheCountsOfFour(t *testing.T) {
	f := newAcknowledger(componenttest.FindLeaf)
	for skipped := slot + 1; skipped < slot+4; skipped++ {
		if f.startSteadyRound(skipped); len(f.Outbox) > 0 {
			t.Errorf("acknowledgements to %v in slot %d, expected none", f.takeAcks().To, skipped)
		}
	}
	f.startSteadyRound(slot + 4)
	if acks := f.takeAcks().Messages; len(acks) != 1 || acks[0].EarlierSlotCount != 3 || acks[0].Counts.Datagrams != 3 || acks[0].EarlierCounts[2].Datagrams != 3 {
		t.Errorf("acknowledgements=%+v, expected one with the counts of four slots", acks)
	}
}

func TestEverySecondSteadySlotIsAcknowledgedWhileTheStateChanges(t *testing.T) {
	f := newAcknowledger(componenttest.FindLeaf)
	earlier := componenttest.NewDecide(slot-2, 100, f.Topology.Initial)
	earlier.Value.Output.Encoded = "\x01"
	f.Learn(earlier)
	f.startSteadyRound(slot + 1)
	f.startSteadyRound(slot + 2)
	if acks := f.takeAcks().Messages; len(acks) != 1 || acks[0].Anchor != slot+2 || acks[0].EarlierSlotCount != 1 {
		t.Errorf("acknowledgements=%+v, expected one with the counts of two slots", acks)
	}
}

func TestPolledRelayJoinsARoundThatItSkipped(t *testing.T) {
	f := newAcknowledger(componenttest.FindRelay)
	f.AnswerPoll(199, f.startSteadyRound(slot+1))
	if acks := f.takeAcks().Messages; len(acks) != 1 || !acks[0].ForSubtree || len(acks[0].Missing) != len(f.children) {
		t.Errorf("acknowledgements=%+v, expected one for the subtree, whose leaves are missing", acks)
	}
}

func TestEarlierCountsAreDroppedUnlessEveryCountedChildStatesThem(t *testing.T) {
	for _, isStatedByAll := range []bool{true, false} {
		f := newAcknowledger(componenttest.FindRelay)
		f.startSteadyRound(slot + 3)
		f.startSteadyRound(slot + 4)
		for index, id := range f.children {
			ack := newAck()
			if ack.Anchor = slot + 4; isStatedByAll || index > 0 {
				ack.EarlierSlotCount = 1
			}
			f.HandleAck(id, ack)
		}
		if ack := f.takeAcks().Messages[0]; (ack.EarlierSlotCount == 1) != isStatedByAll {
			t.Errorf("ack=%+v, expected earlier counts: %t", ack, isStatedByAll)
		}
	}
}
