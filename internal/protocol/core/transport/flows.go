package transport

import (
	"maps"
	"net/netip"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// An edge site sends directly to every core site. Its firewall or NAT device then admits that site's datagrams for a
// time, which is a flow. Any other datagram for an edge site goes through one of its hubs, in a wire.Forward.
// See docs/protocol/edge-transport.md.

// replyTimeout is for how long a core site other than a hub uses a flow. It covers the reply to a request. Only the
// hubs learn of a new address at once, so an older flow is less reliable than they are.
const replyTimeout = 2 * time.Second

// Directory says which controllers are edge sites, and which hubs they have.
type Directory interface {
	IsEdge(id model.NodeID) bool
	// GetHubs returns false for an edge site that is in no cell, such as a removed one.
	GetHubs(edge model.NodeID) (active, standby model.NodeID, hasHubs bool)
}

// Contact holds the monotonic times of the last direct datagram to and from a peer. Each is 0 without one.
type Contact struct{ SentAt, HeardAt time.Duration }

// flow is what a core site knows of the path to one edge site. Its times are monotonic.
type flow struct {
	// address is the source of the fresh datagram with the newest timestamp, newestSentAt, which arrived at heardAt.
	address               netip.AddrPort
	newestSentAt, heardAt time.Duration
	// requestSource is that of the last datagram with a full timestamp, which arrived at requestedAt. Those are
	// accepted at any age, so that a site with a wrong clock gets an answer. A replay redirects only its own answer.
	requestSource netip.AddrPort
	requestedAt   time.Duration
	// prefersStandby alternates the hubs that forward, so that a copy or a retry avoids a failed hub or path.
	prefersStandby bool
}

// route is the next hop of a datagram. address is zero unless nextHop is an edge site with a flow.
type route struct {
	nextHop model.NodeID
	address netip.AddrPort
}

func (t *Transport) isEdge(id model.NodeID) bool { return t.directory != nil && t.directory.IsEdge(id) }

// GetContact returns the zero value unless this controller is an edge site.
func (t *Transport) GetContact(peer model.NodeID) Contact { return t.contacts[peer] }

// ObserveSource takes an authentic datagram that has come directly from source. If that moves the address of an open
// flow, it returns the previous address, and else the zero address.
func (t *Transport) ObserveSource(
	ctx *step.Context,
	received *wire.Received,
	source netip.AddrPort,
) (previous netip.AddrPort) {
	now, sender := ctx.Instant.Monotonic, received.Sender
	if t.isEdge(ctx.ID) {
		t.contacts[sender] = Contact{t.contacts[sender].SentAt, now}
	}
	if !t.isEdge(sender) {
		return netip.AddrPort{}
	}
	entry := t.flows[sender]
	if received.HasFullTimestamp {
		entry.requestSource, entry.requestedAt = source, now
	}
	// Once the newest timestamp is stale, any fresh one is later, even after a step of the clock.
	isNewest := received.SentAt >= entry.newestSentAt || now-entry.heardAt >= 2*wire.Freshness
	if received.IsFresh && isNewest {
		if source != entry.address && now-entry.heardAt < timeconst.FlowTimeout {
			previous = entry.address
		}
		entry.address, entry.newestSentAt, entry.heardAt = source, received.SentAt, now
	}
	t.flows[sender] = entry
	return previous
}

// HasFlow reports whether this controller can pass a Forward on to edge.
func (t *Transport) HasFlow(ctx *step.Context, edge model.NodeID) bool {
	entry := t.flows[edge]
	return entry.address.IsValid() && ctx.Instant.Monotonic-entry.heardAt < timeconst.FlowTimeout
}

// ExpireFlows frees the entries that have timed out, once in each period of that timeout.
func (t *Transport) ExpireFlows(ctx *step.Context) {
	now := ctx.Instant.Monotonic
	if now-t.flowsExpiredAt < timeconst.FlowTimeout {
		return
	}
	t.flowsExpiredAt = now
	maps.DeleteFunc(t.flows, func(_ model.NodeID, entry flow) bool {
		return now-max(entry.heardAt, entry.requestedAt) >= timeconst.FlowTimeout
	})
}

// selectRoute returns the next hop of bundle.
func (t *Transport) selectRoute(ctx *step.Context, bundle *step.Bundle) route {
	to := bundle.To
	if !t.isEdge(to) {
		return route{nextHop: to}
	}
	now, entry := ctx.Instant.Monotonic, t.flows[to]
	direct := route{nextHop: to}
	if t.HasFlow(ctx, to) {
		direct.address = entry.address
	}
	switch message := bundle.GetMessages()[0].(type) {
	case *wire.Forward, *wire.Keepalive:
		return direct
	case *wire.ProbeReply, *wire.Chunk:
		if entry.requestSource.IsValid() && now-entry.requestedAt < replyTimeout {
			return route{to, entry.requestSource}
		}
	case *wire.Probe:
		// A term query answers a datagram that was not authentic. Without a flow, the driver uses that one's source.
		if message.IsTermQuery && !t.isEdge(ctx.ID) {
			return direct
		}
	}
	if direct.address.IsValid() && now-entry.heardAt < replyTimeout {
		return direct
	}
	active, standby, hasHubs := t.directory.GetHubs(to)
	switch {
	case !hasHubs, ctx.ID == standby && direct.address.IsValid():
		return direct
	case ctx.ID == active:
		// If the path is blocked, forwarded decisions would keep the edge site from turning to its standby.
		return direct
	case ctx.ID != standby && entry.prefersStandby:
		entry.prefersStandby = false
		t.flows[to] = entry
		return route{nextHop: standby}
	default:
		entry.prefersStandby = true
		t.flows[to] = entry
		return route{nextHop: active}
	}
}

// wrapBundle returns the bundle that carries bundle to hub, or false if bundle exceeds a datagram.
func (t *Transport) wrapBundle(ctx *step.Context, bundle *step.Bundle, hub model.NodeID) (step.Bundle, bool) {
	inner := t.sealBundle(ctx, bundle)
	return bundle.Wrap(hub, &wire.Forward{To: bundle.To, Datagram: string(inner)}), len(inner) <= wire.MaxDatagramBytes
}

// OpenForwarded is Receive for the datagram in a Forward, which has used the link only as part of that.
func (t *Transport) OpenForwarded(ctx *step.Context, forward *wire.Forward, isTimeKnown bool) (wire.Received, bool) {
	return t.openDatagram(ctx, []byte(forward.Datagram), isTimeKnown)
}
