package inbound

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
)

// addConnection returns the connection to evict, or nil. That is the longest idle connection of
// the host with the most connections, so that a host which leaks connections evicts only its own.
func (l *Listener) addConnection(added *Conn) (victim *Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	candidates := slices.DeleteFunc(slices.Clone(l.connections), func(entry *Conn) bool { return entry.Host != added.Host })
	if len(candidates) > 0 {
		added.HostState = candidates[0].HostState
	} else if l.options.NewHostState != nil {
		added.HostState = l.options.NewHostState()
	}
	added.markActive()
	l.connections = append(l.connections, added)
	if hostLimit := l.options.MaxConnectionsPerHost; hostLimit == 0 || len(candidates) < hostLimit || added.Host.IsLoopback() {
		if len(l.connections) <= l.options.MaxConnections {
			return nil
		}
		candidates = ListLargestOwners(l.connections, func(entry *Conn) netip.Addr { return entry.Host })
		candidates = slices.DeleteFunc(candidates, func(entry *Conn) bool { return entry == added })
	}
	return slices.MinFunc(candidates, func(a, b *Conn) int { return cmp.Compare(a.getRetentionRank(), b.getRetentionRank()) })
}

func (l *Listener) removeConnection(removed *Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections = slices.DeleteFunc(l.connections, func(entry *Conn) bool { return entry == removed })
}

func (c *Conn) markActive() { c.lastEvent.Store(c.listener.eventCount.Add(1)) }

// SetPinned sets whether the connection is the last of its host to be evicted.
func (c *Conn) SetPinned(isPinned bool) { c.isPinned.Store(isPinned) }

// getRetentionRank is lowest for the connection that has been idle longest.
func (c *Conn) getRetentionRank() uint64 {
	if c.isPinned.Load() {
		return math.MaxUint64
	}
	return c.lastEvent.Load()
}

// EvictClient closes the connection to admit another client.
func (c *Conn) EvictClient() {
	c.listener.evictionCount.Add(1)
	if observe := c.listener.options.ObserveEviction; observe != nil {
		observe(c)
	}
	c.ResetConnection()
}

// ListLargestOwners returns, in order, the items of the owners that have the most items.
func ListLargestOwners[Item any, Owner comparable](items []Item, getOwner func(Item) Owner) []Item {
	countByOwner, highestCount := map[Owner]int{}, 0
	for _, item := range items {
		owner := getOwner(item)
		countByOwner[owner]++
		highestCount = max(highestCount, countByOwner[owner])
	}
	return slices.DeleteFunc(slices.Clone(items), func(item Item) bool { return countByOwner[getOwner(item)] < highestCount })
}
