package admission

import (
	"context"
	"net"

	"github.com/mistral-grid/gridpact/internal/inbound"
)

const (
	// MaxConnections bounds the connections of a Listener.
	MaxConnections = 256
	// defaultLanePercent is the duty cycle of the lane of handshakes, parsing and cheap handlers.
	defaultLanePercent = 25
)

// Listener is a net.Listener for the http.Server that ConfigureServer has prepared.
type Listener struct {
	*inbound.Listener
	lane *Lane
}

// Listen binds address.
func Listen(address *net.TCPAddr) (*Listener, error) {
	listener, err := inbound.Listen(context.Background(), address.String(), inbound.Options{
		MaxConnections: MaxConnections, AcceptsPerSecond: 1000, AcceptBurst: MaxConnections, SendBufferBytes: 64 << 10,
		NewHostState: func() any { return &usageAccount{} },
	})
	if err != nil {
		return nil, err
	}
	return &Listener{Listener: listener, lane: NewLane(defaultLanePercent)}, nil
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	accepted, err := l.AcceptConnection()
	if err != nil {
		return nil, err
	}
	return &connection{
		Conn: accepted, defaultLane: l.lane, ctx: accepted.GetContext(), hostUsage: accepted.HostState.(*usageAccount),
		times:    exchangeTimes{socket: accepted, openedAt: accepted.GetReplyTime()},
		arrivals: arrivalTimes{socket: accepted, drainedAt: accepted.GetEstablishedTime()},
	}, nil
}
