package protocol

import (
	"fmt"
	"net/netip"

	"github.com/mistral-grid/gridpact/internal/protocol/liveness/health"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// This file routes what keeps edge sites reachable.

// edgeDirectory implements transport.Directory.
type edgeDirectory struct{ engine *Engine }

// IsEdge also holds for a removed edge site, which gets the answers about its removal and the output on its flow.
func (d edgeDirectory) IsEdge(id model.NodeID) bool {
	cluster := &d.engine.schedule.Topology.Cluster
	if cluster.IsEdge(id) || cluster.IsMember(id) {
		return cluster.IsEdge(id)
	}
	last := d.engine.catalog.FindLastMembership(id)
	return last != nil && last.Cluster.IsEdge(id)
}

func (d edgeDirectory) GetHubs(edge model.NodeID) (active, standby model.NodeID, hasHubs bool) {
	// A removed controller keeps its last topology.
	if !d.engine.schedule.Topology.IsEdge(edge) || d.engine.epochs.IsRemoved() {
		return 0, 0, false
	}
	active, standby = d.engine.schedule.GetHubs(edge)
	return active, standby, true
}

// observeSource takes the source of an authentic datagram, and returns Receipt.PreviousSource.
func (e *Engine) observeSource(received *wire.Received, source netip.AddrPort) netip.AddrPort {
	previous := e.transport.ObserveSource(&e.ctx, received, source)
	if previous.IsValid() {
		if active, standby, hasHubs := (edgeDirectory{e}).GetHubs(received.Sender); hasHubs &&
			(e.ctx.ID == active || e.ctx.ID == standby) {
			e.keepalives.ReportNewAddress(received.Sender)
		}
	}
	return previous
}

// handleForward passes forward on at a hub, and opens it at its edge site. It never takes a second hub.
func (e *Engine) handleForward(forward *wire.Forward) {
	if forward.To != e.ctx.ID {
		if e.transport.HasFlow(&e.ctx, forward.To) {
			e.ctx.Reply(forward.To, budget.Reply, forward)
		}
		return
	}
	// The delay of a forwarded datagram is that of no single link, so the meters do not get it.
	received, isAuthentic := e.transport.OpenForwarded(&e.ctx, forward, e.clock.GetFrame().IsCurrent(e.ctx.Instant))
	if isAuthentic {
		e.keepalives.ObserveForwarded(received.Sender)
	} else {
		e.handleUnreadable(&received)
	}
	e.dispatchReceived(&received)
}

// keepFlowsOpen runs at the start of each slot.
func (e *Engine) keepFlowsOpen() {
	e.transport.ExpireFlows(&e.ctx)
	e.keepalives.StartSlot(e.schedule.IsStalled())
	// The decisions of a hub that a firewall blocks are no loss of the link.
	if e.keepalives.IsActiveHubSilent() {
		e.lossMeter.DiscardSilences()
	}
	for _, hub := range e.keepalives.ListUnreachableHubs() {
		e.peers.Report(hub, health.ProblemUnreachableHub)
	}
}

// explainUnreachableHubs returns "" unless this is an edge site whose keepalives get no answer.
func (e *Engine) explainUnreachableHubs() string {
	hubs := e.keepalives.ListUnreachableHubs()
	if len(hubs) == 0 {
		return ""
	}
	return fmt.Sprintf("; this edge site gets no answer from its hubs with ids=%v: they are down, its uplink is, "+
		"or a firewall lacks the rules of `gridpact firewall`", hubs)
}
