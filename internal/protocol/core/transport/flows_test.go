package transport_test

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/core/transport"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const activeHub, standbyHub, coreSite, edgeSite, otherEdge model.NodeID = 0, 1, 2, 10, 11

var (
	fibreAddress    = netip.MustParseAddrPort("192.0.2.1:40000")
	cellularAddress = netip.MustParseAddrPort("198.51.100.1:50000")
	foreignAddress  = netip.MustParseAddrPort("203.0.113.1:60000")
)

type fixedDirectory struct{}

func (fixedDirectory) IsEdge(id model.NodeID) bool { return id >= edgeSite }

func (fixedDirectory) GetHubs(model.NodeID) (active, standby model.NodeID, hasHubs bool) {
	return activeHub, standbyHub, true
}

type site struct {
	*componenttest.Fixture
	transport *transport.Transport
}

func newSite(id model.NodeID) site {
	keyring := wire.NewKeyring("test")
	keyring.SetKeys([]byte("key"))
	config := transport.Config{ID: id, ClusterSize: 200, Authenticator: keyring, Directory: fixedDirectory{}}
	return site{componenttest.New(componenttest.NewTopology(), id), transport.New(config)}
}

func (s site) sendMessage(to model.NodeID, message wire.Message) step.Datagram {
	s.Send(to, budget.Current, message)
	s.transport.Flush(s.Context, componenttest.NullMeter{}, 0)
	return s.Effects.Datagrams[len(s.Effects.Datagrams)-1]
}

func (s site) sendHorizon(to model.NodeID) step.Datagram {
	return s.sendMessage(to, &wire.Horizon{Slot: slot})
}

func (s site) receiveDatagram(datagram step.Datagram, source netip.AddrPort) wire.Received {
	received, isAuthentic := s.transport.Receive(s.Context, datagram.Payload, true)
	if isAuthentic {
		s.transport.ObserveSource(s.Context, &received, source)
	}
	return received
}

func advanceTime(duration time.Duration, sites ...site) {
	for _, s := range sites {
		s.SetTime(s.Now + duration)
	}
}

func TestOnlyTheNewestFreshDatagramMovesAnAddress(t *testing.T) {
	hub, edge := newSite(activeHub), newSite(edgeSite)
	oldProbe := edge.sendMessage(activeHub, &wire.Probe{Token: 1})
	first, withheld := edge.sendHorizon(activeHub), edge.sendMessage(activeHub, &wire.Keepalive{})
	hub.receiveDatagram(first, fibreAddress)
	hub.receiveDatagram(first, foreignAddress)
	testutil.RequireEqual(t, "after a repetition", hub.sendHorizon(edgeSite).Address, fibreAddress)

	advanceTime(time.Second, hub, edge)
	hub.receiveDatagram(edge.sendHorizon(activeHub), cellularAddress)
	hub.receiveDatagram(withheld, foreignAddress)
	testutil.RequireEqual(t, "after an overtaken datagram", hub.sendHorizon(edgeSite).Address, cellularAddress)

	advanceTime(10*time.Second, hub, edge)
	hub.receiveDatagram(first, foreignAddress)
	hub.receiveDatagram(oldProbe, foreignAddress)
	testutil.RequireEqual(t, "after stale datagrams", hub.sendHorizon(edgeSite).Address, cellularAddress)
}

func TestEdgeWithAWrongClockGetsItsProbeReply(t *testing.T) {
	acceptor, edge := newSite(coreSite), newSite(edgeSite)
	advanceTime(time.Hour, edge)
	acceptor.receiveDatagram(edge.sendMessage(coreSite, &wire.Probe{Token: 1}), cellularAddress)
	testutil.RequireEqual(
		t,
		"address",
		acceptor.sendMessage(edgeSite, &wire.ProbeReply{Token: 1}).Address,
		cellularAddress,
	)
}

func TestDatagramWithoutAFlowGoesThroughAHub(t *testing.T) {
	for name, test := range map[string]struct {
		sender, expectedNextHop model.NodeID
		flowAge                 time.Duration
	}{
		"reply":                 {coreSite, edgeSite, time.Second},
		"old flow":              {coreSite, activeHub, 3 * time.Second},
		"hub":                   {standbyHub, edgeSite, timeconst.FlowTimeout - time.Second},
		"standby after timeout": {standbyHub, activeHub, timeconst.FlowTimeout},
		"active after timeout":  {activeHub, edgeSite, timeconst.FlowTimeout},
	} {
		sender := newSite(test.sender)
		sender.receiveDatagram(newSite(edgeSite).sendHorizon(test.sender), fibreAddress)
		advanceTime(test.flowAge, sender)
		testutil.RequireEqual(t, name, sender.sendHorizon(edgeSite).To, test.expectedNextHop)
	}
}

func TestRetryTakesTheOtherHub(t *testing.T) {
	sender := newSite(coreSite)
	nextHops := []model.NodeID{sender.sendHorizon(edgeSite).To, sender.sendHorizon(edgeSite).To}
	testutil.RequireEqual(t, "next hops", nextHops, []model.NodeID{activeHub, standbyHub})
}

func TestForwardedDatagramKeepsItsTagAndIsCountedOnEachLink(t *testing.T) {
	sender, hub, edge := newSite(otherEdge), newSite(activeHub), newSite(edgeSite)
	hub.receiveDatagram(edge.sendMessage(activeHub, &wire.Keepalive{}), fibreAddress)
	expected := &wire.RegisterChunk{Size: 5000, Data: strings.Repeat("x", wire.MaxChunkBytes)}
	firstHop := sender.sendMessage(edgeSite, expected)
	atHub := hub.receiveDatagram(firstHop, cellularAddress)
	secondHop := hub.sendMessage(edgeSite, atHub.FindForward())
	testutil.RequireEqual(t, "address", secondHop.Address, fibreAddress)
	atEdge := edge.receiveDatagram(secondHop, netip.AddrPort{})
	forward := atEdge.FindForward()

	altered := &wire.Forward{To: edgeSite, Datagram: strings.Replace(forward.Datagram, "xxxx", "xxxy", 1)}
	_, isAuthentic := edge.transport.OpenForwarded(edge.Context, altered, true)
	testutil.RequireEqual(t, "altered by the hub", isAuthentic, false)
	received, _ := edge.transport.OpenForwarded(edge.Context, forward, true)
	testutil.RequireEqual(t, "sender", received.Sender, otherEdge)
	testutil.RequireEqual(t, "messages", received.Messages, []wire.Message{expected})
	_, isAuthentic = edge.transport.OpenForwarded(edge.Context, forward, true)
	testutil.RequireEqual(t, "repeated by the hub", isAuthentic, false)

	testutil.RequireEqual(t, "received datagrams", edge.transport.GetCounters().ReceivedDatagrams, 1)
	testutil.RequireEqual(
		t,
		"sent bytes",
		int(sender.transport.GetCounters().SentBytes),
		len(firstHop.Payload)+model.HeaderOverheadBytes,
	)
}

func TestLargestDatagramFitsAForward(t *testing.T) {
	hub, edge := newSite(activeHub), newSite(edgeSite)
	forward := &wire.Forward{To: 199, Datagram: strings.Repeat("x", wire.MaxDatagramBytes)}
	received := edge.receiveDatagram(hub.sendMessage(edgeSite, forward), netip.AddrPort{})
	testutil.RequireEqual(t, "message", received.FindForward(), forward)
}
