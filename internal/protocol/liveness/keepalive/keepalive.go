// Package keepalive keeps the flows from an edge site to its hubs open, and finds out which hubs it cannot reach.
package keepalive

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/core/transport"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

const (
	// retryInterval separates the requests to a hub that does not answer. It is also the silence after which the
	// active hub, which sends in every slot, is asked for a reply.
	retryInterval = 2 * time.Second
	// standbySilence is that silence for the standby. With a shorter one, each keepalive would cost a reply.
	standbySilence = 3 * timeconst.KeepaliveInterval
	// maxUnansweredCount is the number of requests in a row after which a hub counts as unreachable.
	maxUnansweredCount = 3
	// minUrgentInterval limits the keepalives that other datagrams trigger.
	minUrgentInterval = model.SlotDuration
)

// Links is the part of the transport that a Sender reads.
type Links interface {
	GetContact(peer model.NodeID) transport.Contact
}

// hubState belongs to one present hub. Its times are monotonic.
type hubState struct {
	id model.NodeID
	// sentAt is that of the last keepalive, and requestedAt that of the last one that requested a reply.
	sentAt, requestedAt time.Duration
	unansweredCount     int
}

// Sender belongs to one controller. It sends nothing at a core site.
type Sender struct {
	ctx       *step.Context
	directory transport.Directory
	links     Links
	// hubs is empty, or holds the active hub and the standby.
	hubs []hubState
}

// NewSender returns a sender that knows no hub before the first UpdateHubs.
func NewSender(ctx *step.Context, directory transport.Directory, links Links) *Sender {
	return &Sender{ctx: ctx, directory: directory, links: links}
}

func (s *Sender) findHub(id model.NodeID) int {
	return slices.IndexFunc(s.hubs, func(hub hubState) bool { return hub.id == id })
}

// UpdateHubs follows the directory. It sends to a new hub at once, which can have restarted since its last use.
func (s *Sender) UpdateHubs() {
	if !s.directory.IsEdge(s.ctx.ID) {
		s.hubs = nil
		return
	}
	active, standby, hasHubs := s.directory.GetHubs(s.ctx.ID)
	if !hasHubs {
		s.hubs = nil
		return
	}
	if len(s.hubs) > 0 && s.hubs[0].id == active && s.hubs[1].id == standby {
		return
	}
	hubs := []hubState{{id: active}, {id: standby}}
	for rank := range hubs {
		if index := s.findHub(hubs[rank].id); index >= 0 {
			hubs[rank] = s.hubs[index]
		} else {
			s.sendKeepalive(&hubs[rank], true)
		}
	}
	s.hubs = hubs
}

// StartSlot sends the keepalives that are due. isStalled is set while no decisions arrive.
func (s *Sender) StartSlot(isStalled bool) {
	s.UpdateHubs()
	now := s.ctx.Instant.Monotonic
	for rank := range s.hubs {
		hub, maxSilence := &s.hubs[rank], standbySilence
		if rank == 0 || isStalled {
			maxSilence = retryInterval
		}
		contact := s.links.GetContact(hub.id)
		if contact.HeardAt >= hub.requestedAt {
			hub.unansweredCount = 0
		}
		needsReply := hub.unansweredCount > 0 || now-contact.HeardAt >= maxSilence
		if needsReply && now-hub.requestedAt >= retryInterval {
			s.sendKeepalive(hub, true)
		} else if now-max(contact.SentAt, hub.sentAt) >= timeconst.KeepaliveInterval {
			// This takes the place of a request that would be due before the next keepalive.
			s.sendKeepalive(hub, now-contact.HeardAt >= standbySilence-timeconst.KeepaliveInterval/2)
		}
	}
}

func (s *Sender) sendKeepalive(hub *hubState, requestsReply bool) {
	// The limits of the request classes fall to one datagram on an overloaded link, which the probes would take.
	if !s.ctx.Send(hub.id, budget.Reply, &wire.Keepalive{RequestsReply: requestsReply}) {
		return
	}
	hub.sentAt = s.ctx.Instant.Monotonic
	if requestsReply {
		hub.requestedAt = hub.sentAt
		hub.unansweredCount++
	}
}

func (s *Sender) sendUrgently(hub *hubState) {
	if s.ctx.Instant.Monotonic-hub.sentAt >= minUrgentInterval {
		s.sendKeepalive(hub, true)
	}
}

// HandleKeepalive answers at a hub. At an edge site, it passes the news of its address on to the other hub.
func (s *Sender) HandleKeepalive(from model.NodeID, message *wire.Keepalive) {
	if message.RequestsReply {
		s.ctx.Reply(from, budget.Reply, &wire.Keepalive{})
	}
	for index := range s.hubs {
		if message.ReportsNewAddress && s.hubs[index].id != from {
			s.sendUrgently(&s.hubs[index])
		}
	}
}

// ReportNewAddress tells edge that its source address has changed, which it cannot see behind a NAT device.
func (s *Sender) ReportNewAddress(edge model.NodeID) {
	s.ctx.Reply(edge, budget.Reply, &wire.Keepalive{ReportsNewAddress: true})
}

// ObserveForwarded takes the sender of a forwarded datagram. The standby sends one only if it lacks the flow.
func (s *Sender) ObserveForwarded(from model.NodeID) {
	if index := s.findHub(from); index >= 0 {
		s.sendUrgently(&s.hubs[index])
	}
}

// IsActiveHubSilent reports whether the active hub has missed several slots, which no random loss explains.
func (s *Sender) IsActiveHubSilent() bool {
	return len(s.hubs) > 0 && s.ctx.Instant.Monotonic-s.links.GetContact(s.hubs[0].id).HeardAt >= retryInterval/2
}

// ListUnreachableHubs returns the hubs that have not answered the last requests.
func (s *Sender) ListUnreachableHubs() (ids []model.NodeID) {
	for _, hub := range s.hubs {
		// The answer to the newest request can still be on its way.
		if hub.unansweredCount > maxUnansweredCount && s.links.GetContact(hub.id).HeardAt < hub.requestedAt {
			ids = append(ids, hub.id)
		}
	}
	return ids
}
