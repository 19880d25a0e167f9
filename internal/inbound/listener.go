// Package inbound holds what the HTTP and fieldbus servers share below their protocols: a TCP listener
// that evicts at its limits, the check that a client's write is not superseded, and rate-limited warnings.
package inbound

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// Options configures a Listener. The functions can be nil.
type Options struct {
	MaxConnections int
	// MaxConnectionsPerHost is 0 for no limit. It does not apply to loopback, where all clients share one address.
	MaxConnectionsPerHost int
	// The accept rate bounds the CPU time that connections cost before their first byte.
	AcceptsPerSecond, AcceptBurst int
	// BacklogLength is 0 for the kernel's default.
	BacklogLength int
	// SendBufferBytes bounds the kernel memory of a client that does not read.
	SendBufferBytes int
	// AdmitHost returns false for a host whose connection is to be closed at once.
	AdmitHost func(netip.Addr) bool
	// NewHostState returns Conn.HostState for a host that has no other connection.
	NewHostState    func() any
	ObserveEviction func(*Conn)
}

// Listener accepts TCP connections. At a limit it evicts another connection instead of refusing the new one.
// It is safe for concurrent use.
type Listener struct {
	socket        atomic.Pointer[net.TCPListener]
	options       Options
	acceptLimiter *rate.Limiter
	evictionCount atomic.Uint64
	// eventCount numbers the accepts and the I/O of all connections.
	eventCount atomic.Uint64

	mutex       sync.Mutex
	connections []*Conn
}

// Listen binds address. ctx bounds only the resolution of a host name.
func Listen(ctx context.Context, address string, options Options) (*Listener, error) {
	l := &Listener{options: options, acceptLimiter: rate.NewLimiter(rate.Limit(options.AcceptsPerSecond), options.AcceptBurst)}
	if err := l.BindAddress(ctx, address); err != nil {
		return nil, err
	}
	return l, nil
}

// BindAddress makes the listener accept on address instead of its present one. The accepted connections stay open.
func (l *Listener) BindAddress(ctx context.Context, address string) error {
	bound, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	socket := bound.(*net.TCPListener)
	if l.options.BacklogLength > 0 {
		// Package net takes the backlog from net.core.somaxconn. A second listen call replaces it.
		rawSocket, _ := socket.SyscallConn()
		_ = rawSocket.Control(func(descriptor uintptr) { _ = syscall.Listen(int(descriptor), l.options.BacklogLength) })
	}
	if previous := l.socket.Swap(socket); previous != nil && previous.Close() != nil {
		_ = socket.Close()
		return net.ErrClosed
	}
	return nil
}

// AcceptConnection returns the next connection of an admitted host.
func (l *Listener) AcceptConnection() (*Conn, error) {
	for {
		time.Sleep(l.acceptLimiter.Reserve().Delay())
		bound := l.socket.Load()
		socket, err := bound.AcceptTCP()
		if err != nil && bound != l.socket.Load() {
			continue
		} else if err != nil {
			return nil, err
		}
		host := socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap().WithZone("")
		if l.options.AdmitHost != nil && !l.options.AdmitHost(host) {
			_ = socket.Close()
			continue
		}
		_ = socket.SetWriteBuffer(l.options.SendBufferBytes) // The kernel's default works too.
		added := newConn(l, socket, host)
		if victim := l.addConnection(added); victim != nil {
			victim.EvictClient()
		}
		return added, nil
	}
}

// GetConnectionCount returns the number of open connections.
func (l *Listener) GetConnectionCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.connections)
}

// GetEvictionCount returns the number of connections that were closed to admit another client.
func (l *Listener) GetEvictionCount() uint64 { return l.evictionCount.Load() }

// Addr returns the bound address.
func (l *Listener) Addr() net.Addr { return l.socket.Load().Addr() }

// Close leaves the accepted connections open.
func (l *Listener) Close() error { return l.socket.Load().Close() }
