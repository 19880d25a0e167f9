package node

import (
	"net/netip"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestOnlyTermQueriesFollowAClaimedSource(t *testing.T) {
	configured, claimed := netip.MustParseAddrPort("192.0.2.1:7000"), netip.MustParseAddrPort("192.0.2.2:7000")
	keyring := wire.NewKeyring("test")
	keyring.SetKeys([]byte("test key"))
	for name, test := range map[string]struct {
		receiver model.NodeID
		message  wire.Message
		delay    time.Duration
		expected [2]netip.AddrPort
	}{
		"query to a member":      {0, &wire.Probe{IsTermQuery: true}, time.Millisecond, [2]netip.AddrPort{configured, claimed}},
		"query to an unknown ID": {5, &wire.Probe{IsTermQuery: true}, time.Millisecond, [2]netip.AddrPort{claimed}},
		"late query":             {0, &wire.Probe{IsTermQuery: true}, time.Second, [2]netip.AddrPort{configured}},
		"other probe":            {0, &wire.Probe{}, time.Millisecond, [2]netip.AddrPort{configured}},
		"other message":          {5, &wire.Resume{}, time.Millisecond, [2]netip.AddrPort{}},
	} {
		book := addressBook{configured: []netip.AddrPort{configured}}
		book.observeClaimedSource(time.Minute, test.receiver, claimed)
		payload := wire.NewEndpoint(1, model.MaxControllers, keyring, 0, 0).Seal(test.receiver, time.Hour, test.message)
		address, copyAddress := book.getDestinations(time.Minute+test.delay, &protocol.Datagram{To: test.receiver, Payload: payload})
		testutil.RequireEqual(t, name, [2]netip.AddrPort{address, copyAddress}, test.expected)
	}
}
