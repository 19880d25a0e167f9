package admission

import (
	"cmp"
	"context"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// MaxConnections bounds the connections of a Listener.
	MaxConnections = 256
	// maxAcceptRate, per second, bounds the time that connections cost before their first byte.
	maxAcceptRate = 1000
	// sendBufferBytes bounds the kernel memory of a client that does not read.
	sendBufferBytes = 64 << 10
	// defaultLanePercent is the duty cycle of the lane of handshakes, parsing and cheap handlers.
	defaultLanePercent = 25
)

// Listener is a net.Listener for the http.Server that ConfigureServer has prepared.
type Listener struct {
	*net.TCPListener
	lane          *Lane
	acceptLimiter *rate.Limiter
	startTime     time.Time
	evictionCount atomic.Uint64

	mutex       sync.Mutex
	connections []*connection
}

// Listen binds address.
func Listen(address *net.TCPAddr) (*Listener, error) {
	socket, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, err
	}
	return &Listener{TCPListener: socket, lane: NewLane(defaultLanePercent), acceptLimiter: rate.NewLimiter(maxAcceptRate, MaxConnections), startTime: time.Now()}, nil
}

// Accept admits every connection. At MaxConnections it evicts another one.
func (l *Listener) Accept() (net.Conn, error) {
	time.Sleep(l.acceptLimiter.Reserve().Delay())
	socket, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	_ = socket.SetWriteBuffer(sendBufferBytes) // The kernel's default works too.
	added := &connection{Conn: socket, listener: l, hostUsage: &usageAccount{}, host: socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()}
	added.ctx, added.cancel = context.WithCancel(context.Background())
	added.markActive()
	if victim := l.addConnection(added); victim != nil {
		l.evictConnection(victim)
	}
	return added, nil
}

// GetEvictionCount returns the number of connections that were closed to admit another client.
func (l *Listener) GetEvictionCount() uint64 { return l.evictionCount.Load() }

// addConnection returns the connection to evict, or nil. It is one of the host with the
// most connections, so that a host which leaks connections evicts only its own.
func (l *Listener) addConnection(added *connection) (victim *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) >= MaxConnections {
		candidates := listLargestOwners(l.connections, func(entry *connection) netip.Addr { return entry.host })
		victim = slices.MinFunc(candidates, func(a, b *connection) int { return cmp.Compare(a.getRetentionRank(), b.getRetentionRank()) })
	}
	if index := slices.IndexFunc(l.connections, func(entry *connection) bool { return entry.host == added.host }); index >= 0 {
		added.hostUsage = l.connections[index].hostUsage
	}
	l.connections = append(l.connections, added)
	return victim
}

// getRetentionRank is lowest for the connection that has been idle longest.
func (c *connection) getRetentionRank() int64 {
	if c.isPinned.Load() {
		return math.MaxInt64
	}
	return c.lastActivity.Load()
}

func (l *Listener) evictConnection(victim *connection) {
	l.evictionCount.Add(1)
	// A reset discards the unsent data at once, and leaves no socket in the kernel.
	_ = victim.Conn.(*net.TCPConn).SetLinger(0)
	_ = victim.closeSocket()
}

func (l *Listener) removeConnection(removed *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections = slices.DeleteFunc(l.connections, func(entry *connection) bool { return entry == removed })
}

// listLargestOwners returns, in order, the items of the owners that have the most items.
func listLargestOwners[Item any, Owner comparable](items []Item, getOwner func(Item) Owner) []Item {
	countByOwner, highestCount := map[Owner]int{}, 0
	for _, item := range items {
		owner := getOwner(item)
		countByOwner[owner]++
		highestCount = max(highestCount, countByOwner[owner])
	}
	return slices.DeleteFunc(slices.Clone(items), func(item Item) bool { return countByOwner[getOwner(item)] < highestCount })
}
