package fieldbus

import (
	"fmt"
	"net/netip"
	"testing"
)

// addConnections adds connectionCount connections of host, none of which may cause an eviction.
func addConnections(t *testing.T, table *connectionTable, host string, connectionCount int) (added []*connection) {
	t.Helper()
	for range connectionCount {
		added = append(added, requireEviction(t, table, host, nil))
	}
	return added
}

func requireEviction(t *testing.T, table *connectionTable, host string, expected *connection) (added *connection) {
	t.Helper()
	added = &connection{host: netip.MustParseAddr(host)}
	if evicted := table.addConnection(added); evicted != expected {
		t.Fatalf("host=%s: evicted=%p, expected %p", host, evicted, expected)
	}
	return added
}

func TestHostLimitEvictsLongestIdleConnectionOfThatHost(t *testing.T) {
	table := new(connectionTable)
	addConnections(t, table, "192.0.2.1", 1)
	leaked := addConnections(t, table, "192.0.2.2", maxConnectionsPerHost)
	table.markActive(leaked[0])
	requireEviction(t, table, "192.0.2.2", leaked[1])
	table.removeConnection(leaked[5])
	requireEviction(t, table, "192.0.2.2", nil)
}

func TestTotalLimitEvictsFromHostWithMostConnections(t *testing.T) {
	table := new(connectionTable)
	for index := range MaxConnections - 3 {
		addConnections(t, table, fmt.Sprintf("192.0.2.%d", index), 1)
	}
	leaked := addConnections(t, table, "198.51.100.1", 3)
	requireEviction(t, table, "198.51.100.2", leaked[0])
	requireEviction(t, table, "198.51.100.1", leaked[1])
}
