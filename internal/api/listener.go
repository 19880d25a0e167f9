package api

import (
	"net"
	"net/netip"
	"sync"
)

// socketSendBufferBytes bounds the kernel memory of a client that does not read.
const socketSendBufferBytes = 64 << 10

// ConnectionLimits selects the connections that a listener accepts. It closes the others at once.
type ConnectionLimits struct {
	Total int
	// PerRemoteHost does not apply to loopback, where all clients share one address.
	PerRemoteHost int
	// AllowHost is nil if all hosts are allowed.
	AllowHost func(netip.Addr) bool
}

type limitedListener struct {
	*net.TCPListener
	limits ConnectionLimits

	mutex       sync.Mutex
	totalCount  int
	countByHost map[netip.Addr]int
}

// Listen returns a TCP listener that enforces limits.
func Listen(address *net.TCPAddr, limits ConnectionLimits) (net.Listener, error) {
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, err
	}
	return &limitedListener{TCPListener: listener, limits: limits, countByHost: map[netip.Addr]int{}}, nil
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		host := connection.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap().WithZone("")
		if l.admitHost(host) {
			_ = connection.SetWriteBuffer(socketSendBufferBytes)
			return &countedConnection{TCPConn: connection, release: sync.OnceFunc(func() { l.releaseHost(host) })}, nil
		}
		_ = connection.Close()
	}
}

func (l *limitedListener) admitHost(host netip.Addr) bool {
	if l.limits.AllowHost != nil && !l.limits.AllowHost(host) {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.totalCount >= l.limits.Total || (!host.IsLoopback() && l.countByHost[host] >= l.limits.PerRemoteHost) {
		return false
	}
	l.totalCount++
	l.countByHost[host]++
	return true
}

func (l *limitedListener) releaseHost(host netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.totalCount--
	if l.countByHost[host]--; l.countByHost[host] == 0 {
		delete(l.countByHost, host)
	}
}

type countedConnection struct {
	*net.TCPConn
	release func()
}

func (c *countedConnection) Close() error {
	c.release()
	return c.TCPConn.Close()
}
