package wire

import (
	"encoding/binary"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// AdvanceTimestamp adds delay to the timestamp of a datagram that Seal has returned near unixTime, and signs it again
// in place. It changes no full timestamp, which can be a clock reading. The body encodes slots relative to the timestamp's,
// so a timestamp advances only up to the last one of its slot.
func (e *Endpoint) AdvanceTimestamp(receiver model.NodeID, datagram []byte, unixTime, delay time.Duration) {
	parsed, err := parseEnvelope(datagram, unixTime.Milliseconds(), model.MaxControllers)
	if err != nil || parsed.kind.hasFullTimestamp() {
		return
	}
	timestamp := min(parsed.timestamp+delay.Milliseconds(), (getTimestampSlot(parsed.timestamp)+1).GetStart().Milliseconds()-1)
	binary.BigEndian.PutUint16(datagram[timestampOffset:], uint16(timestamp))
	tagOffset := len(datagram) - TagSizeBytes
	e.scratch = append(e.buildPrefix(receiver, timestamp, parsed.kind), datagram[:tagOffset]...)
	tag := e.authenticator.Sign(receiver, e.scratch)
	copy(datagram[tagOffset:], tag[:])
}

// IsLastTimestampOfSlot reports whether AdvanceTimestamp can have limited sentAt, so that its datagram can have left at any later time.
func IsLastTimestampOfSlot(sentAt time.Duration) bool {
	return model.GetSlot(sentAt+TimestampUnit) != model.GetSlot(sentAt)
}
