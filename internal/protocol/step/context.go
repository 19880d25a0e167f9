// Package step holds what the engine's components share during one call: the
// time, the messages to send, the effects, and a timer list for each component to embed.
package step

import (
	"math/rand/v2"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/backoff"
	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// maxBundleLength bounds the messages of one datagram, besides an echo.
const maxBundleLength = 4

// Bundle is the content of one datagram.
type Bundle struct {
	To model.NodeID
	// IsReply is set if the first message answers the receiver's call.
	IsReply bool
	// CopyIndex is above 0 for a repetition, which must differ from the original to pass the replay filter.
	CopyIndex int
	// QueueTime is how long the datagram is expected to wait for the link. Its timestamp includes that.
	QueueTime time.Duration
	// AdmittedSlot is the slot in which a datagram was first deferred, and 0 for any other.
	AdmittedSlot model.Slot
	messages     [maxBundleLength + 1]wire.Message
	// classes holds that of each message. An echo has that of the first.
	classes  [maxBundleLength + 1]budget.Class
	length   int
	isClosed bool
}

// GetMessages returns the messages in order.
func (b *Bundle) GetMessages() []wire.Message { return b.messages[:b.length] }

// AppendEcho adds the last message.
func (b *Bundle) AppendEcho(echo *wire.Echo) {
	b.appendMessage(b.classes[0], echo)
	b.isClosed = true
}

func (b *Bundle) appendMessage(class budget.Class, message wire.Message) {
	b.messages[b.length], b.classes[b.length] = message, class
	b.length++
}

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
	Backoff backoff.Backoff
	Effects *Effects
	// Outbox holds the datagrams of the call in progress. Messages to one receiver share a datagram.
	Outbox []Bundle
	// Loopback holds the messages that the controller sent to itself. They cost no datagram.
	Loopback []wire.Message
}

// Send sends a message that starts a call. It reports false if the governor withheld it. The message must not change afterwards.
func (c *Context) Send(to model.NodeID, class budget.Class, message wire.Message) bool {
	return c.enqueue(Bundle{To: to}, class, message)
}

// Reply sends a message that answers the receiver's call.
func (c *Context) Reply(to model.NodeID, class budget.Class, message wire.Message) {
	c.enqueue(Bundle{To: to, IsReply: true}, class, message)
}

// SendToAll sends message to each of receivers, in order.
func (c *Context) SendToAll(receivers []model.NodeID, class budget.Class, message wire.Message) {
	for _, to := range receivers {
		c.Send(to, class, message)
	}
}

// SendCopies repeats message in count datagrams of their own. They start no call.
func (c *Context) SendCopies(to model.NodeID, class budget.Class, message wire.Message, count int) {
	for index := 1; index <= count && to != c.ID; index++ {
		c.enqueue(Bundle{To: to, IsReply: true, CopyIndex: index, isClosed: true}, class, message)
	}
}

// CloseBundles makes all further messages of this call follow in new datagrams.
func (c *Context) CloseBundles() {
	for index := range c.Outbox {
		c.Outbox[index].isClosed = true
	}
}

// SplitBundle appends each message of the bundle with index to the outbox, as a datagram of its own. It reports false if there is only one.
// The governor has admitted one datagram, and can withhold the others.
func (c *Context) SplitBundle(index int) bool {
	bundle := c.Outbox[index]
	if bundle.length == 1 {
		return false
	}
	for rank, message := range bundle.GetMessages() {
		if rank == 0 || c.Governor.Admit(bundle.classes[rank]) {
			part := Bundle{To: bundle.To, IsReply: bundle.IsReply || rank > 0}
			part.appendMessage(bundle.classes[rank], message)
			c.Outbox = append(c.Outbox, part)
		}
	}
	return true
}

func (c *Context) enqueue(bundle Bundle, class budget.Class, message wire.Message) bool {
	if bundle.To == c.ID {
		c.Loopback = append(c.Loopback, message)
		return true
	}
	bundle.isClosed = bundle.isClosed || !wire.CanBundle(message)
	for index := 0; index < len(c.Outbox) && !bundle.isClosed; index++ {
		if open := &c.Outbox[index]; open.To == bundle.To && !open.isClosed && open.length < maxBundleLength {
			open.appendMessage(class, message)
			return true
		}
	}
	if !c.Governor.Admit(class) {
		return false
	}
	bundle.appendMessage(class, message)
	c.Outbox = append(c.Outbox, bundle)
	return true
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
