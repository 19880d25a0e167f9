package inbound

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
)

const maxConnections, maxConnectionsPerHost = 32, 8

// addConnections adds connectionCount connections of host, none of which may cause an eviction.
func addConnections(t *testing.T, listener *Listener, host string, connectionCount int) (added []*Conn) {
	t.Helper()
	for range connectionCount {
		added = append(added, requireEviction(t, listener, host, nil))
	}
	return added
}

func requireEviction(t *testing.T, listener *Listener, host string, expected *Conn) (added *Conn) {
	t.Helper()
	added = &Conn{listener: listener, Host: netip.MustParseAddr(host)}
	if evicted := listener.addConnection(added); evicted != expected {
		t.Fatalf("host=%s: evicted=%p, expected %p", host, evicted, expected)
	}
	listener.removeConnection(expected)
	return added
}

func TestHostLimitEvictsLongestIdleConnectionOfThatHost(t *testing.T) {
	listener := &Listener{options: Options{MaxConnections: maxConnections, MaxConnectionsPerHost: maxConnectionsPerHost}}
	addConnections(t, listener, "192.0.2.1", 1)
	leaked := addConnections(t, listener, "192.0.2.2", maxConnectionsPerHost)
	leaked[0].markActive()
	requireEviction(t, listener, "192.0.2.2", leaked[1])
	listener.removeConnection(leaked[5])
	requireEviction(t, listener, "192.0.2.2", nil)
}

func TestTotalLimitEvictsFromHostWithMostConnections(t *testing.T) {
	listener := &Listener{options: Options{MaxConnections: maxConnections, MaxConnectionsPerHost: maxConnectionsPerHost}}
	for index := range maxConnections - 3 {
		addConnections(t, listener, fmt.Sprintf("192.0.2.%d", index), 1)
	}
	leaked := addConnections(t, listener, "198.51.100.1", 3)
	requireEviction(t, listener, "198.51.100.2", leaked[0])
	requireEviction(t, listener, "198.51.100.1", leaked[1])
}

func TestListLargestOwners(t *testing.T) {
	actual := ListLargestOwners([]string{"a1", "b1", "c1", "c2", "b2"}, func(item string) byte { return item[0] })
	if expected := []string{"b1", "c1", "c2", "b2"}; !slices.Equal(actual, expected) {
		t.Errorf("items=%v, expected %v", actual, expected)
	}
}

func TestPinnedConnectionsAreEvictedLastButBeforeNewOne(t *testing.T) {
	listener := &Listener{options: Options{MaxConnections: 2}}
	existing := addConnections(t, listener, "192.0.2.1", 2)
	existing[0].SetPinned(true)
	requireEviction(t, listener, "192.0.2.1", existing[1]).SetPinned(true)
	requireEviction(t, listener, "192.0.2.1", existing[0])
}
