package linkmodel

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// MappingTimeout is for how long after its last outgoing datagram the NAT device of an edge link keeps a mapping.
const MappingTimeout = 30 * time.Second

// mapping admits the datagrams of one peer.
type mapping struct {
	port   uint16
	usedAt time.Duration
}

// translator is the NAT device of an edge link. It is of the strictest common kind: each peer gets its own external
// port, only that peer can use it, and only outgoing datagrams keep it.
type translator struct {
	mappings map[model.NodeID]mapping
	lastPort uint16
}

// findPort returns the external port for peer, or 0 without a mapping.
func (t *translator) findPort(now time.Duration, peer model.NodeID) uint16 {
	if entry := t.mappings[peer]; now-entry.usedAt < MappingTimeout {
		return entry.port
	}
	return 0
}

// openMapping returns the external port of an outgoing datagram.
func (t *translator) openMapping(now time.Duration, peer model.NodeID) uint16 {
	port := t.findPort(now, peer)
	if port == 0 {
		t.lastPort = max(1, t.lastPort+1)
		port = t.lastPort
	}
	if t.mappings == nil {
		t.mappings = map[model.NodeID]mapping{}
	}
	t.mappings[peer] = mapping{port, now}
	return port
}

// AdmitsPort reports whether a datagram from peer to an external port passes the NAT device. port is a
// Transmission.SourcePort, or 0 for the controller's configured address, which Receive alone filters.
func (l *AccessLink) AdmitsPort(now time.Duration, peer model.NodeID, port uint16) bool {
	return port == 0 || port == l.translator.findPort(now, peer)
}
