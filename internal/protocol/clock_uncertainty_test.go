package protocol_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

func TestControllerWithAnUncertainTimeRefusesWritesAndCommands(t *testing.T) {
	t.Parallel()
	const site, replyDelay = clusterSize - 1, 1600 * time.Millisecond
	c := startCluster(t)
	repliesByArrival := map[time.Duration][][]byte{}
	c.isLost = func(_ model.NodeID, datagram protocol.Datagram) bool {
		isDelayed := datagram.To == site && strings.Contains(wire.Describe(datagram.Payload, launchTime+c.elapsed), "ProbeReply")
		if arrival := c.elapsed + replyDelay; isDelayed {
			repliesByArrival[arrival] = append(repliesByArrival[arrival], datagram.Payload)
		}
		return isDelayed
	}
	c.stopMembers(site)
	c.startMembers(site)
	for range 6 * time.Second / stepDuration {
		c.runFor(stepDuration)
		for _, payload := range repliesByArrival[c.elapsed] {
			c.deliverDatagram(site, payload)
		}
	}
	_, _, writeError := c.members[site].engine.SetProposal(c.getInstant(site), model.ProposalRequest{Kilowatts: 1, SlotCount: 1}, &c.output)
	for _, err := range []error{writeError, c.submitCommand(site, model.Command{Kind: model.CommandRelease})} {
		if !errors.Is(err, model.ErrUndeliverable) || !strings.Contains(err.Error(), "allow a clock error") {
			t.Errorf("error=%v, expected a refusal that names the clock error", err)
		}
	}
}
