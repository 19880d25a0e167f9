package linkmodel

import (
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// TrunkQueue is the FIFO out of or into one zone. It has no budget, loss or framing overhead.
// It is one atomic word, so processes on one clock can share it in mapped memory.
type TrunkQueue struct {
	busyUntil atomic.Int64
}

// GetTrunkSerializationTime returns how long a UDP payload occupies a trunk.
func GetTrunkSerializationTime(rateKbitPerSecond float64, payloadBytes int) time.Duration {
	return model.Link{RateKbitPerSecond: rateKbitPerSecond}.GetSerializationTime(payloadBytes)
}

// Enqueue returns the time at which the datagram's serialization ends. Datagrams are served in the order of the calls.
func (q *TrunkQueue) Enqueue(rateKbitPerSecond float64, now time.Duration, payloadBytes int) (time.Duration, Fate) {
	for {
		busyUntil := time.Duration(q.busyUntil.Load())
		if busyUntil-now > MaxQueueDelay {
			return now, FateQueueFull
		}
		end := max(busyUntil, now) + GetTrunkSerializationTime(rateKbitPerSecond, payloadBytes)
		if q.busyUntil.CompareAndSwap(int64(busyUntil), int64(end)) {
			return end, FateForwarded
		}
	}
}
