package api

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"
)

func TestRateLimitOfReadsLeavesOtherClassesAvailable(t *testing.T) {
	f := startFixture(t, newOptions())
	var last reply
	// Each of these requests takes 100 tokens and, being past retention, has a short reply.
	for range 10_000 {
		if last = f.sendRequest("GET", "/v1/slots?from=0&to=999", ""); last.statusCode != http.StatusGone {
			break
		}
	}
	f.assertError(last, 429, "2000 per second")
	if retryAfter := last.header.Get("Retry-After"); retryAfter != "1" {
		t.Errorf("Retry-After=%q, expected 1", retryAfter)
	}
	f.assertJSON(f.sendRequest("DELETE", "/v1/proposal", ""), `{"last_slot": 7200000000}`)
	// These requests exceed what remains in the bucket of reads.
	for range 2000 {
		if _, err := f.client.GetStatus(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if actual := f.sendRequest("GET", "/healthz", "", "Padding: "+strings.Repeat("x", 2*maxHeaderBytes)); actual.statusCode != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("large header: status=%d, expected 431", actual.statusCode)
	}
}

func TestIncompleteRequestIsDisconnected(t *testing.T) {
	t.Parallel()
	connection, err := net.Dial("tcp", startFixture(t, newOptions()).server.GetAddress().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(4 * readTimeout))
	_, _ = io.WriteString(connection, "PUT /v1/proposal HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\n{")
	if _, err := io.ReadAll(connection); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the connection is open after %v, expected a timeout of %v", 4*readTimeout, readTimeout)
	}
}

func TestConnectionLimits(t *testing.T) {
	listener := &limitedListener{limits: ConnectionLimits{Total: 3, PerRemoteHost: 1}, countByHost: map[netip.Addr]int{}}
	remote, loopback := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("127.0.0.1")
	for index, step := range []struct {
		host     netip.Addr
		expected bool
	}{{remote, true}, {remote, false}, {loopback, true}, {loopback, true}, {loopback, false}} {
		if actual := listener.admitHost(step.host); actual != step.expected {
			t.Errorf("connection %d from %v: admitted=%t, expected %t", index, step.host, actual, step.expected)
		}
	}
	if listener.releaseHost(remote); len(listener.countByHost) != 1 || !listener.admitHost(remote) {
		t.Errorf("counts=%v, expected the released host to be removed and admitted again", listener.countByHost)
	}
}
