// Package step holds what the engine's components share during one call: the
// time, the messages to send, the effects, and a timer list for each component to embed.
package step

import (
	"math/rand/v2"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// Context belongs to one controller. The engine updates it before each call of a component.
// Components read their inputs from it and append their outputs, but pass no data to each other through it.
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
	Effects    *Effects
	// Outbox holds the datagrams that have not been sealed. Messages to one receiver share a datagram.
	Outbox []Bundle
	// Loopback holds the messages that the controller sent to itself. They cost no datagram.
	Loopback []wire.Message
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
