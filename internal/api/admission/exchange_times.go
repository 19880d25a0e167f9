package admission

import (
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/inbound"
)

const deliveryPollInterval = 100 * time.Millisecond

// exchangeTimes derives, from the requests and replies of one connection, the times by which inbound.WriteGuard orders writes.
type exchangeTimes struct {
	socket *inbound.Conn

	mutex sync.Mutex
	// sentAfter and idleSince are those of inbound.Write.
	sentAfter, idleSince time.Time
	// receivedByteCount is that at the end of the last request, or of its handler.
	receivedByteCount uint64
	// retransmissionCount is that at the end of the last request.
	retransmissionCount uint32
	// deliveryTimer runs until the client's host has acknowledged the last reply. It is nil before the first one.
	deliveryTimer         *time.Timer
	polledAt              time.Time
	acknowledgedByteCount uint64
}

// observeRequest takes a complete request. repliedAt is the time of the last write before its header was read, so not that of its "100 Continue".
// isReplyDelivered is set if the client's host had acknowledged that write when the header was read.
func (e *exchangeTimes) observeRequest(repliedAt time.Time, isReplyDelivered bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	previousCount, previousRetransmissionCount := e.receivedByteCount, e.retransmissionCount
	e.retransmissionCount = e.socket.GetRetransmissionCount()
	if e.receivedByteCount = e.socket.GetReceivedByteCount(); previousCount == 0 {
		// A TLS client can send its first request before it has the server's last handshake message.
		e.idleSince = repliedAt
	} else if isReplyDelivered && e.receivedByteCount > previousCount && e.retransmissionCount == previousRetransmissionCount {
		// The request is not pipelined, so the client had the reply to the previous one. An outage that delays the reply can also delay a pipelined request.
		e.sentAfter = repliedAt
	}
}

// observeBufferedReply precedes the first byte of a reply. What has arrived while the handler ran is pipelined too.
func (e *exchangeTimes) observeBufferedReply() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.receivedByteCount = e.socket.GetReceivedByteCount()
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

func (e *exchangeTimes) newWrite() inbound.Write {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	receivedAt := e.socket.GetReceiveTime()
	return inbound.Write{
		Connection: e.socket, SentAfter: e.sentAfter, IdleSince: e.idleSince, ReceivedAt: receivedAt, IsSourceShared: true,
		IsUndelayed: receivedAt.Sub(e.sentAfter) < inbound.MinRetransmissionTimeout,
	}
}
