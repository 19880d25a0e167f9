package timeconst

import "time"

const (
	// MinMappingTimeout is the shortest time for which a firewall or NAT device must keep an idle UDP flow.
	// It is the default of Linux for a flow without a reply.
	MinMappingTimeout = 30 * time.Second
	// FlowTimeout is for how long a hub sends to the source of an edge site's last datagram.
	FlowTimeout = MinMappingTimeout - 3*time.Second
	// KeepaliveInterval is the longest time between two datagrams of an edge site to a hub. One can be lost.
	KeepaliveInterval = 12 * time.Second
)
