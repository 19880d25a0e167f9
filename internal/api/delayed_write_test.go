package api

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newRemoteClient returns a fixture for the same server whose requests use one connection from another address.
func (f *fixture) newRemoteClient() *fixture {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	return &fixture{TB: f.TB, baseURL: f.baseURL, httpClient: &http.Client{Timeout: ioTimeout, Transport: &http.Transport{DialContext: dialer.DialContext, MaxConnsPerHost: 1}}}
}

func TestProposalOnAConnectionThatItsClientLeftOpenDoesNotReplaceALaterOne(t *testing.T) {
	t.Parallel()
	const accepted, idleTime = `{"first_slot": 7200000001, "last_slot": 7200000001}`, 2 * inbound.MinRetransmissionTimeout
	f := startFixture(t, newOptions())
	first, second := f.newRemoteClient(), f.newRemoteClient()
	sendProposal := func(sender *fixture, kilowatts string) reply {
		return sender.sendRequest("PUT", "/v1/proposal", `{"setpoint_kw": `+kilowatts+"}")
	}
	f.assertJSON(sendProposal(first, "1"), accepted)
	time.Sleep(idleTime)
	f.assertJSON(sendProposal(second, "2"), accepted)
	f.assertError(sendProposal(first, "0"), http.StatusConflict, "another connection")

	// Both connections now belong to a pool. Only a client that still waits follows the redirect.
	for _, isWaiting := range []bool{false, true} {
		time.Sleep(idleTime)
		f.assertJSON(sendProposal(second, "3"), accepted)
		if first.httpClient.CheckRedirect = nil; isWaiting {
			f.assertJSON(sendProposal(first, "4"), accepted)
		} else {
			first.httpClient.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
			f.assertError(sendProposal(first, "0"), http.StatusTemporaryRedirect, "another connection")
		}
	}
	var kilowatts []uint32
	for _, proposal := range f.backend.ListProposals() {
		kilowatts = append(kilowatts, proposal.Kilowatts)
	}
	testutil.RequireEqual(t, "proposed kW", kilowatts, []uint32{1, 2, 3, 3, 4})
}
