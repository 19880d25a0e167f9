package admission

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/inbound"
)

type connectionContextKey struct{}

// ConfigureServer sets ConnContext and ConnState, and wraps Handler. server must serve only HTTP/1, from a Listener or TLS over one.
//
// A handler starts in the default lane with the body in memory, and leaves it at its first socket write. Before it waits for
// anything else, or computes for more than about 100 µs, it must call LeaveLane or EnterLane.
// prepareBody returns the limit of a request's body, or 0 to pass the request on without its body.
func ConfigureServer(server *http.Server, prepareBody func(http.ResponseWriter, *http.Request) (maxBytes int64)) {
	// net/http would answer "OPTIONS *" without the handler, and so without a lane.
	server.DisableGeneralOptionsHandler = true
	server.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		return context.WithValue(ctx, connectionContextKey{}, unwrapConnection(socket))
	}
	server.ConnState = func(socket net.Conn, state http.ConnState) {
		switch current := unwrapConnection(socket); state {
		case http.StateNew:
			current.arrivals.observeIdleConnection()
		case http.StateActive:
			// Unlike the handler, this precedes the background read of net/http, which can take later input.
			current.arrivals.observeRequest()
		case http.StateIdle:
			current.arrivals.observeIdleConnection()
			current.setServing(false)
			current.times.observeReply()
		default:
		}
	}
	next := server.Handler
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		current := getConnection(request)
		defer current.SetPinned(false)
		defer current.leaveLane()
		current.times.observeRequest()
		buffered, err := bufferBody(writer, request, prepareBody(writer, request))
		current.setServing(true)
		EnterDefaultLane(request)
		if err != nil {
			jsonreply.WriteError(writer, err)
			return
		}
		next.ServeHTTP(writer, buffered)
	})
}

// bufferBody returns request with its body in memory. After an error, the connection closes with the reply.
func bufferBody(writer http.ResponseWriter, request *http.Request, maxBytes int64) (*http.Request, error) {
	if request.ContentLength == 0 {
		return request, nil
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBytes))
	if err == nil {
		return replaceBody(request, body), nil
	}
	// net/http would otherwise parse up to 256 kB more of the body, outside any lane.
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now())
	writer.Header().Set("Connection", "close")
	if maxBytes == 0 {
		return replaceBody(request, nil), nil
	}
	if errors.As(err, new(*http.MaxBytesError)) {
		return nil, jsonreply.NewError(http.StatusBadRequest, "the body exceeds the limit of %d bytes", maxBytes)
	}
	return nil, jsonreply.NewError(http.StatusBadRequest, "read body: %v", err)
}

func replaceBody(request *http.Request, body []byte) *http.Request {
	buffered := *request
	buffered.Body = io.NopCloser(bytes.NewReader(body))
	return &buffered
}

// EnterLane waits until request holds the lock of lane instead of any other. If its connection is closed, it aborts the handler.
func EnterLane(request *http.Request, lane *Lane) {
	if !getConnection(request).enterLane(lane) {
		panic(http.ErrAbortHandler)
	}
}

// EnterDefaultLane is EnterLane for the lane in which a handler starts.
func EnterDefaultLane(request *http.Request) {
	EnterLane(request, getConnection(request).defaultLane)
}

// LeaveLane releases the lock that request holds, if any.
func LeaveLane(request *http.Request) { getConnection(request).leaveLane() }

// PinConnection makes the connection the last of its host to be evicted at MaxConnections, until the handler returns.
func PinConnection(request *http.Request) { getConnection(request).SetPinned(true) }

// GetEarliestArrival returns a time at which the host had not yet received the whole header of request.
func GetEarliestArrival(request *http.Request) time.Time {
	return getConnection(request).arrivals.getRequestArrival()
}

// NewWrite describes request, which changes the controller's state. The request holds no lane while its client is probed.
func NewWrite(request *http.Request) inbound.Write { return NewRedirectedWrite(request, time.Time{}) }

// NewRedirectedWrite is NewWrite for a request that follows a redirect from the time sentAfter, unless that is zero.
func NewRedirectedWrite(request *http.Request, sentAfter time.Time) inbound.Write {
	current := getConnection(request)
	write := current.times.newWrite(sentAfter)
	write.ProbeClient = func() error {
		current.leaveLane()
		current.WaitForPendingClose()
		if !current.enterLane(current.defaultLane) {
			return net.ErrClosed
		}
		return nil
	}
	return write
}

func getConnection(request *http.Request) *connection {
	return request.Context().Value(connectionContextKey{}).(*connection)
}

func unwrapConnection(socket net.Conn) *connection {
	if secureSocket, isTLS := socket.(*tls.Conn); isTLS {
		socket = secureSocket.NetConn()
	}
	return socket.(*connection)
}
