package fieldbus

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/securitylog"
)

const (
	bindRetryInterval = time.Second
	// bindTimeout bounds the resolution of a host name.
	bindTimeout         = time.Second
	acceptRetryInterval = 100 * time.Millisecond
	// MaxConnections bounds the connections of one listener.
	MaxConnections = 32
	// backlogLength bounds the wait of a new connection behind those of such a master, at 256 ms.
	backlogLength = 128
)

// Listener binds its address as soon as that is possible, and enforces the allow list, the connection limits and the input rate.
type Listener struct {
	address string
	options inbound.Options
	logger  *slog.Logger
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc

	// bindDone is closed when the bind attempts have ended. socket is nil if Close ended them.
	bindDone chan struct{}
	socket   *inbound.Listener

	readReserve *rate.Limiter

	bindWarning, acceptWarning *inbound.Warning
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
	refusalWarning := inbound.NewWarning(securitylog.NewLogger(logger, securitylog.RefusedCredential),
		"refused a master that is not in "+flagPrefix+"-allow")
	evictionWarning := inbound.NewWarning(logger, "evicted a master's connection at the connection limit")
	l := &Listener{
		address: options.Address, logger: logger, bindDone: make(chan struct{}), readReserve: rate.NewLimiter(reserveBytesPerSecond, reserveBytes),
		bindWarning:   inbound.NewWarning(logger, "cannot listen for masters; retrying every second"),
		acceptWarning: inbound.NewWarning(logger, "cannot accept a master's connection"),
	}
	l.options = inbound.Options{
		MaxConnections: MaxConnections, MaxConnectionsPerHost: 8, AcceptsPerSecond: 500, AcceptBurst: 100, BacklogLength: backlogLength, SendBufferBytes: 16 << 10,
		AdmitHost: func(host netip.Addr) bool {
			isAllowed := allowList.containsHost(host)
			if !isAllowed {
				refusalWarning.Log("master", host)
			}
			return isAllowed
		},
		ObserveEviction: func(evicted *inbound.Conn) { evictionWarning.Log("connection", evicted.RemoteAddr().String()) },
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
	socket, err := inbound.Listen(ctx, l.address, l.options)
	if err != nil {
		l.bindWarning.Log("address", l.address, "error", err)
		return false
	}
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

// AcceptConnection returns the next admitted connection. Its only error is net.ErrClosed, after Close.
func (l *Listener) AcceptConnection() (*Connection, error) {
	<-l.bindDone
	for l.ctx.Err() == nil {
		accepted, err := l.socket.AcceptConnection()
		if err == nil {
			return newConnection(accepted, l.socket, l.readReserve), nil
		}
		if l.waitInterval(acceptRetryInterval) {
			l.acceptWarning.Log("error", err)
		}
	}
	return nil, net.ErrClosed
}

// Addr returns the bound address, or the unspecified address while the bind is being retried.
func (l *Listener) Addr() net.Addr {
	if l.isBound() {
		return l.socket.Addr()
	}
	return &net.TCPAddr{}
}

func (l *Listener) isBound() bool {
	select {
	case <-l.bindDone:
		return l.socket != nil
	default:
		return false
	}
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
