package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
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

	// The refusal has closed the first connection. Its successor and the second belong to a pool. Only a client that still waits follows the redirect.
	for _, isWaiting := range []bool{false, true} {
		first.sendRequest("GET", "/healthz", "")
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

func formatRawProposal(kilowatts int) string {
	return formatRawRequest("PUT /v1/proposal", fmt.Sprintf(`{"setpoint_kw": %d}`, kilowatts))
}

// readStatusCode consumes one reply.
func (f *fixture) readStatusCode(connection rawConnection) int {
	f.Helper()
	response, err := http.ReadResponse(connection.reader, nil)
	testutil.RequireNoError(f, err)
	testutil.RequireNoError(f, response.Body.Close())
	return response.StatusCode
}

func TestReplyThatFollowsARequestDoesNotProveItCurrent(t *testing.T) {
	for name, request := range map[string]string{
		"interim reply": strings.Replace(formatRawProposal(0), "Host:", "Expect: 100-continue\r\nHost:", 1),
		"pipelining":    healthRequest + formatRawProposal(0),
	} {
		// Host 1 is the controller's own address.
		for _, host := range []byte{1, 2} {
			f := startFixture(t, newOptions())
			abandoned := f.openConnection(host, "")
			testutil.RequireEqual(t, "status", f.readStatusCode(f.openConnection(host, formatRawProposal(5000))), http.StatusOK)
			_, _ = io.WriteString(abandoned, request)
			f.readStatusCode(abandoned)
			if statusCode := f.readStatusCode(abandoned); len(f.backend.ListProposals()) != 1 {
				t.Errorf("%s, host=%d: status=%d, expected a refusal", name, host, statusCode)
			}
		}
	}
}

func TestConnectionIsNotIdleWhileItsReplyIsInTransit(t *testing.T) {
	t.Parallel()
	f := startFixture(t, newOptions())
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}, Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1)
		})
	}}
	socket, err := dialer.DialContext(t.Context(), "tcp", f.server.GetAddress().String())
	testutil.RequireNoError(t, err)
	defer socket.Close()
	// The reply fits in the server's send buffer, but not in the client's receive buffer.
	slow := rawConnection{Conn: socket, reader: bufio.NewReader(socket)}
	_, _ = io.WriteString(slow, formatRawRequest("GET /v1/slots?last=50", ""))
	time.Sleep(time.Second)
	testutil.RequireEqual(t, "status", f.readStatusCode(f.openConnection(2, formatRawProposal(5000))), http.StatusOK)
	f.readStatusCode(slow)
	time.Sleep(time.Second)
	_, _ = io.WriteString(slow, formatRawProposal(0))
	testutil.RequireEqual(t, "status", f.readStatusCode(slow), http.StatusTemporaryRedirect)
}
