package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestOneSlotProposalSucceedsOnlyIfItsSlotTakesItIntoAccount(t *testing.T) {
	const id = 7
	c := startCluster(t)
	for _, step := range []struct {
		name             string
		kilowatts        uint32
		isLost, expected bool
	}{
		{"lost rise", 900, true, false},
		{"lost 0 kW without a retained setpoint", 0, true, true},
		{"rise", 900, false, true},
		{"lost 0 kW", 0, true, false},
		{"0 kW", 0, false, true},
	} {
		c.runFor(4 * time.Second)
		first, err := c.setProposal(id, model.ProposalRequest{Kilowatts: step.kilowatts, SlotCount: 1})
		testutil.RequireNoError(t, err)
		isFinal, _ := c.members[id].engine.CheckOneSlotProposal(first, step.kilowatts)
		testutil.RequireEqual(t, step.name+" is final before its slot", isFinal, false)
		c.isLost = func(from model.NodeID, _ protocol.Datagram) bool { return step.isLost && from == id }
		c.runFor(2 * model.SlotDuration)
		c.isLost = nil
		c.runFor(time.Second)
		isFinal, err = c.members[id].engine.CheckOneSlotProposal(first, step.kilowatts)
		if !isFinal || (err == nil) != step.expected {
			t.Fatalf("%s: isFinal=%t err=%v, expected a final result with success=%t", step.name, isFinal, err, step.expected)
		}
	}
}

func TestBacklogOfAStallAppliesNoOrderThatHasEnded(t *testing.T) {
	const id, stallDuration = 7, 4 * model.SlotDuration
	for offset := model.SlotDuration; offset < 2*model.SlotDuration; offset += 5 * stepDuration {
		c := startClusterWithZeroProposer(t)
		c.runFor(2 * time.Second)
		testutil.RequireNoError(t, c.submitCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: 60_000, SlotCount: 1}))
		c.runFor(offset)
		engine, previousKilowatts := c.members[id].engine, c.getStatus(id).Output.Kilowatts
		var backlog [][]byte
		c.isLost = func(_ model.NodeID, datagram protocol.Datagram) bool {
			if datagram.To == id {
				backlog = append(backlog, datagram.Payload)
			}
			return datagram.To == id
		}
		c.members[id].engine = nil
		c.runFor(stallDuration)
		testutil.RequireEqual(t, "output kW of the others", c.getStatus(0).Output.Kilowatts, 0)
		c.members[id].engine, c.isLost = engine, nil
		c.onEvent = func(origin model.NodeID, event *model.Event) {
			if origin == id && event.Kind == model.EventOutputChanged && event.Output.Kilowatts > previousKilowatts {
				t.Fatalf("offset=%v: output=%+v after the end of the order, expected 0 kW", offset, event.Output)
			}
		}
		for index, payload := range backlog {
			socketWait := stallDuration * time.Duration(len(backlog)-index) / time.Duration(len(backlog))
			engine.HandleDatagram(c.getInstant(id), protocol.Packet{Payload: payload, SocketWait: socketWait}, &c.output)
			c.applyOutput(id)
		}
		c.runFor(4 * time.Second)
		c.checkOutputs(0)
	}
}
