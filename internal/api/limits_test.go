package api

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/api/admission"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const (
	// ioTimeout only keeps a failing test from hanging.
	ioTimeout     = 30 * time.Second
	healthRequest = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"
)

// rawConnection is a client connection without an HTTP library.
type rawConnection struct {
	net.Conn
	reader *bufio.Reader
}

// openConnection connects from 127.0.0.hostNumber and sends text.
func (f *fixture) openConnection(hostNumber byte, text string) rawConnection {
	f.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, hostNumber)}}
	connection, err := dialer.DialContext(f.Context(), "tcp", f.server.GetAddress().String())
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(ioTimeout))
	if _, err := io.WriteString(connection, text); err != nil {
		f.Fatal(err)
	}
	return rawConnection{connection, bufio.NewReader(connection)}
}

// readReplyHeader expects status 200, and returns the body.
func (f *fixture) readReplyHeader(connection rawConnection) *bufio.Reader {
	f.Helper()
	response, err := http.ReadResponse(connection.reader, nil) //nolint:bodyclose // Closing the body would read an endless stream.
	if err != nil || response.StatusCode != http.StatusOK {
		f.Fatalf("response=%v error=%v, expected status 200", response, err)
	}
	return bufio.NewReader(response.Body)
}

func (f *fixture) assertDisconnected(connection rawConnection) {
	f.Helper()
	if _, err := io.Copy(io.Discard, connection.reader); errors.Is(err, os.ErrDeadlineExceeded) {
		f.Errorf("the connection is open after %v, expected the server to close it", ioTimeout)
	}
}

func (f *fixture) assertStreamDelivers(stream *bufio.Reader) {
	f.Helper()
	f.publishDecisions(1, 1)
	if _, err := stream.ReadString('}'); err != nil {
		f.Errorf("error=%v, expected an event", err)
	}
}

// assertOtherClientsAreServed uses every lane. It fails if a reply had to wait for another client's timeout.
func (f *fixture) assertOtherClientsAreServed(blockers []rawConnection) {
	f.Helper()
	for _, path := range []string{"/v1/status", "/v1/cluster", "/metrics"} {
		if actual := f.sendRequest("GET", path, ""); actual.statusCode != http.StatusOK {
			f.Errorf("path=%s: status=%d, expected 200", path, actual.statusCode)
		}
	}
	for index, blocker := range blockers {
		_ = blocker.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
		if _, err := blocker.reader.Peek(1); !errors.Is(err, os.ErrDeadlineExceeded) {
			f.Errorf("blocker %d: error=%v, expected it to be waiting still", index, err)
		}
	}
}

func TestLargeHeaderIsRefused(t *testing.T) {
	f := startFixture(t, newOptions())
	if actual := f.sendRequest("GET", "/healthz", "", "Padding: "+strings.Repeat("x", 2*maxHeaderBytes)); actual.statusCode != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("status=%d, expected 431", actual.statusCode)
	}
}

func TestIncompleteRequestsBlockNobodyAndTimeOut(t *testing.T) {
	t.Parallel()
	f := startFixture(t, newOptions())
	var blockers []rawConnection
	for _, text := range []string{
		"GET /v1/sta",
		"PUT /v1/proposal HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\n{",
		"GET /v1/slots?last=1000 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\n",
		"GET /metrics HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n",
	} {
		blockers = append(blockers, f.openConnection(1, text))
	}
	f.assertOtherClientsAreServed(blockers)
	for _, blocker := range blockers {
		_ = blocker.SetReadDeadline(time.Now().Add(ioTimeout))
		f.assertDisconnected(blocker)
	}
}

func TestSlowReadersAreEvicted(t *testing.T) {
	f := startFixture(t, newOptions())
	// The replies exceed the socket buffers.
	requests := strings.Repeat("GET /v1/slots?last=1000 HTTP/1.1\r\nHost: localhost\r\n\r\n", 40)
	for range 2 * maxLargeReplies {
		f.openConnection(2, requests)
	}
	listener := f.server.service.listener
	testutil.WaitUntil(t, ioTimeout, "an eviction", func() bool { return listener.GetEvictionCount() > 0 })
	f.assertOtherClientsAreServed(nil)
	if size := f.server.service.largeReplies.GetSize(); size > maxLargeReplies {
		t.Errorf("pending large replies=%d, expected at most %d", size, maxLargeReplies)
	}
}

func TestConnectionLimitEvictsIdleConnectionOfLargestHost(t *testing.T) {
	f := startFixture(t, newOptions())
	openIdleConnection := func(hostNumber byte) rawConnection {
		connection := f.openConnection(hostNumber, healthRequest)
		_, _ = io.Copy(io.Discard, f.readReplyHeader(connection))
		return connection
	}
	otherHost, stream, oldest := openIdleConnection(2), f.openStream(1), openIdleConnection(1)
	for range 2 * admission.MaxConnections {
		openIdleConnection(1)
	}
	f.assertDisconnected(oldest)
	f.assertStreamDelivers(stream)
	_, _ = io.WriteString(otherHost, healthRequest)
	f.readReplyHeader(otherHost)
	if actual, expected := f.server.service.listener.GetEvictionCount(), uint64(admission.MaxConnections+3); actual != expected {
		t.Errorf("eviction count=%d, expected %d", actual, expected)
	}
}

func TestSubscriberLimitEvictsOldestStreamOfLargestHost(t *testing.T) {
	f := startFixture(t, newOptions())
	otherHost, oldest := f.openStream(2), f.openStream(1)
	for range maxSubscribers - 2 {
		f.openStream(1)
	}
	newest := f.openStream(1)
	if _, err := io.Copy(io.Discard, oldest); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the oldest stream is open after %v, expected its eviction", ioTimeout)
	}
	f.assertStreamDelivers(otherHost)
	f.assertStreamDelivers(newest)
}

// observedBackend blocks GetRecord for old slots and ExecuteCommand until resume is closed, and detects concurrent GetStatus calls.
type observedBackend struct {
	*backendtest.Backend
	resume                    chan struct{}
	blockedCount, activeCount atomic.Int32
	hasOverlapped             atomic.Bool
}

func (b *observedBackend) GetStatus(ctx context.Context) (model.Status, error) {
	if b.activeCount.Add(1) > 1 {
		b.hasOverlapped.Store(true)
	}
	defer b.activeCount.Add(-1)
	time.Sleep(100 * time.Microsecond)
	return b.Backend.GetStatus(ctx)
}

func (b *observedBackend) GetRecord(ctx context.Context, slot model.Slot) (model.SlotRecord, bool, error) {
	if slot < currentSlot-1000 {
		b.blockedCount.Add(1)
		<-b.resume
	}
	return b.Backend.GetRecord(ctx, slot)
}

func (b *observedBackend) ExecuteCommand(ctx context.Context, command model.Command) (model.Slot, error) {
	b.blockedCount.Add(1)
	<-b.resume
	return b.Backend.ExecuteCommand(ctx, command)
}

func startObservedFixture(t *testing.T) (*fixture, *observedBackend) {
	observed := &observedBackend{Backend: backendtest.NewBackend(), resume: make(chan struct{})}
	t.Cleanup(func() { close(observed.resume) })
	return startFixtureWithBackend(t, newOptions(), observed.Backend, observed), observed
}

func TestPipelinedRequestsRunOneAtATime(t *testing.T) {
	f, observed := startObservedFixture(t)
	const requestCount = 10
	var connections []rawConnection
	for range 20 {
		connections = append(connections, f.openConnection(1, strings.Repeat(healthRequest, requestCount)))
	}
	for _, connection := range connections {
		for range requestCount {
			_, _ = io.Copy(io.Discard, f.readReplyHeader(connection))
		}
	}
	if observed.hasOverlapped.Load() {
		t.Error("two handlers ran at once, expected one at a time")
	}
}

func TestStalledDiskAndPendingCommandLeaveStatusProposalsAndMetrics(t *testing.T) {
	f, observed := startObservedFixture(t)
	f.openConnection(1, "GET /v1/slots/7199990000 HTTP/1.1\r\nHost: localhost\r\n\r\n")
	command := f.openConnection(1, "POST /v1/release HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n{}")
	testutil.WaitUntil(t, ioTimeout, "two blocked requests", func() bool { return observed.blockedCount.Load() == 2 })
	// A pipelined request reaches the read that net/http runs beside the handler.
	_, _ = io.WriteString(command, healthRequest)
	for _, request := range [][2]string{{"GET", "/v1/status"}, {"GET", "/metrics"}, {"DELETE", "/v1/proposal"}} {
		if actual := f.sendRequest(request[0], request[1], ""); actual.statusCode != http.StatusOK {
			t.Errorf("%v: status=%d, expected 200", request, actual.statusCode)
		}
	}
}
