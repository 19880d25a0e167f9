// Package step holds what the engine's components share during one call: the
// time, the messages to send, the effects, and a timer list for each component to embed.
package step

import (
	"math/rand/v2"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overload"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// Context belongs to one controller. The engine updates it before each call of a component.
type Context struct {
	ID      model.NodeID
	Instant model.Instant
	// Now is the protocol's time, and Slot the newest slot that it has entered.
	Now      time.Duration
	Slot     model.Slot
	Random   *rand.Rand
	Governor budget.Governor
	// ReceivedAt is when the last datagram was handled. One that is dropped, such as a duplicate, has occupied the ingress too.
	ReceivedAt time.Duration
	// OfferDeadline is until when the controller can have to send an offer as a relay or a head.
	OfferDeadline time.Duration
	// PendingCluster is that of the configuration that is being prepared, or nil.
	PendingCluster *model.Cluster
	// Backoff is the retry policy of all components.
	Backoff overload.Backoff
	Effects *Effects
	// Outbox holds the datagrams that have not been sealed. Messages to one receiver share a datagram.
	Outbox []Bundle
	// Loopback holds the messages that the controller sent to itself. They cost no datagram.
	Loopback []wire.Message
}

// SelectOfferCluster returns the cluster under which offers are merged. Any slot can be the first of the
// pending epoch, so its offers must keep enough proposals for the higher of the two confirmation counts.
func (c *Context) SelectOfferCluster(current *model.Cluster) *model.Cluster {
	if c.PendingCluster != nil && c.PendingCluster.GetConfirmationCount() > current.GetConfirmationCount() {
		return c.PendingCluster
	}
	return current
}

// Emit publishes an event. Its time defaults to the present.
func (c *Context) Emit(event model.Event) {
	if event.At == 0 {
		event.At = c.Instant.Monotonic
	}
	c.Effects.Events = append(c.Effects.Events, event)
}

// ConvertToMonotonic returns the monotonic time at which the protocol's clock will read protocolTime.
func (c *Context) ConvertToMonotonic(protocolTime time.Duration) time.Duration {
	return protocolTime - c.Now + c.Instant.Monotonic
}

// ConvertToProtocolTime is the inverse of ConvertToMonotonic.
func (c *Context) ConvertToProtocolTime(monotonic time.Duration) time.Duration {
	return monotonic - c.Instant.Monotonic + c.Now
}

// DrawDuration returns a uniform duration from 0 to limit.
func (c *Context) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.Random.Int64N(int64(limit) + 1))
}
