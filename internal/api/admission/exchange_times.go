package admission

import (
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/inbound"
)

const deliveryPollInterval = 100 * time.Millisecond

// exchangeTimes tracks inbound.Write.IdleSince for one connection.
type exchangeTimes struct {
	socket *inbound.Conn
	// openedAt precedes the client's first request.
	openedAt time.Time

	mutex     sync.Mutex
	idleSince time.Time
	// deliveryTimer runs until the client's host has acknowledged the last reply. It is nil before the first one.
	deliveryTimer         *time.Timer
	polledAt              time.Time
	acknowledgedByteCount uint64
}

// observeRequest takes a request whose header has been read. A TLS handshake counts as the reply before the first one.
func (e *exchangeTimes) observeRequest() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.idleSince.IsZero() {
		e.idleSince = e.socket.GetReplyTime()
	}
}

// observeReply takes a reply that is wholly in the kernel.
func (e *exchangeTimes) observeReply() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := time.Now()
	if e.idleSince, e.polledAt = now, now; e.deliveryTimer == nil {
		e.deliveryTimer = time.AfterFunc(deliveryPollInterval, e.pollDelivery)
	} else {
		e.deliveryTimer.Reset(deliveryPollInterval)
	}
}

// pollDelivery exists because the kernel does not keep the time of the last acknowledgement of data.
func (e *exchangeTimes) pollDelivery() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	byteCount, isComplete := e.socket.GetSendProgress()
	if byteCount > e.acknowledgedByteCount {
		e.acknowledgedByteCount, e.idleSince = byteCount, e.polledAt
	}
	if e.polledAt = time.Now(); !isComplete {
		e.deliveryTimer.Reset(deliveryPollInterval)
	}
}

// newWrite takes the time of the redirect that the request follows, or zero.
func (e *exchangeTimes) newWrite(sentAfter time.Time) inbound.Write {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	receivedAt := e.socket.GetReceiveTime()
	return inbound.Write{
		Connection: e.socket, SentAfter: sentAfter, IdleSince: e.idleSince, ReceivedAt: receivedAt,
		IsUndelayed: min(receivedAt.Sub(sentAfter), receivedAt.Sub(e.openedAt)) < inbound.MinRetransmissionTimeout,
	}
}
