package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

func TestLongStateTravelsAsADeltaEvenToRestartedAcceptors(t *testing.T) {
	const size, maxDecisionBytes = 16, 80
	c := startClusterWithPolicy(t, size, model.Policy{})
	for id := range model.NodeID(size) {
		c.writeRegister(id, 50_000+100*uint32(id), 8)
		c.runFor(model.SlotDuration)
	}
	c.runFor(2 * time.Second)
	committee := c.members[0].topology.Committee
	restarted := committee[len(committee)/2:]
	c.stopMembers(restarted...)
	c.runFor(40 * time.Second)

	replyCount, longest := 0, 0
	c.isLost = func(from model.NodeID, datagram protocol.Datagram) bool {
		messages, _ := wire.Decode(datagram.Payload, c.getInstant(from).Wall)
		switch message := messages[0].(type) {
		case *wire.Reference:
			if message.IsReply {
				replyCount++
			}
		case *wire.Report, *wire.Decide:
			if from == committee[0] && len(messages) == 1 {
				longest = max(longest, len(datagram.Payload))
			}
		}
		return false
	}
	c.startMembers(restarted...)
	c.runFor(3 * time.Second)
	c.checkOutputs(51_500)
	if replyCount == 0 || longest == 0 || longest > maxDecisionBytes {
		t.Errorf("%d fetched states, and datagrams of up to %d bytes; expected some, and at most %d", replyCount, longest, maxDecisionBytes)
	}
}
