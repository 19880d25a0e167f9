package step

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// maxBundleLength bounds the messages of one datagram, besides an echo.
const maxBundleLength = 4

// maxWaitSlots is for how many further slots a broadcast to the committee waits. On 64 kbit/s, that to the
// largest one takes about as long, and its ballot fails if the last ones are dropped. It also bounds the outbox, in budgets.
const maxWaitSlots = 4

// Bundle is the content of one datagram.
type Bundle struct {
	To model.NodeID
	// IsReply is set if the first message answers the receiver's call.
	IsReply bool
	// CopyIndex is above 0 for a repetition, which must differ from the original to pass the replay filter.
	CopyIndex int
	// QueueTime is how long the datagram is expected to wait for the link. Its timestamp includes that.
	QueueTime time.Duration
	// QueuedSlot is the slot in which the bundle began to wait for the link. It is 0 during the call that creates it.
	QueuedSlot model.Slot
	// Priority is that of the most urgent message.
	Priority Priority
	// chargedSlot is the slot whose budget includes the datagram, if isCharged.
	chargedSlot model.Slot
	isCharged   bool
	messages    [maxBundleLength + 1]wire.Message
	// classes holds that of each message. An echo has that of the first.
	classes  [maxBundleLength + 1]budget.Class
	length   int
	isClosed bool
	// isPart is set for a result of SplitBundle, which is never split again.
	isPart bool
}

// GetMessages returns the messages in order.
func (b *Bundle) GetMessages() []wire.Message { return b.messages[:b.length] }

// AppendEcho adds the last message.
func (b *Bundle) AppendEcho(echo *wire.Echo) {
	b.messages[b.length], b.classes[b.length], b.isClosed = echo, b.classes[0], true
	b.length++
}

// Wrap returns a bundle for hub that takes the place of b, with forward as its only message.
func (b *Bundle) Wrap(hub model.NodeID, forward *wire.Forward) Bundle {
	wrapper := *b
	wrapper.To, wrapper.length = hub, 0
	wrapper.appendMessage(b.classes[0], forward)
	return wrapper
}

// canAppend keeps a slot's messages apart from waiting background ones, which can be long.
func (b *Bundle) canAppend(class budget.Class) bool {
	isSameKind := (class <= budget.Old) == (b.classes[0] <= budget.Old)
	return !b.isClosed && b.length < maxBundleLength && (b.QueuedSlot == 0 || isSameKind)
}

func (b *Bundle) appendMessage(class budget.Class, message wire.Message) {
	if priority := getPriority(class, message); b.length == 0 || priority < b.Priority {
		b.Priority = priority
	}
	b.messages[b.length], b.classes[b.length] = message, class
	b.length++
}

// Send sends a message that starts a call. It reports false if the budget has no room for it, and it cannot wait.
// The message must not change afterwards.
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

// SplitBundle appends each message of the bundle with index to the outbox, in the datagrams of wire.FitMessage. It reports
// false if a message fits none. The governor has admitted one datagram, and can withhold the others.
func (c *Context) SplitBundle(index int) (isComplete bool) {
	bundle, isFirst := c.Outbox[index], true
	if bundle.isPart {
		return false
	}
	isComplete = true
	for rank, message := range bundle.GetMessages() {
		// Each part gets its own echo when it is sealed.
		if _, isEcho := message.(*wire.Echo); isEcho {
			continue
		}
		fitted := wire.FitMessage(c.Slot, message)
		isComplete = isComplete && len(fitted) > 0
		for _, content := range fitted {
			if isFirst || c.Governor.Admit(bundle.classes[rank]) {
				part := Bundle{To: bundle.To, IsReply: bundle.IsReply || !isFirst, isClosed: true, isCharged: true, isPart: true, chargedSlot: c.Slot}
				part.appendMessage(bundle.classes[rank], content)
				c.Outbox, isFirst = append(c.Outbox, part), false
			}
		}
	}
	return isComplete
}

func (c *Context) enqueue(bundle Bundle, class budget.Class, message wire.Message) bool {
	if bundle.To == c.ID {
		c.Loopback = append(c.Loopback, message)
		return true
	}
	if bundle.CopyIndex == 0 && c.replaceSuperseded(bundle.To, message) {
		return true
	}
	bundle.isClosed = bundle.isClosed || !wire.CanBundle(message)
	mayWait := mayAwaitBudget(&bundle, class, message)
	for index := 0; index < len(c.Outbox) && !bundle.isClosed; index++ {
		open := &c.Outbox[index]
		if open.To == bundle.To && open.canAppend(class) && (open.isCharged || mayWait) {
			open.appendMessage(class, message)
			return true
		}
	}
	bundle.appendMessage(class, message)
	if !c.ChargeBundle(&bundle) && (!mayWait || len(c.Outbox) >= maxWaitSlots*c.Governor.GetBudget()) {
		c.Governor.CountRefused()
		return false
	}
	c.Outbox = append(c.Outbox, bundle)
	return true
}

// replaceSuperseded puts message in the position of a waiting one that it supersedes, and reports whether it has.
func (c *Context) replaceSuperseded(to model.NodeID, message wire.Message) bool {
	for index := range c.Outbox {
		if waiting := &c.Outbox[index]; waiting.To == to && waiting.QueuedSlot != 0 {
			for rank, older := range waiting.GetMessages() {
				if supersedes(message, older) {
					waiting.messages[rank] = message
					return true
				}
			}
		}
	}
	return false
}

// ChargeBundle charges bundle to the current slot once, and reports false if the budget has no room for it.
// A link meters a datagram when it leaves, so one that has waited since an earlier slot is charged again.
func (c *Context) ChargeBundle(bundle *Bundle) bool {
	if !bundle.isCharged || bundle.chargedSlot != c.Slot {
		class := slices.Min(bundle.classes[:bundle.length])
		// The cap of its class has admitted it already.
		if bundle.isCharged {
			class = budget.Current
		}
		bundle.isCharged, bundle.chargedSlot = c.Governor.GetRemaining(class) > 0 && c.Governor.Admit(class), c.Slot
	}
	return bundle.isCharged
}

// DropExpiredBundles removes those that have waited for too long, or since before a step of the clock.
// It precedes the sends of a new slot, so that no new message joins them.
func (c *Context) DropExpiredBundles() {
	c.Outbox = slices.DeleteFunc(c.Outbox, func(bundle Bundle) bool {
		lastSlot := bundle.QueuedSlot + 1
		if slices.ContainsFunc(bundle.GetMessages(), isCommitteeBroadcast) {
			lastSlot = bundle.QueuedSlot + maxWaitSlots
		}
		isExpired := bundle.QueuedSlot != 0 && (lastSlot < c.Slot || bundle.QueuedSlot > c.Slot)
		if isExpired {
			c.Governor.CountRefused()
		}
		return isExpired
	})
}

// DropWaitingMessages removes the messages of earlier calls for which isObsolete holds.
func (c *Context) DropWaitingMessages(isObsolete func(wire.Message) bool) {
	for index := range c.Outbox {
		if bundle := &c.Outbox[index]; bundle.QueuedSlot != 0 {
			messages := bundle.GetMessages()
			bundle.length = 0
			for rank, message := range messages {
				if !isObsolete(message) {
					bundle.appendMessage(bundle.classes[rank], message)
				}
			}
		}
	}
	c.Outbox = slices.DeleteFunc(c.Outbox, func(bundle Bundle) bool { return bundle.length == 0 })
}
