package wire

import (
	"encoding/binary"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// AdvanceTimestamp adds delay to the timestamp of a datagram that Seal has returned near unixTime, and signs it again
// in place. It changes no full timestamp, which can be a clock reading. Nor does it move a timestamp to another slot,
// because the body encodes slots relative to the timestamp's.
func (e *Endpoint) AdvanceTimestamp(receiver model.NodeID, datagram []byte, unixTime, delay time.Duration) {
	parsed, err := parseEnvelope(datagram, unixTime.Milliseconds(), model.MaxControllers)
	timestamp := parsed.timestamp + delay.Milliseconds()
	if err != nil || parsed.kind.hasFullTimestamp() || getTimestampSlot(timestamp) != getTimestampSlot(parsed.timestamp) {
		return
	}
	binary.BigEndian.PutUint16(datagram[timestampOffset:], uint16(timestamp))
	tagOffset := len(datagram) - TagSizeBytes
	e.scratch = append(e.buildPrefix(receiver, timestamp, parsed.kind), datagram[:tagOffset]...)
	tag := e.authenticator.Sign(receiver, e.scratch)
	copy(datagram[tagOffset:], tag[:])
}
