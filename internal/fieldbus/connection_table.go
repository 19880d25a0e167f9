package fieldbus

import (
	"net/netip"
	"slices"
	"sync"
)

const (
	// MaxConnections bounds the connections of one listener.
	MaxConnections = 32
	// maxConnectionsPerHost does not apply to loopback, where all masters share one address.
	maxConnectionsPerHost = 8
)

// connectionTable selects the connection to evict at a limit. It is safe for concurrent use.
type connectionTable struct {
	mutex sync.Mutex
	// connections is ordered by the time of the last received byte, oldest first.
	connections []*connection
}

// addConnection returns the connection that the caller must close to stay within the limits, or nil.
// That is the longest idle connection of the host with the most connections, so that a host which
// leaks connections evicts only its own.
func (t *connectionTable) addConnection(added *connection) (evicted *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.connections = append(t.connections, added)
	countByHost, highestCount := map[netip.Addr]int{}, 0
	for _, entry := range t.connections {
		countByHost[entry.host]++
		highestCount = max(highestCount, countByHost[entry.host])
	}
	var index int
	switch {
	case countByHost[added.host] > maxConnectionsPerHost && !added.host.IsLoopback():
		index = slices.IndexFunc(t.connections, func(entry *connection) bool { return entry.host == added.host })
	case len(t.connections) > MaxConnections:
		index = slices.IndexFunc(t.connections, func(entry *connection) bool { return countByHost[entry.host] == highestCount })
	default:
		return nil
	}
	evicted = t.connections[index]
	t.connections = slices.Delete(t.connections, index, index+1)
	return evicted
}

// markActive moves active to the end of the eviction order, and returns the number of connections, at least 1.
func (t *connectionTable) markActive(active *connection) (connectionCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.Index(t.connections, active); index >= 0 {
		t.connections = append(slices.Delete(t.connections, index, index+1), active)
	}
	return max(1, len(t.connections))
}

func (t *connectionTable) removeConnection(removed *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.connections = slices.DeleteFunc(t.connections, func(entry *connection) bool { return entry == removed })
}
