package fieldbus

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	bindRetryInterval = time.Second
	// bindTimeout bounds the resolution of a host name.
	bindTimeout         = time.Second
	acceptRetryInterval = 100 * time.Millisecond
	// The accept rate bounds the CPU time that a master in a reconnect loop costs.
	acceptsPerSecond = 500
	acceptBurst      = 100
	// backlogLength bounds the wait of a new connection behind those of such a master, at 256 ms.
	backlogLength = 128
)

// Listener is a net.Listener that binds its address as soon as that is possible, and enforces
// the allow list, the connection limits and the input rate. Only one goroutine may call Accept.
type Listener struct {
	address       string
	allowList     allowList
	table         *connectionTable
	acceptLimiter *rate.Limiter
	logger        *slog.Logger
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc

	// bindDone is closed when the bind attempts have ended. socket is nil if Close ended them.
	bindDone chan struct{}
	socket   net.Listener

	bindWarning, acceptWarning, refusalWarning, evictionWarning *Warning
}

// listen returns an error only for invalid options. A failed bind is logged and retried in the background.
func listen(flagPrefix string, options Options) (*Listener, error) {
	_, port, err := net.SplitHostPort(options.Address)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	if err != nil {
		return nil, fmt.Errorf("%s-listen=%q, expected HOST:PORT: %w", flagPrefix, options.Address, err)
	}
	allowList, err := parseAllowList(flagPrefix, options)
	if err != nil {
		return nil, err
	}
	logger := options.Logger
	l := &Listener{
		address: options.Address, allowList: allowList, table: new(connectionTable), logger: logger, bindDone: make(chan struct{}),
		acceptLimiter:   rate.NewLimiter(acceptsPerSecond, acceptBurst),
		bindWarning:     NewWarning(logger, "cannot listen for masters; retrying every second"),
		acceptWarning:   NewWarning(logger, "cannot accept a master's connection"),
		refusalWarning:  NewWarning(logger, "refused a master that is not in "+flagPrefix+"-allow"),
		evictionWarning: NewWarning(logger, "evicted a master's connection at the connection limit"),
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	if l.bindAddress() {
		close(l.bindDone)
		return l, nil
	}
	go func() {
		defer close(l.bindDone)
		for l.waitInterval(bindRetryInterval) && !l.bindAddress() {
		}
	}()
	return l, nil
}

func (l *Listener) bindAddress() (isBound bool) {
	ctx, cancel := context.WithTimeout(l.ctx, bindTimeout)
	defer cancel()
	socket, err := new(net.ListenConfig).Listen(ctx, "tcp", l.address)
	if err != nil {
		l.bindWarning.Log("address", l.address, "error", err)
		return false
	}
	// Package net takes the backlog from net.core.somaxconn. A second listen call replaces it.
	rawSocket, _ := socket.(*net.TCPListener).SyscallConn()
	_ = rawSocket.Control(func(descriptor uintptr) { _ = syscall.Listen(int(descriptor), backlogLength) })
	l.socket = socket
	l.logger.Info("listening for masters", "address", socket.Addr().String())
	return true
}

// waitInterval returns false if the listener is closed before interval has passed.
func (l *Listener) waitInterval(interval time.Duration) (isOpen bool) {
	select {
	case <-time.After(interval):
		return true
	case <-l.ctx.Done():
		return false
	}
}

// Accept returns the next admitted connection. Its only error is net.ErrClosed, after Close.
func (l *Listener) Accept() (net.Conn, error) {
	<-l.bindDone
	for l.acceptLimiter.Wait(l.ctx) == nil {
		socket, err := l.socket.Accept()
		if err == nil {
			if connection := l.admitSocket(socket.(*net.TCPConn)); connection != nil {
				return connection, nil
			}
		} else if l.waitInterval(acceptRetryInterval) {
			l.acceptWarning.Log("error", err)
		}
	}
	return nil, net.ErrClosed
}

// admitSocket closes socket and returns nil if its host is not allowed.
func (l *Listener) admitSocket(socket *net.TCPConn) *connection {
	if host := getHost(socket.RemoteAddr()); !l.allowList.containsHost(host) {
		l.refusalWarning.Log("master", host)
		_ = socket.Close()
		return nil
	}
	added := newConnection(socket, l.table)
	if evicted := l.table.addConnection(added); evicted != nil {
		l.evictionWarning.Log("connection", evicted.RemoteAddr().String())
		_ = evicted.Close()
	}
	_ = socket.SetWriteBuffer(sendBufferBytes)
	return added
}

// Addr returns the bound address, or the unspecified address while the bind is being retried.
func (l *Listener) Addr() net.Addr {
	select {
	case <-l.bindDone:
		if l.socket != nil {
			return l.socket.Addr()
		}
	default:
	}
	return &net.TCPAddr{}
}

// Close stops binding and accepting. It leaves the accepted connections open.
func (l *Listener) Close() error {
	l.cancel()
	<-l.bindDone
	if l.socket == nil {
		return nil
	}
	return l.socket.Close()
}
